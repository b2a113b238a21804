package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// The observer is registered after the split, and no replica of its table's only shard is left.
func TestRecoveryKeepsObserverWhoseTableHasNoReplicaLeft(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		original := f.StoreNodes[:3]
		f.SplitShard(fixture.BoundaryRow)
		late := observer.Observer{Name: "late", Table: "z", Column: "c"}
		require.NoError(t, observer.Register(f.Ctx, f.Client, late))
		for _, store := range original {
			f.MoveReplica(fixture.LeftRow, store, f.AddStore())
		}
		f.WaitUntil("the moves are reported", func() bool { return len(f.GetStatus().Shards) == 2 })

		f.LoseStores(original...)
		f.RetryUntilSuccess("write the observed cell", func() error {
			_, err := f.Client.Update(f.Ctx, func(transaction client.ReadWriter) error {
				transaction.Set(client.Key{Table: late.Table, Row: "row", Column: late.Column}, nil)
				return nil
			})
			return err
		})
		progress, err := observer.GetProgress(f.Ctx, f.Client, late)
		require.NoError(t, err)
		require.Equal(t, 1, progress.Backlog)
	})
}

// The survivor of the left shard has missed a removal and a registration, whose backfill
// the right shard has finished.
func TestRecoveryAppliesRegistrationsThatSurvivorMissed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		removed, added := observer.Observer{Name: "removed", Table: "a", Column: "c"}, observer.Observer{Name: "added", Table: "a", Column: "c", Backfill: true}
		require.NoError(t, observer.Register(f.Ctx, f.Client, removed))
		_, err := f.Client.Update(f.Ctx, func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: "a", Row: "row", Column: "c"}, nil)
			return nil
		})
		require.NoError(t, err)
		f.SplitShard(fixture.BoundaryRow)
		f.Workload.VerifyReplicas()
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.IsolateReplica(fixture.FirstShardID, f.StoreNodes[2].Name)
		require.NoError(t, observer.Unregister(f.Ctx, f.Client, removed))
		require.NoError(t, observer.Register(f.Ctx, f.Client, added))
		f.WaitUntil("the split is reported", func() bool { return len(f.GetStatus().Shards) == 2 })

		f.LoseStores(f.StoreNodes[:2]...)
		_, err = observer.GetProgress(f.Ctx, f.Client, removed)
		require.EqualError(t, err, `observer "removed" is not registered`)
		f.WaitUntil("the backfill has notified the row", func() bool {
			progress, err := observer.GetProgress(f.Ctx, f.Client, added)
			require.NoError(t, err)
			return progress.Backlog == 1
		})
	})
}
