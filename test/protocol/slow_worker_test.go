package protocol_test

import (
	"context"
	"fmt"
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

// Failure: a worker without CPU gives up its stores, but renews the claims of the runs that it has begun. No timer
// is late in virtual time, so from its first slow run on, an interceptor marks its reports as starved.
func TestStandbyWorkerTakesOverFromSlowWorker(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const runDuration = 20 * time.Second
		f := startFixture(t, clustertest.Options{})
		var isStarved atomic.Bool
		slowClient := f.cluster.NewClient(grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string,
			request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if report, isReport := request.(*pb.AssignmentRequest); isReport {
				report.IsStarved = isStarved.Load()
			}
			return invoke(ctx, method, request, response, connection, options...)
		}))
		slowCounter := newRunCounter()
		slowCounter.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
			isStarved.Store(true)
			if err := rpc.Sleep(ctx, runDuration); err != nil {
				return err
			}
			return newRunCounter().Observe(ctx, transaction, rows)
		}
		// The first worker gets the store, and the second stands by, in this virtual time.
		f.startWorker(slowClient, slowCounter)
		time.Sleep(2 * time.Second)
		f.startWorker(f.client, newRunCounter())
		time.Sleep(2 * time.Second)
		const rowCount = 10
		for index := range rowCount {
			f.setCells("x", fmt.Sprint("t:", index))
			time.Sleep(time.Second)
		}
		time.Sleep(runDuration / 4)
		var runCount int64
		for index := range rowCount {
			runCount += f.getSum(fmt.Sprint("runs:", index))
		}
		f.waitForObserver(newRunCounter())
		require.True(t, isStarved.Load())
		require.EqualValues(t, rowCount, runCount)
	})
}
