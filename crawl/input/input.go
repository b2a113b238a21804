package input

import (
	"context"
	"io"
	"time"

	"github.com/cutwater/cutwater/crawl/internal/pairing"
	"github.com/cutwater/cutwater/crawl/warc"
)

// Overrides accept WARC input that is ambiguous, and is otherwise rejected. They are off
// by default, because each can commit a wrong page: see journal/decisions/warc-ambiguous-input.md.
type Overrides struct {
	// AssumesGET reads a response whose request is missing or ambiguous as a response to a GET.
	// It is for a crawl that made no other request.
	AssumesGET bool
	// IgnoresDigests reads records that do not match their digests, or follow many zero bytes.
	// It is for an intact file that a tool has edited or padded.
	IgnoresDigests bool
}

// RequestIndex has the requests of WARC inputs that are not adjacent to a linked response.
type RequestIndex = pairing.Index

// SharedRequests pairs the records of a stream with those of other inputs.
type SharedRequests struct {
	// Index receives the unlinked records of the stream.
	Index *RequestIndex
	// OnComplete is called, on any goroutine and possibly again, once Index has all requests of the stream:
	// at its end unless a read has failed, or at the start of JSON Lines.
	OnComplete func()
	// FindRequest is Options.FindRequest, but is called only after OnComplete. It may block.
	FindRequest func(response *warc.Exchange) (warc.RequestKinds, error)
}

// Options configures ReadRecords. The zero value is valid.
type Options struct {
	Overrides
	// Parallelism bounds the goroutines that parse at once. Zero means GOMAXPROCS.
	Parallelism int
	// Budget, if not nil, replaces Parallelism and is shared with other calls.
	Budget *Budget
	// SkipCount is the number of leading records that are not delivered. Only the last
	// few thousand of them are parsed, since they may hold the request of a later response.
	SkipCount int64
	// KeepLines delivers each JSON line that starts with "{" unparsed, as Record.Line,
	// for a caller that forwards it. Such a line cannot be taken for another format. With it,
	// ReadRecords may wait for a call of Read that is in progress when its context ends.
	KeepLines bool
	// OnConsumed, if not nil, is called on any goroutine with the size of each
	// further part of the input whose records are being read.
	OnConsumed func(byteCount int64)
	// VisitWARC, if not nil, is called on any goroutine with each intact WARC record, and with a
	// warc.NewDamageRecord for each unread range, in input order. The record must not be modified.
	VisitWARC func(*warc.Record)
	// FindRequest, if not nil, is called on the calling goroutine for a response that is not linked
	// to a request in the pairing window, just before its delivery. With it, all records keep their order.
	FindRequest func(response *warc.Exchange) (warc.RequestKinds, error)
	// SharedRequests may be set if FindRequest is nil.
	SharedRequests *SharedRequests
	// OnWait, if not nil, is called at most once, on the calling goroutine, if responses that are
	// not linked to a request wait for the end of the input.
	OnWait func()
	// HasTrustedFraming is warc.Reader.HasTrustedFraming. It is never set for a crawler's data.
	HasTrustedFraming bool
	// Now returns the current time, which bounds fetch times. It is called from
	// several goroutines. nil means time.Now.
	Now func() time.Time
}

// ReadRecords reads reader to its end and calls handle for each record, in input
// order, on the calling goroutine. It detects the compression and the format
// from the bytes.
//
// No record of a gzip member, a zstd frame or a ZIP entry is delivered before its
// checksum has passed. Apart from that, a complete record is never held back while
// reader blocks. A large member is read twice: from reader if it is an io.ReaderAt
// that can seek, and otherwise from a temporary file.
//
// A WARC response also waits for its request record. Without
// Options.FindRequest, one that is not linked to it waits for the end of the input, in a temporary file
// if necessary, and later records may overtake it. Package revisit resolves the revisits of pages.
//
// Invalid input is not an error of ReadRecords: it arrives as a Record with Err
// set, and reading continues with the next record or intact member. The error of
// ReadRecords is the first error of reader or handle, ErrTemporaryFile, or ctx.Err().
// The records that precede an error of reader are delivered first.
//
// After an error of handle or ctx, ReadRecords does not wait for a call of
// reader.Read that is in progress. That call is the last; close reader to end it.
func ReadRecords(ctx context.Context, reader io.Reader, options Options, handle func(Record) error) error {
	if options.Budget == nil {
		options.Budget = NewBudget(options.Parallelism)
	}
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.KeepLines {
		var firstByte byte
		if firstByte, reader = peekFirstByte(reader); firstByte == '{' {
			return forwardLines(ctx, reader, options, handle)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pipeline := newPipeline(options)
	splitResult := make(chan error, 1)
	go func() {
		defer close(pipeline.batches)
		err := splitStream(ctx, reader, pipeline, options.OnConsumed)
		pipeline.isInterrupted = err != nil
		splitResult <- err
	}()
	if err := pipeline.deliverRecords(ctx, handle); err != nil {
		go pipeline.discardBatches()
		return err
	}
	return <-splitResult
}
