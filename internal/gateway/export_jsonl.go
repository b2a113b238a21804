package gateway

import (
	"encoding/binary"
	"strconv"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/linkindex"
)

// exportChunkBytes is the amount of buffered JSON Lines at which it is sent.
const exportChunkBytes = 128 << 10

// lineEncoder is the rowEncoder of JSON Lines. It writes whole lines only.
type lineEncoder[Row any] struct {
	output     *exportWriter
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
func appendStringField(line []byte, prefix, value string) []byte {
	line = append(line, prefix...)
	if quoted := append(append(line, '"'), value...); isPlainText(quoted[len(line)+1:]) {
		return append(quoted, '"')
	}
	writer := jx.Writer{Buf: line}
	writer.Str(value)
	return writer.Buf
}

// isPlainText reports, eight bytes at a time, whether text has that many and none is
// a control character, a quotation mark or a backslash.
func isPlainText(text []byte) bool {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	var borrows uint64
	for start := 0; start < len(text) && len(text) >= 8; start += 8 {
		word := binary.LittleEndian.Uint64(text[min(start, len(text)-8):])
		borrows |= ((word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)) &^ word
	}
	return len(text) >= 8 && borrows&highBits == 0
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
	line = appendStringField(line, `{"target":`, link.Target)
	line = appendStringField(line, `,"source":`, link.Source)
	line = appendStringField(line, `,"anchor":`, link.Anchor)
	line = append(line, `,"rel":[`...)
	separator := ""
	for _, name := range link.Rel.ListNames() {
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
