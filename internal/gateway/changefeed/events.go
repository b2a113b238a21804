package changefeed

import (
	"bytes"
	"context"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/export"
	"github.com/cutwater/cutwater/linkindex"
)

// eventEncoder encodes the events of one part of a batch. Each line of a feed starts
// with its type, on which api.Watcher relies.
type eventEncoder struct {
	ctx    context.Context
	format Format
	buffer []byte
	// targetField is the encoding of target.
	target, targetField []byte
	// chunks receives whole lines. Once it is closed, eventCount and err are final.
	chunks chan []byte
	// drained acknowledges a nil chunk.
	drained    chan struct{}
	eventCount int64
	err        error
}

func (e *eventEncoder) getHandlers() linkindex.ChangeHandlers {
	return linkindex.ChangeHandlers{
		OnLink: e.addLink, OnCount: e.addCount, OnDomain: e.addDomain,
		OnCluster: func(cluster linkindex.Cluster) error {
			return e.addEvent(appendRowEvent(e.buffer, api.EventCluster, export.AppendClusterLine, cluster))
		},
		OnFeatures: func(features linkindex.Features) error {
			return e.addEvent(appendRowEvent(e.buffer, api.EventFeatures, export.AppendFeaturesLine, features))
		},
		OnDomainLink: func(link linkindex.DomainLink) error {
			return e.addEvent(appendRowEvent(e.buffer, api.EventDomainLink, export.AppendDomainLinkLine, link))
		},
		OnReferrerCount: func(count linkindex.ReferrerCount) error {
			line := export.AppendStringField(e.buffer, `{"type":"`+api.EventReferringDomains+`","domain":`, count.Domain)
			return e.addEvent(append(export.AppendNumberField(line, `,"referring_domains":`, count.ReferringDomains), "}\n"...))
		},
		OnPage: func(page *crawl.Change) error {
			return e.addEvent(appendRowEvent(e.buffer, api.EventPage, jsonl.AppendExportedLine, page))
		},
	}
}

// waitUntilWritten returns once the chunks of this part so far, and of all earlier ones, are written.
func (e *eventEncoder) waitUntilWritten() error {
	if err := sendUnlessCanceled(e.ctx, e.chunks, nil); err != nil {
		return err
	}
	select {
	case <-e.drained:
		return nil
	case <-e.ctx.Done():
		return context.Cause(e.ctx)
	}
}

func (e *eventEncoder) encodePart(part linkindex.ChangePart, reservePage linkindex.PageReserver) {
	defer close(e.chunks)
	e.buffer = allocateEventChunk()
	ctx := linkindex.WithPageReserver(e.ctx, func(ctx context.Context, pageBytes int64) (func(), error) {
		// A later part must not hold the memory that an earlier one waits for.
		if err := e.waitUntilWritten(); err != nil {
			return nil, err
		}
		release, err := reservePage(ctx, pageBytes)
		return func() {
			_ = e.waitUntilWritten() // It fails only once the batch has failed.
			release()
		}, err
	})
	if e.err = part(ctx, e.getHandlers()); e.err == nil {
		e.err = sendUnlessCanceled(e.ctx, e.chunks, e.buffer)
	}
}

func (e *eventEncoder) addLink(link *linkindex.LinkChange) error {
	switch link.Kind {
	case linkindex.LinkAdded:
		line := e.appendTarget(`{"type":"`+api.EventLinkAdded+`"`, link.Target)
		return e.addEvent(export.AppendLinkFields(line, link.Source, link.Anchor, link.Rel))
	case linkindex.LinkChanged:
		line := e.appendTarget(`{"type":"`+api.EventLinkChanged+`"`, link.Target)
		line = export.AppendLinkFields(line, link.Source, link.Anchor, link.Rel)
		return e.addEvent(appendOldLinkFields(bytes.TrimSuffix(line, []byte("}\n")), link))
	default:
		line := e.appendTarget(`{"type":"`+api.EventLinkRemoved+`"`, link.Target)
		return e.addEvent(appendOldLinkFields(export.AppendStringField(line, `,"source":`, link.Source), link))
	}
}

func appendOldLinkFields(line []byte, link *linkindex.LinkChange) []byte {
	line = export.AppendStringField(line, `,"old_anchor":`, link.OldAnchor)
	return export.AppendLastRelField(line, `,"old_rel":`, link.OldRel)
}

// appendTarget returns e.buffer with the start of a line. Consecutive events share the encoding of their target.
func (e *eventEncoder) appendTarget(typeField string, target []byte) []byte {
	if !bytes.Equal(target, e.target) {
		e.target, e.targetField = append(e.target[:0], target...), export.AppendStringField(e.targetField[:0], `,"target":`, target)
	}
	return append(append(e.buffer, typeField...), e.targetField...)
}

func (e *eventEncoder) addCount(target []byte, delta, total int64) error {
	line := e.appendTarget(`{"type":"`+api.EventCount+`"`, target)
	if e.format.HasTotals {
		line = export.AppendNumberField(line, `,"count":`, total)
	}
	return e.addEvent(append(export.AppendNumberField(line, `,"delta":`, delta), "}\n"...))
}

func (e *eventEncoder) addDomain(delta, total linkindex.DomainSummary) error {
	line := export.AppendStringField(e.buffer, `{"type":"`+api.EventDomain+`","domain":`, delta.Domain)
	if e.format.HasTotals {
		line = export.AppendDomainTotals(append(line, ','), total)
	}
	return e.addEvent(append(export.AppendDomainTotals(append(line, `,"delta":{`...), delta), "}}\n"...))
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
	if e.buffer = buffer; len(buffer) < eventChunkBytes {
		return nil
	}
	e.buffer = allocateEventChunk()
	return sendUnlessCanceled(e.ctx, e.chunks, buffer)
}
