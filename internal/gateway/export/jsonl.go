package export

import (
	"encoding/binary"
	"io"
	"slices"
	"strconv"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex"
)

// exportChunkBytes is the amount of buffered JSON Lines at which it is sent.
const exportChunkBytes = 128 << 10

// maxRetainedBytes bounds the buffer that an encoder keeps after a large row.
const maxRetainedBytes = 2 << 20

// lineEncoder is the rowEncoder of JSON Lines. It writes whole lines only.
type lineEncoder[Row any] struct {
	output     io.Writer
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
	if e.buffer = e.buffer[:0]; cap(e.buffer) > maxRetainedBytes {
		e.buffer = nil
	}
	return err
}

// AppendStringField appends prefix, which ends in a field name, and value.
func AppendStringField[Text string | []byte](line []byte, prefix string, value Text) []byte {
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

// AppendNumberField is AppendStringField for a number.
func AppendNumberField(line []byte, prefix string, value int64) []byte {
	return strconv.AppendInt(append(line, prefix...), value, 10)
}

func appendInlinkCountLine(line []byte, count linkindex.InlinkCount) []byte {
	line = AppendStringField(line, `{"target":`, count.Target)
	line = AppendNumberField(line, `,"count":`, count.Count)
	return append(line, "}\n"...)
}

func appendInlinkLine(line []byte, link linkindex.Inlink) []byte {
	return AppendLinkFields(AppendStringField(line, `{"target":`, link.Target), link.Source, link.Anchor, link.Rel)
}

// AppendLinkFields appends the rest of a link's line after its target.
func AppendLinkFields[Text string | []byte](line []byte, source, anchor Text, rel crawl.Rel) []byte {
	line = AppendStringField(line, `,"source":`, source)
	line = AppendStringField(line, `,"anchor":`, anchor)
	return AppendLastRelField(line, `,"rel":`, rel)
}

// AppendLastRelField is AppendStringField for a list of flags, and ends the line.
func AppendLastRelField(line []byte, prefix string, rel crawl.Rel) []byte {
	line = append(append(line, prefix...), '[')
	separator := ""
	for _, name := range rel.ListNames() {
		line, separator = AppendStringField(line, separator, name), ","
	}
	return append(line, "]}\n"...)
}

// AppendClusterLine appends a line of clusters.jsonl.
func AppendClusterLine(line []byte, cluster linkindex.Cluster) []byte {
	line = AppendStringField(line, `{"content_hash":`, cluster.ContentHash)
	line = AppendNumberField(line, `,"size":`, cluster.Size)
	line = AppendStringField(line, `,"canonical_url":`, cluster.CanonicalURL)
	line = AppendStringField(line, `,"preferred_url":`, cluster.PreferredURL)
	return append(line, "}\n"...)
}

func appendDomainLine(line []byte, ranked linkindex.RankedDomain) []byte {
	line = AppendStringField(line, `{"domain":`, ranked.Domain)
	if line = AppendDomainTotals(append(line, ','), ranked.DomainSummary); ranked.ReferringDomains != nil {
		line = AppendNumberField(line, `,"referring_domains":`, *ranked.ReferringDomains)
	}
	return append(line, "}\n"...)
}

// AppendDomainTotals appends the four numbers of summary as fields.
func AppendDomainTotals(line []byte, summary linkindex.DomainSummary) []byte {
	line = AppendNumberField(line, `"pages":`, summary.Pages)
	line = AppendNumberField(line, `,"outlinks":`, summary.Outlinks)
	line = AppendNumberField(line, `,"inlinks":`, summary.Inlinks)
	return AppendNumberField(line, `,"external_inlinks":`, summary.ExternalInlinks)
}
