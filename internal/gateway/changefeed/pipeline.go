// Package changefeed encodes the batches of a change feed, in parallel and in bounded memory.
package changefeed

import (
	"context"
	"io"
	"iter"
	"sync"

	"github.com/cutwater/cutwater/linkindex"
)

const (
	// maxQueuedParts is how many parts of a batch are encoded ahead of the one being sent.
	maxQueuedParts = 8
	// A part is sent in chunks, and its encoder waits once maxQueuedChunks are unsent.
	// Most parts have fewer.
	eventChunkBytes, maxQueuedChunks = 256 << 10, 4
	// eventChunkCapacity leaves room for the line that fills a chunk.
	eventChunkCapacity = eventChunkBytes + 8<<10
)

var eventChunkPool = sync.Pool{New: func() any { return new([eventChunkCapacity]byte) }}

// Format selects the optional fields of events.
type Format struct {
	HasTotals bool
}

// WriteEvents encodes the parts of split in parallel, writes their lines to output in order, and
// returns the number of lines. It holds at most one reservation of reservePage.
func WriteEvents(ctx context.Context, output io.Writer, reservePage linkindex.PageReserver, split func(context.Context) iter.Seq2[linkindex.ChangePart, error], format Format) (eventCount int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	encoders := make(chan *eventEncoder, maxQueuedParts)
	var scanError error
	tasks.Go(func() {
		defer close(encoders)
		for part, err := range split(ctx) {
			encoder := &eventEncoder{ctx: ctx, format: format, chunks: make(chan []byte, maxQueuedChunks), drained: make(chan struct{}, 1)}
			if scanError = err; scanError == nil {
				scanError = sendUnlessCanceled(ctx, encoders, encoder)
			}
			if scanError != nil {
				return
			}
			tasks.Go(func() { encoder.encodePart(part, reservePage) })
		}
	})
	for encoder := range encoders {
		for chunk := range encoder.chunks {
			if chunk == nil {
				encoder.drained <- struct{}{}
			} else if _, err := output.Write(chunk); err != nil {
				return 0, err
			}
			releaseEventChunk(chunk)
		}
		if encoder.err != nil {
			return 0, encoder.err
		}
		eventCount += encoder.eventCount
	}
	return eventCount, scanError
}

func sendUnlessCanceled[Value any](ctx context.Context, channel chan<- Value, value Value) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func allocateEventChunk() []byte { return eventChunkPool.Get().(*[eventChunkCapacity]byte)[:0] }

// releaseEventChunk drops a chunk that a long line has made grow.
func releaseEventChunk(chunk []byte) {
	if cap(chunk) == eventChunkCapacity {
		eventChunkPool.Put((*[eventChunkCapacity]byte)(chunk[:eventChunkCapacity]))
	}
}
