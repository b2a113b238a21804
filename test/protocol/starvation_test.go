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
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// appendToCells runs an Update that reads keys, calls pause, and then writes them.
func (f *fixture) appendToCells(ctx context.Context, pause func(), keys ...string) error {
	_, err := f.client.Update(ctx, func(transaction client.ReadWriter) error {
		for _, key := range keys {
			cell, err := transaction.Get(ctx, parseKey(key))
			if err != nil {
				return err
			}
			transaction.Set(parseKey(key), append(cell.Value, 'x'))
		}
		pause()
		return nil
	})
	return err
}

func TestSlowUpdateCommitsBesideFasterWriters(t *testing.T) {
	for _, testCase := range []struct {
		keys            []string
		attemptDuration time.Duration
	}{{[]string{"t:a"}, 300 * time.Millisecond}, {[]string{"t:a", "t:b", "t:c", "t:d"}, 300 * time.Millisecond}, {[]string{"t:a"}, 3 * time.Second}} {
		t.Run(fmt.Sprint(testCase.keys, testCase.attemptDuration), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second+5*testCase.attemptDuration)
				var writers sync.WaitGroup
				defer writers.Wait()
				defer cancel()
				for index := range 4 {
					writers.Go(func() {
						for f.appendToCells(ctx, func() { time.Sleep(5 * time.Millisecond) }, testCase.keys[index%len(testCase.keys)]) == nil {
						}
					})
				}
				require.NoError(t, f.appendToCells(ctx, func() { time.Sleep(testCase.attemptDuration) }, testCase.keys...))
				require.NoError(t, f.appendToCells(ctx, func() {}, testCase.keys...), "the reservation ends with its commit")
			})
		})
	}
}

func TestReservationOfAbandonedUpdateEndsLikeALock(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		attemptCount := 0
		require.Error(t, f.appendToCells(ctx, func() {
			if attemptCount++; attemptCount > 4 {
				cancel()
				return
			}
			f.setCells("x", "t:a")
			time.Sleep(6 * time.Second)
		}, "t:a"))
		startTime := time.Now()
		require.NoError(t, f.appendToCells(f.ctx, func() {}, "t:a"))
		require.Less(t, time.Since(startTime), 3*time.Second)
	})
}

func TestReservationEndsWhenUpdateReturnsWithoutWriting(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, attemptCount := startFixture(t, clustertest.Options{}), 0
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			if attemptCount++; attemptCount > 4 {
				return context.Canceled
			}
			transaction.Set(parseKey("t:a"), nil)
			f.setCells("x", "t:a")
			return nil
		})
		require.ErrorIs(t, err, context.Canceled)
		startTime := time.Now()
		require.NoError(t, f.appendToCells(f.ctx, func() {}, "t:a"))
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestReservationOfBlockedUpdateEnds(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, attemptCount := startFixture(t, clustertest.Options{}), 0
		require.NoError(t, f.appendToCells(t.Context(), func() {
			if attemptCount++; attemptCount <= 4 {
				f.setCells("x", "t:a")
			} else if attemptCount == 5 {
				ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
				defer cancel()
				require.NoError(t, f.appendToCells(ctx, func() { time.Sleep(time.Second) }, "t:a"))
			}
		}, "t:a"))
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
