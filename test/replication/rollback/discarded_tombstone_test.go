package rollback

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// addLearnerWithDiscardedTombstone rebuilds from copies, and returns the running stores. The first is a learner,
// whose replica ID is that of its tombstone. The membership in that tombstone has no quorum.
func addLearnerWithDiscardedTombstone(f *fixture.Fixture) (stores []*clustertest.Node) {
	disks := commitAfterCopies(f, f.StoreNodes)
	current, lostStores := f.AddStore(), []*clustertest.Node{f.AddStore(), f.AddStore()}
	moveAndDestroyReplica(f, fixture.LeftRow, f.StoreNodes[1], current)
	moveAndDestroyReplica(f, fixture.LeftRow, f.StoreNodes[2], lostStores[0])
	moveAndDestroyReplica(f, fixture.LeftRow, current, lostStores[1])
	f.AdvanceTime(2 * time.Second)
	stopAndRebuild(f, len(disks)+1)
	for index, disk := range disks {
		fixture.RestartWithDisk(f.StoreNodes[index], disk)
	}
	current.Start()
	for _, store := range lostStores {
		f.DeclareLost(store)
	}
	commitInNewHistory(f)

	move := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(f.StoreNodes[2]), f.GetStoreID(current))
	// The move may not end, and its result is irrelevant. The caller may replace f.Router meanwhile.
	router := f.Router
	f.StartTask(func(ctx context.Context) {
		for err := routing.ErrUnavailable; errors.Is(err, routing.ErrUnavailable) && ctx.Err() == nil; {
			_, err = router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), move)
		}
	})
	f.AdvanceTime(10 * time.Second)
	f.SetCell(fixture.LeftRow, "confirmed")
	return append([]*clustertest.Node{current}, f.StoreNodes[:len(disks)]...)
}

// Failure: a learner reuses a replica ID of the discarded history, and the plan follows the removal in the tombstone of that ID.
func TestShardRecoveryIgnoresTombstoneOfDiscardedHistory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		addLearnerWithDiscardedTombstone(f)
		ranges, err := salvage.Plan(f.Ctx, f.Router)
		require.Empty(t, ranges, "all voters of the shard are running")
		require.ErrorIs(t, err, salvage.ErrQuorumIntact)
	})
}
