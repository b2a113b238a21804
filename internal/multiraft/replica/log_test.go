package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// startClusterWithLaggingFollower leaves replica 3 at index 3 of 103, and the leader's cache empty.
func startClusterWithLaggingFollower(t *testing.T) *cluster {
	c := startCluster(t)
	for range 101 {
		c.proposeCommand("command")
		c.runEvents()
		c.holdEvents("->3")
	}
	c.dropEvents()
	c.nodes[1].log.isEvicted = true
	c.nodes[1].ReportUnreachable(3)
	c.nodes[1].Step(3, &pb.RaftMessage{From: 3, To: 1, Type: int32(raftpb.MsgHeartbeatResp), Term: leaderTerm})
	return c
}

func TestLeaderCommitsWhileEntriesOfLaggingFollowerAreRead(t *testing.T) {
	c := startClusterWithLaggingFollower(t)
	c.holdEvents("reads entries")
	c.proposeCommand("command")
	c.requireTranscript(`
		1->2 MsgApp after 2/103, entries=1 commit=103
		2 applies through 103
		2->1 MsgAppResp index=104
		1->registry commit 2/104
		registry->1 term 2, position 2/104
		1 applies through 104 from the disk
		proposal: ok`)
	c.holdEvents()
	c.requireTranscript(`
		1 reads entries 4 to 103
		1->3 MsgApp after 2/3, entries=100 commit=104
		3 applies through 3
		3->1 MsgAppResp index=103
		3 applies through 103
		1 reads entries 104 to 104
		1->3 MsgApp after 2/103, entries=1 commit=104
		3->1 MsgAppResp index=104
		3 applies through 104`)
}

// The follower has another entry 3, which the leader appended before it resumed from a snapshot.
func TestAppendFromDiskHasChecksumOfItsPredecessor(t *testing.T) {
	c := startClusterWithLaggingFollower(t)
	c.nodes[3].config.Tail.Append([]*raftpb.Entry{{Term: new(uint64(leaderTerm)), Index: new(uint64(3)), Data: []byte("other command")}})
	c.requireTranscript(`
		1 reads entries 4 to 103
		1->3 MsgApp after 2/3, entries=100 commit=103`)
	require.EqualValues(t, leaderTerm+1, c.nodes[3].currentTerm)
}

func TestEntriesThatWereReadInEndedTermAreNotSent(t *testing.T) {
	c := startClusterWithLaggingFollower(t)
	c.nodes[1].Step(2, &pb.RaftMessage{From: 2, To: 1, Type: int32(raftpb.MsgHeartbeatResp), Term: leaderTerm + 1})
	c.requireTranscript(`
		1 steps down
		1 reads entries 4 to 103`)
}

// Failure: the log writer truncates between the creation of an append and its transmission, and
// the follower accepts the append without comparing the predecessor.
func TestAppendIsNotSentWithoutChecksumOfTruncatedPredecessor(t *testing.T) {
	const baseIndex, baseChecksum = 10, 77
	leader := startClusterWithLaggingFollower(t).nodes[1]
	require.NoError(t, leader.log.Write([]raftlog.Update{{ID: leader.id, TruncateThrough: baseIndex, BaseChecksum: baseChecksum}}, true))
	prepareAppend := func(index uint64) *pb.RaftMessage {
		return leader.Replica.log.prepareMessage(&raftpb.Message{Type: raftpb.MsgApp.Enum(), To: new(uint64(3)), LogTerm: new(uint64(leaderTerm)), Index: &index})
	}
	require.Nil(t, prepareAppend(baseIndex-1))
	require.Equal(t, []uint64{baseChecksum}, prepareAppend(baseIndex).Checksums)
}

// Failure: the empty append that probes a throttled follower is dropped, so lost appends are never repeated.
func TestEmptyAppendHasChecksumOfLastEntryThatWasSent(t *testing.T) {
	leader := startClusterWithLaggingFollower(t).nodes[1]
	entries, err := leader.log.GetEntries(leader.id, 4, 5, maxAppendBytes)
	require.NoError(t, err)
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), To: new(uint64(3)), LogTerm: new(uint64(leaderTerm)), Index: new(uint64(3)), Entries: entries}
	leader.Replica.log.prepareMessage(message)
	message.Index, message.Entries = entries[0].Index, nil
	require.Equal(t, []uint64{getChecksum(entries[0].Data)}, leader.Replica.log.prepareMessage(message).GetChecksums())
}

func TestTailDropsOverwrittenMembershipChange(t *testing.T) {
	t.Parallel()
	applied, next := pb.NewMembership([]uint64{1}), pb.NewMembership([]uint64{1, 2})
	next.Version++
	change := newChangeEntry(raftpb.EntryConfChange, &raftpb.ConfChange{Context: pb.MustMarshal(next)})
	change.Term, change.Index = new(uint64(1)), new(uint64(2))
	tail := NewTail(newEntryChecksum(1, 1, 0))
	countMemberships := func(lastIndex uint64) int {
		memberships, err := tail.listMemberships(applied, lastIndex)
		require.NoError(t, err)
		return len(memberships)
	}
	tail.Append([]*raftpb.Entry{change})
	require.Equal(t, []int{1, 2}, []int{countMemberships(1), countMemberships(2)})
	require.True(t, isChangeEntry(tail.listHeaders(2, 3, 0)[0]), "Raft must not campaign before it has applied a change")
	tail.Append([]*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(2))}})
	require.Equal(t, 1, countMemberships(2))
}
