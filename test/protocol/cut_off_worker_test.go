package protocol_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/proto/pb"
)

// startOverloadedWorker reports a load that needs a second worker. Like a real worker, it sends
// requests to the stores only while it has an assignment, which isActive reports.
func (f *fixture) startOverloadedWorker(c *client.Client, workerID uint64) (isActive *atomic.Bool) {
	isActive = new(atomic.Bool)
	var tasks sync.WaitGroup
	f.t.Cleanup(tasks.Wait)
	report := workerclient.WorkerReport{WorkerID: workerID, Observer: "count"}
	tasks.Go(func() {
		rpc.Repeat(f.ctx, 250*time.Millisecond, func() {
			assignment, err := workerclient.New(c).RequestAssignment(f.ctx, report)
			if err != nil {
				return
			}
			isActive.Store(len(assignment.StoreIDs) > 0)
			report.Stores = nil
			for _, storeID := range assignment.StoreIDs {
				report.Stores = append(report.Stores, workerclient.StoreLoad{StoreID: storeID, Load: 2})
				tasks.Go(func() {
					ctx, cancel := context.WithTimeout(f.ctx, time.Second)
					defer cancel()
					_, _ = c.Update(ctx, func(transaction client.ReadWriter) error {
						_, err := transaction.Get(ctx, parseKey("t:a"))
						return err
					})
				})
			}
		})
	})
	return isActive
}

// Failure: a worker without stores sends them no request, so it cannot tell that a cut has
// ended. It stands by for 5 minutes, or is tried again during the cut.
func TestCutOffWorkerIsExcludedUntilSoonAfterCut(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCells("x", "t:a")
		var cancel context.CancelFunc
		f.ctx, cancel = context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		refuseTunnels := grpc.WithChainStreamInterceptor(func(
			ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			if method == pb.Link_Forward_FullMethodName {
				return nil, errors.New("the peer does not reach the store")
			}
			return open(ctx, description, connection, method, options...)
		})
		isActive := f.startOverloadedWorker(f.cluster.NewClient(tunnel.WithDialer(f.network.NewHost("worker").Dial), refuseTunnels), 1)
		isOtherActive := f.startOverloadedWorker(f.client, 2)
		f.waitUntil("both workers are active", func() bool { return isActive.Load() && isOtherActive.Load() })

		unblock := f.network.Block([]string{"worker"}, []string{"store-1"})
		f.waitUntil("the worker is excluded", func() bool { return !isActive.Load() })
		for startTime := time.Now(); time.Since(startTime) < time.Minute; time.Sleep(100 * time.Millisecond) {
			require.False(t, isActive.Load(), "the worker has a store %s after its exclusion, during the cut", time.Since(startTime))
		}
		unblock()
		healTime := time.Now()
		f.waitUntil("the worker is active again", isActive.Load)
		require.Less(t, time.Since(healTime), 25*time.Second)
	})
}
