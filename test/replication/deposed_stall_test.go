package replication

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: the step-down waits behind a stalled apply, so the former leader answers reads at
// its last stable timestamp, and clients keep their route to it.
func TestDeposedLeaderWithStalledApplyServesNoStableRead(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{MemoryBytes: 1 << 20})
		stalled := f.StoreNodes[0]
		disk, stalledID := f.attachDiskFault(stalled), f.getStoreID(stalled)
		f.transferLeader(leftRow, stalled)
		_, unblock := disk.blockOperations(isRunSync)
		defer unblock()
		rowCount := 0
		f.waitUntil("another store leads", func() bool {
			rowCount++
			f.setCell(fmt.Sprint("a", rowCount), newIncompressibleValue(64<<10))
			return f.getStatus().Shards[0].LeaderNodeId != stalledID
		})

		request := newRead(leftRow, 0)
		request.GetRead().MinTimestamp = 1
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		_, err := f.router.CallStore(ctx, stalledID, request)
		requireFailure(t, pb.Failure_WRONG_STORE, err)
	})
}
