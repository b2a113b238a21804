package rollback

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: until a shard's leader reports to a later rebuild, the plan follows a tombstone of the discarded history.
func TestShardRecoveryInSecondRebuildIgnoresTombstoneOfDiscardedHistory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		stores := addLearnerWithDiscardedTombstone(f)
		stopAndRebuild(f, len(stores))
		// Dropped Raft messages prolong the election.
		for _, store := range stores {
			f.IsolateReplica(fixture.FirstShardID, store.Name)
			store.Start()
		}
		f.AdvanceTime(10 * time.Second)
		f.ConnectClients()
		ranges, err := salvage.Plan(f.NewDeadline(shardRecoveryTimeout), f.Router)
		require.Empty(t, ranges, "all voters of the shard are running")
		require.ErrorIs(t, err, salvage.ErrQuorumIntact)
	})
}

// Failure: the learner replies first, so the voters adopt the membership in its tombstone, and never recover.
func TestVotersInSecondRebuildIgnoreTombstoneOfDiscardedHistory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		stores := addLearnerWithDiscardedTombstone(f)
		stopAndRebuild(f, len(stores))
		reconnectVoters := f.AddFilter(func(m fixture.Message) bool {
			return m.IsInGroup(fixture.FirstShardID) && !m.InvolvesNode(stores[0].Name)
		})
		for _, store := range stores {
			store.Memory = vfs.NewMem()
			store.Start()
		}
		f.AdvanceTime(10 * time.Second)
		reconnectVoters()
		requireCurrentHistory(f, stores, nil)
	})
}
