package cli

import (
	"fmt"
	"strconv"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/internal/api"
)

// eventFormatter writes the values of an event's fields in their order, separated by tabs.
type eventFormatter struct {
	decoder       jx.Decoder
	hasCheckpoint bool

	// These describe the current event. totals has the numbers that precede its delta.
	text                                []byte
	isBegin, isCheckpoint, isRankingRow bool
	totals                              []int64
	isEmpty                             bool
	deltaLength                         int
}

// appendText omits the starts of batches, and the checkpoints of empty batches but the first.
func (f *eventFormatter) appendText(buffer, line []byte) ([]byte, error) {
	f.text, f.totals, f.isEmpty, f.deltaLength = buffer, f.totals[:0], false, 0
	f.decoder.ResetBytes(line)
	if err := f.decoder.ObjBytes(f.appendField); err != nil {
		return buffer, fmt.Errorf("decode event %.200q: %w", line, err)
	}
	if len(f.text) == len(buffer) || f.isBegin || (f.isEmpty && f.hasCheckpoint) {
		return buffer, nil
	}
	f.hasCheckpoint = f.hasCheckpoint || f.isCheckpoint
	f.text[len(f.text)-1] = '\n'
	return f.text, nil
}

func (f *eventFormatter) appendField(decoder *jx.Decoder, name []byte) (err error) {
	if f.isRankingRow && decoder.Next() == jx.Number {
		number, err := decoder.Int64()
		f.text = fmt.Appendf(f.text, "%s %d\t", escapeText(string(name)), number)
		return err
	}
	var number int64
	switch string(name) {
	case "type":
		start := len(f.text)
		err = f.appendString(decoder)
		eventType := string(f.text[start:])
		f.isBegin, f.isCheckpoint = eventType == api.EventBegin, eventType == api.EventCheckpoint
		f.isRankingRow = eventType == api.EventFeatures || eventType == api.EventDomainLink || eventType == api.EventReferringDomains
	case "target", "source", "anchor", "content_hash", "canonical_url", "domain", "source_domain", "target_domain", "url", "fetched_at", "redirect_to", "checkpoint":
		err = f.appendString(decoder)
	case "rel":
		separator := ""
		err = decoder.Arr(func(decoder *jx.Decoder) error {
			f.text, separator = append(f.text, separator...), ","
			return f.appendString(decoder)
		})
	case "size":
		number, err = decoder.Int64()
		f.text = strconv.AppendInt(f.text, number, 10)
	case "deleted":
		f.text, err = append(f.text, name...), decoder.Skip()
	case "delta":
		if decoder.Next() == jx.Number {
			return f.appendDelta(decoder, nil)
		}
		return decoder.ObjBytes(f.appendDelta)
	case "count", "pages", "outlinks", "inlinks", "external_inlinks":
		number, err = decoder.Int64()
		f.totals = append(f.totals, number)
		return err
	case "events":
		number, err = decoder.Int64()
		f.isEmpty = number == 0
		return err
	default:
		return decoder.Skip()
	}
	f.text = append(f.text, '\t')
	return err
}

func (f *eventFormatter) appendString(decoder *jx.Decoder) error {
	value, err := decoder.StrBytes()
	if countPlainBytes(value) == len(value) {
		f.text = append(f.text, value...)
	} else {
		f.text = append(f.text, escapeText(string(value))...)
	}
	return err
}

// appendDelta appends a cell such as "+1" or "inlinks -2 = 40".
func (f *eventFormatter) appendDelta(decoder *jx.Decoder, label []byte) error {
	if len(label) > 0 {
		f.text = append(append(f.text, escapeText(string(label))...), ' ')
	}
	delta, err := decoder.Int64()
	if delta >= 0 {
		f.text = append(f.text, '+')
	}
	f.text = strconv.AppendInt(f.text, delta, 10)
	if f.deltaLength++; f.deltaLength <= len(f.totals) {
		f.text = strconv.AppendInt(append(f.text, " = "...), f.totals[f.deltaLength-1], 10)
	}
	f.text = append(f.text, '\t')
	return err
}
