package ingest

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/crawl/revisit"
	"github.com/cutwater/cutwater/internal/process/singlecore"
)

// maxSequentialBodyBytes is the size up to which one goroutine parses a body of
// plain JSON Lines. Concurrent requests then provide the parallelism.
const maxSequentialBodyBytes = 4 << 20

// maxUnreservedLinkBytes is the size up to which the links of a line are resolved before any
// limit has admitted them. It covers about 3,000 links.
const maxUnreservedLinkBytes = 256 << 10

// RejectedStreamTimeout bounds how long the rejected rest of a body without Content-Length is
// read. Such a body may never end, and its client must learn that it is no longer ingested.
const RejectedStreamTimeout = time.Minute

// CanDiscardMore reports whether to continue reading a body that has been discarded since startTime.
func CanDiscardMore(contentLength int64, startTime time.Time) bool {
	return contentLength > 0 || time.Since(startTime) < RejectedStreamTimeout
}

// sequentialParser parses lines in its read buffer. input.ReadRecords copies each
// line twice and passes it between goroutines.
type sequentialParser struct {
	buffer *bufio.Reader
	parser jsonl.Parser
}

var sequentialParserPool = sync.Pool{New: func() any { return &sequentialParser{buffer: bufio.NewReaderSize(nil, 256<<10)} }}

// newParserSlots returns the semaphore of the lines that sequential parsers work on. It leaves half of
// the cores to queries, which under overload would wait in Go's run queue behind all ingest requests.
func newParserSlots() chan struct{} { return make(chan struct{}, (singlecore.GetCoreCount()+1)/2) }

// readRecords is revisit.ReadStream for a request body, except that handle must not
// keep a record's Change, and gets a line past maxUnreservedLinkBytes unparsed. Closing
// body must interrupt a read.
func (h *Handler) readRecords(ctx context.Context, request Request, handle func(input.Record) error) error {
	body, contentLength := request.Body, request.ContentLength
	reserveRecord, releaseSlot := h.newLargeRecordSlot(ctx)
	defer releaseSlot()
	var reader io.Reader = body
	if contentLength > 0 && contentLength <= maxSequentialBodyBytes {
		defer CloseOnCancel(ctx, body)()
		head := make([]byte, 1)
		if _, err := io.ReadFull(reader, head); err != nil {
			return err
		}
		if reader = io.MultiReader(bytes.NewReader(head), reader); head[0] == '{' {
			sequential, _ := sequentialParserPool.Get().(*sequentialParser)
			defer sequentialParserPool.Put(sequential)
			return sequential.readLines(reader, h.parserSlots, reserveRecord, handle)
		}
	}
	budget := input.NewBudget(h.limits.ParseParallelism)
	budget.MaxLinkBytes, budget.ReserveRecord = maxUnreservedLinkBytes, reserveRecord
	err := revisit.ReadStream(ctx, reader, budget, request.Overrides, handle)
	if err != nil {
		return err
	}
	defer CloseOnCancel(ctx, body)()
	return discardRejectedRest(reader, contentLength)
}

// discardRejectedRest reads the part of a body that a rejection covers. A client that is still
// sending it would see a reset connection instead of the response.
func discardRejectedRest(reader io.Reader, contentLength int64) error {
	buffer := make([]byte, 32<<10)
	for startTime := time.Now(); CanDiscardMore(contentLength, startTime); {
		if _, err := reader.Read(buffer); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// CloseOnCancel closes body if ctx ends before stop is called. stop waits for that
// call, because the connection serves another request once the handler returns.
func CloseOnCancel(ctx context.Context, body io.Closer) (stop func()) {
	closed := make(chan struct{})
	unregister := context.AfterFunc(ctx, func() {
		defer close(closed)
		_ = body.Close()
	})
	return func() {
		if !unregister() {
			<-closed
		}
	}
}

func (p *sequentialParser) readLines(reader io.Reader, slots chan struct{}, reserveRecord func(int64) error, handle func(input.Record) error) error {
	p.buffer.Reset(reader)
	defer p.buffer.Reset(nil)
	lines := jsonl.NewLineReader(p.buffer)
	lines.ReserveRecord = reserveRecord
	var change crawl.Change
	for {
		// The body is shorter than the limit on a line, so every other error is the stream's.
		line, err := lines.ReadLine()
		if errors.Is(err, io.EOF) {
			return nil
		} else if errors.Is(err, jsonl.ErrWARCRecord) {
			return handle(input.Record{Position: input.Position{Line: lines.GetLineNumber()}, Err: err})
		} else if err != nil {
			return err
		}
		record := input.Record{Position: input.Position{Line: lines.GetLineNumber()}}
		singlecore.Yield()
		slots <- struct{}{}
		change, record.LinkStats, record.Err = p.parser.ParseBoundedLine(line, time.Now(), maxUnreservedLinkBytes)
		<-slots
		if record.Err == nil {
			record.Change = &change
		} else if errors.Is(record.Err, jsonl.ErrExpandedLine) {
			record.Line, record.Err = line, nil
		}
		if err := handle(record); err != nil {
			return err
		}
	}
}

// parseExpandedLine parses record.Line. Its parser is not pooled, since it holds megabytes.
func parseExpandedLine(record input.Record) input.Record {
	change, stats, err := new(jsonl.Parser).ParseLine(record.Line, time.Now())
	if err != nil {
		return input.Record{Position: record.Position, Err: err}
	}
	return input.Record{Position: record.Position, Change: &change, LinkStats: stats}
}
