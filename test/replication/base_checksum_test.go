package replication

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
)

// readLogState describes the node's synced log of the first shard.
func (f *fixture) readLogState(node *clustertest.Node) raftlog.State {
	f.t.Helper()
	return f.readGroupLogState(node, firstShardID)
}

// readGroupLogState describes the node's synced log of a group.
func (f *fixture) readGroupLogState(node *clustertest.Node, groupID uint64) raftlog.State {
	f.t.Helper()
	log, err := raftlog.Open(node.CopyDisk(), logDirectory)
	require.NoError(f.t, err)
	defer func() { require.NoError(f.t, log.Close()) }()
	ids := log.ListIDs()
	state, _ := log.GetState(ids[slices.IndexFunc(ids, func(id raftlog.ID) bool { return id.Group == groupID })])
	return state
}

// Failure: the next leader's log starts right after the forked entry, so it sends no checksum for
// that, and the resumed leader keeps its own version.
func TestResumedLeaderKeepsNoEntryThatItsSuccessorHasTruncated(t *testing.T) {
	t.Parallel()
	for name, successorIndex := range map[string]int{"truncation": 1, "snapshot": 2} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{LogRetentionBytes: 8 * smallLogRetentionBytes})
				resumed, holder, successor := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[successorIndex]
				f.splitShard(rightRow)
				f.transferLeader(rightRow, holder)
				// Only holder receives the entry, and learns that the forgotten run has committed it.
				var forkedIndex atomic.Uint64
				allowElection := f.addFilter(func(m message) bool {
					for _, entry := range m.raft.GetEntries() {
						if m.isInGroup(firstShardID) && (bytes.Contains(entry.Data, []byte("prewritten")) || bytes.Contains(entry.Data, []byte("forgotten!"))) {
							forkedIndex.Store(entry.Index)
							m.raft.Commit = entry.Index
							return m.to != holder.Name
						}
					}
					return m.isInGroup(firstShardID) && forkedIndex.Load() != 0 && m.hasType(raftpb.MsgPreVote, raftpb.MsgVote)
				})
				reconnect := f.forkLog()
				f.waitUntil("the log is truncated at the forked entry", func() bool {
					f.setCell(rightRow, string(make([]byte, smallLogRetentionBytes)))
					return f.readLogState(holder).Base.Index == forkedIndex.Load()
				})
				// The restart discards the checksums in memory.
				holder.Stop()
				holder.Start()
				allowElection()
				f.transferLeader(leftRow, successor)

				reconnect()
				f.advanceTime(electionDuration)
				require.True(t, resumed.HasExited())
				require.ErrorContains(t, resumed.WaitForExit(), conflictMessage)
				f.setCell(leftRow, "later")
			})
		})
	}
}

// Failure: a snapshot names the position of a pending split, so the resumed leader applies its own
// entry at that position, which splits at another row.
func TestResumedLeaderAppliesNoOtherEntryAtPendingSplit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const resumedRow, forgottenRow = rightRow + "-resumed", rightRow + "-earlier"
		f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
		resumed := f.StoreNodes[0]
		f.transferLeader(leftRow, resumed)
		f.workload.verifyReplicas()
		// The split stays pending while the right shard elects no leader.
		resumeRight := f.addFilter(func(m message) bool { return m.raft.GetGroupId() > firstShardID })
		var forkCount atomic.Int64
		removeFilter := f.addFilter(func(m message) bool {
			for _, entry := range m.raft.GetEntries() {
				if m.isInGroup(firstShardID) && bytes.Contains(entry.Data, []byte(resumedRow)) {
					forgotten := bytes.ReplaceAll(entry.Data, []byte(resumedRow), []byte(forgottenRow))
					entry.Data = protowire.AppendFixed64(protowire.AppendTag(forgotten, 2047, protowire.Fixed64Type), 1)
					forkCount.Add(1)
				}
			}
			return m.isInGroup(firstShardID) && m.to == resumed.Name && forkCount.Load() > 0
		})
		resumedID := f.getStoreID(resumed)
		f.startTask(func(ctx context.Context) {
			_, _ = f.router.CallStore(ctx, resumedID, newRowRequest(resumedRow, newSplit(resumedRow)))
		})
		f.waitUntil("both followers have the entry", func() bool { return forkCount.Load() >= 2 })
		reconnect := f.isolateReplica(firstShardID, resumed.Name)
		synctest.Wait()
		removeFilter()

		resumeEntries := f.addFilter(func(m message) bool {
			return m.to == resumed.Name && (m.offersSnapshot(firstShardID) || (m.isInGroup(firstShardID) && m.hasType(raftpb.MsgApp)))
		})
		f.setCell(leftRow, "value")
		splitIndex := f.readLogState(resumed).Last.Index
		f.waitUntil("the logs of the followers begin after the split", func() bool {
			f.setCell(leftRow, string(make([]byte, smallLogRetentionBytes)))
			return min(f.readLogState(f.StoreNodes[1]).Base.Index, f.readLogState(f.StoreNodes[2]).Base.Index) > splitIndex
		})
		reconnect()
		resumeEntries()
		f.waitUntil("the resumed leader has a snapshot", func() bool {
			f.setCell(leftRow, "value")
			return f.readLogState(resumed).Base.Index > splitIndex
		})
		resumeRight()
		f.setCell(forgottenRow, "value")
		f.waitUntil("the resumed leader has the right shard", func() bool { return f.getLocalShard(resumed, resumedRow) != nil })
		require.Equal(t, encodeRow(forgottenRow), f.getLocalShard(resumed, resumedRow).Start)
	})
}

// Failure: a stored checksum belongs to another entry than the base, which would stop a healthy node.
func TestAppendsCarryChecksumOfTheirPredecessor(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
		type entryKey struct{ groupID, term, index uint64 }
		var sentChecksums sync.Map
		f.addFilter(func(m message) bool {
			if !m.hasType(raftpb.MsgApp) {
				return false
			}
			for _, entry := range m.raft.Entries {
				var checksum uint64
				if len(entry.Data) > 0 {
					checksum = binary.LittleEndian.Uint64(entry.Data[len(entry.Data)-8:])
				}
				sentChecksums.Store(entryKey{m.raft.GroupId, entry.Term, entry.Index}, checksum)
			}
			// No entry exists at the initial position of a group.
			sentChecksums.Store(entryKey{m.raft.GroupId, 1, 1}, uint64(0))
			predecessor := entryKey{m.raft.GroupId, m.raft.LogTerm, m.raft.Index}
			if expected, isKnown := sentChecksums.Load(predecessor); isKnown {
				assert.Equal(t, expected, m.raft.Checksums[0], "predecessor %+v", predecessor)
			}
			return false
		})
		follower := f.StoreNodes[2]
		for _, changeRange := range []func(){func() { f.splitShard(rightRow) }, func() { f.mergeShards(leftRow, rightRow) }} {
			f.transferLeader(leftRow, f.StoreNodes[0])
			f.setCell(rightRow, "value")
			changeRange()
			f.workload.verifyReplicas()
			f.resumeBySnapshot(f.withholdEntries(firstShardID, follower), leftRow, follower)
			for _, node := range f.StoreNodes {
				node.Stop()
				node.Start()
			}
			f.transferLeader(leftRow, follower)
			f.workload.verifyReplicas()
		}
		require.False(t, slices.ContainsFunc(f.StoreNodes, (*clustertest.Node).HasExited))
	})
}

// Failure: the log of a coordinator that has installed a snapshot has no checksum for its base, so
// that coordinator cannot tell a peer's other entry at that position from its own.
func TestCoordinatorKeepsChecksumOfInstalledSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.waitForCoordinatorRecovery()
		var sentChecksums sync.Map
		f.addFilter(func(m message) bool {
			for _, entry := range m.raft.GetEntries() {
				if m.isInGroup(coordinatorGroupID) && len(entry.Data) > 0 {
					sentChecksums.Store(raftlog.Position{Term: entry.Term, Index: entry.Index}, binary.LittleEndian.Uint64(entry.Data[len(entry.Data)-8:]))
				}
			}
			return false
		})
		f.allocateShardID()
		follower := excludeNode(f.CoordinatorNodes, f.findLeader(coordinatorGroupID, f.CoordinatorNodes))[0]
		// An empty coordinator joins by a snapshot.
		follower.Stop()
		offerCount := f.countMessages(func(m message) bool { return m.to == follower.Name && m.offersSnapshot(coordinatorGroupID) })
		restartWithDisk(follower, vfs.NewCrashableMem())
		f.waitUntil("the follower is offered a snapshot", func() bool { return offerCount.Load() > 0 })
		f.waitForMessages("the follower appends an entry", 1, func(m message) bool {
			return m.from == follower.Name && m.isInGroup(coordinatorGroupID) && m.hasType(raftpb.MsgAppResp) && !m.raft.Reject
		})
		f.advanceTime(electionDuration)
		state := f.readGroupLogState(follower, coordinatorGroupID)
		expected, isKnown := sentChecksums.Load(state.Base)
		require.True(t, isKnown, "no entry was sent at %+v", state.Base)
		require.Equal(t, expected, state.BaseChecksum)
	})
}
