package multiraft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: the log writer truncates between the creation of an append and its transmission, and
// the follower accepts the append without comparing the predecessor.
func TestAppendIsNotSentWithoutChecksumOfTruncatedPredecessor(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		host, leader := c.hosts[1], c.groups[1]
		require.NoError(t, leader.Propose(c.term, []byte("first command"), nil))
		require.NoError(t, leader.Propose(c.term, []byte("second command"), nil))
		c.takeDelivered()
		base := leader.GetLastPosition()
		require.NoError(t, host.writeAndWait(&raftlog.Update{ID: leader.id, TruncateThrough: base.Index, BaseChecksum: getChecksum([]byte("second command"))}))
		host.call(func() {
			leader.checksums = nil
			for _, index := range []uint64{base.Index - 1, base.Index} {
				leader.send(&pb.RaftMessage{Type: int32(raftpb.MsgApp), To: 2, Term: c.term, LogTerm: base.Term, Index: index})
			}
		})
		appends := slices.DeleteFunc(c.takeDelivered(), func(e envelope) bool { return e.Type != int32(raftpb.MsgApp) })
		require.Len(t, appends, 1)
		require.Equal(t, []uint64{getChecksum([]byte("second command"))}, appends[0].Checksums)
	})
}
