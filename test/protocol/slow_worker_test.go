package protocol_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/knownbug"
)

// The slow runs stand for a worker without CPU, which renews the claims of the runs that it has begun.
func TestStandbyWorkerTakesOverFromSlowWorker(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const runDuration = 20 * time.Second
		f := startFixture(t, clustertest.Options{})
		slowCounter := newRunCounter()
		slowCounter.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
			if err := rpc.Sleep(ctx, runDuration); err != nil {
				return err
			}
			return newRunCounter().Observe(ctx, transaction, rows)
		}
		// The first worker gets the store, and the second stands by, in this virtual time.
		f.startWorker(f.client, slowCounter)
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
		knownbug.ExpectFailure(t, "slow-worker-delays-indexing", func(t require.TestingT) { require.EqualValues(t, rowCount, runCount) })
	})
}
