package multiraft

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// failingOwner collects the errors that would stop its node.
type failingOwner struct {
	isolatedOwner
	failures chan error
}

func (o failingOwner) Fail(err error) { o.failures <- err }

// Failure: Raft panics on the error, and the process ends with a stack trace.
func TestFailedLogReadFailsNodeWithoutPanic(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDamaged atomic.Bool
		readError := errors.New("injected read error")
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isDamaged.Load() && operation.Kind == errorfs.OpFileReadAt {
				return readError
			}
			return nil
		}))
		log, err := raftlog.Open(disk, "log")
		require.NoError(t, err)
		require.NoError(t, log.Write([]raftlog.Update{{
			ID: raftlog.ID{Group: 1, Replica: 1}, Reset: &InitialPosition, HardState: &raftlog.HardState{Term: 1, Commit: 2},
			Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(2)), Data: []byte("command")}},
		}}, true))
		require.NoError(t, log.Close())
		log, err = raftlog.Open(disk, "log")
		require.NoError(t, err)

		owner := failingOwner{failures: make(chan error, 8)}
		host := NewHost(Config{NodeID: testNodeID, Log: log, LogRetentionBytes: 1 << 30, Owner: owner, Logger: slog.New(slog.DiscardHandler)})
		group, recorder := newTestGroup(t, host, testNodeID)
		isDamaged.Store(true)
		group.Start()
		require.ErrorIs(t, <-owner.failures, readError)
		group.Stop()
		host.Close()
		require.ErrorIs(t, log.Close(), readError)
		require.Empty(t, recorder.commands)
	})
}

func TestGroupWhoseMembershipLacksTheNodeIsRefused(t *testing.T) {
	t.Parallel()
	_, err := startHost(t).NewGroup(GroupConfig{GroupID: 1, Membership: pb.NewMembership([]uint64{testNodeID + 1}), Applied: InitialPosition})
	require.ErrorContains(t, err, "IDENTITY")
}

// Failure: Raft never probes below an acknowledged index, so it answers each rejection with
// the same append.
func TestRejectionOfAcknowledgedIndexEndsTerm(t *testing.T) {
	runInCluster(t, func(t *testing.T, c *testCluster) {
		c.setFilter(func(e envelope) bool { return e.toNodeID == 3 })
		require.NoError(t, c.groups[1].Propose(c.term, []byte("forgotten"), nil))
		acknowledgement := &pb.RaftMessage{GroupId: 1, From: 3, To: 1, Type: int32(raftpb.MsgAppResp), Term: c.term, Index: c.groups[1].GetLastPosition().Index}
		c.deliverMessage(envelope{acknowledgement, 3, 1})
		c.hosts[1].reportUnreachable([]*pb.RaftMessage{{GroupId: 1, To: 3}})

		var rejectionCount atomic.Int64
		c.setFilter(func(e envelope) bool {
			return e.Type == int32(raftpb.MsgAppResp) && e.Reject && rejectionCount.Add(1) > 100
		})
		_ = c.groups[1].Propose(c.term, []byte("next"), nil) // The term may end first.
		advanceClock(4 * timing.ElectionTicks * tickInterval)
		require.Less(t, rejectionCount.Load(), int64(10))
		require.Equal(t, c.groups[2].GetLastPosition(), c.groups[3].GetLastPosition())
	})
}
