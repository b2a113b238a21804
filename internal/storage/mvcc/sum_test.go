package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

func (m *modelledEngine) requireSum(options SumOptions, row string, timestamp uint64) {
	m.read(nil, func(reader *Reader) {
		reader.Sums = options
		target := address{row, "c", rowcodec.FamilyCounter}
		cell := reader.Get(target.family, []byte(row), []byte(target.column), timestamp)
		require.Equal(m.t, m.getExpected(target, timestamp), formatCell(target, cell.Value, cell.Timestamp), "sum at %d", timestamp)
	})
}

// replaceByCollection replaces the tree by what a collection at safePoint keeps.
func (m *modelledEngine) replaceByCollection(safePoint uint64) {
	view := m.tree.OpenView()
	defer view.Close()
	m.tree = m.tree.Directory.NewTree(nil)
	m.writer = NewWriter(m.tree, nil)
	require.NoError(m.t, NewGarbageFilter(safePoint)(view, func(key, value []byte) error {
		m.tree.Add(key, value)
		return nil
	}))
	m.tree.Publish()
}

func TestCachedSumsEqualTheModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m, options := newModelledEngine(t), SumOptions{Cache: NewSumCache(rapid.SampledFrom([]int{1, 64}).Draw(t, "slot count"))}
		anyRow := rapid.SampledFrom([]string{"a", "a", "b"})
		addDelta := func(t *rapid.T) {
			m.addDelta(anyRow.Draw(t, "row"), "c", rapid.SampledFrom([]int64{-1, 1}).Draw(t, "delta"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"add":       addDelta,
			"flush":     func(*rapid.T) { m.flush() },
			"stabilize": func(*rapid.T) { options.StableTimestamp = m.lastTimestamp },
			"collect": func(*rapid.T) {
				options.SafePoint = options.StableTimestamp
				m.replaceByCollection(options.SafePoint)
			},
			"roll up": func(t *rapid.T) {
				for index := range LongSumLength {
					m.addDelta("a", "c", int64(1-index%2*2))
				}
				m.read(nil, func(reader *Reader) {
					if rapid.Bool().Draw(t, "uses cache") {
						reader.Sums = options
					}
					if rollup := reader.ComputeRollup([]byte("a"), []byte("c"), options.StableTimestamp); rollup != nil {
						m.write(func(writer *Writer) { writer.Maintain(&pb.MaintenanceCommand{Rollups: []*pb.KeyValue{rollup}}) })
					}
				})
			},
			"read": func(t *rapid.T) {
				m.requireSum(options, anyRow.Draw(t, "row"), rapid.Uint64Range(options.SafePoint, m.lastTimestamp+4).Draw(t, "timestamp"))
			},
		})
	})
}

func TestCachedSumIsNotUsedBelowTheSafePointOrInAnotherScope(t *testing.T) {
	t.Parallel()
	for _, changed := range []SumOptions{{SafePoint: 4}, {Scope: SumScope{LeaderID: 1}}, {Scope: SumScope{RestoreGeneration: 1}}} {
		m := newModelledEngine(t)
		changed.Cache = NewSumCache(1)
		m.addDelta("a", "c", 1)
		m.requireSum(SumOptions{Cache: changed.Cache, StableTimestamp: 2}, "a", 2)
		m.addDelta("a", "c", -1)
		m.replaceByCollection(4)
		m.requireSum(changed, "a", 4)
	}
}

func TestCachedSumReadsNoOlderFileAndAFailedSumIsNotCached(t *testing.T) {
	t.Parallel()
	m, options := newModelledEngine(t), SumOptions{Cache: NewSumCache(1), StableTimestamp: 2}
	m.addDelta("a", "c", 5)
	m.flush()
	view := m.tree.OpenView()
	defer view.Close()
	reader := NewReader(view, nil, rowcodec.MaxRow)
	reader.Sums, m.remainingReadCount = options, 1
	reader.Get(rowcodec.FamilyCounter, []byte("a"), []byte("c"), 2)
	require.Error(t, reader.Close())
	m.requireSum(options, "a", 2)

	m.addDelta("a", "c", 1)
	m.remainingReadCount = 1
	m.requireSum(options, "a", 4)
}
