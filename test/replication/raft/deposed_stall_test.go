package raft

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the step-down waits behind a stalled apply, so the former leader answers reads at
// its last stable timestamp, and clients keep their route to it.
func TestDeposedLeaderWithStalledApplyServesNoStableRead(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{MemoryBytes: 1 << 20})
		stalled := f.StoreNodes[0]
		disk, stalledID := f.AttachDiskFault(stalled), f.GetStoreID(stalled)
		f.TransferLeader(fixture.LeftRow, stalled)
		_, unblock := disk.BlockOperations(fixture.IsRunSync)
		defer unblock()
		rowCount := 0
		f.WaitUntil("another store leads", func() bool {
			rowCount++
			f.SetCell(fmt.Sprint("a", rowCount), fixture.NewIncompressibleValue(64<<10))
			return f.GetStatus().Shards[0].LeaderNodeId != stalledID
		})

		request := fixture.NewRead(fixture.LeftRow, 0)
		request.GetRead().MinTimestamp = 1
		ctx, cancel := context.WithTimeout(f.Ctx, 10*time.Second)
		defer cancel()
		_, err := f.Router.CallStore(ctx, stalledID, request)
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, err)
	})
}
