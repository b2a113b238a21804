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
