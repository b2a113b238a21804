package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
)

// The observer is registered after the split, and no replica of its table's only shard is left.
func TestSalvageKeepsObserverWhoseTableHasNoReplicaLeft(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		original := f.StoreNodes[:3]
		f.splitShard(boundaryRow)
		late := observer.Observer{Name: "late", Table: "z", Column: "c"}
		require.NoError(t, observer.Register(f.ctx, f.client, late))
		for _, store := range original {
			f.moveReplica(leftRow, store, f.AddStore())
		}
		f.waitUntil("the moves are reported", func() bool { return len(f.getStatus().Shards) == 2 })

		f.loseStores(original...)
		f.retryUntilSuccess("write the observed cell", func() error {
			_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
				transaction.Set(client.Key{Table: late.Table, Row: "row", Column: late.Column}, nil)
				return nil
			})
			return err
		})
		progress, err := observer.GetProgress(f.ctx, f.client, late)
		require.NoError(t, err)
		require.Equal(t, 1, progress.Backlog)
	})
}

// The survivor of the left shard has missed a removal and a registration, whose backfill
// the right shard has finished.
func TestSalvageAppliesRegistrationsThatSurvivorMissed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		removed, added := observer.Observer{Name: "removed", Table: "a", Column: "c"}, observer.Observer{Name: "added", Table: "a", Column: "c", Backfill: true}
		require.NoError(t, observer.Register(f.ctx, f.client, removed))
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: "a", Row: "row", Column: "c"}, nil)
			return nil
		})
		require.NoError(t, err)
		f.splitShard(boundaryRow)
		f.workload.verifyReplicas()
		f.transferLeader(leftRow, f.StoreNodes[0])
		f.isolateReplica(firstShardID, f.StoreNodes[2].Name)
		require.NoError(t, observer.Unregister(f.ctx, f.client, removed))
		require.NoError(t, observer.Register(f.ctx, f.client, added))
		f.waitUntil("the split is reported", func() bool { return len(f.getStatus().Shards) == 2 })

		f.loseStores(f.StoreNodes[:2]...)
		_, err = observer.GetProgress(f.ctx, f.client, removed)
		require.EqualError(t, err, `observer "removed" is not registered`)
		f.waitUntil("the backfill has notified the row", func() bool {
			progress, err := observer.GetProgress(f.ctx, f.client, added)
			require.NoError(t, err)
			return progress.Backlog == 1
		})
	})
}
