package compaction_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/test/lsmtest"
)

const garbageTimestamp, liveTimestamp = 1, 2

var (
	allKeys          = kv.Span{Lower: lsmtest.LowestKey, Upper: lsmtest.HighestKey}
	garbageCollector = lsmtest.NewDroppingCollector(garbageTimestamp)
)

// testReplica is a tree in a directory of its own.
type testReplica struct {
	*lsmtest.Fixture
	tree *lsm.Tree
}

func newReplica(t require.TestingT, keysByFile ...[]string) testReplica {
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	r := testReplica{f, f.Directory.NewTree(nil)}
	for _, keys := range keysByFile {
		r.flushKeys(keys)
	}
	return r
}

func (r testReplica) flushKeys(keys []string) {
	lsmtest.AddKeys(r.tree, keys...)
	r.FlushTree(r.tree)
}

// adoptFrom runs one adoption, and calls beforeInstall within it.
func (r testReplica) adoptFrom(leader testReplica, options compaction.CheckOptions, beforeInstall func()) (hasFound bool, err error) {
	ctx, planned := context.Background(), compaction.PlanAdoption(r.tree, allKeys, leader.tree.GetPartitions().BuildManifest())
	if planned == nil {
		return false, nil
	}
	defer planned.Close()
	receiver := transfer.NewReceiver(ctx, r.Directory, 0)
	defer receiver.Close()
	receiver.SelectFiles(planned.Needed.Files)
	require.NoError(r.T, receiver.FetchFiles(ctx, transfer.FetchOptions{Sources: []transfer.Source{transfer.LocalSource{Directory: leader.Directory}}}))
	adopted, err := receiver.OpenPartitions(planned.Needed.Partitions)
	require.NoError(r.T, err)
	defer adopted.Release()
	options.Filter = garbageCollector.Filter
	if err := planned.Check(ctx, adopted, options); err != nil {
		return true, err
	}
	beforeInstall()
	return true, planned.Install(lsmtest.CommitNothing)
}

func (r testReplica) adoptAllFrom(leader testReplica) {
	for attempt, hasFound := 0, true; hasFound; attempt++ {
		require.Less(r.T, attempt, 100, "adoptions do not end")
		var err error
		hasFound, err = r.adoptFrom(leader, compaction.CheckOptions{}, func() {})
		require.NoError(r.T, err)
	}
}

func (r testReplica) listLiveKeys() []string {
	view := r.tree.OpenView()
	defer view.Close()
	keys, err := lsmtest.ReadAllKeys(r.T, view, lsm.IteratorOptions{AfterTimestamp: garbageTimestamp})
	require.NoError(r.T, err)
	return keys
}

func (r testReplica) listFileIDs() (ids []table.FileID) {
	for _, run := range r.tree.GetPartitions().ListRuns() {
		ids = append(ids, run.File.GetContent().ID)
	}
	return ids
}

func drawKeys(t *rapid.T) []string {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) string {
		return lsmtest.EncodeKey(fmt.Sprintf("%03d", rapid.IntRange(0, 200).Draw(t, "row")), "", rapid.IntRange(garbageTimestamp, liveTimestamp).Draw(t, "timestamp"))
	}), 0, 30).Draw(t, "keys")
}

func TestDivergedReplicasKeepTheirKeysAndConverge(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		replicas, liveKeys := []testReplica{newReplica(t), newReplica(t)}, map[string]bool{}
		replicas[0].Directory.Options.PartitionBytes, replicas[1].Directory.Options.PartitionBytes = 300, 500
		flushBoth := func() {
			keys := drawKeys(t)
			for _, r := range replicas {
				count := rapid.IntRange(0, len(keys)).Draw(t, "keys of a local flush")
				r.flushKeys(keys[:count])
				r.flushKeys(keys[count:])
			}
			for _, key := range slices.DeleteFunc(keys, func(key string) bool { return lsmtest.GetTimestamp(key) == garbageTimestamp }) {
				liveKeys[key] = true
			}
		}
		for range 20 {
			index := rapid.IntRange(0, 1).Draw(t, "replica")
			switch r := replicas[index]; rapid.IntRange(0, 3).Draw(t, "step") {
			case 0:
				flushBoth()
			case 1:
				r.CollectAll(r.tree, garbageCollector)
			case 2:
				r.RunCompaction(compaction.PlanSplit(r.tree))
			default:
				_, err := r.adoptFrom(replicas[1-index], compaction.CheckOptions{}, flushBoth)
				require.NoError(t, err)
			}
			require.ElementsMatch(t, slices.Collect(maps.Keys(liveKeys)), replicas[index].listLiveKeys())
		}
		replicas[0].CollectAll(replicas[0].tree, garbageCollector)
		replicas[1].adoptAllFrom(replicas[0])
		require.Equal(t, replicas[0].listFileIDs(), replicas[1].listFileIDs())
		replicas[1].tree.Close()
		require.Empty(t, replicas[1].ListFiles())
	})
}

// The builder's own check passes, since it has the same timestamp as the filter.
func TestAdoptionComparesAllKeysUnlessTimestampOfCollectionIsValid(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		safePoint, precedingSafePoint uint64
		expected                      error
	}{
		"valid":                 {liveTimestamp, liveTimestamp, nil},
		"above the safe point":  {garbageTimestamp, liveTimestamp, table.ErrWrongContent},
		"ahead of an input run": {liveTimestamp, garbageTimestamp, table.ErrWrongContent},
	} {
		keys := append(lsmtest.ListNumberedKeys(1000, liveTimestamp+1), lsmtest.ListNumberedKeys(1000, liveTimestamp)[617])
		leader, follower := newReplica(t, keys), newReplica(t, keys)
		planned := compaction.PlanCollection(leader.tree, lsmtest.NewDroppingCollector(liveTimestamp), lsmtest.LowestKey)
		leader.RunCompaction(planned)
		for _, r := range []testReplica{leader, follower} {
			r.flushKeys(lsmtest.ListNumberedKeys(10, liveTimestamp+2))
		}
		follower.tree.GetPartitions()[0].Runs[1].File.PrecedingSafePoint.Store(c.precedingSafePoint)
		hasFound, err := follower.adoptFrom(leader, compaction.CheckOptions{Changes: planned.ListChanges(), Timestamp: c.safePoint}, func() {})
		require.True(t, hasFound, name)
		require.ErrorIs(t, err, c.expected, name)
	}
}

func TestAdoptionOfCheckedCollectionDecodesNoEntryAndReturnsItsChange(t *testing.T) {
	t.Parallel()
	keys, garbage := lsmtest.ListNumberedKeys(100, liveTimestamp), lsmtest.ListNumberedKeys(100, garbageTimestamp)
	leader, follower := newReplica(t, keys, garbage), newReplica(t, keys, garbage)
	collection := compaction.PlanCollection(leader.tree, garbageCollector, lsmtest.LowestKey)
	leader.RunCompaction(collection)
	adoption := compaction.PlanAdoption(follower.tree, allKeys, leader.tree.GetPartitions().BuildManifest())
	defer adoption.Close()
	options := compaction.CheckOptions{Changes: collection.ListChanges(), Timestamp: garbageTimestamp, Filter: func(*lsm.View, lsm.Visitor) error { return errors.ErrUnsupported }}
	require.NoError(t, adoption.Check(t.Context(), leader.tree.GetPartitions(), options))
	require.Equal(t, options.Changes, adoption.Changes)
}

func TestAdoptionRejectsCollectionOfInputThatLacksOneKey(t *testing.T) {
	t.Parallel()
	keys, garbage := lsmtest.ListNumberedKeys(1000, liveTimestamp), lsmtest.ListNumberedKeys(1000, garbageTimestamp)
	leader, follower := newReplica(t, keys[1:], garbage), newReplica(t, keys, garbage)
	planned := compaction.PlanCollection(leader.tree, garbageCollector, lsmtest.LowestKey)
	leader.RunCompaction(planned)
	_, err := follower.adoptFrom(leader, compaction.CheckOptions{Changes: planned.ListChanges(), Timestamp: garbageTimestamp}, nil)
	require.ErrorIs(t, err, table.ErrWrongContent)
}

func TestGarbageThatReplicaHasDroppedIsNotAdopted(t *testing.T) {
	t.Parallel()
	keys, garbage := lsmtest.ListNumberedKeys(100, liveTimestamp), lsmtest.ListNumberedKeys(100, garbageTimestamp)
	leader, follower := newReplica(t, keys, garbage), newReplica(t, keys, garbage)
	follower.CollectAll(follower.tree, garbageCollector)
	require.Nil(t, compaction.PlanAdoption(follower.tree, allKeys, leader.tree.GetPartitions().BuildManifest()))
}

func TestFilesOfEarlierReleaseAreReplacedOnlyAsTheyAreCollected(t *testing.T) {
	t.Parallel()
	var replicas []testReplica
	for range 2 {
		r := newReplica(t, lsmtest.ListNumberedKeys(1000, liveTimestamp))
		r.tree.GetPartitions()[0].Runs[0].File.SetContent(table.Content{ID: table.NewAssignedFileID()})
		replicas = append(replicas, r)
	}
	leader, follower := replicas[0], replicas[1]
	leader.Directory.Options.PartitionBytes = lsmtest.PartitionBytes
	leader.RunCompaction(compaction.PlanSplit(leader.tree))
	ownIDs := follower.listFileIDs()
	follower.adoptAllFrom(leader)
	require.Equal(t, ownIDs, follower.listFileIDs())
	leader.RunCompaction(compaction.PlanCollection(leader.tree, garbageCollector, lsmtest.LowestKey))
	follower.adoptAllFrom(leader)
	ids := follower.listFileIDs()
	require.Equal(t, append(leader.listFileIDs()[:max(len(ids)-1, 1)], ownIDs...), ids)
}

func TestFollowerCopiesEstimatesOfIdenticalPartitions(t *testing.T) {
	t.Parallel()
	keys := lsmtest.ListNumberedKeys(100, garbageTimestamp)
	leader, follower, diverged := newReplica(t, keys), newReplica(t, keys), newReplica(t, keys[1:])
	leader.SampleAll(leader.tree, garbageCollector)()
	for _, r := range []testReplica{follower, diverged} {
		compaction.CopyEstimates(r.tree, allKeys, leader.tree.GetPartitions().BuildManifest())
	}
	require.InDelta(t, 1, follower.tree.GetPartitions()[0].Estimate.KeyShare, 0.01)
	require.Nil(t, diverged.tree.GetPartitions()[0].Estimate)
}
