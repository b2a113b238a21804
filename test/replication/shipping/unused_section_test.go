package shipping

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestStoreStartsWithDamagedIndexOfFileWithUnusedSections(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		for range 3 {
			f.writeRows(fixture.LeftRow, 120)
			f.writeRows(fixture.RightRow, 20)
		}
		f.collectGarbage()
		f.SplitShard(fixture.BoundaryRow)
		f.overwriteRows(fixture.RightRow, 20)
		// The new replicas receive only the sections of the left shard.
		for _, follower := range f.followers {
			target := f.AddStore()
			f.MoveReplica(fixture.LeftRow, follower, target)
			f.MoveReplica(fixture.RightRow, follower, target)
			time.Sleep(settleDuration)
			follower.Stop()
		}
		f.leader.Stop()
		f.damageFiles(f.leader, -10)
		f.leader.Start()
		time.Sleep(2 * settleDuration)
		require.False(t, f.leader.HasExited())
		f.requireRowsOn(f.leader)
	})
}
