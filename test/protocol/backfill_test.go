package protocol_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/observer"
)

// The cell commits after the round's snapshot and before the registration, whose backfill
// timestamp precedes both. A worker runs a row in a round unless its Timestamp is above the round's.
func TestBackfilledRowIsNotOfferedToSnapshotThatLacksItsCell(t *testing.T) {
	t.Parallel()
	for name, backfillColumn := range map[string]string{"observed column": "", "backfill column": column} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				backfilled := subscription
				backfilled.BackfillTimestamp, backfilled.IsBackfilling = client.Timestamp(f.allocateTimestamp()), true
				if backfilled.BackfillColumn = backfillColumn; backfillColumn != "" {
					backfilled.Column = "notified"
				}
				commitTimestamp := f.setCells("x", "t:a")
				f.waitForAllStable()
				require.NoError(t, f.client.Subscribe(f.ctx, backfilled))
				claim := f.claimRows(1)
				defer claim.Finish()
				require.Equal(t, []workerclient.NotifiedRow{{Row: "a", Timestamp: commitTimestamp}}, claim.Rows)
				require.Zero(t, f.getObserverProgress().Processed)
			})
		})
	}
}

// The lock is released after the registration, and notifies with an earlier timestamp. A run
// below the backfill's timestamp would leave an ack that does not stop the backfill's own run.
func TestRowIsNotOfferedToSnapshotBelowBackfillTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{MaxBacklog: 4})
		f.setCells("x", "t:a", "t:b")
		x := f.beginRaw("s:primary")
		x.prewriteEach(newSet("s:primary", "x"), newSet("t:z", "x"))
		x.commitPrimary()
		roundTimestamp := client.Timestamp(f.allocateTimestamp())
		require.NoError(t, observer.Register(f.ctx, f.client, newBackfilledCounter()))
		// The backfill notifies one row, and then waits for a worker.
		f.waitForBackfillRow("t:a")
		x.resolveRows("t:z")
		claim := f.claimRows(10)
		defer claim.Finish()
		require.Len(t, claim.Rows, 2)
		require.Greater(t, claim.Rows[1].Timestamp, roundTimestamp)
	})
}

func TestBackfillContinuesPastQuarantinedRows(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]struct {
		throttlesWrites bool
		rowCount        int
	}{"in memory": {false, 50}, "spilled": {false, 600}, "throttled": {true, 50}, "throttled at the limit": {true, 600}} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{MaxBacklog: 40})
				f.setNumberedRows("t:invalid", options.rowCount)
				f.setCells("x", "t:valid")
				f.waitForAllStable()
				counter := newBackfilledCounter()
				counter.ThrottlesWrites = options.throttlesWrites
				var isCorrected atomic.Bool
				counter.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
					if strings.HasPrefix(rows[0], "invalid") && !isCorrected.Load() {
						return errors.New("injected failure")
					}
					return newRunCounter().Observe(ctx, transaction, rows)
				}
				f.startWorker(f.client, counter)
				f.waitUntil("the valid row is processed", func() bool { return f.getSum("runs:valid") == 1 })
				f.setCells("y", "t:valid")
				f.waitUntil("the next write is processed", func() bool { return f.getSum("runs:valid") == 2 })
				isCorrected.Store(true)
				f.waitUntil("the failing rows are processed", func() bool {
					_, err := observer.Wait(f.ctx, f.client, counter, client.Timestamp(f.allocateTimestamp()))
					return err == nil
				})
				for index := range options.rowCount {
					require.EqualValues(t, 1, f.getSum(fmt.Sprintf("runs:invalid%05d", index)))
				}
			})
		})
	}
}
