package rollback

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
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// readLogState describes the node's synced log of the first shard.
func readLogState(f *fixture.Fixture, node *clustertest.Node) raftlog.State {
	f.T.Helper()
	return readGroupLogState(f, node, fixture.FirstShardID)
}

// readGroupLogState describes the node's synced log of a group.
func readGroupLogState(f *fixture.Fixture, node *clustertest.Node, groupID uint64) raftlog.State {
	f.T.Helper()
	log, err := raftlog.Open(node.CopyDisk(), fixture.LogDirectory)
	require.NoError(f.T, err)
	defer func() { require.NoError(f.T, log.Close()) }()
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
				f := fixture.Start(t, clustertest.Options{LogRetentionBytes: 8 * fixture.SmallLogRetentionBytes})
				resumed, holder, successor := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[successorIndex]
				f.SplitShard(fixture.RightRow)
				f.TransferLeader(fixture.RightRow, holder)
				// Only holder receives the entry, and learns that the forgotten run has committed it.
				var forkedIndex atomic.Uint64
				allowElection := f.AddFilter(func(m fixture.Message) bool {
					for _, entry := range m.Raft.GetEntries() {
						if m.IsInGroup(fixture.FirstShardID) && (bytes.Contains(entry.Data, []byte("prewritten")) || bytes.Contains(entry.Data, []byte("forgotten!"))) {
							forkedIndex.Store(entry.Index)
							m.Raft.Commit = entry.Index
							return m.To != holder.Name
						}
					}
					return m.IsInGroup(fixture.FirstShardID) && forkedIndex.Load() != 0 && m.HasType(raftpb.MsgPreVote, raftpb.MsgVote)
				})
				reconnect := forkLog(f)
				f.WaitUntil("the log is truncated at the forked entry", func() bool {
					f.SetCell(fixture.RightRow, string(make([]byte, fixture.SmallLogRetentionBytes)))
					return readLogState(f, holder).Base.Index == forkedIndex.Load()
				})
				// The restart discards the checksums in memory.
				holder.Stop()
				holder.Start()
				allowElection()
				f.TransferLeader(fixture.LeftRow, successor)

				reconnect()
				f.AdvanceTime(fixture.ElectionDuration)
				require.True(t, resumed.HasExited())
				require.ErrorContains(t, resumed.WaitForExit(), conflictMessage)
				f.SetCell(fixture.LeftRow, "later")
			})
		})
	}
}

// Failure: a snapshot names the position of a pending split, so the resumed leader applies its own
// entry at that position, which splits at another row.
func TestResumedLeaderAppliesNoOtherEntryAtPendingSplit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const resumedRow, forgottenRow = fixture.RightRow + "-resumed", fixture.RightRow + "-earlier"
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		resumed := f.StoreNodes[0]
		f.TransferLeader(fixture.LeftRow, resumed)
		f.Workload.VerifyReplicas()
		// The split stays pending while the right shard elects no leader.
		resumeRight := f.AddFilter(func(m fixture.Message) bool { return m.Raft.GetGroupId() > fixture.FirstShardID })
		var forkCount atomic.Int64
		removeFilter := f.AddFilter(func(m fixture.Message) bool {
			for _, entry := range m.Raft.GetEntries() {
				if m.IsInGroup(fixture.FirstShardID) && bytes.Contains(entry.Data, []byte(resumedRow)) {
					forgotten := bytes.ReplaceAll(entry.Data, []byte(resumedRow), []byte(forgottenRow))
					entry.Data = protowire.AppendFixed64(protowire.AppendTag(forgotten, 2047, protowire.Fixed64Type), 1)
					forkCount.Add(1)
				}
			}
			return m.IsInGroup(fixture.FirstShardID) && m.To == resumed.Name && forkCount.Load() > 0
		})
		resumedID := f.GetStoreID(resumed)
		f.StartTask(func(ctx context.Context) {
			_, _ = f.Router.CallStore(ctx, resumedID, fixture.NewRowRequest(resumedRow, fixture.NewSplit(resumedRow)))
		})
		f.WaitUntil("both followers have the entry", func() bool { return forkCount.Load() >= 2 })
		reconnect := f.IsolateReplica(fixture.FirstShardID, resumed.Name)
		synctest.Wait()
		removeFilter()

		resumeEntries := f.AddFilter(func(m fixture.Message) bool {
			return m.To == resumed.Name && (m.OffersSnapshot(fixture.FirstShardID) || (m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgApp)))
		})
		f.SetCell(fixture.LeftRow, "value")
		splitIndex := readLogState(f, resumed).Last.Index
		f.WaitUntil("the logs of the followers begin after the split", func() bool {
			f.SetCell(fixture.LeftRow, string(make([]byte, fixture.SmallLogRetentionBytes)))
			return min(readLogState(f, f.StoreNodes[1]).Base.Index, readLogState(f, f.StoreNodes[2]).Base.Index) > splitIndex
		})
		reconnect()
		resumeEntries()
		f.WaitUntil("the resumed leader has a snapshot", func() bool {
			f.SetCell(fixture.LeftRow, "value")
			return readLogState(f, resumed).Base.Index > splitIndex
		})
		resumeRight()
		f.SetCell(forgottenRow, "value")
		f.WaitUntil("the resumed leader has the right shard", func() bool { return f.GetLocalShard(resumed, resumedRow) != nil })
		require.Equal(t, fixture.EncodeRow(forgottenRow), f.GetLocalShard(resumed, resumedRow).Start)
	})
}

// Failure: a stored checksum belongs to another entry than the base, which would stop a healthy node.
func TestAppendsCarryChecksumOfTheirPredecessor(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		type entryKey struct{ groupID, term, index uint64 }
		var sentChecksums sync.Map
		f.AddFilter(func(m fixture.Message) bool {
			if !m.HasType(raftpb.MsgApp) {
				return false
			}
			for _, entry := range m.Raft.Entries {
				var checksum uint64
				if len(entry.Data) > 0 {
					checksum = binary.LittleEndian.Uint64(entry.Data[len(entry.Data)-8:])
				}
				sentChecksums.Store(entryKey{m.Raft.GroupId, entry.Term, entry.Index}, checksum)
			}
			// No entry exists at the initial position of a group.
			sentChecksums.Store(entryKey{m.Raft.GroupId, 1, 1}, uint64(0))
			predecessor := entryKey{m.Raft.GroupId, m.Raft.LogTerm, m.Raft.Index}
			if expected, isKnown := sentChecksums.Load(predecessor); isKnown {
				assert.Equal(t, expected, m.Raft.Checksums[0], "predecessor %+v", predecessor)
			}
			return false
		})
		follower := f.StoreNodes[2]
		for _, changeRange := range []func(){func() { f.SplitShard(fixture.RightRow) }, func() { f.MergeShards(fixture.LeftRow, fixture.RightRow) }} {
			f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
			f.SetCell(fixture.RightRow, "value")
			changeRange()
			f.Workload.VerifyReplicas()
			f.ResumeBySnapshot(f.WithholdEntries(fixture.FirstShardID, follower), fixture.LeftRow, follower)
			for _, node := range f.StoreNodes {
				node.Stop()
				node.Start()
			}
			f.TransferLeader(fixture.LeftRow, follower)
			f.Workload.VerifyReplicas()
		}
		require.False(t, slices.ContainsFunc(f.StoreNodes, (*clustertest.Node).HasExited))
	})
}

// Failure: the log of a coordinator that has installed a snapshot has no checksum for its base, so
// that coordinator cannot tell a peer's other entry at that position from its own.
func TestCoordinatorKeepsChecksumOfInstalledSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1})
		f.WaitForCoordinatorRecovery()
		var sentChecksums sync.Map
		f.AddFilter(func(m fixture.Message) bool {
			for _, entry := range m.Raft.GetEntries() {
				if m.IsInGroup(fixture.CoordinatorGroupID) && len(entry.Data) > 0 {
					sentChecksums.Store(raftlog.Position{Term: entry.Term, Index: entry.Index}, binary.LittleEndian.Uint64(entry.Data[len(entry.Data)-8:]))
				}
			}
			return false
		})
		f.AllocateShardID()
		follower := fixture.ExcludeNode(f.CoordinatorNodes, f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes))[0]
		// An empty coordinator joins by a snapshot.
		follower.Stop()
		offerCount := f.CountMessages(func(m fixture.Message) bool {
			return m.To == follower.Name && m.OffersSnapshot(fixture.CoordinatorGroupID)
		})
		fixture.RestartWithDisk(follower, vfs.NewCrashableMem())
		f.WaitUntil("the follower is offered a snapshot", func() bool { return offerCount.Load() > 0 })
		f.WaitForMessages("the follower appends an entry", 1, func(m fixture.Message) bool {
			return m.From == follower.Name && m.IsInGroup(fixture.CoordinatorGroupID) && m.HasType(raftpb.MsgAppResp) && !m.Raft.Reject
		})
		f.AdvanceTime(fixture.ElectionDuration)
		state := readGroupLogState(f, follower, fixture.CoordinatorGroupID)
		expected, isKnown := sentChecksums.Load(state.Base)
		require.True(t, isKnown, "no entry was sent at %+v", state.Base)
		require.Equal(t, expected, state.BaseChecksum)
	})
}
