package protocol_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/internal/tunnel"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestSlowUpdateCommitsBesideFasterWriters(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		increment := func(duration time.Duration) error {
			_, err := f.client.Update(ctx, func(transaction client.ReadWriter) error {
				cell, err := transaction.Get(ctx, parseKey("t:a"))
				time.Sleep(duration)
				transaction.Set(parseKey("t:a"), append(cell.Value, 'x'))
				return err
			})
			return err
		}
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		for range 4 {
			writers.Go(func() {
				for increment(5*time.Millisecond) == nil {
				}
			})
		}
		require.NoError(t, increment(300*time.Millisecond))
		require.NoError(t, increment(0), "the reservation ends with its commit")
	})
}

// Each reader takes its lock before the previous one releases its own.
func TestSetIfNewerWritesCellWithOverlappingReadLocks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		lockForRead := func(index int) (*rawTransaction, error) {
			x := f.beginRaw(fmt.Sprint("t:reader", index))
			x.prewriteEach(newSet(x.primaryRow, "x"))
			return x, x.tryPrewrite(rowWrite{"t:a", rowcodec.Mutation{Operation: rowcodec.OperationReadLock, Column: []byte(column)}})
		}
		first, err := lockForRead(0)
		require.NoError(t, err)
		results := f.startSetIfNewer(f.client, encodeVersioned(1), "t:a")
		time.Sleep(100 * time.Millisecond)
		_, err = lockForRead(1)
		requireFailure(t, pb.Failure_CONFLICT, err)
		first.commitPrimary()
		first.resolveRows("t:a")
		f.requireSetOutcome(client.SetWritten, results)
		_, err = lockForRead(2)
		require.NoError(t, err)
	})
}

func TestWorkerWithoutCoordinatorsReleasesItsClaims(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, counter := startFixture(t, clustertest.Options{}), newRunCounter()
		refuseTunnels := grpc.WithChainStreamInterceptor(func(
			ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			if method == pb.Link_Forward_FullMethodName {
				return nil, context.Canceled
			}
			return open(ctx, description, connection, method, options...)
		})
		require.NoError(t, observer.Register(f.ctx, f.client, counter))
		f.runWorker(f.cluster.NewClient(tunnel.WithDialer(f.network.NewHost("worker").Dial), refuseTunnels), counter)
		f.setCells("x", "t:a")
		f.waitForObserver(counter)
		time.Sleep(2 * time.Second)

		defer f.network.Block([]string{"worker"}, []string{"coordinator-1"})()
		f.setCells("x", "t:b")
		f.runWorker(f.client, counter)
		f.waitForObserver(counter)
		f.requireRunCounts(2, 1)
	})
}
