package clustertest

import (
	"testing"
	"testing/synctest"
	"time"
)

// drainDuration exceeds every timeout for which a goroutine outlives its node or client.
const drainDuration = time.Minute

// RunInVirtualTime marks t as parallel, and runs test in a bubble of testing/synctest,
// whose clock jumps ahead whenever all goroutines are blocked. A cluster that test starts
// needs Options.Network. The test fails if it leaks a goroutine.
//
// A goroutine that waits for a sync.Mutex does not count as blocked, so the clock stops
// for good if the holder of that mutex waits for a timer.
func RunInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The clock stops after the last cleanup, which is this one.
		t.Cleanup(func() { time.Sleep(drainDuration) })
		test(t)
	})
}
