package oracle

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// unusedShardID is above the ID of every real shard.
const unusedShardID = 1 << 62

// interceptCalls calls observe before each unary call, which fails if observe does.
func interceptCalls(observe func(ctx context.Context, request any) error) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if err := observe(ctx, request); err != nil {
			return err
		}
		return invoke(ctx, method, request, reply, connection, options...)
	})
}

// newRelayedRouter returns a router that has the list of relays.
func newRelayedRouter(f *fixture.Fixture, coordinatorAddresses []string, dialOptions ...grpc.DialOption) *routing.Router {
	findRelay(f, nil)
	router, err := routing.New(coordinatorAddresses, f.NewDialOptions(append(f.GetDialOptions("caller"), dialOptions...)...))
	require.NoError(f.T, err)
	f.T.Cleanup(router.Close)
	_, err = router.AllocateTimestamp(f.Ctx)
	require.NoError(f.T, err)
	return router
}

// registerTerm registers a candidacy for each shard, or reads their records if term is zero.
func registerTerm(f *fixture.Fixture, router *routing.Router, term uint64, shardIDs ...uint64) (grantedTerms map[uint64]uint64) {
	request := &pb.RegisterCommitsRequest{}
	for _, shardID := range shardIDs {
		request.Registrations = append(request.Registrations, &pb.CommitRegistration{ShardId: shardID, Nonce: 1, Term: term})
	}
	response, err := router.RegisterCommits(f.Ctx, request)
	assert.NoError(f.T, err)
	grantedTerms = map[uint64]uint64{}
	for _, commit := range response.GetCommits() {
		grantedTerms[commit.ShardId] = commit.GrantedTerm
	}
	return grantedTerms
}

// findTestRegistration returns the first registration of a call to the coordinators, if it is for an unused shard.
func findTestRegistration(request any) *pb.CommitRegistration {
	call, _ := request.(*pb.RegisterCommitsRequest)
	for _, registration := range call.GetRegistrations() {
		if registration.ShardId >= unusedShardID {
			return registration
		}
	}
	return nil
}

func TestRelayMergesRegistrationsAndSplitsTheirRecords(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var coordinatorCallCount atomic.Int64
		countCalls := interceptCalls(func(_ context.Context, request any) error {
			if findTestRegistration(request) != nil {
				coordinatorCallCount.Add(1)
			}
			return nil
		})
		f := startRelayFixture(t, countCalls)
		router := newRelayedRouter(f, f.Coordinators(), countCalls)
		var callers sync.WaitGroup
		for term := uint64(1); term <= 100; term++ {
			callers.Go(func() {
				shardID := unusedShardID + 2*term
				assert.Equal(t, map[uint64]uint64{shardID: term, shardID + 1: term}, registerTerm(f, router, term, shardID, shardID+1))
			})
		}
		callers.Wait()
		require.Less(t, coordinatorCallCount.Load(), int64(10))
	})
}

func TestRelayedReadDoesNotWaitForWrites(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var blockedCount atomic.Int64
		unblocked := make(chan struct{})
		f := startRelayFixture(t, interceptCalls(func(_ context.Context, request any) error {
			if findTestRegistration(request).GetTerm() != 0 {
				blockedCount.Add(1)
				<-unblocked
			}
			return nil
		}))
		router := newRelayedRouter(f, f.Coordinators())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer close(unblocked)
		for writeIndex := range int64(2) {
			writers.Go(func() { registerTerm(f, router, 1, unusedShardID) })
			f.WaitUntil("the relay sends the write", func() bool { return blockedCount.Load() > writeIndex })
		}
		startTime := time.Now()
		require.Equal(t, map[uint64]uint64{unusedShardID: 0}, registerTerm(f, router, 0, unusedShardID))
		require.Less(t, time.Since(startTime), 50*time.Millisecond)
	})
}

func TestCommitsContinueWhileRegistryRelaysDoNotRespond(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var lostCallCount atomic.Int64
		f := startRelayFixture(t, interceptCalls(func(ctx context.Context, request any) error {
			if call, _ := request.(*pb.RelayRegistrationsRequest); call != nil {
				lostCallCount.Add(1)
				<-ctx.Done()
			}
			return ctx.Err()
		}))
		f.WaitUntil("several relayed calls have timed out", func() bool {
			f.Workload.CommitTransactions(1)
			return lostCallCount.Load() >= 3
		})
		f.Workload.VerifyData()
	})
}

// Failure: a store registers its commit with another cluster, or with former coordinators.
func TestRegistryRelayForwardsOnlyToTheCallersCoordinators(t *testing.T) {
	for _, mismatch := range []string{"node ID", "coordinator list"} {
		t.Run(mismatch, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startRelayFixture(t, interceptCalls(func(_ context.Context, request any) error {
					assert.Nil(t, findTestRegistration(request), "a store forwarded the registration")
					return nil
				}))
				addresses := f.Coordinators()
				if mismatch == "coordinator list" {
					addresses = append([]string{addresses[0]}, addresses...)
				}
				var hasCalledRelay atomic.Bool
				router := newRelayedRouter(f, addresses, interceptCalls(func(_ context.Context, request any) error {
					if call, _ := request.(*pb.RelayRegistrationsRequest); call != nil {
						if hasCalledRelay.Store(true); mismatch == "node ID" {
							call.RelayNodeId++
						}
					}
					return nil
				}))
				require.Equal(t, map[uint64]uint64{unusedShardID: 7}, registerTerm(f, router, 7, unusedShardID))
				require.True(t, hasCalledRelay.Load())
			})
		})
	}
}
