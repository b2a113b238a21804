package multiraft

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

const testNodeID = 1

// isolatedOwner is a node that can reach no other.
type isolatedOwner struct {
	Owner
	t *testing.T
}

func (isolatedOwner) ResolveAddress(uint64) string     { return "" }
func (isolatedOwner) IsLost(uint64) bool               { return false }
func (isolatedOwner) IsRemoved(id raftlog.ID) bool     { return id.Replica == removedReplicaID }
func (isolatedOwner) GetRemoval(uint64) *pb.Membership { return nil }
func (o isolatedOwner) Fail(err error)                 { o.t.Error(err) }

const removedReplicaID = 99

// commandRecorder is a state machine that keeps nothing across restarts.
type commandRecorder struct {
	StateMachine
	leaderTerms chan uint64
	// beforeApply may be nil.
	beforeApply func()
	mutex       sync.Mutex
	commands    []string
}

func (r *commandRecorder) Apply(entries []Entry) error {
	if r.beforeApply != nil {
		r.beforeApply()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range entries {
		if len(entry.Command) > 0 {
			r.commands = append(r.commands, string(entry.Command))
		}
	}
	return nil
}

func (r *commandRecorder) BecomeLeader(term uint64) error {
	r.leaderTerms <- term
	return nil
}

func (r *commandRecorder) StepDown() {}

func startHost(t *testing.T) *Host {
	log, err := raftlog.Open(vfs.NewMem(), "log")
	require.NoError(t, err)
	host := NewHost(Config{ClusterID: 1, NodeID: testNodeID, Log: log, LogRetentionBytes: 1 << 30, Owner: isolatedOwner{t: t}, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(func() {
		host.Close()
		require.NoError(t, log.Close())
	})
	return host
}

func newTestGroup(t *testing.T, host *Host, nodeIDs ...uint64) (*Group, *commandRecorder) {
	recorder := &commandRecorder{leaderTerms: make(chan uint64, 1)}
	group, err := host.NewGroup(GroupConfig{GroupID: 1, Membership: pb.NewMembership(nodeIDs), Applied: InitialPosition, StateMachine: recorder})
	require.NoError(t, err)
	return group, recorder
}

// Failure: a command that was evaluated in one term is appended in a later term of
// the same replica, although other leaders may have changed the state in between.
func TestRequestsOfEarlierTermAreRefusedByLaterLeadership(t *testing.T) {
	t.Parallel()
	host := startHost(t)
	group, recorder := newTestGroup(t, host, testNodeID)
	group.Start()
	earlierTerm := <-recorder.leaderTerms
	require.NoError(t, group.Propose(earlierTerm, []byte("first"), nil))
	group.Stop()

	group, recorder = newTestGroup(t, host, testNodeID)
	group.Start()
	defer group.Stop()
	laterTerm := <-recorder.leaderTerms
	require.ErrorIs(t, group.Propose(earlierTerm, []byte("stale"), nil), ErrNotLeader)
	require.ErrorIs(t, group.ConfirmLeadership(earlierTerm), ErrNotLeader)
	require.NoError(t, group.Propose(laterTerm, []byte("second"), nil))
	require.NoError(t, group.ConfirmLeadership(laterTerm))
	require.Equal(t, []string{"first", "second"}, recorder.commands)
}

func TestAbsentReplicaNeitherVotesNorAcknowledges(t *testing.T) {
	t.Parallel()
	host := startHost(t)
	for messageType := range raftpb.MessageType_name {
		message := &pb.RaftMessage{GroupId: 1, From: 2, To: 1, Type: messageType, Term: 3, Index: 7, Context: []byte("read")}
		reply := host.answerForAbsentReplica(message)
		switch replyType := raftpb.MessageType(reply.GetType()); {
		case reply == nil:
		case reply.RecoveryReply != nil:
			require.True(t, reply.RecoveryReply.IsAbsent)
		case replyType == raftpb.MsgHeartbeatResp:
			require.Empty(t, reply.Context)
		default:
			require.True(t, reply.Reject, "%s is answered with %s", raftpb.MessageType(messageType), replyType)
		}
		message.To = removedReplicaID
		require.Nil(t, host.answerForAbsentReplica(message))
	}
}
