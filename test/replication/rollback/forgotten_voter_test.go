package rollback

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: only a tombstone names a store that was declared lost before the rebuild, and the plan counts it as a surviving voter.
func TestShardRecoveryInRebuildDoesNotCountForgottenVoter(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		copied, removed := f.StoreNodes[:2], f.StoreNodes[2]
		disks := commitAfterCopies(f, copied)
		forgotten, lost := f.AddStore(), f.AddStore()
		moveAndDestroyReplica(f, fixture.LeftRow, copied[1], forgotten)
		moveAndDestroyReplica(f, fixture.LeftRow, removed, lost)
		forgottenID := fmt.Sprintf("%016x", f.GetStoreID(forgotten))
		forgotten.Stop()
		f.DeclareLost(forgotten)
		f.AdvanceTime(10 * time.Second)
		stopAndRebuild(f, len(copied)+1)
		for index, disk := range disks {
			fixture.RestartWithDisk(copied[index], disk)
		}
		removed.Start()
		f.DeclareLost(lost)
		f.AdvanceTime(10 * time.Second)
		f.ConnectClients()
		f.RequireOutage()

		_, err := salvage.Run(f.NewDeadline(shardRecoveryTimeout), f.Router)
		require.ErrorContains(t, err, "declare-lost "+forgottenID)
		_, err = routing.CallCoordinator(f.Ctx, f.Router, pb.CoordinatorClient.RetireStore, &pb.RetireStoreRequest{Name: forgottenID, IsLost: true})
		require.NoError(t, err)
		_, err = salvage.Run(f.NewDeadline(shardRecoveryTimeout), f.Router)
		require.NoError(t, err)
		commitInNewHistory(f)
	})
}
