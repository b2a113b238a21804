package replica

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/proto/pb"
)

// This file connects package recovery to Raft.

// recoveryRefreshTicks allows for an election, and for the first append of its winner.
const recoveryRefreshTicks = 3 * electionTicks

// pendingQuery waits until the entries committed at its arrival are applied, so
// that the reply has every membership change that this replica knows of.
type pendingQuery struct {
	nonce, commitIndex uint64
}

// ListMissingNodes is recovery.Tracker.ListMissingNodes, for waits that exceed an election timeout.
func (r *Replica) ListMissingNodes() []uint64 { return r.recovery.ListMissingNodes(electionTicks) }

func (c *Config) checkLostWrites() error {
	if c.CheckLostWrites == nil {
		return nil
	}
	return c.CheckLostWrites()
}

func (r *Replica) handleRecoveryOutput(output recovery.Output) {
	if output.LostCommit != nil {
		if output.Failure = r.config.checkLostWrites(); output.Failure == nil {
			r.reportMissingCommit(output.LostCommit)
		}
	}
	ready := r.getOutput()
	if output.Failure != nil {
		ready.Failure = fmt.Errorf("group %d may have committed entries that no other replica holds: %w", r.id.Group, output.Failure)
	}
	for _, replicaID := range slices.Sorted(maps.Keys(output.Queries)) {
		query := &pb.RecoveryQuery{Nonce: output.Nonce, MinTerm: output.QueryTerm}
		ready.Messages = append(ready.Messages, Message{output.Queries[replicaID], &pb.RaftMessage{GroupId: r.id.Group, From: r.id.Replica, To: replicaID, RecoveryQuery: query}})
	}
	if output.ReadsRegistry {
		r.readRegistry(func(record *pb.ShardCommit) {
			r.markChanged()
			r.handleRecoveryOutput(r.recovery.ReceiveRecord(output.Nonce, record))
		})
	}
	if output.ReadsMembership {
		r.callMembershipSource(func(current *pb.Membership) {
			r.handleRecoveryOutput(r.recovery.ReceiveMembership(output.Nonce, current))
		})
	}
	ready.Bounds = cmp.Or(output.Bounds, ready.Bounds)
	if output.LostIndex != 0 {
		r.config.Logger.Warn("replica lacks entries that it once acknowledged; its disk was rolled back", "acknowledged_index", output.LostIndex)
	}
	r.raiseTerm(output.MinTerm)
	if output.HasRecovered && r.election.isFirstCandidate() {
		r.campaignTicks = electionTicks
	}
}

// handleMissingCommit is election.onMissingCommit.
func (r *Replica) handleMissingCommit(record *pb.ShardCommit) {
	if output, isEarlierTerm := r.recovery.ReceiveLateRecord(record); isEarlierTerm {
		r.handleRecoveryOutput(output)
	} else {
		r.reportMissingCommit(record)
	}
}

func (r *Replica) receiveRecoveryMessage(message *pb.RaftMessage) {
	from := message.From
	if query := message.RecoveryQuery; query != nil {
		r.endTermsBefore(query.MinTerm)
		r.handleRecoveryOutput(r.recovery.ReceiveQuery(from, r.probe.FindNodeID(from)))
		if pending, isPending := r.pendingQueries[from]; !isPending || pending.nonce != query.Nonce {
			r.pendingQueries[from] = pendingQuery{nonce: query.Nonce, commitIndex: r.node.BasicStatus().GetCommit()}
		}
		return
	}
	reply := message.RecoveryReply
	r.handleRecoveryOutput(r.recovery.ReceiveReply(from, reply))
	r.catchUp.receiveLeaderPosition(reply)
	if reply.IsAbsent {
		r.election.seedAbsentVoter(from)
	}
	r.commitRemoval(from, reply.Membership)
}

// answerRecoveryQueries must run when Raft has no output left, so that the
// replies wait behind every log write that precedes their queries.
func (r *Replica) answerRecoveryQueries() {
	for replicaID, query := range r.pendingQueries {
		if r.appliedIndex < query.commitIndex {
			continue
		}
		delete(r.pendingQueries, replicaID)
		reply := &pb.RecoveryReply{Nonce: query.nonce, IsRecovered: r.recovery.IsCaughtUp(), Membership: r.membership}
		reply.HasCommandAfterMembership = r.recovery.HasCommandAfterMembership()
		reply.HasLostWrites = !reply.IsRecovered && r.config.checkLostWrites() != nil
		if l := r.leader; l != nil && r.membership.FindReplica(replicaID) != nil {
			reply.MatchIndex = max(l.getFollowerProgress(replicaID).Match, l.gate.acknowledged[replicaID])
		}
		r.runAfterWrites(func() {
			stored := r.log.getStoredState()
			reply.Term, reply.LastTerm, reply.LastIndex = stored.HardState.Term, stored.Last.Term, stored.Last.Index
			// The term stays zero if the entry has been truncated.
			reply.MatchTerm, _ = r.log.Term(reply.MatchIndex)
			if !r.config.HasRegistry {
				logged, err := r.log.tail.listMemberships(r.membership, math.MaxUint64)
				if err != nil {
					r.getOutput().Failure = err
					return
				}
				r.recovery.AddRecentMemberships(reply, logged)
			}
			r.sendMessage(&pb.RaftMessage{To: replicaID, RecoveryReply: reply})
		})
	}
}
