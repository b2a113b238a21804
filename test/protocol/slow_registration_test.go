package protocol_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: each candidate times out before the coordinators have registered its term.
func TestShardElectsLeaderWhileRegistrationOutlastsItsTimeout(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var isDelayed atomic.Bool
		f := startFixture(t, clustertest.Options{StoreCount: 3}, grpc.WithChainUnaryInterceptor(func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			commits, _ := request.(*pb.RegisterCommitsRequest)
			isCandidacy := func(registration *pb.CommitRegistration) bool {
				return registration.IsWrite() && registration.Index == 0
			}
			if slices.ContainsFunc(commits.GetRegistrations(), isCandidacy) && isDelayed.Load() {
				_ = rpc.Sleep(ctx, 10*time.Second)
			}
			return invoke(ctx, method, request, response, connection, options...)
		}))
		f.waitUntil("the shard has three voters", func() bool {
			members := f.findShard("t:a").Membership.Members
			return len(members) == 3 && !slices.ContainsFunc(members, (*pb.Member).GetIsLearner)
		})
		time.Sleep(2 * time.Second)
		// Whichever store leads, its restart needs an election.
		for _, store := range f.cluster.StoreNodes {
			store.Stop()
		}
		isDelayed.Store(true)
		for _, store := range f.cluster.StoreNodes {
			store.Start()
		}
		err := client.ErrUnavailable
		for attemptCount := 0; err != nil && attemptCount < 30; attemptCount++ {
			time.Sleep(5 * time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err = f.client.Update(ctx, func(transaction client.ReadWriter) error {
				transaction.Set(parseKey("t:a"), []byte("value"))
				return nil
			})
			cancel()
		}
		require.NoError(t, err)
	})
}
