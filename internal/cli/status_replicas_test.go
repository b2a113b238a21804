package cli

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: after a recovery, all listed stores are live, and status names no problem.
func TestStatusCountsShardsThatLackVoters(t *testing.T) {
	t.Parallel()
	var keepsOneVoter atomic.Bool
	intercept := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		response, err := handle(ctx, request)
		if status, isStatus := response.(*pb.ClusterStatus); isStatus && err == nil && keepsOneVoter.Load() {
			status = status.CloneVT()
			status.IsLeaderNew = false
			for _, shard := range status.Shards {
				shard.Report.Shard.Membership.Members = shard.Report.Shard.Membership.Members[:1]
			}
			return status, nil
		}
		return response, err
	}
	system := startSystem(t, clustertest.Options{StoreCount: 3, GetServerOptions: func(string) []grpc.ServerOption {
		return []grpc.ServerOption{grpc.ChainUnaryInterceptor(intercept)}
	}})
	system.waitForStatus(t, `available, .*locks?\n(safe point|gateway)`)
	keepsOneVoter.Store(true)
	system.waitForStatus(t, `degraded +\d+ shards? with fewer running replicas than --replicas`)
}
