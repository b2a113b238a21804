// Package store is the node that holds range shards.
//
// Each shard is a Raft group. Its leader evaluates a request against the locks
// and recent commits that it keeps in memory, and proposes the effects as a
// command; every replica applies commands to its own lsm.Tree without
// reading it. The only atomic unit that a store promises is one row.
package store

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/shardmap"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxConcurrentSweeps bounds the checks of old locks. When a shard stalls, every
// store has locks whose primary is there, and their retries would keep it stalled.
const maxConcurrentSweeps = 16

// Config configures a store. Zero values select the defaults.
type Config struct {
	Node         node.Config
	Coordinators []string
	// FailureDomain groups the stores that can fail together. By default each
	// store is its own.
	FailureDomain string
	// MemoryBytes is for the engine's memtables, indexes and filters. The default is half
	// of Node.MemoryBudget.
	MemoryBytes int64
	// SplitBytes is the uncompressed size at which a partition of a shard splits. The default
	// is 2 GiB, or less on a small disk.
	SplitBytes int64
	// MaxBacklog is the number of notified rows at which a shard spills an observer's
	// notifications, or refuses writes if the observer throttles them. The default is 20,000.
	MaxBacklog int
}

// store is a running store node.
type store struct {
	*node.Node
	pb.UnimplementedStoreServer
	config Config
	// ctx ends when the node begins to stop. tasks counts the background users of
	// the engine.
	ctx    context.Context
	tasks  sync.WaitGroup
	router *routing.Router
	engine
	host          *multiraft.Host
	events        eventCounts
	relay         *routing.TimestampServer
	proposer      proposer
	registrations registrationCache
	claims        notification.ClaimTable
	barriers      barrierState

	// lifecycle is held to create, destroy, split, merge or replace a replica. It
	// is a channel so that a replica that is being stopped can give up waiting.
	lifecycle chan struct{}
	// replayed is closed once the replicas have replayed their logs.
	replayed chan struct{}
	// lossResolved is nil unless an operator has accepted a loss. resolveAcceptedLoss closes it.
	lossResolved chan struct{}
	// isSalvageNeeded is set while an accepted loss waits for recover-shards, and not for a store.
	isSalvageNeeded atomic.Bool

	mutex      sync.RWMutex
	replicas   shardmap.Map[*replica]
	tombstones map[uint64]*pb.Tombstone

	dispatchers, checksums                       sync.Map
	snapshotSlots                                chan struct{}
	readSlots                                    chan struct{}
	sweepSlots                                   chan struct{}
	heartbeatSignal, stableSignal, storageSignal chan struct{}
	// limitingDisk is that of the last pb.HeartbeatResponse.
	limitingDisk     atomic.Pointer[pb.DiskStatus]
	diskReservations diskReservations
	// coordinatorPosition is that of the last pb.HeartbeatResponse that had one.
	coordinatorPosition atomic.Pointer[pb.CoordinatorPosition]
	// answeredHeartbeatCount is as in pb.StoreDescription.
	answeredHeartbeatCount atomic.Uint64
	// leaderList is current while its changeCount equals leaderChangeCount.
	leaderList        atomic.Pointer[leaderList]
	leaderChangeCount atomic.Uint64
	// activeRoundsLeft is the greatest of the leaders' counts.
	activeRoundsLeft atomic.Int32
	unsentBytes      atomic.Int64
	heldResponses    heldResponses
	lockBudget       lockBudget
	prewriteBytes    atomic.Int64
	// hasClaimStartedStableRound makes the next periodic stable round needless.
	hasClaimStartedStableRound atomic.Bool
	isCompactionLagging        atomic.Bool
	requestDurations           requestDurations
}

// Run runs a store until ctx ends, when it returns nil, or until it fails.
func Run(ctx context.Context, config Config) error {
	config.MemoryBytes = cmp.Or(config.MemoryBytes, config.Node.MemoryBudget.GetBytes()/2)
	config.MaxBacklog = cmp.Or(config.MaxBacklog, 20_000)
	config.Node.DefersRaftLog = true
	return node.Run(ctx, config.Node, "store", func(ctx context.Context, n *node.Node) error {
		return newStore(ctx, n, config).run()
	})
}

func newStore(ctx context.Context, n *node.Node, config Config) *store {
	return &store{
		Node: n, config: config, ctx: ctx, requestDurations: newRequestDurations(),
		registrations:   registrationCache{timestamps: map[registrationID]uint64{}},
		barriers:        barrierState{signal: make(chan struct{}, 1)},
		lifecycle:       make(chan struct{}, 1),
		replayed:        make(chan struct{}),
		storageSignal:   make(chan struct{}, 1),
		snapshotSlots:   make(chan struct{}, maxConcurrentSnapshots),
		readSlots:       make(chan struct{}, n.MemoryBudget.Scale(maxEngineReads)),
		sweepSlots:      make(chan struct{}, maxConcurrentSweeps),
		heartbeatSignal: make(chan struct{}, 1),
		stableSignal:    make(chan struct{}, 1),
	}
}

func (s *store) run() (err error) {
	s.fitToDisk()
	if s.router, err = routing.New(s.config.Coordinators, s.DialOptions); err != nil {
		return err
	}
	defer s.router.Close()
	s.AttachLinks(s.router.GetLinks())
	hasRunInFirstGroup := s.HasRaftLog() && s.GetGeneration() == 0
	// The first heartbeat checks the cluster's identity before any data is opened.
	heartbeats := newHeartbeater(s)
	if _, err := heartbeats.exchange(); err != nil {
		return err
	}
	if err := s.OpenRaftLog(); err != nil {
		return err
	}
	if err := s.openEngine(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.closeEngine()) }()
	if err := heartbeats.storeInitialLimit(hasRunInFirstGroup); err != nil {
		return err
	}
	if err := s.readAcceptedLoss(); err != nil {
		return err
	}
	if err := s.registerIncarnation(); err != nil {
		return err
	}
	if err := s.recordFirstNewShard(); err != nil {
		return err
	}
	s.CommitRegistry = s.registerCommits
	s.host = s.NewHost(s, s.registerTerms, s.registerShards)
	defer s.host.Close()

	if err := s.openReplicas(); err != nil {
		s.Fail(err)
	} else {
		s.AttachHost(s.host)
		s.relay = s.router.StartRelayServer(s.GetID())
		pb.RegisterStoreServer(s.Server, s)
		s.Serve()
		s.publishMetrics(heartbeats)
		s.tasks.Go(heartbeats.run)
		s.tasks.Go(s.resolveAcceptedLoss)
		s.tasks.Go(s.runStableRounds)
		s.tasks.Go(s.runMaintenance)
		s.tasks.Go(s.handOverWhileExhausted)
		s.tasks.Go(s.handOverStalledShards)
		s.tasks.Go(s.runStorageJobs)
		s.tasks.Go(func() { s.AwaitReadiness(s.ctx, s.checkCaughtUp) })
		s.tasks.Go(func() { s.ReportRecoveryWaits(s.ctx, s.host, s.describeMissingStore) })
		s.SetHandover(s.handOverShards)
		s.Logger.Info("store started", "name", s.Name, "address", s.AdvertiseAddress)
	}

	<-s.ctx.Done()
	s.lifecycle <- struct{}{}
	replicas := s.listReplicas()
	for _, r := range replicas {
		r.group.Stop()
		r.StepDown()
	}
	s.Server.Stop()
	for _, r := range replicas {
		s.tasks.Go(func() {
			// The checkpoint only shortens the next start, so a failed node does without.
			if !node.HasFailed(s.ctx) && r.tree.GetStatus().ActiveBytes > smallMemtableBytes {
				if err := r.writeCheckpoint(); err != nil {
					s.Logger.Warn("no checkpoint was written at shutdown", "shard", r.id.Group, "error", err)
				}
			}
			r.closeTree()
		})
	}
	s.tasks.Wait()
	return nil
}

// ResolveAddress implements multiraft.Owner.
func (s *store) ResolveAddress(nodeID uint64) string {
	return s.router.GetDirectory().Stores[nodeID].GetAddress()
}

// IsLost implements multiraft.Owner.
func (s *store) IsLost(nodeID uint64) bool {
	return s.router.GetDirectory().Stores[nodeID].GetIsLost()
}

// IsRemoved implements multiraft.Owner.
func (s *store) IsRemoved(id raftlog.ID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return id.Replica <= s.tombstones[id.Group].GetReplicaId()
}

// GetRemoval implements multiraft.Owner.
func (s *store) GetRemoval(shardID uint64) *pb.Membership {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tombstones[shardID].GetRemoval()
}

// registerTerms is a multiraft.TermRegistry, and so repeats even a call that the
// coordinators refuse. If they go on refusing the store, its heartbeat stops it.
func (s *store) registerTerms(terms map[uint64]uint64) (map[uint64]uint64, error) {
	for {
		response, err := routing.CallCoordinator(s.ctx, s.router, pb.CoordinatorClient.RegisterTerms, &pb.ShardTerms{Terms: terms})
		if err == nil || rpc.Sleep(s.ctx, heartbeatInterval) != nil {
			return response.GetTerms(), err
		}
	}
}

// findReplica returns the local replica that holds row, or nil.
func (s *store) findReplica(row []byte) *replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, r := s.replicas.Find(row)
	return r
}

// findShardReplica returns the local replica of a shard, at any epoch, or nil.
func (s *store) findShardReplica(shard *pb.ShardDescriptor) *replica {
	if r := s.findReplica(shard.Start); r != nil && r.id.Group == shard.Id {
		return r
	}
	return nil
}

func (s *store) listReplicas() []*replica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var replicas []*replica
	for _, r := range s.replicas.ListFrom(nil) {
		replicas = append(replicas, r)
	}
	return replicas
}

type leaderList struct {
	changeCount uint64
	leaders     []*leader
}

// listLeaders returns a slice that must not be modified.
func (s *store) listLeaders() []*leader {
	changeCount := s.leaderChangeCount.Load()
	if cached := s.leaderList.Load(); cached != nil && cached.changeCount == changeCount {
		return cached.leaders
	}
	var leaders []*leader
	for _, r := range s.listReplicas() {
		if l := r.leader.Load(); l != nil {
			leaders = append(leaders, l)
		}
	}
	s.leaderList.Store(&leaderList{changeCount, leaders})
	return leaders
}

// acquireSlot takes a slot of a semaphore, unless cancelled is closed first.
func acquireSlot(slots chan<- struct{}, cancelled <-chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	case <-cancelled:
		return false
	}
}
