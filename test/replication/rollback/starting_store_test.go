package rollback

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the store waits for the registry after its first heartbeat, and the coordinators, which
// miss a voter, wait for a heartbeat of the store.
func TestCoordinatorsRebootWhileStartingStoreReadsRegistry(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var dropsRegistryReads, hasDroppedRead atomic.Bool
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1}, grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				if call, _ := request.(*pb.RegisterCommitsRequest); call.GetHolderNodeId() != 0 && dropsRegistryReads.Load() {
					hasDroppedRead.Store(true)
					return fixture.ErrDropped
				}
				return invoke(ctx, method, request, response, connection, options...)
			}))
		f.WaitForCoordinatorRecovery()
		f.SetCell(fixture.LeftRow, "before")
		f.StoreNodes[0].Stop()
		dropsRegistryReads.Store(true)
		f.StoreNodes[0].Start()
		f.WaitUntil("the starting store reads the registry", hasDroppedRead.Load)

		killNodes(f.CoordinatorNodes...)
		dropsRegistryReads.Store(false)
		fixture.RestartWithDisk(f.CoordinatorNodes[0], vfs.NewCrashableMem())
		for _, node := range f.CoordinatorNodes[1:] {
			fixture.RestartWithDisk(node, node.Disk)
		}
		f.AllocateTimestamp()
		f.SetCell(fixture.LeftRow, "after")
	})
}
