package store

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// requestLoad is the cost of a request apart from its rows, in rows.
	requestLoad = 10
	// bytesPerLoad is how many written bytes cost as much as a row.
	bytesPerLoad = 512
	// The last loadSampleCount sampled rows are kept. They cover about loadSampleSeconds.
	loadSampleCount   = 256
	loadSampleSeconds = 2
	// minSampleInterval is the mean load between two samples of a shard that was idle.
	minSampleInterval = 16
	// maxSplitPieceCount bounds the shards into which one overload splits a shard.
	maxSplitPieceCount = 8
	// A store splits its load into no more than about maxLoadedLeaderCount shards. It
	// would have to move them all, whereas the stores that receive one split it further.
	maxLoadedLeaderCount = 16
	splitTimeout         = 10 * time.Second
	// A shard splits once its load has been high for overloadDuration, and its mean over
	// about sustainedLoadWindow is high too. From idle, twice the split load takes 7 s.
	overloadDuration    = 2 * time.Second
	sustainedLoadWindow = 10 * time.Second
	// A shard is underused below these fractions of the size and load that split it.
	underusedSizeDivisor = 8
	underusedLoadDivisor = 50
	// maxPrewriteSampleCount rows, evenly spaced, stand for all those of a prewrite.
	maxPrewriteSampleCount = 16
	// rollupSampleInterval makes one delta in so many request a rollup, which finds
	// the hot counters without counting per counter.
	rollupSampleInterval = 512
)

// loadMeter measures a shard's load, and where in the shard it falls.
type loadMeter struct {
	// rowsPerSecond is valid once isMeasured is set.
	rowsPerSecond float64
	isMeasured    bool
	// sustainedLoad is a slower mean of the rows per second, which starts at zero.
	sustainedLoad float64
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
	// The window's own load limits the samples of a sudden rise.
	interval := max(max(int(m.rowsPerSecond), m.windowLoad)*loadSampleSeconds/loadSampleCount, minSampleInterval)
	for ; m.loadUntilSample < load; m.loadUntilSample += 1 + rand.N(2*interval) {
		if m.samples = append(m.samples, bytes.Clone(getRow(m.loadUntilSample))); len(m.samples) > loadSampleCount {
			m.samples = m.samples[1:]
		}
	}
	m.loadUntilSample -= load
}

// setSplitLoad takes the coordinator's threshold, which may be zero, and the load of
// all the shards that the store leads.
func (s *store) setSplitLoad(clusterSplitLoad, leaderLoad float64) {
	splitLoad := s.config.SplitLoad
	if clusterSplitLoad > 0 {
		splitLoad = min(splitLoad, max(clusterSplitLoad, leaderLoad/maxLoadedLeaderCount))
	}
	s.splitLoad.Store(&splitLoad)
}

func (m *loadMeter) update(now time.Time, byteCount int64, s *store) {
	elapsed := now.Sub(m.windowStart)
	if elapsed < time.Second {
		return
	}
	rate, splitLoad := float64(m.windowLoad)/elapsed.Seconds(), *s.splitLoad.Load()
	m.sustainedLoad = rate + (m.sustainedLoad-rate)*math.Exp(-elapsed.Seconds()/sustainedLoadWindow.Seconds())
	if m.isMeasured {
		rate = (m.rowsPerSecond + rate) / 2
	}
	m.rowsPerSecond, m.isMeasured, m.windowStart, m.windowLoad = rate, true, now, 0
	if m.rowsPerSecond < splitLoad {
		m.overloadedSince = now
	}
	if byteCount >= s.config.SplitBytes/underusedSizeDivisor || m.rowsPerSecond >= splitLoad/underusedLoadDivisor {
		m.underusedSince = now
	}
}

// findSplitRows returns, in order, the rows that cut a lasting high load into equal
// pieces below splitLoad. A row that has most of the load yields fewer pieces, or none.
func (m *loadMeter) findSplitRows(now time.Time, splitLoad float64) (rows [][]byte) {
	if m.windowStart.Sub(m.overloadedSince) < overloadDuration || m.sustainedLoad < splitLoad || len(m.samples) < loadSampleCount/2 {
		return nil
	}
	m.overloadedSince = now
	sorted := slices.SortedFunc(slices.Values(m.samples), bytes.Compare)
	pieceCount := int(min(max(m.rowsPerSecond/splitLoad+1, 2), maxSplitPieceCount))
	minPieceSize := len(sorted) / (2 * pieceCount)
	for piece, start := 1, 0; piece < pieceCount; piece++ {
		quantile := sorted[piece*len(sorted)/pieceCount]
		// The cut is before the quantile's row, or else after it.
		for _, row := range [][]byte{quantile, mvcc.GetSuccessor(quantile)} {
			if cut, _ := slices.BinarySearchFunc(sorted, row, bytes.Compare); cut-start >= minPieceSize && len(sorted)-cut >= minPieceSize {
				rows, start = append(rows, sorted[cut]), cut
				break
			}
		}
	}
	return rows
}

// splitByLoad splits off the last piece first, so that this store leads all the splits.
// It goes through the router because each split replaces the leader's memory.
func (l *leader) splitByLoad(rows [][]byte) {
	ctx, cancel := context.WithTimeout(l.store.ctx, splitTimeout)
	defer cancel()
	for _, row := range slices.Backward(rows) {
		if _, err := l.store.router.CallRow(ctx, row, &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{}}}); err != nil {
			return
		}
	}
}

// sampleWrites feeds a prewrite to the load meter and the rollup trigger.
func (l *leader) sampleWrites(lock *mvcc.Lock) {
	var samples [][]byte
	stride := lock.RowCount/maxPrewriteSampleCount + 1
	untilSample := rand.N(stride)
	for row, mutations := range lock.Rows.All() {
		if untilSample--; untilSample < 0 {
			samples, untilSample = append(samples, bytes.Clone(row)), stride-1
		}
		if rand.N(rollupSampleInterval) != 0 {
			continue
		}
		for mutation := range mutations.All() {
			if mutation.Operation == mvcc.OperationAdd {
				l.requestRollup(row, mutation.Column)
			}
		}
	}
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	l.load.record(requestLoad+lock.RowCount+len(lock.Rows)/bytesPerLoad, func(index int) []byte { return samples[index%len(samples)] })
}
