// Package writebuffer delays small writes to Pebble so that it receives them in
// long sorted batches.
//
// Pebble's memtable is a skip list. A key that lands far from the previous one
// costs some twenty cache misses, and one that lands nearby almost none. Each
// transaction is sorted but sparse; merging a few megabytes of them first makes
// the insertion several times cheaper. The Raft log keeps them durable meanwhile.
package writebuffer

import (
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// drainBytes is about what the processor's cache holds while runs are merged.
	drainBytes = 4 << 20
	// A larger entry costs more to copy than to insert.
	maxKeyLength   = 1 << 10
	maxValueLength = 512
	// maxOverlayCount is how many entries a read copies, beyond one for each of its
	// spans, before it drains the buffer instead.
	maxOverlayCount = 256
	// maxRetainedBatchBytes lets Pebble's pool keep the buffers of large batches.
	maxRetainedBatchBytes = 4 * drainBytes
)

// Span is the engine keys [Start, End).
type Span struct{ Start, End []byte }

// Buffer holds the latest batches of one writer. The engine sees the same
// sequence of states as without it, with some left out and the last one late.
type Buffer struct {
	engine *pebble.DB
	// content is immutable, and nil while the buffer is empty.
	content atomic.Pointer[content]
	// deletionCount is incremented before and after each batch that may delete.
	deletionCount atomic.Uint64

	// mutex is held to commit or drain.
	mutex         sync.Mutex
	isClosed      bool
	lastByteCount int
}

type content struct {
	runSet
	startTime            time.Time
	stateKey, stateValue []byte
}

// New returns an empty buffer.
func New(engine *pebble.DB) *Buffer { return &Buffer{engine: engine} }

// NewBatch returns a batch for Commit.
func (b *Buffer) NewBatch() *pebble.Batch {
	return b.engine.NewBatch(pebble.WithMaxRetainedSizeBytes(maxRetainedBatchBytes))
}

// Commit applies and releases batch, and atomically with it sets a state key,
// which is the same in every call and which a View does not serve. With mayDelay, a
// batch of small sets may stay in the buffer; any other drains it. Such a batch
// must not set a key to a second value, which a concurrent reader could miss.
func (b *Buffer) Commit(batch *pebble.Batch, stateKey, stateValue []byte, mayDelay bool) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	next := content{startTime: time.Now()}
	if current := b.content.Load(); current != nil {
		next = *current
	}
	next.stateKey, next.stateValue = stateKey, stateValue
	if !mayDelay || !hasOnlySmallSets(batch) {
		b.deletionCount.Add(1)
		defer b.deletionCount.Add(1)
		return b.drain(&next, batch)
	}
	if next.arena == nil {
		next.arena = make([]byte, 0, b.lastByteCount+b.lastByteCount/8)
	}
	run := make([]uint32, 0, batch.Count())
	for reader := batch.Reader(); len(reader) > 0; {
		_, key, value, _, _ := reader.Next()
		run = next.appendEntry(run, key, value)
	}
	if len(run) > 0 {
		next.addRun(run)
	}
	if err := batch.Close(); err != nil || len(next.arena) >= drainBytes {
		return errors.Join(err, b.drain(&next, nil))
	}
	b.content.Store(&next)
	return nil
}

func hasOnlySmallSets(batch *pebble.Batch) bool {
	for reader := batch.Reader(); len(reader) > 0; {
		kind, key, value, isValid, _ := reader.Next()
		if !isValid || kind != pebble.InternalKeyKindSet || len(key) > maxKeyLength || len(value) > maxValueLength {
			return false
		}
	}
	return true
}

// drain commits the content and then last, which may be nil, as one batch.
func (b *Buffer) drain(c *content, last *pebble.Batch) (err error) {
	batch := last
	if len(c.runs) > 0 || last == nil {
		batch = b.NewBatch()
		c.copyEntries(c.listAll(), batch)
		if last != nil {
			err = errors.Join(batch.Apply(last, nil), last.Close())
		}
	}
	if err = errors.Join(err, batch.Set(c.stateKey, c.stateValue, nil)); err != nil {
		return err
	}
	err = errors.Join(batch.Commit(pebble.NoSync), batch.Close())
	b.lastByteCount = min(len(c.arena), drainBytes)
	b.content.Store(nil)
	return err
}

func (c *content) copyEntries(offsets []uint32, batch *pebble.Batch) {
	for _, offset := range offsets {
		key, value := c.getEntry(offset)
		// An indexed batch refuses a key only past 4 GiB.
		_ = batch.Set(key, value, nil)
	}
}

// Drain writes the buffer to the engine, unless it is younger than minAge.
func (b *Buffer) Drain(minAge time.Duration) error {
	if current := b.content.Load(); current == nil || time.Since(current.startTime) < minAge {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if current := b.content.Load(); current != nil && !b.isClosed {
		return b.drain(current, nil)
	}
	return nil
}

// Close keeps the content from ever reaching the engine.
func (b *Buffer) Close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
}

// View opens one iterator over the engine and a buffer.
type View struct {
	Buffer *Buffer
	// Spans are the only parts of the buffer that the iterator has to see.
	Spans   iter.Seq[Span]
	overlay *pebble.Batch
}

// Close releases the view, after its iterator has been closed.
func (v *View) Close() {
	if v.overlay != nil {
		_ = v.overlay.Close()
	}
}

// NewIter returns an iterator that sees everything committed before the call.
func (v *View) NewIter(options *pebble.IterOptions) (iterator *pebble.Iterator, err error) {
	b := v.Buffer
	deletionCount, current := b.deletionCount.Load(), b.content.Load()
	var offsets []uint32
	limit := maxOverlayCount
	if current != nil && len(current.runs) > 0 {
		for span := range v.Spans {
			offsets, limit = current.appendSpan(offsets, span), limit+1
		}
	}
	if len(offsets) > 0 && len(offsets) <= limit {
		v.overlay = b.engine.NewIndexedBatch()
		current.copyEntries(offsets, v.overlay)
		if iterator, err = v.overlay.NewIter(options); err != nil {
			return nil, err
		}
		// Otherwise the overlay could bring back a key that has been deleted since.
		if deletionCount%2 == 0 && b.deletionCount.Load() == deletionCount {
			return iterator, nil
		}
		err = iterator.Close()
	}
	if len(offsets) > 0 {
		if err = errors.Join(err, b.Drain(0)); err != nil {
			return nil, err
		}
	}
	return b.engine.NewIter(options)
}
