package memtable

import (
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// maxSegmentBytes is the HeapBytes of the deferred batches that are decoded together, in about
// 40 ms. A new leader's first read waits for all segments, which are decoded in parallel.
const maxSegmentBytes = 16 << 20

// DeferredBatch is entries that are decoded only if their memtable is read. A replica that installs
// the flushes of another never reads its memtables.
type DeferredBatch struct {
	Totals
	// HeapBytes covers the batch and its decoded entries, so that a read never exceeds the budget.
	HeapBytes int64
	// AddEntries may be called more than once, and concurrently.
	AddEntries func(*Builder)
}

// deferredSegments has the deferred batches of a builder.
type deferredSegments struct {
	// decoders has a function for each segment, which decodes it once.
	decoders []func() *Table
	// lastBatches are those of the last segment, and have lastBytes.
	lastBatches []DeferredBatch
	lastBytes   int64
}

// Defer adds a batch without decoding it.
func (b *Builder) Defer(batch DeferredBatch) {
	b.addTotals(batch.Totals)
	b.HeapBytes += batch.HeapBytes
	b.decodeDeferred, b.hasNewBatches = b.deferred.addBatch(b.Schema, batch), true
}

// addBatch returns a function that decodes all batches so far once. Earlier results stay valid.
func (s *deferredSegments) addBatch(schema *kv.Schema, batch DeferredBatch) func() []*Table {
	if s.lastBytes >= maxSegmentBytes {
		s.lastBatches, s.lastBytes = nil, 0
	} else if len(s.lastBatches) > 0 {
		s.decoders = s.decoders[:len(s.decoders)-1]
	}
	s.lastBatches, s.lastBytes = append(s.lastBatches, batch), s.lastBytes+batch.HeapBytes
	batches := s.lastBatches
	decoders := append(slices.Clip(s.decoders), sync.OnceValue(func() *Table { return decodeSegment(schema, batches) }))
	s.decoders = decoders
	return sync.OnceValue(func() []*Table {
		tables := make([]*Table, len(decoders))
		var group sync.WaitGroup
		for index, decode := range decoders {
			group.Go(func() { tables[index] = decode() })
		}
		group.Wait()
		return tables
	})
}

// decodeSegment returns a table of one run.
func decodeSegment(schema *kv.Schema, batches []DeferredBatch) *Table {
	builder := &Builder{Schema: schema}
	for _, batch := range batches {
		builder.AddWithTotals(batch.Totals, func() { batch.AddEntries(builder) })
	}
	decoded := builder.Build()
	decoded.runs = []*sortedRun{decoded.mergeRuns(decoded.runs)}
	return decoded
}
