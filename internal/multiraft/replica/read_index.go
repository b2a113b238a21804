package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/continuity"
	"github.com/cutwater/cutwater/proto/pb"
)

// Without a registry, Replica.Confirm uses Raft's ReadIndex. Its heartbeats, which have a context,
// also carry the rounds of package continuity.

// readRounds tracks the calls of ReadIndex in one term.
type readRounds struct {
	term, lastID uint64
	// pending has the rounds in flight, oldest first.
	pending []readRound
	// isBlocking is set while the next round waits for the last one.
	isBlocking bool
	continuity continuity.Leader
}

type readRound struct {
	id                    uint64
	callbacks, termChecks []func(error)
}

// startRound returns a context that is unique to the round, so that no late response confirms it.
func (r *readRounds) startRound(nonce uint64, callbacks, termChecks []func(error)) (context []byte) {
	r.lastID++
	r.pending, r.isBlocking = append(r.pending, readRound{r.lastID, callbacks, termChecks}), true
	r.continuity.StartRound(nonce)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.term), r.lastID)
}

// overlapRound runs at each tick, and lets the next round start beside the one in flight. On a
// delayed link a confirmation would otherwise take two round trips.
func (r *readRounds) overlapRound() { r.isBlocking = false }

// includesPending reports whether the rounds of an earlier heartbeat have one that is still in flight.
func (r *readRounds) includesPending(rounds *pb.PendingRounds) bool {
	return len(r.pending) > 0 && rounds.ConfirmedRoundId+uint64(len(rounds.Nonces)) >= r.pending[0].id
}

// finishRound returns the round of context, or the zero value if that was abandoned.
func (r *readRounds) finishRound(context []byte) (finished readRound) {
	term, roundID := binary.BigEndian.Uint64(context), binary.BigEndian.Uint64(context[8:])
	if term != r.term {
		return finished
	}
	r.continuity.ConfirmRound(roundID)
	r.isBlocking = r.isBlocking && roundID != r.lastID
	if index := slices.IndexFunc(r.pending, func(round readRound) bool { return round.id == roundID }); index >= 0 {
		finished = r.pending[index]
		r.pending = slices.Delete(r.pending, index, index+1)
	}
	return finished
}

// restartReadRounds abandons the rounds in flight. Raft completes a round only when a
// peer responds, and after a membership change there may be no peer.
func (l *leader) restartReadRounds() {
	for _, round := range l.readRounds.pending {
		l.queuedReads = append(l.queuedReads, round.callbacks...)
		l.queuedTermChecks = append(l.queuedTermChecks, round.termChecks...)
	}
	l.readRounds.pending, l.readRounds.isBlocking = nil, false
}

func (l *leader) receiveReadStates(states []raft.ReadState) {
	for _, state := range states {
		round := l.readRounds.finishRound(state.RequestCtx)
		callAll(round.termChecks, nil)
		l.confirmedReads = append(l.confirmedReads, confirmedReads{state.Index, round.callbacks})
	}
	l.releaseReads()
}

// addRounds completes a heartbeat with a context, or its response.
func (r *Replica) addRounds(message *pb.RaftMessage) {
	switch l := r.findLeader(message.Term); {
	case len(message.Context) == 0:
	case message.Type == int32(raftpb.MsgHeartbeat) && l != nil:
		message.PendingRounds = l.readRounds.continuity.DescribeRounds()
	case message.Type == int32(raftpb.MsgHeartbeatResp):
		message.AcceptedRound = r.acceptedRounds.DescribeRound(message.Term)
		if last := r.log.tail.getLast(); last.Position.Term == message.Term {
			message.AcceptedRound.LastIndex, message.AcceptedRound.LastChecksum = last.Position.Index, last.Checksum
		}
	}
}

// receiveRounds precedes Raft's step of message. It removes the context of a response that must
// confirm nothing.
func (r *Replica) receiveRounds(message *pb.RaftMessage) {
	switch l := r.findLeader(message.Term); {
	case message.Type == int32(raftpb.MsgVote):
		r.acceptedRounds.RecordElection(message.Term)
	case len(message.Context) == 0:
	case message.Type == int32(raftpb.MsgHeartbeat):
		r.acceptedRounds.ReceiveRounds(message.Term, message.PendingRounds)
	case message.Type == int32(raftpb.MsgHeartbeatResp) && l != nil && !l.admitAcceptedRound(message):
		message.Context = nil
	}
}

// admitAcceptedRound reports whether response counts toward a quorum. It ends the term if the
// leader has resumed, or if no quorum can prove that it has not.
func (l *leader) admitAcceptedRound(response *pb.RaftMessage) bool {
	rounds, accepted := &l.readRounds.continuity, response.AcceptedRound
	if l.detectDivergence(accepted.GetLastIndex(), accepted.GetLastChecksum()) {
		return false
	}
	result := rounds.ReceiveResponse(response.From, accepted)
	if result == continuity.Diverged {
		l.config.Logger.Warn("a follower has a confirmation round that this leader lacks, so the leader has resumed from a snapshot of its memory",
			"term", l.term, "round_id", accepted.RoundId)
		l.restartElection(l.term + 1)
		return false
	}
	if !l.membership.ToleratesRollback() || !rounds.HasLostRounds(response.From) {
		return result == continuity.Accepted
	}
	if !l.membership.HasMemberQuorum(func(member *pb.Member) bool {
		return l.probe.IsActive(member.ReplicaId) && !rounds.HasLostRounds(member.ReplicaId)
	}) {
		l.restartElection(l.term + 1)
	}
	return false
}
