package observer_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
)

// Failure: such batches hold every slot, while their large parts wait for one.
func TestBatchThatWaitsForItsPartHoldsNoSlot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, _, _ := startVirtualFixture(t)
		var halvedRows atomic.Pointer[[]string]
		var hasRunLaterRow atomic.Bool
		hasPartStarted, mayReturn := make(chan struct{}), make(chan struct{})
		target := observer.Observer{Name: "parts", Table: "source", Column: "c"}
		target.Observe = func(_ context.Context, _ client.ReadWriter, rows []string) error {
			if len(rows) >= 16 && halvedRows.CompareAndSwap(nil, &rows) {
				time.Sleep(time.Second) // The other batches end meanwhile.
			}
			switch halved := halvedRows.Load(); {
			case halved == nil:
			case slices.Equal(rows, *halved):
				return client.ErrConflict
			case slices.Equal(rows, (*halved)[len(*halved)/2:]):
				close(hasPartStarted)
				<-mayReturn
			case rows[0] == "later":
				hasRunLaterRow.Store(true)
			}
			return nil
		}
		f.startWorkerWithOptions(observer.Options{Concurrency: 2, Logger: slog.New(slog.DiscardHandler)}, target)
		f.setRows(64, "value")
		<-hasPartStarted
		committed := f.commitWrites(func(transaction client.ReadWriter) { transaction.Set(newKey("source", "later"), nil) })
		time.Sleep(5 * time.Second)
		hasRun := hasRunLaterRow.Load()
		close(mayReturn)
		f.waitForObserver(target, committed)
		require.True(t, hasRun)
	})
}

func TestFailingRowThatKeepsBeingWrittenIsQuarantined(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, _, _ := startVirtualFixture(t)
		key := newKey("source", "row")
		target := observer.Observer{Name: "failing", Table: "source", Column: "c"}
		target.Observe = func(ctx context.Context, transaction client.ReadWriter, _ []string) error {
			time.Sleep(50 * time.Millisecond)
			if cell, err := transaction.Get(ctx, key); err != nil || string(cell.Value) == "valid" {
				return err
			}
			return errors.New("invalid value")
		}
		f.startWorkerWithOptions(observer.Options{Logger: slog.New(slog.DiscardHandler)}, target)
		setValue := func(value string) client.Timestamp {
			return f.commitWrites(func(transaction client.ReadWriter) { transaction.Set(key, []byte(value)) })
		}
		first := setValue("invalid")
		var isStopping atomic.Bool
		var writer sync.WaitGroup
		writer.Go(func() {
			for ; !isStopping.Load(); time.Sleep(100 * time.Millisecond) {
				setValue("invalid")
			}
		})
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		_, err := observer.Wait(ctx, f.client, target, first)
		watermark, watermarkErr := observer.GetWatermark(f.ctx, f.client, target)
		isStopping.Store(true)
		writer.Wait()
		require.NoError(t, errors.Join(ctx.Err(), watermarkErr))
		require.ErrorAs(t, err, new(*observer.BlockedError))
		require.Equal(t, 1, watermark.QuarantinedCount)

		// A correction gets its attempt before Wait reports the row.
		_, err = observer.Wait(f.ctx, f.client, target, setValue("valid"))
		require.NoError(t, err)
	})
}

// Failure: the commit's timeout counts as an outage, so the row is never quarantined and Wait blocks.
func TestRowWhoseObserveReturnsNilAfterTimeoutIsQuarantined(t *testing.T) {
	for name, isWeak := range map[string]bool{"strong": false, "weak": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f, _, _ := startVirtualFixture(t)
				var isSlow atomic.Bool
				isSlow.Store(true)
				target := observer.Observer{Name: "late", Table: "source", Column: "c", Weak: isWeak}
				target.Observe = func(_ context.Context, transaction client.ReadWriter, _ []string) error {
					if isSlow.Load() {
						time.Sleep(61 * time.Second)
					}
					transaction.Set(newKey("derived", "row"), nil)
					return nil
				}
				f.startWorkerWithOptions(observer.Options{Logger: slog.New(slog.DiscardHandler)}, target)
				writeSource := func() client.Timestamp {
					return f.commitWrites(func(transaction client.ReadWriter) { transaction.Set(newKey("source", "row"), nil) })
				}
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				_, err := observer.Wait(ctx, f.client, target, writeSource())
				isSlow.Store(false)
				require.NoError(t, ctx.Err())
				require.ErrorAs(t, err, new(*observer.BlockedError))
				require.ErrorContains(t, err, "Observe returned after the timeout of 1m0s")

				_, err = observer.Wait(ctx, f.client, target, writeSource())
				require.NoError(t, err)
			})
		})
	}
}
