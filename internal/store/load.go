package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// requestLoad is the cost of a request apart from its rows, in rows.
	requestLoad = 10
	// One row in loadSampleInterval is sampled, and the last loadSampleCount are kept.
	loadSampleInterval = 1024
	loadSampleCount    = 128
	// overloadDuration is how long a shard's load must stay high before it splits.
	overloadDuration = 3 * time.Second
	// A shard is underused below these fractions of the size and load that split it.
	underusedSizeDivisor = 8
	underusedLoadDivisor = 50
	// rollupSampleInterval makes one delta in so many request a rollup, which finds
	// the hot counters without counting per counter.
	rollupSampleInterval = 512
)

// loadMeter measures a shard's load, and where in the shard it falls.
type loadMeter struct {
	rowsPerSecond float64
	windowStart   time.Time
	windowLoad    int
	// The load has been high, or the shard underused, ever since these times.
	overloadedSince, underusedSince time.Time
	samples                         [][]byte
	loadUntilSample                 int
	// unsplittableBytes postpones the next try after a split found no second row.
	unsplittableBytes int64
}

func newLoadMeter() loadMeter {
	now := time.Now()
	return loadMeter{windowStart: now, overloadedSince: now, underusedSince: now}
}

// record counts load. getRow returns the row to which the unit at index is due.
func (m *loadMeter) record(load int, getRow func(index int) []byte) {
	m.windowLoad += load
	for ; m.loadUntilSample < load; m.loadUntilSample += 1 + rand.N(2*loadSampleInterval) {
		if m.samples = append(m.samples, bytes.Clone(getRow(m.loadUntilSample))); len(m.samples) > loadSampleCount {
			m.samples = m.samples[1:]
		}
	}
	m.loadUntilSample -= load
}

func (m *loadMeter) update(now time.Time, byteCount int64, config *Config) {
	elapsed := now.Sub(m.windowStart)
	if elapsed < time.Second {
		return
	}
	m.rowsPerSecond = (m.rowsPerSecond + float64(m.windowLoad)/elapsed.Seconds()) / 2
	m.windowStart, m.windowLoad = now, 0
	if m.rowsPerSecond < config.SplitLoad {
		m.overloadedSince = now
	}
	if byteCount >= config.SplitBytes/underusedSizeDivisor || m.rowsPerSecond >= config.SplitLoad/underusedLoadDivisor {
		m.underusedSince = now
	}
}

// findSplitRow returns the row that halves a lasting high load, or nil. There is
// none if most of the load falls on one row.
func (m *loadMeter) findSplitRow(now time.Time, shard *pb.ShardDescriptor) []byte {
	if m.windowStart.Sub(m.overloadedSince) < overloadDuration || len(m.samples) < loadSampleCount {
		return nil
	}
	m.overloadedSince = now
	sorted := slices.SortedFunc(slices.Values(m.samples), bytes.Compare)
	median := sorted[len(sorted)/2]
	if bytes.Equal(median, sorted[len(sorted)/4]) || !shard.ContainsRow(median) {
		return nil
	}
	return median
}

// sampleWrites feeds a prewrite to the load meter and the rollup trigger.
func (l *leader) sampleWrites(lock *mvcc.Lock) {
	rows := make([][]byte, 0, lock.RowCount)
	for row, mutations := range lock.Rows.All() {
		if rows = append(rows, row); rand.N(rollupSampleInterval) != 0 {
			continue
		}
		for mutation := range mutations.All() {
			if mutation.Operation == mvcc.OperationAdd {
				l.requestRollup(row, mutation.Column)
			}
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.load.record(requestLoad+len(rows), func(index int) []byte { return rows[index%len(rows)] })
}
