package multiraft

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/monitor"
	"github.com/cutwater/cutwater/internal/multiraft/continuity"
	"github.com/cutwater/cutwater/internal/multiraft/probe"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/internal/nonce"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

// InitialPosition is the applied position of a new group. It is past the start
// of the log, so that a replica added later begins with a snapshot.
var InitialPosition = raftlog.Position{Term: 1, Index: 1}

const (
	maxAppendBytes   = 1 << 20
	maxInflightCount = 512
	// These two bound what a replica that is catching up holds, under the default memory budget.
	maxInflightBytes = 16 << 20
	maxApplyingBytes = 8 << 20
)

// GroupConfig describes a replica as its state machine has stored it.
type GroupConfig struct {
	GroupID uint64
	// Membership must include this node.
	Membership *pb.Membership
	Applied    raftlog.Position
	// AppliedChecksum is the Entry.Checksum at Applied, or zero if that is unknown.
	AppliedChecksum uint64
	StateMachine    StateMachine
	// CampaignsAtOnce skips the first election timeout.
	CampaignsAtOnce bool
	// CheckTransferTarget, if set, must return nil before the leadership is transferred to nodeID, whose
	// replica should have applied commitIndex. It is repeated after health.ErrCatchingUp.
	CheckTransferTarget func(ctx context.Context, nodeID, commitIndex uint64) error
}

// Group is the local replica of one Raft group.
type Group struct {
	host         *Host
	id           raftlog.ID
	stateMachine StateMachine
	logger       *slog.Logger
	applyQueue   *queue.Queue[applyTask]
	// ctx ends when Stop is called. tasks counts the users of stateMachine.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// replayed is closed once the entries known to be committed at the start
	// have been applied, or the group has stopped.
	replayed     chan struct{}
	leaderNodeID atomic.Uint64
	// endedTerm is the last term in which this replica has stopped leading.
	endedTerm atomic.Uint64
	hasKeptUp atomic.Bool
	progress  applyProgress

	checkTransferTarget func(ctx context.Context, nodeID, commitIndex uint64) error

	// The event loop owns the remaining fields.
	node           *raft.RawNode
	membership     *pb.Membership
	appliedIndex   uint64
	replayIndex    uint64
	isChanged      bool
	isStopped      bool
	campaignTicks  int
	termBackoff    termBackoff
	leadership     *leadership
	probe          *probe.Replica
	recovery       *recovery.Tracker
	pendingQueries map[uint64]pendingQuery
	acceptedRounds *continuity.Follower
	// checksums describes the last entries of the log, without a gap. It may be empty.
	checksums []positionChecksum
	// checkpoints has the applied index at the last maxCheckpointCount log checkpoints.
	checkpoints []uint64
	// snapshotIndexes has, by replica, the last snapshot begun for it.
	snapshotIndexes   map[uint64]uint64
	snapshotSendCount int
	// snapshotFailureCount counts the failed transfers since the last successful one.
	snapshotFailureCount int
	// leaderlessTicks is how long the replica has known no leader.
	leaderlessTicks int
	// term is Raft's, as of the last process.
	term uint64
	// leaderCommitIndex is the greatest commit index received, which may be past the log.
	// keepUpIndex is its value at the last tick, or zero.
	leaderCommitIndex, keepUpIndex uint64
	// positionQuery is nil unless the replica has restarted without recovery.
	positionQuery *positionQuery
	// heldBatchCount is the number of batches of messages that process holds for a log write.
	heldBatchCount int
	// heldVoteRequests wait until registeredVersion has reached that of the membership, and candidacy is admitted.
	registeredVersion       uint64
	isRegisteringMembership bool
	heldVoteRequests        []*pb.RaftMessage
	candidacy               candidacy
	// registrationTicks is how long a candidate has waited for the present registration.
	registrationTicks int
	// lateRegistrationCount counts the registrations that have ended after their timeout since
	// the replica last knew a leader.
	lateRegistrationCount int
}

func (h *Host) getReplicaID(groupID uint64, membership *pb.Membership) raftlog.ID {
	return raftlog.ID{Group: groupID, Replica: membership.FindNode(h.config.NodeID).GetReplicaId()}
}

// NewGroup prepares a replica, first making its log continue from the applied
// position. The group runs once Start is called. It first recovers, unless
// Config.RestartRecord has its bounds.
func (h *Host) NewGroup(config GroupConfig) (*Group, error) {
	id := h.getReplicaID(config.GroupID, config.Membership)
	if id.Replica == 0 {
		return nil, fmt.Errorf("the stored membership of group %d lacks node %x; the node's IDENTITY file is damaged, or belongs to another data directory", id.Group, h.config.NodeID)
	}
	isRestart := h.HasPosition(id, config.Applied)
	hardState, err := h.reconcileLog(id, config.Applied, config.AppliedChecksum)
	if err != nil {
		return nil, err
	}
	g := &Group{
		host:            h,
		id:              id,
		stateMachine:    config.StateMachine,
		logger:          h.config.Logger.With("group", id.Group, "replica", id.Replica),
		applyQueue:      queue.New[applyTask](),
		replayed:        make(chan struct{}),
		membership:      config.Membership,
		appliedIndex:    config.Applied.Index,
		replayIndex:     hardState.Commit,
		pendingQueries:  map[uint64]pendingQuery{},
		acceptedRounds:  continuity.NewFollower(nonce.New()),
		snapshotIndexes: map[uint64]uint64{},

		checkTransferTarget: config.CheckTransferTarget,
	}
	g.estimateCheckpoints()
	bounds := h.config.RestartRecord.GetBounds(id)
	g.recovery = recovery.NewTracker(recovery.Config{
		ReplicaID: id.Replica, Bounds: bounds, Log: logStorage{g}, IsLost: h.config.Owner.IsLost, NewNonce: nonce.New,
		HasRegistry: h.config.CommitRegistry != nil, HasMembershipSource: h.config.MembershipSource != nil, RefreshTicks: recoveryRefreshTicks,
		CheckLostWrites: h.config.CheckLostWrites,
	})
	g.probe = h.prober.NewReplica(id.Group, id.Replica, probedGroup{g})
	skipsRecovery := isRestart && bounds != nil
	if skipsRecovery {
		g.positionQuery = &positionQuery{nonce: nonce.New()}
	}
	if config.CampaignsAtOnce || (skipsRecovery && g.isFirstCandidate()) {
		g.campaignTicks = electionTicks
	}
	g.node, err = raft.NewRawNode(&raft.Config{
		ID:                        id.Replica,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   logStorage{g},
		Applied:                   config.Applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  uint64(g.host.config.MemoryBudget.Scale(maxApplyingBytes)),
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          uint64(max(g.host.config.MemoryBudget.Scale(maxInflightBytes), maxAppendBytes)),
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    monitor.LibraryLogger{Library: "raft", Logger: g.logger},
	})
	if err != nil {
		return nil, fmt.Errorf("start group %d: %w", id.Group, err)
	}
	if bounds != nil {
		// The process that learned the bounds may have ended before it synced their term.
		g.raiseTerm(bounds.Term)
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	return g, nil
}

// Start runs the replica. No other replica of the group may be running here.
func (g *Group) Start() {
	g.tasks.Add(1)
	go g.runApplier(g.membership)
	g.host.events.Push(func() {
		g.host.groups[g.id.Group], g.host.isTruncationDue = g, true
		g.advanceApplied(g.appliedIndex)
		g.tick()
	})
}

// Stop ends the replica. Afterwards the state machine is not called and the log does
// not change. It must be called once, and not by the group's own state machine.
func (g *Group) Stop() {
	g.cancel()
	g.host.call(g.detach)
	g.tasks.Wait()
	for _, task := range g.applyQueue.Take() {
		task.failProposals()
	}
	// A log error has already been passed to Owner.Fail.
	_ = g.host.writeAndWait(nil)
}

// detach removes the group from the event loop. It may be repeated.
func (g *Group) detach() {
	g.isStopped = true
	delete(g.host.groups, g.id.Group)
	g.endLeadership()
	g.advanceApplied(math.MaxUint64)
}

// GetID returns the group and replica IDs.
func (g *Group) GetID() raftlog.ID { return g.id }

// GetLeaderNodeID returns the leader, if this replica has heard from it lately, or zero.
func (g *Group) GetLeaderNodeID() uint64 { return g.leaderNodeID.Load() }

// HasEndedLeadership reports whether the replica's leadership of term is over. StateMachine.StepDown
// follows only once the preceding entries are applied, which a hung disk can delay without limit.
func (g *Group) HasEndedLeadership(term uint64) bool { return g.endedTerm.Load() >= term }

// Stopping returns a channel that is closed when Stop is called.
func (g *Group) Stopping() <-chan struct{} { return g.ctx.Done() }

// Replayed returns a channel that is closed once the replica has applied what
// its own log showed to be committed when it started, or has stopped.
func (g *Group) Replayed() <-chan struct{} { return g.replayed }

// post runs action on the event loop, unless the group has stopped by then.
func (g *Group) post(action func()) {
	g.host.events.Push(func() {
		if !g.isStopped {
			action()
			g.markChanged()
		}
	})
}

// markChanged must accompany every input to Raft.
func (g *Group) markChanged() {
	g.probe.EndQuiescence()
	if !g.isChanged {
		g.isChanged = true
		g.host.changedGroups = append(g.host.changedGroups, g)
	}
}

func (g *Group) tick() {
	g.markChanged()
	g.leaderlessTicks++
	if g.GetLeaderNodeID() != 0 {
		g.leaderlessTicks = 0
	}
	if !g.recovery.IsCaughtUp() {
		g.handleRecoveryOutput(g.recovery.Tick(g.membership, g.probe.ListContacts()))
		// Time passes for the leader's lease, but the replica does not campaign.
		g.node.TickQuiesced()
		return
	}
	g.tickOutgoingLeader()
	g.tickElection()
}

func (g *Group) receiveMessage(fromNodeID uint64, message *pb.RaftMessage) {
	// Recovery messages also pass between replicas that no longer share a group, so
	// they do not make their sender an active leader or follower.
	if message.RecoveryQuery != nil || message.RecoveryReply != nil {
		g.probe.RecordNodeID(message.From, fromNodeID)
	} else {
		g.probe.RecordContact(message.From, fromNodeID)
	}
	g.markChanged()
	switch {
	case message.RecoveryQuery != nil:
		g.receiveRecoveryQuery(message.From, message.RecoveryQuery)
	case message.RecoveryReply != nil:
		g.handleRecoveryOutput(g.recovery.ReceiveReply(message.From, message.RecoveryReply))
		g.receiveLeaderPosition(message.RecoveryReply)
		if message.RecoveryReply.IsAbsent {
			g.seedAbsentVoter(message.From)
		}
		g.commitRemoval(message.From, message.RecoveryReply.Membership)
	default:
		isAdmitted, minTerm := g.recovery.AdmitMessage(message)
		if !isAdmitted || (message.Type == int32(raftpb.MsgPreVote) && g.isAwaitingRegistration()) || g.rejectConflict(message) {
			return
		}
		if minTerm != 0 {
			g.raiseTerm(minTerm)
		}
		if g.rejectsAcknowledgedIndex(message) {
			g.raiseTerm(message.Term + 1)
			g.campaignTicks = electionTicks
		}
		g.receiveRounds(message)
		g.postponeCampaign(message)
		g.leaderCommitIndex = max(g.leaderCommitIndex, message.Commit)
		g.stepMessage(decodeMessage(message))
	}
}

func (g *Group) send(message *pb.RaftMessage) {
	if g.holdVoteRequest(message) {
		return
	}
	if message.To == g.id.Replica && isVoteRequest(message) {
		g.grantOwnVote(message.Term)
		return
	}
	g.addChecksums(message)
	g.addRounds(message)
	if g.lacksPredecessorChecksum(message) {
		return
	}
	message.GroupId, message.From = g.id.Group, g.id.Replica
	g.host.transport.enqueue(g.probe.FindNodeID(message.To), message)
}

// process hands Raft the queued proposals and reads, and dispatches its output.
func (g *Group) process() {
	g.advanceGate()
	g.updateLeadership()
	for g.node.HasReady() {
		ready := g.node.Ready()
		g.recordChecksums(ready.Entries)
		isCommitSynced := g.leadership != nil && probe.IsCommitSynced(g.membership)
		// Raft announces each new commit index with an empty append, which is answered.
		// Unless a proposal is urgent, the next append or probe carries it instead.
		omitsEmptyAppends := ready.HardState != nil && g.leadership != nil && !g.leadership.hasUrgentEntry()
		var heldMessages []*raftpb.Message
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				g.appendToLog(message, ready.MustSync || isCommitSynced)
			case raftpb.MsgStorageApply:
				g.enqueueApply(message)
			case raftpb.MsgSnap:
				g.startSnapshot(message.GetTo())
			case raftpb.MsgVote:
				// The votes of the peers can elect a candidate without its own. If its term
				// were not durable, it could restart and win that term again with another log.
				heldMessages = append(heldMessages, message)
			default:
				if isCommitSynced {
					heldMessages = append(heldMessages, message)
				} else if !omitsEmptyAppends || message.GetType() != raftpb.MsgApp || len(message.Entries) > 0 {
					g.send(encodeMessage(message))
				}
			}
		}
		if len(heldMessages) > 0 {
			g.heldBatchCount++
			g.writeLog(logWrite{onDone: func() {
				g.heldBatchCount--
				g.deliver(heldMessages)
			}})
		}
		if g.leadership != nil && len(ready.ReadStates) > 0 {
			g.leadership.confirmReads(ready.ReadStates, g.appliedIndex)
			g.updateLeadership()
		}
	}
	g.answerRecoveryQueries()
}

// deliver passes on the responses that waited for a log write or an apply.
func (g *Group) deliver(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == g.id.Replica {
			g.stepMessage(response)
		} else {
			g.send(encodeMessage(response))
		}
	}
}

func (g *Group) advanceApplied(index uint64) {
	g.appliedIndex = index
	if g.replayIndex != 0 && index >= g.replayIndex {
		g.replayIndex = 0
		close(g.replayed)
	}
	if g.leadership != nil {
		g.leadership.releaseReads(index)
	}
}
