package protocol_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

// repeatInBackground calls each of actions in a loop until the test ends.
func repeatInBackground(t *testing.T, actions ...func(context.Context)) {
	var loops sync.WaitGroup
	t.Cleanup(loops.Wait)
	for _, action := range actions {
		loops.Go(func() {
			for t.Context().Err() == nil {
				action(t.Context())
			}
		})
	}
}

func TestUpdatesWithTimeoutsKeepCommitting(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var commitCount atomic.Int64
		for range 16 {
			repeatInBackground(t, func(ctx context.Context) {
				ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
				defer cancel()
				if f.appendToCells(ctx, func() { time.Sleep(200 * time.Millisecond) }, "t:a") == nil {
					commitCount.Add(1)
				}
			})
		}
		for range 15 {
			time.Sleep(time.Second)
			require.Positive(t, commitCount.Swap(0))
		}
	})
}

func TestSlowUpdateCommitsBesideSetIfNewer(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var writtenVersion atomic.Int64
		repeatInBackground(t, func(ctx context.Context) {
			values := []client.RowValue{{Row: "a", Value: []byte(encodeVersioned(int(writtenVersion.Load() + 1)))}}
			f.client.SetIfNewer(ctx, client.VersionedColumn{Table: "t", Column: column}, values, func(results []client.SetResult) {
				if results[0].Outcome == client.SetWritten {
					writtenVersion.Add(1)
				}
			})
			time.Sleep(300 * time.Millisecond)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.NoError(t, f.appendToCells(ctx, func() { time.Sleep(time.Second) }, "t:a"))
		version := writtenVersion.Load()
		time.Sleep(time.Second)
		require.Greater(t, writtenVersion.Load(), version)
	})
}

func TestUpdateOfManyContendedCellsCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, keys := startFixture(t, clustertest.Options{}), make([]string, 100)
		for index := range keys {
			keys[index] = fmt.Sprintf("t:%03d", index)
			repeatInBackground(t, func(ctx context.Context) {
				_ = f.appendToCells(ctx, func() {}, keys[index])
				time.Sleep(time.Second)
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		require.NoError(t, f.appendToCells(ctx, func() { time.Sleep(1200 * time.Millisecond) }, keys...))
	})
}

func TestUpdateWithAttemptsOfOverAMinuteCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, attemptCount := startFixture(t, clustertest.Options{}), 0
		repeatInBackground(t, func(ctx context.Context) {
			_ = f.appendToCells(ctx, func() {}, "t:a")
			time.Sleep(500 * time.Millisecond)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		require.NoError(t, f.appendToCells(ctx, func() {
			if attemptCount++; attemptCount > 4 {
				time.Sleep(64 * time.Second)
			}
			time.Sleep(time.Second)
		}, "t:a"))
	})
}

// Failure: the Update takes the loss for a failure of its reservation, and gives that up.
func TestReservationOutlastsCommitThatWasInFlight(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, attemptCount := startFixture(t, clustertest.Options{}), 0
		var inFlight *rawTransaction
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			transaction.Set(parseKey("t:a"), nil)
			transaction.Set(parseKey("t:b"), nil)
			switch attemptCount++; {
			case attemptCount <= 4:
				f.setCells("x", "t:a", "t:b")
				if attemptCount == 4 {
					inFlight = f.beginRaw("t:b")
					inFlight.prewriteEach(newSet("t:b", "x"))
				}
			case attemptCount == 5:
				inFlight.commitPrimary()
			default:
				ctx, cancel := context.WithTimeout(f.ctx, time.Second)
				defer cancel()
				require.Error(t, f.appendToCells(ctx, func() {}, "t:a"), "the cell is still reserved")
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, 6, attemptCount)
	})
}

// Failure: the reservation of a read lock excludes other read locks, as that of a write does.
func TestReservationOfReadLockAdmitsOtherReadLocks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, attemptCount := startFixture(t, clustertest.Options{}), 0
		commitWithReadLock := func() error {
			ctx, cancel := context.WithTimeout(f.ctx, time.Second)
			defer cancel()
			_, err := f.client.Update(ctx, func(transaction client.ReadWriter) error {
				transaction.LockForRead(parseKey("t:a"))
				transaction.Set(parseKey("t:c"), nil)
				return nil
			})
			return err
		}
		var errorWhileReserved error
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			transaction.LockForRead(parseKey("t:a"))
			transaction.Set(parseKey("t:b"), nil)
			if attemptCount++; attemptCount <= 4 {
				require.NoError(t, commitWithReadLock())
				f.setCells("x", "t:a")
			} else {
				errorWhileReserved = commitWithReadLock()
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, 5, attemptCount)
		require.NoError(t, commitWithReadLock())
		require.NoError(t, errorWhileReserved)
	})
}

func TestReservationExcludesTheLocksThatWouldAbortItsUpdate(t *testing.T) {
	lockForRead := func(transaction client.ReadWriter) { transaction.LockForRead(parseKey("t:a")) }
	write := func(transaction client.ReadWriter) { transaction.Set(parseKey("t:a"), nil) }
	for name, test := range map[string]struct{ lockReserved, lockOther func(client.ReadWriter) }{
		"read lock excludes write": {lockForRead, write},
		"read lock with write excludes read lock": {func(transaction client.ReadWriter) {
			lockForRead(transaction)
			write(transaction)
		}, lockForRead},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f, attemptCount := startFixture(t, clustertest.Options{}), 0
				_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
					test.lockReserved(transaction)
					transaction.Set(parseKey("t:b"), nil)
					if attemptCount++; attemptCount <= 4 {
						f.setCells("x", "t:a")
						return nil
					}
					ctx, cancel := context.WithTimeout(f.ctx, time.Second)
					defer cancel()
					_, err := f.client.Update(ctx, func(other client.ReadWriter) error {
						test.lockOther(other)
						other.Set(parseKey("t:c"), nil)
						return nil
					})
					require.Error(t, err, "the cell is still reserved")
					return nil
				})
				require.NoError(t, err)
				require.Equal(t, 5, attemptCount)
			})
		})
	}
}
