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
