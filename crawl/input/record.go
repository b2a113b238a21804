package input

import (
	"fmt"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/warc"
)

// Position locates a record in its input. Either Line or RecordNumber is set.
type Position struct {
	// Line is the 1-based line number in JSON Lines input.
	Line int64
	// RecordNumber is the 1-based record number in WARC or WAT input.
	RecordNumber int64
	// Offset is the byte offset of a WARC record in the decompressed stream.
	Offset int64
}

// String returns "line 3" or "record 2 at offset 512".
func (p Position) String() string {
	if p.RecordNumber > 0 {
		return fmt.Sprintf("record %d at offset %d", p.RecordNumber, p.Offset)
	}
	return fmt.Sprintf("line %d", p.Line)
}

// Record is the outcome of one line or WARC record. Exactly one of Change, Line,
// SkipReason and Err is set.
type Record struct {
	Position Position
	// Change is the page change. The handler may keep it.
	Change *crawl.Change
	// Line is an unparsed line, under Options.KeepLines or Budget.MaxLinkBytes. It is valid until the handler returns.
	Line []byte
	// SkipReason is the stable code of a valid record that describes no page
	// change: one of the Skip constants of package warc.
	SkipReason string
	// Err is the *crawl.RejectionError of an invalid record. crawl.GetReason
	// returns its stable reason code.
	Err error
	// Revisit is the record itself if SkipReason is warc.SkipUnresolvedRevisit.
	Revisit *warc.Record
	// Request has the kinds of request that Revisit may answer.
	Request warc.RequestKinds
	// LinkStats counts the links that were left out of Change.
	LinkStats crawl.LinkStats
	// AppendOriginal appends the line or WARC record itself to a buffer, as a complete
	// input. It is set for every Change that exceeds crawl.MaxRecordBytes as a JSON
	// line, and nil for ordinary pages.
	AppendOriginal func(buffer []byte) []byte

	// exchange is set only on the way from a parser to a delivery.
	exchange *warc.Exchange
	// isDiscarded is set for a record within Options.SkipCount.
	isDiscarded bool
}

// mayExceedLineLimit reports false if change is certain to fit in a JSON line. An
// escape has at most 6 bytes, and the syntax around all links takes under 2 MiB.
func mayExceedLineLimit(change *crawl.Change) bool {
	return countLinkBytes(change) > crawl.MaxRecordBytes/8
}
