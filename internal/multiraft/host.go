// Package multiraft runs many Raft groups on one node.
//
// One goroutine, the event loop, owns the replica.Replica of every group, which has all the rules of the
// protocol, and dispatches its work. The loop does no I/O. One goroutine writes the log that all groups
// share, with one fsync for all pending appends. Each group applies committed entries on its own
// goroutine. Package transport coalesces the messages to each peer. An idle group is quiescent: it
// costs one entry in the probes that its leader's node sends.
package multiraft

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft/health"
	"github.com/cutwater/cutwater/internal/multiraft/probe"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/multiraft/restart"
	"github.com/cutwater/cutwater/internal/multiraft/transport"
	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/storage/iobudget"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	tickInterval = timing.RaftTick

	// HeartbeatInterval is how often Host.ConfirmAll probes every follower, if it is
	// called at least that often.
	HeartbeatInterval = timing.RaftHeartbeatInterval
)

var (
	// ErrNotLeader reports that the replica's leadership term has ended. A
	// proposal that fails with it may still be applied.
	ErrNotLeader = replica.ErrNotLeader
	// ErrTooFewVoters reports the rejection of a Move that removes a voter that the group needs.
	ErrTooFewVoters = replica.ErrTooFewVoters
	// ErrStopped is returned by a StateMachine to stop applying entries without
	// failing the node.
	ErrStopped = errors.New("replica is stopping")
	// ErrRejected reports a membership change that had no effect.
	ErrRejected = errors.New("membership change was rejected")
)

// Owner is the node that a Host serves. Its methods may be called concurrently.
type Owner interface {
	// ResolveAddress returns the address of a node, or "". It must not block.
	ResolveAddress(nodeID uint64) string
	// IsLost reports whether a node's disk is known to be gone. It must not block.
	IsLost(nodeID uint64) bool
	// IsRemoved reports whether this node has destroyed the replica for good. It
	// must not block.
	IsRemoved(id raftlog.ID) bool
	// GetRemoval returns the committed membership for which this node last destroyed
	// a replica of the group, or nil. It must not block.
	GetRemoval(groupID uint64) *pb.Membership
	// ReceiveSnapshot accepts or refuses a snapshot.
	ReceiveSnapshot(header *pb.SnapshotHeader) (SnapshotSink, error)
	// Fail reports a storage error after which the node must stop.
	Fail(err error)
}

// LogSpace limits the disk space of the log. Its methods must not block.
type LogSpace interface {
	// HasLogSpace reports whether the log can store byteCount more. Otherwise an append is dropped
	// like a lost message, since a write that waits for space would also block votes and removals.
	HasLogSpace(byteCount int64) bool
	// ReserveLogSpace keeps other files from taking byteCount, in place of the last call's.
	ReserveLogSpace(byteCount int64)
	// GetMaxRetentionBytes returns an upper bound on Config.LogRetentionBytes.
	GetMaxRetentionBytes() int64
}

// Config configures a Host.
type Config struct {
	ClusterID, NodeID uint64
	Log               *raftlog.Log
	// RestartRecord must track Log, and its claim must have been resolved. If it is
	// nil, every replica on disk has to recover.
	RestartRecord *restart.Record
	// LogRetentionBytes is how much of the log is kept for lagging followers.
	LogRetentionBytes int64
	// CatchUpRetentionBytes, if greater, replaces it for a follower that catches up from a snapshot.
	CatchUpRetentionBytes int64
	MemoryBudget          memory.Budget
	Owner                 Owner
	// LogSpace may be nil if the space of the log is unlimited.
	LogSpace LogSpace
	// IOBudget, if not nil, receives the durations of the log's syncs.
	IOBudget *iobudget.Budget
	// HasProtobufCommands lets a leader add a checksum to each command, as an unknown field. Without
	// it, replicas may differ after a leader has resumed from a snapshot of its memory.
	HasProtobufCommands bool
	// CommitRegistry may be nil. A rollback that a replica cannot detect may then lose commits.
	CommitRegistry CommitRegistry
	// FailWithLostWrites stops the node, whose disk the CommitRegistry has shown to be rolled
	// back. It must not block.
	FailWithLostWrites func(cause error)
	// MembershipSource may be nil if no membership ever changes. With a CommitRegistry, each call
	// first makes the applied memberships of its groups durable at the source.
	MembershipSource MembershipSource
	// CheckLostWrites, if not nil, returns an error while the disk is known to lack synced
	// writes. It fails the node if a group's other disks may lack them too. It must not block.
	CheckLostWrites func() error
	// TakeLongestRead, if not nil, returns the longest read of the disk since its last call.
	TakeLongestRead func() time.Duration
	DialOptions     []grpc.DialOption
	// CheckConnection is as in transport.Config.
	CheckConnection func(*grpc.ClientConn)
	Logger          *slog.Logger
}

// Host runs the Raft groups of one node.
type Host struct {
	config             Config
	transport          *transport.Transport
	events             *queue.Queue[func()]
	writes             *queue.Queue[logWrite]
	membershipRequests registrar[uint64, *pb.Membership]
	// commitReads change no record, and so do not wait behind commitRequests.
	commitRequests, commitReads registrar[*pb.CommitRegistration, *pb.ShardCommit]
	closing                     chan struct{}
	// tasks counts snapshot transfers and truncations; loops, the permanent goroutines.
	tasks, loops sync.WaitGroup
	// writeStart is nil unless the log is being written. longestStall is a time.Duration.
	writeStart                         atomic.Pointer[time.Time]
	overdueWrite                       health.OverdueWrite
	syncDelays, diskDelays, loopDelays delayMeter
	longestStall                       atomic.Int64
	syncDurations                      prometheus.Histogram
	// retentionBytes is Config.LogRetentionBytes, within the bound of Config.LogSpace.
	retentionBytes atomic.Int64
	// lastSyncDuration is the time.Duration of the last log write with an fsync.
	lastSyncDuration atomic.Int64
	// snapshotSlots is a semaphore of the snapshots being sent.
	snapshotSlots chan struct{}
	// entryReadSlots is a semaphore of the reads for lagging followers.
	entryReadSlots chan struct{}
	isSlow         atomic.Bool

	// The event loop owns the remaining fields.
	groups             map[uint64]*Group
	readyGroups        []*Group
	pendingWrites      []logWrite
	writeHold          *writeHold
	prober             *probe.Prober
	isProbeRoundQueued bool
	// queuedEntryBytes is the size of the entries whose log writes have not ended, and
	// receivedEntryBytes that of the appends of this iteration, which have no log write yet.
	queuedEntryBytes, receivedEntryBytes int64
	// ignoreTimes has, by node ID, when ForceElections last began to ignore that node.
	ignoreTimes map[uint64]time.Time
	// isTruncationDue is set while a log may be longer than the retention.
	isTruncationDue, isTruncating bool
	// checkpointedRetentionBytes is the greatest retention by which the groups' checkpoints are spaced.
	checkpointedRetentionBytes int64
}

// NewHost starts a host with no groups.
func NewHost(config Config) *Host {
	config.RestartRecord = cmp.Or(config.RestartRecord, &restart.Record{})
	h := &Host{
		config:         config,
		events:         queue.New[func()](),
		writes:         queue.New[logWrite](),
		writeHold:      newWriteHold(),
		closing:        make(chan struct{}),
		syncDurations:  newSyncDurationHistogram(),
		groups:         map[uint64]*Group{},
		snapshotSlots:  make(chan struct{}, maxConcurrentSnapshots),
		entryReadSlots: make(chan struct{}, maxConcurrentEntryReads),
		ignoreTimes:    map[uint64]time.Time{},
		prober:         probe.NewProber(probe.Config{HeartbeatTicks: timing.RaftHeartbeatTicks, ActiveTicks: timing.ElectionTicks, ProbesAllFollowers: config.CommitRegistry != nil}),
	}
	h.transport = transport.New(transport.Config{
		ClusterID: config.ClusterID, NodeID: config.NodeID, MemoryBudget: config.MemoryBudget, DialOptions: config.DialOptions,
		ResolveAddress: config.Owner.ResolveAddress, ReportUnreachable: h.reportUnreachable, CheckConnection: config.CheckConnection,
	})
	h.updateRetention()
	h.loops.Go(h.runEventLoop)
	h.loops.Go(h.runLogWriter)
	h.membershipRequests = startRegistrar(h, h.fetchMemberships)
	h.commitRequests = startRegistrar(h, config.CommitRegistry)
	h.commitReads = startRegistrar(h, config.CommitRegistry)
	return h
}

// Close releases the host. Every group must have been stopped, and the server
// of its Service too.
func (h *Host) Close() {
	h.tasks.Wait()
	close(h.closing)
	h.loops.Wait()
	h.transport.Close()
}

func (h *Host) runEventLoop() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		isTick := false
		select {
		case <-h.closing:
			return
		case tickTime := <-ticker.C:
			isTick = true
			h.loopDelays.addSample(time.Since(tickTime))
			h.truncateLogs()
			h.updateStalls()
			isRoundDue := h.prober.Tick()
			syncDuration := max(time.Duration(h.lastSyncDuration.Load()), h.getPendingWriteAge())
			for _, group := range h.groups {
				group.replica.Tick(syncDuration)
			}
			if isRoundDue {
				h.runProbeRound()
			}
		case <-h.writeHold.timer.C:
			h.writeHold.release()
		case <-h.events.Ready():
			for _, event := range h.events.Take() {
				event()
			}
		}
		for _, group := range h.readyGroups {
			if !group.isStopped {
				group.handleReady()
			}
		}
		clear(h.readyGroups)
		h.readyGroups = h.readyGroups[:0]
		h.reserveLogSpace()
		if h.writeHold.isStarting = false; !h.writeHold.isHolding() {
			h.flushWrites(isTick)
		}
		h.transport.Flush()
	}
}

// runOnEventLoop runs action on the event loop and waits for it.
func (h *Host) runOnEventLoop(action func()) {
	done := make(chan struct{})
	h.events.Push(func() {
		defer close(done)
		action()
	})
	<-done
}
