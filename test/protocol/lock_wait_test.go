package protocol_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// The fixture's resolvers cannot reach the primary, so each run waits for the lock until its timeout.
func TestRowThatWaitsForLockIsNotQuarantined(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.ctx = t.Context()
		f.beginRaw("s:primary").prewriteEach(newSet("s:primary", "x"), newSet("u:locked", "x"))
		counter, runs := newRunCounter(), make(chan struct{}, 16)
		counter.Observe = func(ctx context.Context, transaction client.ReadWriter, _ []string) error {
			runs <- struct{}{}
			ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			_, err := transaction.Get(ctx, parseKey("u:locked"))
			return err
		}
		f.startWorker(f.client, counter)
		f.setCells("x", "t:a")
		for range 4 {
			<-runs
		}
		progress, err := observer.GetProgress(f.ctx, f.client, counter)
		require.NoError(t, err)
		require.Equal(t, 1, progress.BlockedCount)
		require.Zero(t, progress.QuarantinedCount)
	})
}

// Each attempt of the writer takes longer than the pause between two read locks.
func TestReadLocksDoNotStarveUpdate(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.enableResolvers()
		lockForRead := func(ctx context.Context) error {
			_, err := f.client.Update(ctx, func(transaction client.ReadWriter) error {
				transaction.LockForRead(parseKey("t:setting"))
				transaction.Add(parseKey("u:reads"), 1)
				return nil
			})
			return err
		}
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		var reader sync.WaitGroup
		defer reader.Wait()
		defer cancel()
		reader.Go(func() {
			for lockForRead(ctx) == nil {
				time.Sleep(20 * time.Millisecond)
			}
		})
		_, err := f.client.Update(ctx, func(transaction client.ReadWriter) error {
			time.Sleep(300 * time.Millisecond)
			transaction.Set(parseKey("t:setting"), nil)
			return nil
		})
		require.NoError(t, err)
		startTime := time.Now()
		require.NoError(t, lockForRead(ctx))
		require.Less(t, time.Since(startTime), 100*time.Millisecond, "the commit ends the reservation")
	})
}

// The first two attempts lose on the written cell, so the third has reserved it.
func TestUpdateDoesNotYieldToItsOwnReservation(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		attemptCount := 0
		_, err := f.client.Update(ctx, func(transaction client.ReadWriter) error {
			if attemptCount++; attemptCount <= 2 {
				f.setCells("other", "t:a")
			}
			transaction.LockForRead(parseKey("t:a"))
			transaction.Set(parseKey("t:a"), nil)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, 3, attemptCount)
	})
}

// Two writers that each had a read lock on the cell of the other could otherwise both yield.
func TestReadLockYieldsOnlyToReservationOfOlderWriter(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		lockForRead := func(transaction client.ReadWriter) {
			transaction.LockForRead(parseKey("t:reserved"))
			transaction.Set(parseKey("t:a"), nil)
		}
		attemptCount := 0
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			if attemptCount++; attemptCount == 1 {
				f.setCells("other", "t:a")
				f.callRow("t:reserved", &pb.Request{Body: &pb.Request_AwaitRetry{AwaitRetry: &pb.AwaitRetryRequest{
					Column: []byte(column), FirstStartTimestamp: f.allocateTimestamp(), AttemptMicroseconds: 5e6, ReservesCell: true,
				}}})
			}
			lockForRead(transaction)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, 2, attemptCount)

		younger, err := f.client.Begin(f.ctx)
		require.NoError(t, err)
		lockForRead(younger)
		_, err = younger.Commit(f.ctx)
		require.ErrorContains(t, err, "has reserved the cell")
	})
}
