package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// This is the action of "Undetectable cases" in docs/reference/limits.md.
func TestNewRegistrationRunsRowThatFalseAssumptionOfUnusedNameSkipped(t *testing.T) {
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
		require.NoError(t, observer.Register(f.ctx, f.client, counter))
		require.NoError(t, observer.Unregister(f.ctx, f.client, counter))
		require.NoError(t, observer.Register(f.ctx, f.client, counter))
		f.startWorker(f.client, counter)
		f.waitForObserver(counter)
		require.EqualValues(t, 2, f.getSum("runs:a"))
	})
}
