package routing

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// startRouter returns a router that reaches server at every address. Both stop with the test.
func startRouter(t *testing.T, server *grpc.Server) *Router {
	listener := bufconn.Listen(1 << 20)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	router, err := New([]string{"coordinator"}, []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })})
	require.NoError(t, err)
	t.Cleanup(router.Close)
	return router
}

// gapCoordinator has no shard before gapEndTime.
type gapCoordinator struct {
	pb.UnimplementedCoordinatorServer
	gapEndTime          time.Time
	requestedShardCount atomic.Uint32
}

func (c *gapCoordinator) LocateShards(_ context.Context, request *pb.LocateShardsRequest) (*pb.LocateShardsResponse, error) {
	c.requestedShardCount.Add(request.Limit)
	time.Sleep(time.Millisecond / 2)
	if time.Now().Before(c.gapEndTime) {
		return &pb.LocateShardsResponse{}, nil
	}
	shard := &pb.ShardDescriptor{Id: 1, Epoch: 1, End: rowcodec.MaxRow, Membership: pb.NewMembership([]uint64{1})}
	return &pb.LocateShardsResponse{Locations: []*pb.ShardLocation{{Shard: shard}}}, nil
}

// Failure: each retry of each caller fetches lookupShardCount shards, which overloads the coordinator
// while it is late with the splits of a layout.
func TestGapInShardMapCausesLookupsAtBoundedRate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const gapDuration = 2 * time.Second
		server, coordinator := rpc.NewServer(nil), &gapCoordinator{gapEndTime: time.Now().Add(gapDuration)}
		pb.RegisterCoordinatorServer(server, coordinator)
		router := startRouter(t, server)
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() {
				_, err := router.FindShardEnd(t.Context(), []byte("row"))
				assert.NoError(t, err)
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
		require.Less(t, time.Since(coordinator.gapEndTime), 10*minRepairInterval)
		require.LessOrEqual(t, int(coordinator.requestedShardCount.Load()), lookupShardCount+2*repairShardCount*int(gapDuration/minRepairInterval))
	})
}
