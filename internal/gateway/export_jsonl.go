package gateway

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex"
)

// exportChunkBytes is the amount of buffered JSON Lines at which it is sent.
const exportChunkBytes = 128 << 10

// lineEncoder is the rowEncoder of JSON Lines. It writes whole lines only.
type lineEncoder[Row any] struct {
	output     *streamWriter
	appendLine func([]byte, Row) []byte
	buffer     []byte
}

func (e *lineEncoder[Row]) addRow(row Row) error {
	if e.buffer = e.appendLine(e.buffer, row); len(e.buffer) < exportChunkBytes {
		return nil
	}
	return e.flushRows()
}

func (e *lineEncoder[Row]) flushRows() error {
	_, err := e.output.Write(e.buffer)
	e.buffer = e.buffer[:0]
	return err
}

// appendStringField appends prefix, which ends in a field name, and value.
func appendStringField[Text string | []byte](line []byte, prefix string, value Text) []byte {
	line = append(line, prefix...)
	quoted := append(append(line, '"'), value...)
	if isPlainText(quoted[len(line)+1:]) {
		return append(quoted, '"')
	}
	writer := jx.Writer{Buf: line}
	writer.Str(string(value))
	return writer.Buf
}

// isPlainText reports, eight bytes at a time, whether text has no control character,
// quotation mark or backslash.
func isPlainText(text []byte) bool {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	if len(text) < 8 {
		return !slices.ContainsFunc(text, func(character byte) bool { return character < ' ' || character == '"' || character == '\\' })
	}
	findSpecial := func(word uint64) uint64 {
		// The first term finds the control characters and the quotation mark.
		return (((word ^ 2*ones) - '!'*ones) | ((word ^ '\\'*ones) - ones)) &^ word
	}
	borrows := findSpecial(binary.LittleEndian.Uint64(text[len(text)-8:]))
	for ; len(text) > 8; text = text[8:] {
		borrows |= findSpecial(binary.LittleEndian.Uint64(text))
	}
	return borrows&highBits == 0
}

func appendNumberField(line []byte, prefix string, value int64) []byte {
	return strconv.AppendInt(append(line, prefix...), value, 10)
}

func appendInlinkCountLine(line []byte, count linkindex.InlinkCount) []byte {
	line = appendStringField(line, `{"target":`, count.Target)
	line = appendNumberField(line, `,"count":`, count.Count)
	return append(line, "}\n"...)
}

func appendInlinkLine(line []byte, link linkindex.Inlink) []byte {
	return appendLinkFields(appendStringField(line, `{"target":`, link.Target), link.Source, link.Anchor, link.Rel)
}

// appendLinkFields appends the rest of a link's line after its target.
func appendLinkFields[Text string | []byte](line []byte, source, anchor Text, rel crawl.Rel) []byte {
	line = appendStringField(line, `,"source":`, source)
	line = appendStringField(line, `,"anchor":`, anchor)
	line = append(line, `,"rel":[`...)
	separator := ""
	for _, name := range rel.ListNames() {
		line, separator = appendStringField(line, separator, name), ","
	}
	return append(line, "]}\n"...)
}

func appendClusterLine(line []byte, cluster linkindex.Cluster) []byte {
	line = appendStringField(line, `{"content_hash":`, cluster.ContentHash)
	line = appendNumberField(line, `,"size":`, cluster.Size)
	line = appendStringField(line, `,"canonical_url":`, cluster.CanonicalURL)
	return append(line, "}\n"...)
}

func appendDomainLine(line []byte, summary linkindex.DomainSummary) []byte {
	line = appendStringField(line, `{"domain":`, summary.Domain)
	return append(appendDomainTotals(append(line, ','), summary), "}\n"...)
}

func appendDomainTotals(line []byte, summary linkindex.DomainSummary) []byte {
	line = appendNumberField(line, `"pages":`, summary.Pages)
	line = appendNumberField(line, `,"outlinks":`, summary.Outlinks)
	line = appendNumberField(line, `,"inlinks":`, summary.Inlinks)
	return appendNumberField(line, `,"external_inlinks":`, summary.ExternalInlinks)
}
