// Package recovery decides what a restarted replica may do.
//
// An old copy of a disk looks valid, but lacks votes and acknowledgements that its
// replica once gave. So a replica passes through three states:
//
//	recovering  It ignores Raft. It asks a source outside its disk for the membership,
//	            and the registry or its peers for a term and a log position.
//	recovered   It knows the Bounds of what it may have forgotten. It follows a leader
//	            and votes within those bounds, but does not campaign.
//	caught up   Its own log has reached the bounds, and the rules of Raft suffice.
//
// A replica whose bounds are known at its start skips the first state: see package restart.
//
// A Tracker has no I/O, goroutine or clock. Each input returns an Output that the caller
// must carry out before it gives Raft another message. test/model/model_recovery.pml and
// model_registry.pml check the rules.
package recovery

import (
	"iter"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// Bounds are upper bounds of the promises that a replica has made and its disk may lack.
// They stay valid for as long as that disk loses no synced write. The zero value is for
// a replica that has never run.
type Bounds struct {
	// Term is the greatest in which the replica may have voted.
	Term uint64
	// Position is at least that of every entry that it may have acknowledged.
	Position raftlog.Position
	// LastIndex is at least that of every entry that it may have applied.
	LastIndex uint64
}

// Log is the stored log of the replica, as its index in memory describes it.
type Log interface {
	GetLastPosition() raftlog.Position
	// HasPosition reports whether the log holds the entry, or begins after it.
	HasPosition(raftlog.Position) bool
}

// Config configures a Tracker. Its functions must not block.
type Config struct {
	ReplicaID uint64
	// Bounds is nil if they are unknown.
	Bounds *Bounds
	Log    Log
	// IsLost reports whether a node's disk is known to be gone.
	IsLost func(nodeID uint64) bool
	// NewNonce returns a number that no run of the replica has used.
	NewNonce func() uint64
	// HasRegistry is set if the group registers each candidate and each commit: see registry.go.
	HasRegistry bool
	// HasMembershipSource is set if each round needs a call of ReceiveMembership.
	HasMembershipSource bool
	// CheckLostWrites, if not nil, returns an error while the disk is known to be rolled back.
	CheckLostWrites func() error
	// RefreshTicks is how long a recovered replica waits to catch up before it asks its
	// peers again, in case the longest log has since been lost.
	RefreshTicks int
}

// Output is what the caller must do after an input. The zero value asks for nothing.
type Output struct {
	// Nonce identifies the queries and the read of the registry.
	Nonce uint64
	// Queries has, by replica ID, the nodes to which a pb.RecoveryQuery goes.
	Queries map[uint64]uint64
	// QueryTerm is their MinTerm.
	QueryTerm uint64
	// ReadsRegistry asks for one call of ReceiveRecord, with a record that is read
	// after this output.
	ReadsRegistry bool
	// ReadsMembership asks for one call of ReceiveMembership, with a membership that is read
	// after this output.
	ReadsMembership bool
	// Bounds is not nil if they have changed.
	Bounds *Bounds
	// HasRecovered is set when the replica leaves the state recovering.
	HasRecovered bool
	// MinTerm is the term to which Raft's must be raised.
	MinTerm uint64
	// LostIndex, if not zero, is that of an entry whose acknowledgement a leader
	// holds, and which the log lacks. It proves a rollback.
	LostIndex uint64
	// Failure is the error of Config.CheckLostWrites, if this disk and the lost ones were a
	// quorum, or if every voter has lost writes. The replica has not recovered.
	Failure error
	// LostCommit, if not nil, has a position that no voter reaches, except for lost ones.
	LostCommit *pb.ShardCommit
}

// Tracker is the recovery state of one run of one replica. It needs one caller at a time.
type Tracker struct {
	config Config
	// bounds is nil in the state recovering.
	bounds     *Bounds
	isCaughtUp bool
	// round is nil once the replica has caught up, and until the tick after a round.
	round   *round
	applied appliedEntries
}

// NewTracker returns the tracker of a replica that is starting. If config has bounds,
// the caller must raise Raft's term to theirs.
func NewTracker(config Config) *Tracker { return &Tracker{config: config, bounds: config.Bounds} }

// IsRecovered reports whether the replica knows its bounds. Until then its term may be
// below one that it has voted in, so it must confirm no leader.
func (t *Tracker) IsRecovered() bool { return t.bounds != nil }

// IsCaughtUp reports whether the replica's log has had all that it may have acknowledged.
// Only then may it campaign. Only ReceiveLateRecord changes the result back.
func (t *Tracker) IsCaughtUp() bool {
	if !t.isCaughtUp && t.IsRecovered() && t.config.Log.GetLastPosition().IsAtLeast(t.bounds.Position) {
		t.isCaughtUp, t.round = true, nil
	}
	return t.isCaughtUp
}

// GetFirstNewIndex returns the least index that no forgotten run can have applied.
func (t *Tracker) GetFirstNewIndex() uint64 {
	if !t.IsRecovered() {
		return math.MaxUint64
	}
	return t.bounds.LastIndex + 1
}

// AdmitMessage reports whether Raft may see message, which it may modify. Raft's term
// must first be raised to minTerm.
func (t *Tracker) AdmitMessage(message *pb.RaftMessage) (isAdmitted bool, minTerm uint64) {
	if !t.IsRecovered() {
		return false, 0
	}
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := raftlog.Position{Term: message.LogTerm, Index: message.Index}
		// A pre-vote promises nothing. If it got no answer, the only replica that may campaign
		// could stay below the bound's term for ever.
		isTermAllowed := message.Term > t.bounds.Term || message.Type == int32(raftpb.MsgPreVote)
		if !t.config.HasRegistry && message.Type == int32(raftpb.MsgPreVote) {
			// See removed_voter.go. A pre-vote names the term after that of its sender.
			minTerm = max(message.Term, 1) - 1
		}
		return isTermAllowed && (t.isCaughtUp || candidate.IsAtLeast(t.bounds.Position)), minTerm
	case raftpb.MsgTimeoutNow:
		return t.IsCaughtUp(), 0
	case raftpb.MsgHeartbeat:
		// Raft trusts the commit index of a heartbeat without matching logs, because
		// it is at most what this replica has acknowledged.
		last := t.config.Log.GetLastPosition()
		if message.Commit > last.Index {
			return true, message.Term + 1
		}
		if last.Term != message.Term {
			message.Commit = 0
		}
	}
	return true, 0
}

// Tick advances a replica that has not caught up. membership is the applied one, and
// contacts has the replica and node IDs of those that were heard from, members or not.
func (t *Tracker) Tick(membership *pb.Membership, contacts iter.Seq2[uint64, uint64]) Output {
	if t.round == nil {
		t.startRound(membership)
	} else if t.round.hasNewLoss(t.config.IsLost) {
		tickCount := t.round.tickCount
		t.startRound(t.round.membership)
		t.round.tickCount = tickCount
	}
	r := t.round
	// Replaying the log can reach a membership that no peer has applied.
	r.adoptMembership(membership)
	if r.tickCount++; r.tickCount <= r.delayTicks {
		return Output{}
	}
	if t.advanceFence(); t.isRoundComplete() {
		return t.finishRound()
	}
	// After a long rollback, every member that the disk knows of may be gone, and only
	// those that make contact can report the present membership. Peers that have replied
	// are asked again: they may since have removed a silent one.
	output := Output{Nonce: r.nonce, Queries: maps.Collect(contacts), QueryTerm: r.fence.term, ReadsRegistry: r.tickCount == r.recordRefreshTick}
	for _, member := range r.membership.Members {
		output.Queries[member.ReplicaId] = member.NodeId
	}
	delete(output.Queries, t.config.ReplicaID)
	if !r.hasCalledSources {
		r.hasCalledSources, output.ReadsMembership, output.ReadsRegistry = true, r.awaitsMembership, t.config.HasRegistry && !r.awaitsMembership
	}
	return output
}

func (t *Tracker) startRound(membership *pb.Membership) {
	t.round = &round{nonce: t.config.NewNonce(), replies: map[uint64]*pb.RecoveryReply{}, membership: membership, awaitsMembership: t.config.HasMembershipSource}
	t.round.lostNodeIDs = t.round.listLostVoters(t.config.IsLost)
	if t.IsRecovered() {
		t.round.delayTicks = t.config.RefreshTicks
	}
}

func (t *Tracker) isRoundComplete() bool {
	if t.round.fence.phase == fenceComplete {
		return true
	}
	if t.config.HasRegistry && t.round.record == nil {
		return false
	}
	if t.round.record.GetIsComplete() {
		return t.isRegistryRoundComplete()
	}
	return !t.round.awaitsMembership && !t.round.hasNewLoss(t.config.IsLost) && t.round.isComplete(t.config.ReplicaID, t.config.IsLost)
}

// ReceiveMembership answers Output.ReadsMembership. current is nil if the source knows none.
func (t *Tracker) ReceiveMembership(nonce uint64, current *pb.Membership) Output {
	readsRegistry := false
	output := t.updateRound(nonce, func(r *round) {
		r.awaitsMembership, readsRegistry = false, t.config.HasRegistry
		r.adoptMembership(current)
	})
	// The source waits until the store has located its lost commits, so the record is read second.
	output.Nonce, output.ReadsRegistry = nonce, readsRegistry
	return output
}

// ReceiveQuery notes that a peer runs. A recovering replica asks it at once, so that
// replicas that start together have all recovered before one of them leads.
func (t *Tracker) ReceiveQuery(replicaID, nodeID uint64) Output {
	r := t.round
	if t.IsRecovered() || r == nil || slices.Contains(r.querierIDs, replicaID) {
		return Output{}
	}
	// Only the first query is returned, or two replicas would exchange them without end.
	r.querierIDs = append(r.querierIDs, replicaID)
	return Output{Nonce: r.nonce, Queries: map[uint64]uint64{replicaID: nodeID}}
}

// ReceiveReply takes the reply of a replica. Replies may be lost, repeated or reordered.
func (t *Tracker) ReceiveReply(replicaID uint64, reply *pb.RecoveryReply) Output {
	output := t.updateRound(reply.Nonce, func(r *round) { r.addReply(replicaID, reply) })
	if t.IsRecovered() {
		t.detectLostAcknowledgement(reply, &output)
	}
	return output
}

// detectLostAcknowledgement adds to output the end of the term of reply, if its leader holds an
// acknowledgement that the log lacks. Only a new term makes the leader forget that.
func (t *Tracker) detectLostAcknowledgement(reply *pb.RecoveryReply, output *Output) {
	if reply.MatchIndex != 0 && !t.config.Log.HasPosition(raftlog.Position{Term: reply.MatchTerm, Index: reply.MatchIndex}) {
		output.MinTerm, output.LostIndex = max(output.MinTerm, reply.Term+1), max(output.LostIndex, reply.MatchIndex)
	}
}

// ListMissingNodes returns the nodes whose silence has, for more than tickCount ticks, kept the replica
// recovering, or without a holder of the registered commit. The ID zero stands for the source of the
// membership and the registry.
func (t *Tracker) ListMissingNodes(tickCount int) []uint64 {
	r := t.round
	if r == nil || r.tickCount <= r.delayTicks+tickCount || (t.IsRecovered() && !r.record.GetIsComplete()) {
		return nil
	}
	nodeIDs := r.listSilentNodes(t.config.ReplicaID, t.config.IsLost)
	if len(nodeIDs) == 0 && (r.awaitsMembership || (t.config.HasRegistry && r.record == nil)) {
		return []uint64{0}
	}
	return nodeIDs
}

// updateRound ignores another nonce: an answer to an earlier run lacks what was promised since.
func (t *Tracker) updateRound(nonce uint64, update func(*round)) Output {
	if t.round == nil || t.round.nonce != nonce {
		return Output{}
	}
	update(t.round)
	if t.advanceFence(); !t.isRoundComplete() {
		return Output{}
	}
	return t.finishRound()
}

func (t *Tracker) finishRound() Output {
	if t.round.record.GetIsComplete() {
		return t.finishRegistryRound()
	}
	if t.config.CheckLostWrites != nil && !t.IsRecovered() &&
		(t.round.hasQuorumOfLostVoters(t.config.ReplicaID, t.config.IsLost) || !t.round.hasIntactPeer(t.config.ReplicaID)) {
		if err := t.config.CheckLostWrites(); err != nil {
			return Output{Failure: err}
		}
	}
	bounds := t.round.getBounds().includeRecord(t.round.record)
	if !t.config.HasRegistry && t.round.mayElectRemovedVoter(t.config.ReplicaID) {
		bounds.Term++
	}
	if t.IsRecovered() {
		lostCommit := t.findLostCommit()
		t.round, t.bounds = nil, &Bounds{Term: t.bounds.Term, Position: bounds.Position, LastIndex: t.bounds.LastIndex}
		return Output{Bounds: t.bounds, LostCommit: lostCommit}
	}
	return t.finishRecovery(bounds)
}

// finishRecovery ends the round, and leaves the state recovering.
func (t *Tracker) finishRecovery(bounds Bounds) Output {
	bounds.LastIndex = max(bounds.LastIndex, t.config.Log.GetLastPosition().Index)
	output := Output{Bounds: &bounds, HasRecovered: true, MinTerm: bounds.Term}
	for _, reply := range t.round.replies {
		t.detectLostAcknowledgement(reply, &output)
	}
	t.round, t.bounds = nil, &bounds
	return output
}
