// Package replica is the protocol core of one Raft replica: etcd's Raft, and the rules that it lacks
// for rolled-back disks, resumed leaders, quiescence and changes of the membership.
//
// A Replica has no I/O, goroutine or clock. Its inputs are Step, Tick, requests, and the completions of
// earlier work. After an input it calls Config.OnReady. The caller then carries out the result of
// Ready, and calls Advance. All replicas of one probe.Prober together need one caller at a time.
package replica

import (
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/continuity"
	"github.com/cutwater/cutwater/internal/multiraft/probe"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	heartbeatTicks = timing.RaftHeartbeatTicks
	electionTicks  = timing.ElectionTicks

	maxAppendBytes   = 1 << 20
	maxInflightCount = 512
	// maxPendingResponseCount bounds the responses that wait for a stalled log. A leader repeats
	// an append for each heartbeat response, and those repetitions do not count as in flight.
	maxPendingResponseCount = 2 * maxInflightCount
	// These two bound what a replica that is catching up holds, under the default memory budget.
	maxInflightBytes = 16 << 20
	maxApplyingBytes = 8 << 20
)

// ErrNotLeader reports that the replica's leadership term has ended.
var ErrNotLeader = errors.New("replica is not the leader")

// Config configures a Replica. Its functions must not block.
type Config struct {
	ID     raftlog.ID
	NodeID uint64
	// Membership is the applied one. Tail begins with the last applied entry, and ends with the log.
	Membership *pb.Membership
	Tail       *Tail
	Log        Log
	// Bounds is nil if the replica has to recover.
	Bounds *recovery.Bounds
	// IsRestart is set unless a split or a snapshot has just created or reset the log.
	IsRestart bool
	// CampaignsImmediately skips the first election timeout.
	CampaignsImmediately bool

	// HasRegistry and HasMembershipSource enable Ready.RegistryRequests and Ready.MembershipRequests.
	HasRegistry, HasMembershipSource bool
	// HasProtobufCommands lets a leader add a checksum to each command, as an unknown field.
	HasProtobufCommands bool
	MemoryBudget        memory.Budget
	Prober              *probe.Prober

	// OnReady is called once between two calls of Advance, if Ready may have work.
	OnReady func()
	// IsSlow, if not nil, reports whether the other followers of a failed leader should campaign first.
	IsSlow func() bool
	// IsLost, CheckLostWrites and NewNonce are as in recovery.Config. No nonce is zero.
	IsLost          func(nodeID uint64) bool
	CheckLostWrites func() error
	NewNonce        func() uint64
	// ResolveAddress names nodes in log messages.
	ResolveAddress func(nodeID uint64) string
	Logger         *slog.Logger
	RaftLogger     raft.Logger
}

// Replica is the protocol state of one member of a Raft group.
type Replica struct {
	*raftState
	election *election
	// leader is nil unless the replica leads.
	leader         *leader
	recovery       *recovery.Tracker
	pendingQueries map[uint64]pendingQuery
	acceptedRounds *continuity.Follower
	catchUp        catchUp
	droppedAppends droppedAppends
	// heldBatchCount is the number of batches of messages that wait for a log write.
	heldBatchCount int
	// pendingResponseCount is the number of Raft's responses that wait for one.
	pendingResponseCount int
}

// New returns a follower. The log must continue from the applied position.
func New(config Config) (*Replica, error) {
	state := &raftState{config: config, id: config.ID, membership: config.Membership, appliedIndex: config.Tail.entries[0].Position.Index}
	state.log = newLogView(state)
	r := &Replica{raftState: state, election: &election{raftState: state}, pendingQueries: map[uint64]pendingQuery{}, acceptedRounds: continuity.NewFollower(config.NewNonce())}
	r.onMembershipRegistered, r.election.onMissingCommit = r.election.releaseVoteRequests, r.handleMissingCommit
	r.recovery = recovery.NewTracker(recovery.Config{
		ReplicaID: config.ID.Replica, Bounds: config.Bounds, Log: r.log, IsLost: config.IsLost, NewNonce: config.NewNonce, CheckLostWrites: config.CheckLostWrites,
		HasRegistry: config.HasRegistry, HasMembershipSource: config.HasMembershipSource, RefreshTicks: recoveryRefreshTicks,
	})
	r.probe = config.Prober.NewReplica(config.ID.Group, config.ID.Replica, probedGroup{r})
	skipsRecovery := config.IsRestart && config.Bounds != nil
	if skipsRecovery {
		r.catchUp.queryNonce = config.NewNonce()
	}
	if config.CampaignsImmediately || (skipsRecovery && r.election.isFirstCandidate()) {
		r.campaignTicks = electionTicks
	}
	var err error
	r.node, err = raft.NewRawNode(&raft.Config{
		ID:                        config.ID.Replica,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   r.log,
		Applied:                   r.appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  uint64(config.MemoryBudget.Scale(maxApplyingBytes)),
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          uint64(max(config.MemoryBudget.Scale(maxInflightBytes), maxAppendBytes)),
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    config.RaftLogger,
	})
	if err != nil {
		return nil, err
	}
	if config.Bounds != nil {
		// The process that learned the bounds may have ended before it synced their term.
		r.raiseTerm(config.Bounds.Term)
	}
	return r, nil
}

// Stop fails the pending proposals and confirmations. Ready must not be called afterwards.
func (r *Replica) Stop() { r.endLeadership() }

// Tick advances time by timing.RaftTick. syncDuration is that of the log's last or pending fsync.
func (r *Replica) Tick(syncDuration time.Duration) {
	r.election.syncDuration = syncDuration
	r.updateCatchUp()
	r.droppedAppends.advanceTime()
	if r.leader != nil {
		r.leader.updateLaggingVoters()
		r.leader.respondedIDs = r.leader.respondedIDs[:0]
	}
	r.SendDeferredMessages()
	if r.probe.SkipTick() {
		return
	}
	r.markChanged()
	r.election.leaderlessTicks++
	if r.status.GetLeaderNodeID() != 0 {
		r.election.leaderlessTicks = 0
	}
	if !r.recovery.IsCaughtUp() {
		r.handleRecoveryOutput(r.recovery.Tick(r.membership, r.probe.ListContacts()))
		// Time passes for the leader's lease, but the replica does not campaign.
		r.node.TickQuiesced()
		return
	}
	if l := r.leader; l != nil {
		l.tickOutgoingLeader()
		l.readRounds.overlapRound()
		l.hasAppendedInTick, l.deferral.isSuspended = false, false
		if !l.hasCommittedInTerm {
			if r.election.skipFirstLeaderTick() {
				return
			}
			r.election.advanceSealTimer(l)
		}
	}
	r.election.advanceTimers(r.heldBatchCount > 0)
}

// Step takes a message for this replica from the node fromNodeID.
func (r *Replica) Step(fromNodeID uint64, message *pb.RaftMessage) {
	r.markChanged()
	if message.RecoveryQuery != nil || message.RecoveryReply != nil {
		// These also pass between replicas that no longer share a group, so they do not make
		// their sender an active leader or follower.
		r.probe.RecordNodeID(message.From, fromNodeID)
		r.receiveRecoveryMessage(message)
		return
	}
	r.probe.RecordContact(message.From, fromNodeID)
	isAdmitted, minTerm := r.recovery.AdmitMessage(message)
	isCompeting := message.Type == int32(raftpb.MsgPreVote) && (r.election.isAwaitingRegistration() || r.election.isAwaitingSuccessor())
	if !isAdmitted || isCompeting || r.rejectConflict(message) {
		return
	}
	if minTerm != 0 {
		r.raiseTerm(minTerm)
	}
	if l := r.findLeader(message.Term); l != nil && l.rejectsAcknowledgedIndex(message) {
		r.restartElection(message.Term + 1)
	}
	if r.election.takePrecedence(message) {
		return
	}
	if message.Type == int32(raftpb.MsgTransferLeader) {
		if l := r.findLeader(message.Term); l != nil {
			l.receiveTransferRequest(message.From)
		}
		return
	}
	if message.Type == int32(raftpb.MsgPreVote) && r.recovery.IsCaughtUp() {
		r.election.joinElection(message)
	}
	r.receiveRounds(message)
	r.droppedAppends.forgetStalledLeader(r.node, message)
	r.receiveSnapshotRequest(message)
	r.election.postponeCampaign(message)
	r.catchUp.leaderCommitIndex = max(r.catchUp.leaderCommitIndex, message.Commit)
	if message.Type == int32(raftpb.MsgApp) && r.pendingResponseCount >= maxPendingResponseCount {
		return
	}
	if l := r.findLeader(message.Term); l == nil || l.admitHeartbeatResponse(message) {
		r.stepRaft(decodeMessage(message))
	}
}

// stepRaft gives Raft a message of a replica, this one included, unless that has to wait for the registry.
func (r *Replica) stepRaft(message *raftpb.Message) {
	if r.config.HasRegistry {
		if l := r.findLeader(message.GetTerm()); l != nil && l.holdAcknowledgement(message) {
			return
		}
		if message.GetType() == raftpb.MsgVoteResp && message.GetFrom() == r.id.Replica && r.membership.CountVoters() == 1 {
			// Raft sends no request to a sole voter, which would win without a registered candidacy.
			last := r.log.GetLastPosition()
			r.election.sendVoteRequest(&pb.RaftMessage{To: r.id.Replica, Type: int32(raftpb.MsgVote), Term: message.GetTerm(), LogTerm: last.Term, Index: last.Index})
			return
		}
	}
	// The only errors are for messages that Raft ignores.
	_ = r.node.Step(message)
}

// findLeader returns nil unless the replica leads term.
func (r *Replica) findLeader(term uint64) *leader {
	if r.leader == nil || r.leader.term != term {
		return nil
	}
	return r.leader
}

// updateLeadership follows Raft's role, and submits what the leader has queued.
func (r *Replica) updateLeadership() {
	status := r.node.BasicStatus()
	r.currentTerm, r.commitIndex = status.GetTerm(), status.GetCommit()
	if status.Lead != raft.None {
		r.status.lastLeaderTerm.Store(r.currentTerm)
		if status.LeadTransferee == raft.None {
			r.election.transferExtensionTicks = 0
		}
	}
	if r.probe.IsActive(status.Lead) {
		r.status.leaderNodeID.Store(r.probe.FindNodeID(status.Lead))
	} else {
		r.status.leaderNodeID.Store(0)
	}
	r.status.isCandidateOrLeader.Store(status.RaftState == raft.StateCandidate || status.RaftState == raft.StateLeader)
	if status.RaftState != raft.StateLeader {
		r.endLeadership()
		return
	}
	if r.findLeader(r.currentTerm) == nil {
		r.endLeadership()
		r.leader = newLeader(r.raftState)
	}
	r.election.startSealedLeadership(r.leader)
	r.leader.submitRequests(status.LeadTransferee != raft.None)
}

func (r *Replica) endLeadership() {
	if l := r.leader; l != nil {
		r.leader = nil
		l.stepDown()
	}
}

// ReportUnreachable notes that a message to replicaID was lost.
func (r *Replica) ReportUnreachable(replicaID uint64) {
	r.node.ReportUnreachable(replicaID)
	r.markChanged()
}
