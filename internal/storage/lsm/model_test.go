package lsm_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/memtable"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/test/lsmtest"
)

// Few groups and texts make keys repeat, and groups span blocks and sections.
var keyGenerator = rapid.Custom(func(t *rapid.T) string {
	group := rapid.StringOfN(rapid.SampledFrom([]rune("ab0")), 0, 3, -1).Draw(t, "group")
	return lsmtest.EncodeKey(group, rapid.SampledFrom([]string{"", "x", "xx", "a long shared prefix"}).Draw(t, "text"), rapid.IntRange(1, 12).Draw(t, "timestamp"))
})

// treeModel applies each operation to a tree and to a set of keys.
type treeModel struct {
	*lsmtest.Fixture
	tree *lsm.Tree
	keys map[string]bool
	// receiver keeps its files from one transfer to the next.
	receiver *transfer.Receiver
	target   *lsmtest.Fixture
}

func (m *treeModel) listKeys(isSelected func(key string) bool) []string {
	return append([]string{}, slices.DeleteFunc(slices.Sorted(maps.Keys(m.keys)), func(key string) bool { return !isSelected(key) })...)
}

func (m *treeModel) addBatch(t *rapid.T) {
	keys := rapid.SliceOfN(keyGenerator, rapid.SampledFrom([]int{1, 2 * memtable.MinSequenceLength}).Draw(t, "least count"), 100).Draw(t, "keys")
	if rapid.Bool().Draw(t, "is sorted") {
		slices.Sort(keys)
		keys = slices.Compact(keys)
	}
	lsmtest.AddKeys(m.tree, keys...)
	for _, key := range keys {
		m.keys[key] = true
	}
}

// compactDuringFlush flushes and estimates between the writing and the installation of a compaction that keeps all keys.
func (m *treeModel) compactDuringFlush(t *rapid.T) {
	collector := compaction.Collector{Timestamp: 6, Filter: compaction.KeepAll}
	planned := rapid.SampledFrom([]func() *compaction.Compaction{
		func() *compaction.Compaction { return compaction.PlanMerge(m.tree) },
		func() *compaction.Compaction { return compaction.PlanSplit(m.tree) },
		func() *compaction.Compaction {
			return compaction.PlanCollection(m.tree, collector, []byte(keyGenerator.Draw(t, "key")))
		},
	}).Draw(t, "kind")()
	defer planned.Close()
	_, err := planned.Write(context.Background())
	require.NoError(t, err)
	m.addBatch(t)
	m.FlushTree(m.tree)
	installEstimates := m.SampleAll(m.tree, collector)
	if rapid.Bool().Draw(t, "installsEstimatesFirst") {
		installEstimates()
	} else {
		defer installEstimates()
	}
	require.NoError(t, planned.Install(lsmtest.CommitNothing))
}

// checkPartitions checks the invariants of Partition, and the summary of each run.
func checkPartitions(t require.TestingT, partitions lsm.Partitions) {
	for index, p := range partitions {
		span := p.Runs.GetSpan()
		if index > 0 {
			require.LessOrEqual(t, p.Lower, span.Lower)
			require.LessOrEqual(t, partitions[index-1].Runs.GetSpan().Upper, p.Lower)
			require.Len(t, p.Lower, lsmtest.Schema.GetRowLength(p.Lower))
		}
		for _, run := range p.Runs {
			keys, err := lsmtest.ReadAllKeys(t, lsm.NewRunView(&lsmtest.Schema, table.Runs{run}, span, nil), lsm.IteratorOptions{})
			require.NoError(t, err)
			require.Len(t, keys, int(run.Summary.Total.KeyCount))
		}
	}
}

func (m *treeModel) collectGarbage(t *rapid.T) {
	dropped := rapid.Uint64Range(1, 12).Draw(t, "dropped timestamp")
	m.FlushTree(m.tree)
	m.CollectAll(m.tree, lsmtest.NewDroppingCollector(dropped))
	maps.DeleteFunc(m.keys, func(key string, _ bool) bool { return lsmtest.GetTimestamp(key) == dropped })
	status := m.tree.GetStatus()
	require.EqualValues(t, len(m.keys), status.Total.KeyCount)
	require.Len(t, m.listKeys(func(key string) bool { return lsmtest.GetTimestamp(key) > dropped }), int(status.Uncollected.KeyCount))
}

// splitTree keeps the left side, the right side or both.
func (m *treeModel) splitTree(t *rapid.T) {
	boundary := keyGenerator.Draw(t, "boundary")
	boundary = boundary[:lsmtest.Schema.GetRowLength([]byte(boundary))]
	m.FlushTree(m.tree)
	view := m.tree.OpenView()
	defer view.Close()
	left, right, err := view.Partitions.Split([]byte(boundary))
	require.NoError(t, err)
	joined := left.Join([]byte(boundary), right)
	require.Equal(t, view.Partitions.ListRuns().Summarize().Total, joined.ListRuns().Summarize().Total)
	checkPartitions(t, joined)
	side := rapid.IntRange(0, 2).Draw(t, "side")
	m.tree.Replace([]lsm.Partitions{left, right, joined}[side])
	maps.DeleteFunc(m.keys, func(key string, _ bool) bool { return side != 2 && (key < boundary) != (side == 0) })
}

func (m *treeModel) transferTree(t *rapid.T) {
	view := m.tree.OpenView()
	defer view.Close()
	partitions := lsmtest.CopyPartitions(t, m.tree, m.receiver)
	defer partitions.Release()
	received := treeModel{tree: m.target.Directory.NewTree(partitions), keys: m.keys}
	defer received.tree.Close()
	require.NoError(t, view.VisitUnflushed(func(key, value []byte) error {
		received.tree.Add(key, value)
		return nil
	}))
	received.tree.Publish()
	received.checkTree(t)
}

// checkSeeks reuses one iterator, in both directions.
func (m *treeModel) checkSeeks(t *rapid.T, view *lsm.View) {
	lower, upper := "", string(lsmtest.HighestKey)
	if rapid.Bool().Draw(t, "is bounded") {
		lower, upper = keyGenerator.Draw(t, "lower"), keyGenerator.Draw(t, "upper")
	}
	it := view.NewIterator(lsm.IteratorOptions{Lower: []byte(lower), Upper: []byte(upper)})
	for _, target := range rapid.SliceOfN(keyGenerator, 4, 4).Draw(t, "targets") {
		group := ""
		if rapid.Bool().Draw(t, "is in group") {
			group = target[:lsmtest.Schema.GetGroupLength([]byte(target))]
			it.SeekInGroup([]byte(target))
		} else {
			it.Seek([]byte(target))
		}
		expected := m.listKeys(func(key string) bool {
			return key >= max(target, lower) && key < upper && strings.HasPrefix(key, group)
		})
		limit := rapid.SampledFrom([]int{2, 1000}).Draw(t, "limit")
		require.Equal(t, expected[:min(limit, len(expected))], lsmtest.ReadKeys(t, it, limit))
	}
	require.NoError(t, it.Close())
}

func (m *treeModel) checkTree(t *rapid.T) {
	view := m.tree.OpenView()
	defer view.Close()
	checkPartitions(t, view.Partitions)
	m.checkSeeks(t, view)
	after, maximum := rapid.Uint64Range(0, 12).Draw(t, "after timestamp"), rapid.Uint64Range(0, 12).Draw(t, "maximum timestamp")
	keys, err := lsmtest.ReadAllKeys(t, view, lsm.IteratorOptions{AfterTimestamp: after, MaxTimestamp: maximum})
	require.NoError(t, err)
	require.Equal(t, m.listKeys(func(key string) bool {
		return (after == 0 || lsmtest.GetTimestamp(key) > after) && (maximum == 0 || lsmtest.GetTimestamp(key) <= maximum)
	}), keys)
}

func TestTreeMatchesSet(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		// These caches have space for indexes, for groups, and for whole blocks.
		f := lsmtest.OpenFixtureWithCache(t, vfs.NewMem(), rapid.SampledFrom([]int64{1000, 200 << 10, 1 << 20}).Draw(t, "cacheBytes"))
		f.Directory.Options.PartitionBytes = rapid.SampledFrom([]int64{500, 3000, 1 << 30}).Draw(t, "partition bytes")
		m := &treeModel{Fixture: f, tree: f.Directory.NewTree(nil), keys: map[string]bool{}}
		target := lsmtest.OpenFixture(t, vfs.NewMem())
		m.target, m.receiver = target, transfer.NewReceiver(context.Background(), target.Directory, 0)
		m.tree.ExpectReads(rapid.Bool().Draw(t, "is read"))
		t.Repeat(map[string]func(*rapid.T){
			"": m.checkTree, "add": m.addBatch, "add again": m.addBatch, "collect": m.collectGarbage, "split": m.splitTree, "compact": m.compactDuringFlush, "transfer": m.transferTree,
			"freeze": func(*rapid.T) { m.tree.Freeze() },
			"flush":  func(*rapid.T) { m.FlushTree(m.tree) },
			"merge":  func(*rapid.T) { m.RunCompaction(compaction.PlanMerge(m.tree)) },
		})
		m.tree.Close()
		m.receiver.Close()
		require.Empty(t, target.ListFiles())
		require.Empty(t, f.ListFiles())
		require.Zero(t, f.Directory.GetMemtableBytes())
		require.Zero(t, f.Directory.GetCachedIndexBytes())
	})
}
