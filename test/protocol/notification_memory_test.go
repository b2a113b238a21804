package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
)

// The queues of the idle observers leave each queue its minimum share of the stores' memory.
func TestManyQueuesShareTheMemoryOfStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const idleObserverCount, rowCount, keyBytes = 110, 400, 4000
		f := startFixture(t, clustertest.Options{})
		for index := range idleObserverCount {
			require.NoError(t, observer.Register(f.ctx, f.client, newThrottlingWriter(fmt.Sprint("idle", index), "c")))
		}
		writeRows := func(transaction client.ReadWriter) error {
			for index := range rowCount {
				transaction.Set(client.Key{Table: "t", Row: fmt.Sprintf("%0*d", keyBytes, index), Column: "a"}, nil)
			}
			return nil
		}
		throttling, backfilled := newThrottlingWriter("a", "b"), newThrottlingWriter("a", "c")
		require.NoError(t, observer.Register(f.ctx, f.client, throttling))
		_, err := f.client.Update(f.ctx, writeRows)
		require.NoError(t, err)
		time.Sleep(3 * time.Second)
		_, err = f.client.Update(f.ctx, writeRows)
		require.ErrorIs(t, err, client.ErrOverloaded)
		require.ErrorContains(t, err, "--memory")

		// A backfill takes several steps under that share, and omits no row.
		backfilled.Name, backfilled.Backfill = "backfilled", true
		require.NoError(t, observer.Register(f.ctx, f.client, backfilled))
		f.cluster.StartWorker(backfilled)
		writtenCount := 0
		for _, err := range f.cluster.WaitForObserver(backfilled).Scan(f.ctx, client.Range{Table: "t", Column: "c"}) {
			require.NoError(t, err)
			writtenCount++
		}
		require.Equal(t, rowCount, writtenCount)
	})
}
