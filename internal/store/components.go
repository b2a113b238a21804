package store

import (
	"cmp"
	"context"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/dispatch"
	"github.com/cutwater/cutwater/internal/store/importing"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/reshard"
	"github.com/cutwater/cutwater/internal/store/server"
	"github.com/cutwater/cutwater/internal/store/shipping"
	"github.com/cutwater/cutwater/internal/store/snapshot"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// newStore connects the components, from the lowest layer up. It does no I/O.
func newStore(ctx context.Context, n *node.Node, config Config, router *routing.Router, gate *startGate) *store {
	splitBytes, logRetentionBytes := storage.GetDefaultSizes(n.Disk, config.MemoryBytes)
	n.LogRetentionBytes, n.CatchUpRetentionBytes = cmp.Or(n.LogRetentionBytes, logRetentionBytes), logRetentionBytes
	s := &store{node: n, config: config, ctx: ctx, router: router, gate: gate, barriers: barrierState{signal: make(chan struct{}, 1)}, heartbeatSignal: make(chan struct{}, 1)}
	peers := &shipping.Client{
		ResolveAddress: s.ResolveAddress,
		Dial:           func(address string) (*grpc.ClientConn, error) { return rpc.Dial(address, n.DialOptions) },
	}
	s.engine = storage.NewEngine(ctx, storage.Config{
		FS: n.FS, DataDirectory: n.DataDirectory, Disk: n.Disk, IOBudget: n.IOBudget, CPUScheduler: n.Scheduler, MemoryBytes: config.MemoryBytes, SplitBytes: cmp.Or(config.SplitBytes, splitBytes),
		Logger: n.Logger, Events: &s.events, Tasks: &s.tasks, OpenLog: n.OpenLog, SyncDirectory: n.SyncDirectory, Fail: n.Fail,
		RepairFromPeer: func(file table.FileDescriptor) error {
			// The stores that have the file may be starting too, and need one of this store's first.
			gate.serveOnce.Do(n.Serve)
			return peers.RepairFile(ctx, s.engine.Directory, file, s.listRepairSources())
		},
		DiscardReplicas: s.discardDamagedReplicas,
	})
	s.admission = admission.NewController(admission.Config{
		Scheduler: n.Scheduler, StoreName: n.Name, Disk: n.Disk, MemoryBudget: n.MemoryBudget, Engine: s.engine, FindShardID: router.FindCachedShardID,
		ListLockingTransactions: func() map[uint64]bool { return s.leaders.ListLockingTransactions() },
	})
	s.pipeline = commit.NewPipeline(ctx, commit.Config{
		ProposeAll: func(proposals []multiraft.Proposal) { s.host.ProposeAll(proposals) }, GetSchedule: router.GetSchedule, Tasks: &s.tasks,
	})
	s.replicas = replica.NewSet(ctx, replica.Config{
		NodeID: n.GetID(), StoreName: n.Name, Engine: s.engine, Peers: peers, Logger: n.Logger, Events: &s.events, Tasks: &s.tasks, ListLogs: n.ListLogs,
		NewLeader: func(r *replica.Replica, term uint64) replica.Leader {
			return s.leaders.NewLeader(r, term, s.dispatcher.LoadQueues(r))
		},
		OnLeaderStart:       func() { s.leaders.RequestStableUpdate() },
		RequestHeartbeat:    func() { queue.Signal(s.heartbeatSignal) },
		MayBeLastCopy:       s.mayBeLastCopy,
		DescribePeers:       s.describePeers,
		RaiseClusterVersion: n.RaiseClusterVersion,
		CheckTransferTarget: s.checkTransferTarget,
		FetchStoredReplica: func(ctx context.Context, nodeID uint64, shard *pb.ShardDescriptor) (*pb.StoredReplica, error) {
			response, err := router.CallStore(ctx, nodeID, &pb.Request{Body: &pb.Request_ReadCheckpoint{ReadCheckpoint: shard}})
			return response.GetStoredReplica(), err
		},
	})
	s.snapshots = snapshot.NewReceiver(ctx, snapshot.Config{Engine: s.engine, Target: s.replicas, Peers: peers})
	s.leaders = leader.NewSet(ctx, leader.Config{
		Replicas: s.replicas, Engine: s.engine, Pipeline: s.pipeline, Admission: s.admission, Router: router, Events: &s.events, Tasks: &s.tasks,
		Logger:     n.Logger,
		ConfirmAll: func(confirmations []multiraft.Confirmation) { s.host.ConfirmAll(confirmations) },
	})
	s.dispatcher = dispatch.NewDispatcher(dispatch.Config{
		MaxBacklog: config.MaxBacklog, Replicas: s.replicas, Leaders: s.leaders, Admission: s.admission, Router: router, Events: &s.events,
	})
	s.resharder = &reshard.Resharder{NodeID: n.GetID(), Replicas: s.replicas, Engine: s.engine, Router: router, Logger: n.Logger, DescribePeer: s.describePeer}
	return s
}

func (s *store) openEngine() error {
	transfers, err := s.engine.Open()
	s.snapshots.LoadTransfers(transfers)
	return err
}

// registerServices follows the first heartbeat, which tells a new store its cluster ID. Call
// startServer once the replicas are open.
func (s *store) registerServices() (startServer func()) {
	importer := importing.New(s.ctx, importing.Config{NodeID: s.node.GetID(), Engine: s.engine, Replicas: s.replicas, Admission: s.admission, Router: s.router})
	service := server.New(server.Config{
		StoreName: s.node.Name, ClusterID: s.node.GetClusterID(), NodeID: s.node.GetID(), Router: s.router, Relay: s.router.StartRelayServer(s.node.GetID()),
		Admission: s.admission, Replicas: s.replicas, Leaders: s.leaders, Pipeline: s.pipeline, Dispatcher: s.dispatcher, Resharder: s.resharder,
		Importer: importer, DescribeStore: s.describeStore, CheckLeadershipOffer: s.checkLeadershipOffer,
	})
	pb.RegisterStoreServer(s.node.Server, service)
	pb.RegisterFilesServer(s.node.Server, &shipping.Service{NodeID: s.node.GetID(), Engine: s.engine, FindShard: s.replicas.FindStoredShard})
	pb.RegisterRegistryRelayServer(s.node.Server, s.router.StartRegistryRelay(s.node.GetID()))
	return func() {
		s.tasks.Go(importer.RunCleanup)
		service.PublishMetrics(s.node.Monitor)
		s.gate.isOpen.Store(true)
		s.gate.serveOnce.Do(s.node.Serve)
	}
}
