package gateway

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
)

// maxSequentialBodyBytes is the size up to which one goroutine parses a body of
// plain JSON Lines. Concurrent requests then provide the parallelism.
const maxSequentialBodyBytes = 4 << 20

// rejectedStreamTimeout bounds how long the rejected rest of a body without Content-Length is
// read. Such a body may never end, and its client must learn that it is no longer ingested.
const rejectedStreamTimeout = time.Minute

// sequentialParser parses lines in its read buffer. input.ReadRecords copies each
// line twice and passes it between goroutines.
type sequentialParser struct {
	buffer *bufio.Reader
	parser jsonl.Parser
}

var sequentialParserPool = sync.Pool{New: func() any { return &sequentialParser{buffer: bufio.NewReaderSize(nil, 256<<10)} }}

// readRecords is revisit.ReadStream for a request body, except that handle must not
// keep a record's Change. Closing body must interrupt a read of reader.
func readRecords(ctx context.Context, reader io.Reader, body io.Closer, contentLength int64, parallelism int, handle func(input.Record) error) error {
	if contentLength > 0 && contentLength <= maxSequentialBodyBytes {
		defer closeOnCancel(ctx, body)()
		head := make([]byte, 1)
		if _, err := io.ReadFull(reader, head); err != nil {
			return err
		}
		if reader = io.MultiReader(bytes.NewReader(head), reader); head[0] == '{' {
			sequential, _ := sequentialParserPool.Get().(*sequentialParser)
			defer sequentialParserPool.Put(sequential)
			return sequential.readLines(reader, handle)
		}
	}
	err := revisit.ReadStream(ctx, reader, input.NewBudget(parallelism), handle)
	if err != nil {
		return err
	}
	defer closeOnCancel(ctx, body)()
	return discardRejectedRest(reader, contentLength)
}

// discardRejectedRest reads the part of a body that a rejection covers. A client that is still
// sending it would see a reset connection instead of the response.
func discardRejectedRest(reader io.Reader, contentLength int64) error {
	buffer := make([]byte, 32<<10)
	for startTime := time.Now(); contentLength > 0 || time.Since(startTime) < rejectedStreamTimeout; {
		if _, err := reader.Read(buffer); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// closeOnCancel closes body if ctx ends before stop is called. stop waits for that
// call, because the connection serves another request once the handler returns.
func closeOnCancel(ctx context.Context, body io.Closer) (stop func()) {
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

func (p *sequentialParser) readLines(reader io.Reader, handle func(input.Record) error) error {
	p.buffer.Reset(reader)
	defer p.buffer.Reset(nil)
	lines := jsonl.NewLineReader(p.buffer)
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
		if change, record.LinkStats, record.Err = p.parser.ParseLine(line, time.Now()); record.Err == nil {
			record.Change = &change
		}
		if err := handle(record); err != nil {
			return err
		}
	}
}
