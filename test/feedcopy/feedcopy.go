// Package feedcopy keeps a copy of an export up to date with the change feed, as
// docs/guides/change-feed.md describes, and checks each line against the copy.
package feedcopy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

const maxListedDifferences = 20

// referrersField is a field of api.FileDomains that the feed treats as a view of its own.
const referrersField = "referring_domains"

type jsonRow = map[string]any

var keyFieldsByFile = map[string][]string{
	api.FileInlinks: {"target", "source"}, api.FileInlinkCounts: {"target"}, api.FileClusters: {"content_hash"},
	api.FileDomains: {"domain"}, api.FilePages: {"url"},
	api.FileLinkFeatures: {"target"}, api.FileDomainLinks: {"target_domain", "source_domain"}, referrersField: {"domain"},
}

var fileByEventType = map[string]string{
	api.EventLinkAdded: api.FileInlinks, api.EventLinkChanged: api.FileInlinks, api.EventLinkRemoved: api.FileInlinks,
	api.EventCount: api.FileInlinkCounts, api.EventCluster: api.FileClusters, api.EventDomain: api.FileDomains, api.EventPage: api.FilePages,
	api.EventFeatures: api.FileLinkFeatures, api.EventDomainLink: api.FileDomainLinks, api.EventReferringDomains: referrersField,
}

func formatRowKey(fileName string, row jsonRow) string {
	key := fileName
	for _, field := range keyFieldsByFile[fileName] {
		key += fmt.Sprintf(" %q", row[field])
	}
	return key
}

// Copy is the rows of all export files at Checkpoint.
type Copy struct {
	Checkpoint client.Token
	// EventCounts counts the applied events by type.
	EventCounts map[string]int

	rows map[string]jsonRow
	// batch has the new rows of the open batch, with nil for a deleted one. It is nil between batches.
	batch    map[string]jsonRow
	batchEnd client.Token
}

// New returns the copy of an export at snapshot, given the content of each file.
func New(snapshot client.Token, contentByFile map[string][]byte) (*Copy, error) {
	c := &Copy{Checkpoint: snapshot, EventCounts: map[string]int{}, rows: map[string]jsonRow{}}
	for fileName, content := range contentByFile {
		for line := range bytes.Lines(content) {
			var row jsonRow
			if err := json.Unmarshal(line, &row); err != nil {
				return nil, fmt.Errorf("%s: %w", fileName, err)
			}
			if fileName == api.FileDomains {
				count, _ := row[referrersField].(float64)
				if delete(row, referrersField); count != 0 {
					c.rows[formatRowKey(referrersField, row)] = jsonRow{"domain": row["domain"], referrersField: count}
					// A domain whose other fields are zero has a row only for that one.
					if hasOnlyZeroCounts(row) {
						continue
					}
				}
			}
			c.rows[formatRowKey(fileName, row)] = row
		}
	}
	return c, nil
}

func hasOnlyZeroCounts(domainRow jsonRow) bool {
	for field, value := range domainRow {
		if field != "domain" && value != 0.0 {
			return false
		}
	}
	return true
}

// ApplyLine takes the next line of a feed of all views. A batch takes effect at its
// checkpoint. The error reports a line that cannot follow the earlier ones.
func (c *Copy) ApplyLine(line []byte) error {
	var header struct {
		Type                     string
		Since, Until, Checkpoint client.Token
		Events                   int
	}
	err := json.Unmarshal(line, &header)
	switch {
	case err != nil:
	case (header.Type == api.EventBegin) != (c.batch == nil):
		err = fmt.Errorf("expected a line of type %s exactly at the start of each batch", api.EventBegin)
	case header.Type == api.EventBegin:
		if c.batch, c.batchEnd = map[string]jsonRow{}, header.Until; header.Since != c.Checkpoint {
			err = fmt.Errorf("expected since %s", c.Checkpoint)
		}
	case header.Type != api.EventCheckpoint:
		err = c.applyEvent(header.Type, line)
	case header.Checkpoint != c.batchEnd || header.Events != len(c.batch):
		err = fmt.Errorf("expected checkpoint %s after %d events", c.batchEnd, len(c.batch))
	default:
		for key, row := range c.batch {
			if c.rows[key] = row; row == nil {
				delete(c.rows, key)
			}
		}
		c.Checkpoint, c.batch = header.Checkpoint, nil
	}
	if err != nil {
		return fmt.Errorf("line %.1000s: %w", bytes.TrimSpace(line), err)
	}
	return nil
}

// DiscardBatch forgets the lines since the last checkpoint.
func (c *Copy) DiscardBatch() { c.batch = nil }

func (c *Copy) applyEvent(eventType string, line []byte) (err error) {
	var row jsonRow
	if err := json.Unmarshal(line, &row); err != nil {
		return err
	}
	delete(row, "type")
	key := formatRowKey(fileByEventType[eventType], row)
	if _, isRepeated := c.batch[key]; isRepeated {
		return fmt.Errorf("the batch has a second event for row %s", key)
	}
	old, exists := c.rows[key], true
	switch eventType {
	case api.EventLinkAdded, api.EventLinkChanged, api.EventLinkRemoved:
		if exists = eventType != api.EventLinkRemoved; (old == nil) != (eventType == api.EventLinkAdded) {
			err = fmt.Errorf("the previous row is %v", old)
		} else if row["old_anchor"] != old["anchor"] || !reflect.DeepEqual(row["old_rel"], old["rel"]) {
			err = fmt.Errorf("expected the old values of the previous row %v", old)
		}
		delete(row, "old_anchor")
		delete(row, "old_rel")
	case api.EventFeatures, api.EventReferringDomains:
		exists = row[referrersField] != 0.0
	case api.EventDomainLink:
		exists = row["links"] != 0.0
	case api.EventCount:
		exists, err = addDeltas(row, old, jsonRow{"count": row["delta"]})
	case api.EventDomain:
		deltas, _ := row["delta"].(jsonRow)
		exists, err = addDeltas(row, old, deltas)
	case api.EventCluster:
		exists = row["size"] != 0.0
	case api.EventPage:
	default:
		err = fmt.Errorf("unknown type %q", eventType)
	}
	if c.EventCounts[eventType]++; !exists {
		row = nil
	}
	c.batch[key] = row
	return err
}

// addDeltas replaces the delta of event by the sums, which must equal any totals that it has.
func addDeltas(event, old, deltas jsonRow) (isNonZero bool, err error) {
	delete(event, "delta")
	for field, value := range deltas {
		oldValue, _ := old[field].(float64)
		delta, _ := value.(float64)
		if total, hasTotal := event[field]; hasTotal && total != oldValue+delta {
			return false, fmt.Errorf("expected the total %v in field %s", oldValue+delta, field)
		}
		event[field], isNonZero = oldValue+delta, isNonZero || oldValue+delta != 0
	}
	return isNonZero, nil
}

// FormatDifferences names some rows that differ from those of expected, or returns "" if none does.
func (c *Copy) FormatDifferences(expected *Copy) string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(c.rows)), maps.Keys(expected.rows))
	keys = slices.DeleteFunc(keys, func(key string) bool { return reflect.DeepEqual(c.rows[key], expected.rows[key]) })
	slices.Sort(keys)
	keys = slices.Compact(keys)
	var text strings.Builder
	for _, key := range keys[:min(len(keys), maxListedDifferences)] {
		fmt.Fprintf(&text, "%s: expected %v, actual %v\n", key, expected.rows[key], c.rows[key])
	}
	return text.String()
}
