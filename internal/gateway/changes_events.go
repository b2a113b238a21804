package gateway

import (
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/linkindex"
)

// eventEncoder writes the lines of a change feed. Each starts with its type, on
// which api.Watcher relies.
type eventEncoder struct {
	output    *exportWriter
	buffer    []byte
	hasTotals bool
	// eventCount counts the events of the current batch.
	eventCount int64
}

// buildQuery returns the query that encodes the changes which options selects.
func (e *eventEncoder) buildQuery(options api.ChangeOptions) linkindex.ChangeQuery {
	e.hasTotals = options.HasTotals
	query := linkindex.ChangeQuery{Domain: options.Domain, URLPrefix: options.URLPrefix, ReadsTotals: options.HasTotals}
	for _, view := range options.Views {
		switch view {
		case api.FeedInlinks:
			query.OnLink = e.addLink
		case api.FeedInlinkCounts:
			query.OnCount = e.addCount
		case api.FeedDomains:
			query.OnDomain = e.addDomain
		case api.FeedClusters:
			query.OnCluster = func(cluster linkindex.Cluster) error {
				return e.addEvent(appendRowEvent(e.buffer, api.EventCluster, appendClusterLine, cluster))
			}
		case api.FeedPages:
			query.OnPage = func(page *crawl.Change) error {
				return e.addEvent(appendRowEvent(e.buffer, api.EventPage, jsonl.AppendLine, page))
			}
		}
	}
	return query
}

func (e *eventEncoder) beginBatch(since, until client.Timestamp) error {
	e.eventCount = 0
	e.buffer = fmt.Appendf(e.buffer, `{"type":%q,"since":"%s","until":"%s"}`+"\n", api.EventBegin, since, until)
	return e.flushBuffer()
}

func (e *eventEncoder) endBatch(until client.Timestamp) error {
	e.buffer = fmt.Appendf(e.buffer, `{"type":%q,"checkpoint":"%s","events":%d}`+"\n", api.EventCheckpoint, until, e.eventCount)
	return e.flushBuffer()
}

func (e *eventEncoder) addLink(kind linkindex.LinkChangeKind, link linkindex.Inlink) error {
	switch kind {
	case linkindex.LinkAdded:
		return e.addEvent(appendRowEvent(e.buffer, api.EventLinkAdded, appendInlinkLine, link))
	case linkindex.LinkChanged:
		return e.addEvent(appendRowEvent(e.buffer, api.EventLinkChanged, appendInlinkLine, link))
	default:
		line := appendStringField(e.buffer, `{"type":"`+api.EventLinkRemoved+`","target":`, link.Target)
		return e.addEvent(append(appendStringField(line, `,"source":`, link.Source), "}\n"...))
	}
}

func (e *eventEncoder) addCount(target string, delta, total int64) error {
	line := appendStringField(e.buffer, `{"type":"`+api.EventCount+`","target":`, target)
	if e.hasTotals {
		line = appendNumberField(line, `,"count":`, total)
	}
	return e.addEvent(append(appendNumberField(line, `,"delta":`, delta), "}\n"...))
}

func (e *eventEncoder) addDomain(delta, total linkindex.DomainSummary) error {
	line := appendStringField(e.buffer, `{"type":"`+api.EventDomain+`","domain":`, delta.Domain)
	if e.hasTotals {
		line = appendDomainTotals(append(line, ','), total)
	}
	return e.addEvent(append(appendDomainTotals(append(line, `,"delta":{`...), delta), "}}\n"...))
}

// appendRowEvent appends the line of an export's row, with a type before its first field.
func appendRowEvent[Row any](buffer []byte, eventType string, appendLine func([]byte, Row) []byte, row Row) []byte {
	buffer = append(append(append(buffer, `{"type":"`...), eventType...), '"')
	braceIndex := len(buffer)
	buffer = appendLine(buffer, row)
	buffer[braceIndex] = ','
	return buffer
}

// addEvent takes e.buffer with one more line.
func (e *eventEncoder) addEvent(buffer []byte) error {
	e.eventCount++
	if e.buffer = buffer; len(buffer) < exportChunkBytes {
		return nil
	}
	return e.flushBuffer()
}

func (e *eventEncoder) flushBuffer() error {
	_, err := e.output.Write(e.buffer)
	e.buffer = e.buffer[:0]
	return err
}
