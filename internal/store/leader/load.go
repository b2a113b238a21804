package leader

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// requestLoad is the cost of a request apart from its rows, in rows.
	requestLoad = 10
	// pointReadLoad is the cost of reading one key, for which a block is often decoded.
	pointReadLoad = 5
	// conditionalWriteLoad is the cost of a conditionally written row. It is read for the
	// comparison, often from disk, and then patched, claimed, flushed and collected as a large value.
	conditionalWriteLoad = 72
	// A scan seeks in every run, so it counts as scanSeekCount keys.
	scanSeekCount = 8
	// bytesPerLoad is how many written bytes cost as much as a row. They cross the network for each
	// follower twice, in the log and in a flushed file.
	bytesPerLoad = 128
	// A read of a snapshot older than maxCountedReadAge is that of a passing job, such as a verification. It
	// is no load, since placement would rearrange the shards for it.
	maxCountedReadAge = 5 * time.Second
	// All shards end their windows at the same multiples of loadWindow, so that a change of
	// the cluster's load does not look like an imbalance.
	loadWindow = time.Second
	// loadSampleInterval is the mean load between two sampled rows. One second of a first
	// load then gives some 10,000 rows, which place 100 cuts to within 10%.
	loadSampleInterval = 32
	// A generation of samples ends at maxGenerationSize rows, or after generationDuration if it
	// has minGenerationSize. So a pause of the load keeps the last samples.
	minGenerationSize  = 512
	maxGenerationSize  = 8192
	generationDuration = 10 * time.Second
	// rollupSampleInterval makes one delta in so many a sample, which finds the hot
	// counters without counting per counter.
	rollupSampleInterval = 512
)

// loadMeter measures a shard's load, and where in the shard it falls.
type loadMeter struct {
	// rowsPerSecond is that of the last window. It is valid once isMeasured is set.
	rowsPerSecond float64
	isMeasured    bool
	windowStart   time.Time
	windowLoad    int
	// samples has the rows that were sampled since generationStart, and olderSamples the generation before.
	samples, olderSamples [][]byte
	generationStart       time.Time
	loadUntilSample       int
}

func newLoadMeter() loadMeter {
	now := time.Now()
	return loadMeter{windowStart: now, generationStart: now}
}

// recordRead counts request, which begins at the row start, unless it is much older than stableTimestamp.
func (m *loadMeter) recordRead(request *pb.ReadRequest, start []byte, stableTimestamp uint64) {
	age := pb.GetTimestampTime(stableTimestamp).Sub(pb.GetTimestampTime(request.Timestamp))
	if request.Timestamp != 0 && age > maxCountedReadAge {
		return
	}
	m.recordLoad(requestLoad+pointReadLoad*cmp.Or(len(request.Keys), scanSeekCount), func(index int) []byte {
		if len(request.Keys) == 0 {
			return start
		}
		return request.Keys[index%len(request.Keys)].Row
	})
}

// recordLoad counts load. getRow returns the row to which the unit at index is due.
func (m *loadMeter) recordLoad(load int, getRow func(index int) []byte) {
	m.windowLoad += load
	for ; m.loadUntilSample < load; m.loadUntilSample += 1 + rand.N(2*loadSampleInterval-1) {
		m.addSample(bytes.Clone(getRow(m.loadUntilSample)))
	}
	m.loadUntilSample -= load
}

func (m *loadMeter) addSample(row []byte) {
	if m.samples = append(m.samples, row); len(m.samples) == maxGenerationSize {
		m.startGeneration()
	}
}

func (m *loadMeter) startGeneration() {
	m.olderSamples, m.samples, m.generationStart = m.samples, nil, m.windowStart
}

func (m *loadMeter) updateRate(now time.Time) {
	elapsed := now.Sub(m.windowStart)
	if elapsed < loadWindow/2 || !now.Truncate(loadWindow).After(m.windowStart) {
		return
	}
	m.rowsPerSecond, m.isMeasured, m.windowStart, m.windowLoad = float64(m.windowLoad)/elapsed.Seconds(), true, now, 0
	if len(m.samples) >= minGenerationSize && now.Sub(m.generationStart) >= generationDuration {
		m.startGeneration()
	}
}

// selectQuantiles sorts rows, and returns up to maxCount of them that each start an equal part.
func selectQuantiles(rows [][]byte, maxCount int) [][]byte {
	slices.SortFunc(rows, bytes.Compare)
	quantiles := make([][]byte, min(maxCount, len(rows)))
	for index := range quantiles {
		quantiles[index] = rows[index*len(rows)/len(quantiles)]
	}
	return quantiles
}

// SampleRows tells the coordinator where in the shard its load and bytes are.
func (l *Leader) SampleRows(request *pb.SampleRequest) (*pb.SampleResponse, error) {
	l.reads.mutex.Lock()
	rows := slices.Concat(l.reads.load.olderSamples, l.reads.load.samples)
	l.reads.mutex.Unlock()
	view := l.Replica.Storage.Tree.OpenView()
	defer view.Close()
	if request.Epoch != l.Shard.Epoch || l.Context.Err() != nil {
		return nil, pb.NewFailure(pb.Failure_INVALID, "shard %d has changed since epoch %d", l.Shard.Id, request.Epoch)
	}
	byteRows, fileBytes, err := mvcc.ListQuantileRows(view, int(request.QuantileCount))
	return &pb.SampleResponse{LoadRows: selectQuantiles(rows, int(request.QuantileCount)), ByteRows: byteRows, FileBytes: fileBytes}, l.set.Engine.CheckError(err)
}

// writeSampler samples the rows of one write for the load meter and the rollup trigger. It
// does so without the mutex of readState, for which stable reads would wait.
type writeSampler struct {
	// The load is counted in bytes here, so that the bytes of small rows add up.
	bytesUntilSample float64
	// requestShare is the part of requestLoad, in bytes, that falls on each byte of the batch.
	requestShare     float64
	rowsUntilRollup  int
	load, loadPerRow int
	rows             [][]byte
	counters         []*pb.Cell
}

func newWriteSampler(batch rowcodec.Batch, loadPerRow int) writeSampler {
	return writeSampler{
		bytesUntilSample: rand.Float64() * loadSampleInterval * bytesPerLoad, requestShare: requestLoad * bytesPerLoad / float64(max(len(batch), 1)),
		rowsUntilRollup: rand.N(rollupSampleInterval), load: requestLoad + len(batch)/bytesPerLoad, loadPerRow: loadPerRow,
	}
}

// addRow is a visitor for rowcodec.Batch.ValidateAndVisit.
func (s *writeSampler) addRow(row []byte, mutations rowcodec.Mutations, encodedBytes int) {
	s.load += s.loadPerRow
	s.bytesUntilSample -= float64(s.loadPerRow*bytesPerLoad) + (1+s.requestShare)*float64(encodedBytes)
	for ; s.bytesUntilSample < 0; s.bytesUntilSample += loadSampleInterval * bytesPerLoad {
		s.rows = append(s.rows, bytes.Clone(row))
	}
	if s.rowsUntilRollup--; s.rowsUntilRollup >= 0 {
		return
	}
	s.rowsUntilRollup = rollupSampleInterval - 1
	for mutation := range mutations.All() {
		if mutation.Operation == rowcodec.OperationAdd {
			s.counters = append(s.counters, &pb.Cell{Row: bytes.Clone(row), Column: mutation.Column})
		}
	}
}

// recordWrite counts the samples of a write that has been admitted.
func (s *readState) recordWrite(sampler *writeSampler) {
	for _, counter := range sampler.counters {
		s.sampleDelta(counter.Row, counter.Column)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.load.windowLoad += sampler.load
	for _, row := range sampler.rows {
		s.load.addSample(row)
	}
}

// NewReport describes the shard for a heartbeat.
func (l *Leader) NewReport() *pb.ShardReport {
	state, tree := l.Replica.GetState(), l.Replica.Storage.Tree.GetStatus()
	l.reads.mutex.Lock()
	defer l.reads.mutex.Unlock()
	return &pb.ShardReport{
		Shard: state.Shard, Term: l.Term, ByteCount: tree.Total.ByteCount, DiskBytes: tree.DiskBytes + tree.ActiveBytes,
		Load: l.reads.load.rowsPerSecond, IsLoadUnknown: !l.reads.load.isMeasured, IsRestoring: replica.IsRestoring(state), ClusterVersion: state.ClusterVersion,
	}
}
