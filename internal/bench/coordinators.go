package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/coordinator/oracle"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	shardsPerEmulatedStore = 3
	// firstEmulatedShardID exceeds the IDs that the cluster allocates.
	firstEmulatedShardID = 1 << 20
)

// emulatedRelay is the relay of a store, which its callers reach without a network.
type emulatedRelay struct {
	router   *routing.Router
	registry *routing.RegistryRelay
}

// emulatedStore makes the calls of a store that is never idle.
type emulatedStore struct {
	relay emulatedRelay
	// last has the last registration of each shard.
	last []*pb.CommitRegistration
}

func newEmulatedStore(storeIndex int, relay emulatedRelay) *emulatedStore {
	store := &emulatedStore{relay: relay}
	holders := []*pb.Member{{NodeId: rand.Uint64(), ReplicaId: 1}, {NodeId: rand.Uint64(), ReplicaId: 2}}
	for shardIndex := range shardsPerEmulatedStore {
		shardID := uint64(firstEmulatedShardID + storeIndex*shardsPerEmulatedStore + shardIndex)
		store.last = append(store.last, &pb.CommitRegistration{ShardId: shardID, Term: 1, Holders: holders})
	}
	return store
}

// runStep concurrently registers a commit of each shard, reads their records, and allocates a
// timestamp. It adds the records that lack a registration to staleCount.
func (s *emulatedStore) runStep(ctx context.Context, order *orderCheck, staleCount *atomic.Int64) error {
	previous, reads := s.last, make([]*pb.CommitRegistration, len(s.last))
	s.last = make([]*pb.CommitRegistration, len(previous))
	for index, last := range previous {
		reads[index] = &pb.CommitRegistration{ShardId: last.ShardId}
		s.last[index] = &pb.CommitRegistration{
			ShardId: last.ShardId, Term: last.Term, Index: last.Index + 1, PreviousTerm: last.Term, PreviousIndex: last.Index,
			Nonce: rand.Uint64(), Checksum: rand.Uint64(), Holders: last.Holders,
		}
	}
	var calls errgroup.Group
	callRegistry := func(registrations, expected []*pb.CommitRegistration) error {
		records, err := s.relay.registry.ForwardRegistrations(ctx, registrations)
		for index, record := range records {
			if record.ShardId != expected[index].ShardId || record.Index < expected[index].Index {
				staleCount.Add(1)
			}
		}
		return err
	}
	calls.Go(func() error { return callRegistry(s.last, s.last) })
	calls.Go(func() error { return callRegistry(reads, previous) })
	calls.Go(func() error {
		floor := order.getFloor()
		timestamp, err := s.relay.router.AllocateTimestamp(ctx)
		order.recordOperation(floor, timestamp, timestamp)
		return err
	})
	return calls.Wait()
}

func runCoordinators(ctx context.Context, s *session) error {
	if s.cluster == nil {
		return fmt.Errorf("%w: scenario %s leaves records of shards that do not exist, and so cannot use an endpoint", ErrInvalidOptions, s.Scenario)
	}
	status, err := s.getClusterStatus(ctx)
	if err != nil {
		return err
	}
	relays := make([]emulatedRelay, min(s.ClientCount, oracle.MaxRelayCount))
	for index := range relays {
		router, err := s.openRouter(status)
		if err != nil {
			return err
		}
		defer router.Close()
		relays[index] = emulatedRelay{router, router.StartRegistryRelay(uint64(index + 1))}
	}
	stores := make([]*emulatedStore, s.ClientCount)
	for index := range stores {
		stores[index] = newEmulatedStore(index, relays[index%len(relays)])
	}
	// As in runOracle, a collection would stall all emulated stores.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(maxOracleMemoryBytes / 8))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var order orderCheck
	var staleCount atomic.Int64
	s.Logf("Sending the calls of %d stores through %d relays for %s", len(stores), len(relays), s.Duration)
	result, err := measureOperations(ctx, operationLoad{
		clientCount: len(stores), rate: s.Rate, duration: s.Duration, sampleInterval: separateClientSampleInterval,
		runOperation: func(ctx context.Context, storeIndex int) error {
			return stores[storeIndex].runStep(ctx, &order, &staleCount)
		},
	}, s.newUsageMeter())
	if err != nil {
		return err
	}
	report, leaderCoreCount := s.report, result.getBusiestCoreCount(launcher.RoleCoordinator)
	result.addMetrics(report, "steps", "Steps")
	report.addMetric("leader_cores", "CPU of the leader", leaderCoreCount, "cores")
	report.addCheck("records", staleCount.Load() == 0, fmt.Sprintf("%d of %d lack a registration", staleCount.Load(), 2*shardsPerEmulatedStore*result.totalCount))
	s.checkNoRestart(ctx)
	report.setHeadline(fmt.Sprintf("%s steps/s of %d stores at p99 %s ms, with the leader at %s cores",
		formatNumber(result.perSecond), len(stores), formatNumber(report.Metrics["steps_p99_ms"]), formatNumber(leaderCoreCount)))
	return order.addToReport(ctx, s, "timestamp order", result.totalCount)
}
