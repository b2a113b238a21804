// Package store is the node that holds range shards.
//
// Each shard is a Raft group. Its leader evaluates a request against the locks
// and recent commits that it keeps in memory, and proposes the effects as a
// command; every replica applies commands to its own lsm.Tree without
// reading it. The only atomic unit that a store promises is one row.
//
// This package connects its subpackages, and is the store's side of the protocol with the coordinators.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/process/cpumeter"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/dispatch"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/reshard"
	"github.com/cutwater/cutwater/internal/store/snapshot"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// Config configures a store. Zero values select the defaults.
type Config struct {
	Node         node.Config
	Coordinators []string
	// FailureDomain groups the stores that can fail together. By default, those are the stores whose
	// advertised addresses have the same host, unless the whole cluster is on one.
	FailureDomain string
	// MemoryBytes is for the engine's memtables, indexes and filters. The default is at most
	// half of Node.MemoryBudget.
	MemoryBytes int64
	// SplitBytes is the uncompressed size at which a partition of a shard splits. The default
	// is 2 GiB, or less on a small disk.
	SplitBytes int64
	// MaxBacklog is the number of notified rows at which a shard spills an observer's
	// notifications, or refuses writes if the observer throttles them. The default is 20,000.
	MaxBacklog int
	// CPUMeter lets placement follow the store's capacity. It is nil for stores that share a process.
	CPUMeter *cpumeter.Meter
}

// store is a running store node.
type store struct {
	node   *node.Node
	config Config
	// ctx ends when the node begins to stop. tasks counts the background users of
	// the engine.
	ctx    context.Context
	tasks  sync.WaitGroup
	router *routing.Router
	// host is nil until the store has registered with the coordinators.
	host *multiraft.Host
	gate *startGate

	events     events.Counters
	engine     *storage.Engine
	admission  *admission.Controller
	replicas   *replica.Set
	snapshots  *snapshot.Receiver
	pipeline   *commit.Pipeline
	leaders    *leader.Set
	dispatcher *dispatch.Dispatcher
	resharder  *reshard.Resharder

	barriers        barrierState
	heartbeatSignal chan struct{}
	// isLocatingLostCommits is set until locateLostCommits has found each on a peer.
	isLocatingLostCommits atomic.Bool
	// awaitedHolderID is the last store whose response locateLostCommits lacked.
	awaitedHolderID atomic.Uint64
	// coordinatorPosition is that of the last pb.HeartbeatResponse that had one.
	coordinatorPosition atomic.Pointer[pb.CoordinatorPosition]
}

// Run runs a store until ctx ends, when it returns nil, or until it fails.
func Run(ctx context.Context, config Config) error {
	config.MemoryBytes = cmp.Or(config.MemoryBytes, storage.GetDefaultMemoryBytes(config.Node.MemoryBudget))
	config.MaxBacklog = cmp.Or(config.MaxBacklog, 20_000)
	config.Node.DefersRaftLog, config.Node.HeadroomBytes = true, diskspace.StoreHeadroomBytes
	gate := &startGate{}
	config.Node.ServerOptions = slices.Concat(config.Node.ServerOptions, gate.listServerOptions())
	return node.Run(ctx, config.Node, "store", func(ctx context.Context, n *node.Node) error {
		if capacityBytes := n.Disk.GetCapacityBytes(); n.GetClusterID() == 0 && capacityBytes < diskspace.MinStoreCapacityBytes {
			return fmt.Errorf("data directory %s has %d MiB of disk space available, and a new store needs %d MiB", n.DataDirectory, capacityBytes>>20, diskspace.MinStoreCapacityBytes>>20)
		}
		router, err := routing.New(config.Coordinators, n.DialOptions)
		if err != nil {
			return err
		}
		defer router.Close()
		return newStore(ctx, n, config, router, gate).run()
	})
}

func (s *store) run() (err error) {
	s.node.AttachLinks(s.router.GetLinks())
	// The first heartbeat checks the cluster's identity before any data is opened.
	heartbeats := newHeartbeater(s)
	if _, err := heartbeats.exchange(); err != nil {
		return err
	}
	if err := heartbeats.openRaftLog(); err != nil {
		return err
	}
	startServer := s.registerServices()
	defer func() {
		// A repair in openEngine starts the server, whose reads may start other repairs.
		s.node.Server.Stop()
		s.tasks.Wait()
		err = errors.Join(err, s.engine.Close())
	}()
	if err := s.openEngine(); err != nil {
		return err
	}
	if err := heartbeats.repeatDuring(s.checkDirectoryAgainstRegistry); err != nil {
		return err
	}
	s.host = s.node.NewHost(s, s.registerCommits, s.registerShards)
	defer s.host.Close()

	if err := s.replicas.Open(s.host); err != nil {
		s.node.Fail(err)
	} else {
		s.node.AttachHost(s.host)
		startServer()
		s.publishMetrics(heartbeats)
		s.tasks.Go(heartbeats.run)
		s.tasks.Go(s.locateLostCommits)
		s.tasks.Go(s.resolveDamageAtOpen)
		s.tasks.Go(s.leaders.RunStableUpdates)
		s.tasks.Go(func() {
			s.leaders.RunMaintenance(s.dispatcher.MaintainQueues, s.resharder.FinishPendingChanges, s.activateClusterVersion, heartbeats.watermarks.SampleLeaders)
		})
		s.tasks.Go(storage.NewScheduler(s.engine, s.replicas.ListStoredShards).Run)
		s.tasks.Go(s.engine.RunScrubber)
		s.tasks.Go(s.snapshots.ExpireStagedFiles)
		s.tasks.Go(func() { s.node.AwaitReadiness(s.ctx, s.checkCaughtUp) })
		s.tasks.Go(func() { s.node.ReportRecoveryWaits(s.ctx, s.host, s.describeMissingStore, nil) })
		s.node.StartHealthMonitor(s.ctx, &s.tasks, s.host, s.sampleHealth)
		s.node.Logger.Info("store started", "name", s.node.Name, "address", s.node.AdvertiseAddress)
	}

	<-s.ctx.Done()
	s.node.SuspectLog(context.Cause(s.ctx))
	s.replicas.StopGroups()
	s.node.Server.Stop()
	s.replicas.CloseStorage(!node.HasFailed(s.ctx))
	s.tasks.Wait()
	return nil
}

// Fail implements multiraft.Owner.
func (s *store) Fail(err error) { s.node.Fail(err) }

// IsRemoved implements multiraft.Owner.
func (s *store) IsRemoved(id raftlog.ID) bool { return s.replicas.IsRemoved(id) }

// GetRemoval implements multiraft.Owner.
func (s *store) GetRemoval(shardID uint64) *pb.Membership { return s.replicas.GetRemoval(shardID) }

// ReceiveSnapshot implements multiraft.Owner.
func (s *store) ReceiveSnapshot(header *pb.SnapshotHeader) (multiraft.SnapshotSink, error) {
	return s.snapshots.ReceiveSnapshot(header)
}

// ResolveAddress implements multiraft.Owner.
func (s *store) ResolveAddress(nodeID uint64) string {
	return s.router.GetDirectory().Stores[nodeID].GetAddress()
}

// IsLost implements multiraft.Owner.
func (s *store) IsLost(nodeID uint64) bool {
	return s.router.GetDirectory().Stores[nodeID].GetIsLost()
}
