package multiraft

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/proto/pb"
)

// InitialPosition is the applied position of a new group. It is past the start
// of the log, so that a replica added later begins with a snapshot.
var InitialPosition = raftlog.Position{Term: 1, Index: 1}

// GroupConfig describes a replica as its state machine has stored it.
type GroupConfig struct {
	GroupID uint64
	// Membership must include this node.
	Membership *pb.Membership
	Applied    raftlog.Position
	// AppliedChecksum is the Entry.Checksum at Applied, or zero if that is unknown.
	AppliedChecksum uint64
	StateMachine    StateMachine
	// CampaignsImmediately skips the first election timeout.
	CampaignsImmediately bool
	// CheckTransferTarget, if set, must return nil before the leadership is transferred to nodeID, whose
	// replica should have applied commitIndex. It is repeated after health.ErrCatchingUp.
	CheckTransferTarget func(ctx context.Context, nodeID, commitIndex uint64) error
}

// Group is the local replica of one Raft group. It carries out the work of a replica.Replica.
type Group struct {
	*replica.Status
	host         *Host
	id           raftlog.ID
	stateMachine StateMachine
	logger       *slog.Logger
	applyQueue   *queue.Queue[replica.ApplyTask]
	// ctx ends when Stop is called. tasks counts the users of stateMachine and of the log.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// replayed is closed once the entries known to be committed at the start
	// have been applied, or the group has stopped.
	replayed chan struct{}
	progress applyProgress

	checkTransferTarget func(ctx context.Context, nodeID, commitIndex uint64) error

	// The event loop owns the remaining fields.
	replica *replica.Replica
	// replayIndex is zero once replayed is closed.
	replayIndex uint64
	isStopped   bool
	// fallbackTimer is nil unless the last replica.Ready had NeedsFallback.
	fallbackTimer *time.Timer
	// checkpoints has the applied index at the last maxCheckpointCount log checkpoints.
	checkpoints []uint64
	// snapshotIndexes has, by replica, the last snapshot begun for it, until it has caught up.
	snapshotIndexes map[uint64]uint64
	// installationTimes has, by replica, the end of its last successful transfer.
	installationTimes map[uint64]time.Time
	snapshotSendCount int
	// snapshotFailureCount counts the failed transfers since the last successful one.
	snapshotFailureCount int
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
		host: h, id: id, stateMachine: config.StateMachine, logger: h.config.Logger.With("group", id.Group, "replica", id.Replica),
		applyQueue: queue.New[replica.ApplyTask](), replayed: make(chan struct{}), replayIndex: hardState.Commit,
		snapshotIndexes: map[uint64]uint64{}, installationTimes: map[uint64]time.Time{}, checkTransferTarget: config.CheckTransferTarget,
	}
	g.estimateCheckpoints()
	tail, err := g.readTail(config.Applied.Index)
	if err != nil {
		return nil, err
	}
	g.replica, err = replica.New(replica.Config{
		ID: id, NodeID: h.config.NodeID, Membership: config.Membership, Tail: tail, Log: h.config.Log,
		Bounds: h.config.RestartRecord.GetBounds(id), IsRestart: isRestart, CampaignsImmediately: config.CampaignsImmediately,
		HasRegistry: h.config.CommitRegistry != nil, HasMembershipSource: h.config.MembershipSource != nil,
		HasProtobufCommands: h.config.HasProtobufCommands, MemoryBudget: h.config.MemoryBudget, Prober: h.prober, IsSlow: h.isSlow.Load,
		OnReady: func() { h.readyGroups = append(h.readyGroups, g) },
		IsLost:  h.config.Owner.IsLost, CheckLostWrites: h.config.CheckLostWrites, NewNonce: nonce.New,
		ResolveAddress: h.config.Owner.ResolveAddress,
		Logger:         g.logger, RaftLogger: monitor.LibraryLogger{Library: "raft", Logger: g.logger},
	})
	if err != nil {
		return nil, fmt.Errorf("start group %d: %w", id.Group, err)
	}
	g.Status = g.replica.GetStatus()
	g.ctx, g.cancel = context.WithCancel(context.Background())
	return g, nil
}

// Start runs the replica. No other replica of the group may be running here.
func (g *Group) Start() {
	g.tasks.Add(1)
	go g.runApplier(g.replica.GetMembership())
	g.host.events.Push(func() {
		g.host.groups[g.id.Group], g.host.isTruncationDue = g, true
		g.replica.Tick(0)
	})
}

// Stop ends the replica. Afterwards the state machine is not called and the log does
// not change. It must be called once, and not by the group's own state machine.
func (g *Group) Stop() {
	g.cancel()
	g.host.runOnEventLoop(func() {
		g.isStopped = true
		delete(g.host.groups, g.id.Group)
		g.replica.Stop()
		g.advanceReplay(math.MaxUint64)
	})
	g.tasks.Wait()
	for _, task := range g.applyQueue.Take() {
		failProposals(task.Proposals)
	}
	// A log error has already been passed to Owner.Fail.
	_ = g.host.writeAndWait(nil)
}

// GetID returns the group and replica IDs.
func (g *Group) GetID() raftlog.ID { return g.id }

// Stopping returns a channel that is closed when Stop is called.
func (g *Group) Stopping() <-chan struct{} { return g.ctx.Done() }

// Replayed returns a channel that is closed once the replica has applied what
// its own log showed to be committed when it started, or has stopped.
func (g *Group) Replayed() <-chan struct{} { return g.replayed }

func (g *Group) advanceReplay(appliedIndex uint64) {
	if g.replayIndex != 0 && appliedIndex >= g.replayIndex {
		g.replayIndex = 0
		close(g.replayed)
	}
}

// enqueueEvent runs action on the event loop, unless the group has stopped by then.
func (g *Group) enqueueEvent(action func()) {
	g.host.events.Push(func() {
		if !g.isStopped {
			action()
		}
	})
}
