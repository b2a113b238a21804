package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
)

func TestBackfillWithFalseAssumptionOfUnusedNameRunsRowOrFails(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:")
		f.registerAsVersion4("t:", "t:", 0)
		f.setCells("x", "t:a")
		f.runClaimedRow()
		f.waitForAllStable()
		f.requireRunCounts(1, 1)
		f.callRow("t:", &pb.Request{Body: &pb.Request_RemoveObserver{RemoveObserver: &pb.RemoveObserverCommand{Observer: subscription.Observer}}})
		f.registerAsVersion4("t:", "t:", 0)
		counter := newBackfilledCounter()
		counter.AssumesNameNotReused = true
		if err := observer.Register(f.ctx, f.client, counter); err != nil {
			require.ErrorIs(t, err, observer.ErrAmbiguousBackfill)
			return
		}
		f.startWorker(f.client, counter)
		f.waitForObserver(counter)
		runCount := f.getSum("runs:a")
		knownbug.ExpectFailure(t, "backfill-skips-rows-of-reused-name", func(t require.TestingT) { require.EqualValues(t, 2, runCount) })
	})
}
