package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: each timeline adds a limit window to the lead of the timestamps over the clock, or a
// lock's expiry and the stable timestamp wait for the clock.
func TestRepeatedRebootsNeitherAccumulateLeadNorDelayWork(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		measureLead := func() time.Duration { return time.Until(pb.GetTimestampTime(f.AllocateTimestamp())) }
		require.LessOrEqual(t, measureLead(), time.Duration(0), "the first timeline follows the clock")
		for range 10 {
			fixture.RestartWithDisk(f.CoordinatorNodes[0], f.CoordinatorNodes[0].CopyDisk())
			require.Less(t, measureLead(), 16*time.Second)
		}

		startTime := time.Now()
		require.NoError(t, f.CallRow(fixture.LeftRow, fixture.NewPrewrite(fixture.LeftRow, fixture.LeftRow, f.AllocateTimestamp())))
		f.SetCell(fixture.LeftRow, "written")
		timestampAfterCommit := f.AllocateTimestamp()
		f.WaitUntil("the commit is stable", func() bool {
			stable, err := f.Client.GetStableTimestamp(f.Ctx)
			return err == nil && uint64(stable) >= timestampAfterCommit
		})
		require.Less(t, time.Since(startTime), 2*timing.LockTTL)
		require.Positive(t, measureLead())
	})
}
