package lsm

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Few groups and texts make keys repeat, and groups span blocks and sections.
var keyGenerator = rapid.Custom(func(t *rapid.T) string {
	group := rapid.StringOfN(rapid.SampledFrom([]rune("ab0")), 0, 3, -1).Draw(t, "group")
	return encodeKey(group, rapid.SampledFrom([]string{"", "x", "xx", "a long shared prefix"}).Draw(t, "text"), rapid.IntRange(1, 12).Draw(t, "timestamp"))
})

// treeModel applies each operation to a tree and to a set of keys.
type treeModel struct {
	*fixture
	tree *Tree
	keys map[string]bool
	// receiver keeps its files from one transfer to the next.
	receiver *Receiver
}

func (m *treeModel) listKeys(isSelected func(key string) bool) []string {
	return append([]string{}, slices.DeleteFunc(slices.Sorted(maps.Keys(m.keys)), func(key string) bool { return !isSelected(key) })...)
}

func getTimestamp(key string) uint64 {
	timestamp, _ := testSchema.Describe([]byte(key))
	return timestamp
}

func (m *treeModel) addBatch(t *rapid.T) {
	keys := rapid.SliceOfN(keyGenerator, rapid.SampledFrom([]int{1, 2 * minSequenceLength}).Draw(t, "least count"), 100).Draw(t, "keys")
	if rapid.Bool().Draw(t, "is sorted") {
		slices.Sort(keys)
		keys = slices.Compact(keys)
	}
	addKeys(m.tree, keys...)
	for _, key := range keys {
		m.keys[key] = true
	}
}

// newDroppingCollector drops the keys with one timestamp.
func newDroppingCollector(dropped uint64) Collector {
	return Collector{Timestamp: dropped, Filter: func(view *View, emit Visitor) error {
		return keepAll(view, func(key, value []byte) error {
			if getTimestamp(string(key)) == dropped {
				return nil
			}
			return emit(key, value)
		})
	}}
}

// compactDuringFlush flushes between the writing and the installation of a compaction that keeps all keys.
func (m *treeModel) compactDuringFlush(t *rapid.T) {
	collector := Collector{Timestamp: 6, Filter: keepAll}
	compaction := rapid.SampledFrom([]func() *Compaction{
		m.tree.PlanMerge,
		func() *Compaction { return m.tree.PlanInspection(collector) },
		func() *Compaction { return m.tree.PlanCollection(collector, []byte(keyGenerator.Draw(t, "key"))) },
	}).Draw(t, "kind")()
	defer compaction.Close()
	_, err := compaction.Write(context.Background())
	require.NoError(t, err)
	m.addBatch(t)
	m.flush(m.tree)
	require.NoError(t, compaction.Install(commitNothing))
}

// checkPartitions checks the invariants of Partition, and the summary of each run.
func checkPartitions(t require.TestingT, partitions Partitions) {
	for index, p := range partitions {
		span := p.Runs.getSpan()
		if index > 0 {
			require.LessOrEqual(t, p.Lower, span.lower)
			require.LessOrEqual(t, partitions[index-1].Runs.getSpan().upper, p.Lower)
			require.Len(t, p.Lower, testSchema.GetRowLength(p.Lower))
		}
		for _, run := range p.Runs {
			keys, err := readAllKeys(t, Runs{run}.newView(&testSchema, span), IteratorOptions{})
			require.NoError(t, err)
			require.Len(t, keys, int(run.Summary.Total.KeyCount))
		}
	}
}

func (m *treeModel) collect(t *rapid.T) {
	dropped := rapid.Uint64Range(1, 12).Draw(t, "dropped timestamp")
	m.flush(m.tree)
	m.collectAll(m.tree, newDroppingCollector(dropped))
	maps.DeleteFunc(m.keys, func(key string, _ bool) bool { return getTimestamp(key) == dropped })
	status := m.tree.GetStatus()
	require.EqualValues(t, len(m.keys), status.Total.KeyCount)
	require.Len(t, m.listKeys(func(key string) bool { return getTimestamp(key) > dropped }), int(status.Uncollected.KeyCount))
}

// split keeps the left side, the right side or both.
func (m *treeModel) split(t *rapid.T) {
	boundary := keyGenerator.Draw(t, "boundary")
	boundary = boundary[:testSchema.GetRowLength([]byte(boundary))]
	m.flush(m.tree)
	view := m.tree.OpenView()
	defer view.Close()
	left, right, err := view.Partitions.Split([]byte(boundary))
	require.NoError(t, err)
	joined := left.Join([]byte(boundary), right)
	require.Equal(t, view.Partitions.ListRuns().summarize().Total, joined.ListRuns().summarize().Total)
	checkPartitions(t, joined)
	side := rapid.IntRange(0, 2).Draw(t, "side")
	m.tree.Replace([]Partitions{left, right, joined}[side])
	maps.DeleteFunc(m.keys, func(key string, _ bool) bool { return side != 2 && (key < boundary) != (side == 0) })
}

func (m *treeModel) transfer(t *rapid.T) {
	view := m.tree.OpenView()
	defer view.Close()
	received := treeModel{tree: finishTransfer(t, m.tree.NewSender(m.receiver.BeginTransfer(Origin{}), m.receiver), m.receiver, view), keys: m.keys}
	defer received.tree.Close()
	received.check(t)
}

// checkSeeks reuses one iterator, in both directions.
func (m *treeModel) checkSeeks(t *rapid.T, view *View) {
	lower, upper := "", string(highestKey)
	if rapid.Bool().Draw(t, "is bounded") {
		lower, upper = keyGenerator.Draw(t, "lower"), keyGenerator.Draw(t, "upper")
	}
	it := view.NewIterator(IteratorOptions{Lower: []byte(lower), Upper: []byte(upper)})
	for _, target := range rapid.SliceOfN(keyGenerator, 4, 4).Draw(t, "targets") {
		group := ""
		if rapid.Bool().Draw(t, "is in group") {
			group = target[:testSchema.GetGroupLength([]byte(target))]
			it.SeekInGroup([]byte(target))
		} else {
			it.Seek([]byte(target))
		}
		expected := m.listKeys(func(key string) bool {
			return key >= max(target, lower) && key < upper && strings.HasPrefix(key, group)
		})
		limit := rapid.SampledFrom([]int{2, 1000}).Draw(t, "limit")
		require.Equal(t, expected[:min(limit, len(expected))], readKeys(t, it, limit))
	}
	require.NoError(t, it.Close())
}

func (m *treeModel) check(t *rapid.T) {
	view := m.tree.OpenView()
	defer view.Close()
	checkPartitions(t, view.Partitions)
	m.checkSeeks(t, view)
	after, maximum := rapid.Uint64Range(0, 12).Draw(t, "after timestamp"), rapid.Uint64Range(0, 12).Draw(t, "maximum timestamp")
	keys, err := readAllKeys(t, view, IteratorOptions{AfterTimestamp: after, MaxTimestamp: maximum})
	require.NoError(t, err)
	require.Equal(t, m.listKeys(func(key string) bool {
		return (after == 0 || getTimestamp(key) > after) && (maximum == 0 || getTimestamp(key) <= maximum)
	}), keys)
}

func TestTreeMatchesSet(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := openFixture(t, vfs.NewMem())
		f.directory.options.PartitionBytes = rapid.SampledFrom([]int64{500, 3000, 1 << 30}).Draw(t, "partition bytes")
		m := &treeModel{fixture: f, tree: f.directory.NewTree(nil), keys: map[string]bool{}}
		target := openFixture(t, vfs.NewMem())
		m.receiver = target.directory.NewReceiver(context.Background())
		m.tree.ExpectReads(rapid.Bool().Draw(t, "is read"))
		t.Repeat(map[string]func(*rapid.T){
			"": m.check, "add": m.addBatch, "add again": m.addBatch, "collect": m.collect, "split": m.split, "compact": m.compactDuringFlush, "transfer": m.transfer,
			"freeze": func(*rapid.T) { m.tree.Freeze() },
			"flush":  func(*rapid.T) { m.flush(m.tree) },
			"merge":  func(*rapid.T) { m.compact(m.tree.PlanMerge()) },
		})
		m.tree.Close()
		m.receiver.Close()
		require.Empty(t, target.listFiles())
		require.Empty(t, f.listFiles())
		require.Zero(t, f.directory.GetMemtableBytes())
		require.Zero(t, f.directory.cache.byteCount)
	})
}

func TestMergesBoundRunsAndRewrites(t *testing.T) {
	t.Parallel()
	checkMergeBounds(t, true, maxReadRunCount)
	checkMergeBounds(t, false, maxUnreadRunCount)
}

func checkMergeBounds(t *testing.T, expectsReads bool, maxRunCount int) {
	const flushCount = 400
	f := openFixture(t, vfs.NewMem())
	tree := f.directory.NewTree(nil)
	tree.ExpectReads(expectsReads)
	var expected []string
	var rewrittenCount int64
	for index := range flushCount {
		keys := []string{encodeKey(fmt.Sprint(index*7919%1000), "deleted", 1), encodeKey("shared", "", 2)}
		addKeys(tree, keys...)
		expected = append(expected, keys...)
		if f.flush(tree); needsMerge(tree) {
			merge := tree.PlanMerge()
			rewrittenCount += merge.tasks[0].inputs.summarize().Total.KeyCount
			f.compact(merge)
		}
		require.LessOrEqual(t, tree.GetStatus().RunCount, maxRunCount+4)
	}
	require.Less(t, rewrittenCount, int64(2*2*flushCount))
	require.EqualValues(t, 3*flushCount, tree.GetStatus().Uncollected.KeyCount)
	require.Len(t, f.listFiles(), tree.GetStatus().RunCount)
	view := tree.OpenView()
	defer view.Close()
	keys, err := readAllKeys(t, view, IteratorOptions{})
	require.NoError(t, err)
	require.Equal(t, slices.Compact(slices.Sorted(slices.Values(expected))), keys)
}

func TestUnreadTreeDefersMerges(t *testing.T) {
	t.Parallel()
	f := openFixture(t, vfs.NewMem())
	tree := f.directory.NewTree(nil)
	for runCount := 1; runCount <= maxUnreadRunCount+1; runCount++ {
		addKeys(tree, encodeKey(fmt.Sprint(runCount), "", 1))
		f.flush(tree)
		require.Equal(t, runCount > maxUnreadRunCount, needsMerge(tree), "%d unread runs", runCount)
		tree.ExpectReads(true)
		require.Equal(t, runCount > maxReadRunCount, needsMerge(tree), "%d read runs", runCount)
		tree.ExpectReads(false)
	}
}

func TestSmallBatchesMakeFewMemoryRuns(t *testing.T) {
	t.Parallel()
	tree := openFixture(t, vfs.NewMem()).directory.NewTree(nil)
	tree.ExpectReads(true)
	for index := range 20_000 {
		addKeys(tree, encodeKey(fmt.Sprint(index*7919%100_000), "", 1))
		require.Less(t, len(tree.builder.runs), 40)
	}
}
