package tunnel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

// Failure: each search times out, so the node is called unreachable between its answers.
func TestNodeThatAnswersLateIsReportedAsDelayed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const roundTrip = 1200 * time.Millisecond
		f := startFixture(t, 2, nil, nil)
		require.NoError(t, f.callTargetFor(time.Second))
		f.network.AddDelay(append([]string{targetAddress}, f.members.Stores...), []string{clientName}, roundTrip)
		// The last packets of the closed connections must arrive before the virtual time ends.
		t.Cleanup(func() { time.Sleep(2 * roundTrip) })
		require.Error(t, f.callTargetFor(10*time.Second))
		for range 50 {
			require.Error(t, f.callTargetFor(100*time.Millisecond))
			require.Contains(t, f.readMonitorRoute("/readyz"), "the link to "+targetAddress+" is delayed")
			require.Equal(t, "delayed", f.table.ListFaults()[0].GetState())
		}

		f.hosts[targetAddress].Close()
		require.Error(t, f.callTargetFor(20*time.Second))
		require.Contains(t, f.readMonitorRoute("/readyz"), "the node at "+targetAddress+" is unreachable")
	})
}
