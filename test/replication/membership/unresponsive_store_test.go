package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func hasVoter(f *fixture.Fixture, nodeID uint64) bool {
	member := f.GetShard(fixture.LeftRow).Membership.FindNode(nodeID)
	return member != nil && !member.IsLearner
}

func TestRebuildLeavesTargetWithHungDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{DeadStoreTimeout: time.Hour})
		stalled := f.AddStore()
		stalledID, fault := f.GetStoreID(stalled), f.AttachDiskFault(stalled)
		f.StoreNodes[0].Stop()
		time.Sleep(5 * time.Second)
		_, unblock := fault.BlockOperations(fixture.IsSync)
		defer unblock()
		f.DeclareLost(f.StoreNodes[0])
		f.EnableBalancer()
		f.WaitUntil("the stalled store has a learner", func() bool { return f.GetShard(fixture.LeftRow).Membership.FindNode(stalledID) != nil })
		healthyID := f.GetStoreID(f.AddStore())
		time.Sleep(30 * time.Second)
		require.True(t, hasVoter(f, healthyID))
	})
}

func TestReplicasOfStoreWithHungDiskAreRebuilt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{DeadStoreTimeout: 30 * time.Second})
		stalledID, fault := f.GetStoreID(f.StoreNodes[0]), f.AttachDiskFault(f.StoreNodes[0])
		f.AddStore()
		time.Sleep(5 * time.Second)
		_, unblock := fault.BlockOperations(fixture.IsSync)
		defer unblock()
		time.Sleep(20 * time.Second)
		f.EnableBalancer()
		time.Sleep(10 * time.Second)
		require.True(t, hasVoter(f, stalledID))
		time.Sleep(30 * time.Second)
		require.False(t, hasVoter(f, stalledID))
	})
}

func TestDeadStoreTimeoutContinuesAcrossLeadersButNotWithoutOne(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{DeadStoreTimeout: time.Minute})
		stoppedID := f.GetStoreID(f.StoreNodes[0])
		f.AddStore()
		f.StoreNodes[0].Stop()
		time.Sleep(3 * time.Second)
		f.EnableBalancer()
		for _, step := range []struct {
			downtime   time.Duration
			isExpected bool
		}{{0, true}, {2 * time.Minute, true}, {0, false}} {
			fixture.StopNodes(f.CoordinatorNodes)
			time.Sleep(step.downtime)
			fixture.StartNodes(f.CoordinatorNodes)
			time.Sleep(26 * time.Second)
			require.Equal(t, step.isExpected, hasVoter(f, stoppedID), "%+v", step)
		}
	})
}
