package routing

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

// A relay starts a second call of the commit registry once its first has been in flight for
// registryOverlapDelay. So its batches grow when the coordinators slow down, and a caller waits
// for less than two of their fsyncs.
const (
	registryLaneCount    = 2
	registryOverlapDelay = 10 * time.Millisecond
)

// RegisterCommits calls the commit registry, with retries until ctx ends. While the oracle lists
// relays, a request that has only registrations is first sent through one.
func (c *OracleClient) RegisterCommits(
	ctx context.Context, request *pb.RegisterCommitsRequest,
) (*pb.RegisterCommitsResponse, error) {
	c.relays.recordRegistryCall()
	if request.EqualVT(&pb.RegisterCommitsRequest{Registrations: request.Registrations}) {
		if response := c.registerThroughRelay(ctx, request.Registrations); response != nil {
			return response, nil
		}
	}
	return CallCoordinator(ctx, c, pb.CoordinatorClient.RegisterCommits, request)
}

// registerThroughRelay returns nil if there is no relay to use, or if it has failed.
func (c *OracleClient) registerThroughRelay(
	ctx context.Context, registrations []*pb.CommitRegistration,
) *pb.RegisterCommitsResponse {
	c.registryRelays.updateList(c.relays.getList())
	return callRelay(ctx, &c.registryRelays,
		func(ctx context.Context, relay *relayConnection, _ bool) (*pb.RegisterCommitsResponse, error) {
			return pb.NewRegistryRelayClient(relay.connection).RelayRegistrations(ctx, &pb.RelayRegistrationsRequest{
				Registrations: registrations, RelayNodeId: relay.NodeId, CoordinatorListHash: c.coordinators.listHash,
			})
		})
}

func hashAddresses(addresses []string) uint64 {
	return xxhash.Sum64String(strings.Join(slices.Sorted(slices.Values(addresses)), ","))
}

// RegistryRelay merges the commit registry calls of many stores. It forwards a request only after
// receiving it, keeps no record, and serves only stores with its own list of coordinators. So a
// relayed call can have only the outcomes of a direct call that the network has delayed.
type RegistryRelay struct {
	pb.UnimplementedRegistryRelayServer
	client *CoordinatorClient
	nodeID uint64
	// Reads have batches of their own, which wait for no fsync.
	reads, writes *queue.Queue[*registryWaiter]
}

type registryWaiter struct {
	ctx           context.Context
	registrations []*pb.CommitRegistration
	// commits or err is set before done is closed.
	commits []*pb.ShardCommit
	err     error
	done    chan struct{}
}

// StartRegistryRelay returns the relay of the store nodeID, which runs until the router is closed.
func (c *CoordinatorClient) StartRegistryRelay(nodeID uint64) *RegistryRelay {
	relay := &RegistryRelay{
		client: c, nodeID: nodeID, reads: queue.New[*registryWaiter](), writes: queue.New[*registryWaiter](),
	}
	for _, waiters := range []*queue.Queue[*registryWaiter]{relay.reads, relay.writes} {
		batcher := requestBatcher[*registryWaiter]{waiters: waiters, laneCount: registryLaneCount, overlapDelay: registryOverlapDelay, minInterval: relayInterval}
		go batcher.run(c.ctx, func(_ int, batch []*registryWaiter) { relay.forwardBatch(batch) })
	}
	return relay
}

// RelayRegistrations implements pb.RegistryRelayServer.
func (s *RegistryRelay) RelayRegistrations(ctx context.Context, request *pb.RelayRegistrationsRequest) (*pb.RegisterCommitsResponse, error) {
	// The address may have passed to a store of another cluster.
	if request.RelayNodeId != s.nodeID {
		return nil, status.Errorf(codes.Unavailable, "registry request for relay %x reached node %x", request.RelayNodeId, s.nodeID)
	}
	// One of the two stores may still list former coordinators.
	if listHash := s.client.coordinators.listHash; request.CoordinatorListHash != listHash {
		return nil, status.Errorf(codes.Unavailable, "coordinator list mismatch: caller_hash=%x relay_hash=%x", request.CoordinatorListHash, listHash)
	}
	commits, err := s.ForwardRegistrations(ctx, request.Registrations)
	return &pb.RegisterCommitsResponse{Commits: commits}, err
}

// ForwardRegistrations adds registrations to the relay's next call, and returns their records.
func (s *RegistryRelay) ForwardRegistrations(ctx context.Context, registrations []*pb.CommitRegistration) ([]*pb.ShardCommit, error) {
	waiter := &registryWaiter{ctx: ctx, registrations: registrations, done: make(chan struct{})}
	if slices.ContainsFunc(registrations, (*pb.CommitRegistration).IsWrite) {
		s.writes.Push(waiter)
	} else {
		s.reads.Push(waiter)
	}
	select {
	case <-waiter.done:
		return waiter.commits, waiter.err
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	case <-s.client.ctx.Done():
		return nil, status.Errorf(codes.Unavailable, "relay %x has stopped", s.nodeID)
	}
}

// forwardBatch tries each coordinator once. After an error, the callers retry without the relay.
func (s *RegistryRelay) forwardBatch(waiters []*registryWaiter) {
	if waiters = slices.DeleteFunc(waiters, func(waiter *registryWaiter) bool { return waiter.ctx.Err() != nil }); len(waiters) == 0 {
		return
	}
	merged := &pb.RegisterCommitsRequest{}
	for _, waiter := range waiters {
		merged.Registrations = append(merged.Registrations, waiter.registrations...)
	}
	response, _, err := tryCoordinators(s.client.ctx, s.client, pb.CoordinatorClient.RegisterCommits, merged)
	commits := response.GetCommits()
	for _, waiter := range waiters {
		if waiter.err = err; err == nil {
			waiter.commits, commits = commits[:len(waiter.registrations)], commits[len(waiter.registrations):]
		}
		close(waiter.done)
	}
}
