package oracle

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: a paused or partitioned oracle allocates from its old window, below
// the timestamps that its successor has returned.
func TestDeposedOracleAllocatesNoTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		// With a constant clock the old window never runs out.
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Clock: new(fixture.ManualClock).GetTime})
		before := f.AllocateTimestamp()
		deposed, reconnect := f.DeposeLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		require.Greater(t, f.AllocateTimestamp(), before)

		stream, err := pb.NewCoordinatorClient(f.DialNode(deposed)).AllocateTimestamps(f.Ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.TimestampRequest{Count: 1}))
		f.WaitForHeartbeats(fixture.CoordinatorGroupID, deposed)
		reconnect()
		_, err = stream.Recv()
		require.ErrorContains(t, err, "not the leader")
	})
}

// Failure: a re-elected oracle resumes its old window, or a new one starts from
// its clock. With three coordinators, one of four terms has a repeated leader.
func TestEachOracleTermStartsAboveAllEarlierTimestamps(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Clock: clock.GetTime})
		for range 3 {
			last := f.AllocateTimestamp()
			clock.StepTime(-time.Hour)
			_, reconnect := f.DeposeLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
			reconnect()
			require.Greater(t, f.AllocateTimestamp(), last)
		}
	})
}

func TestTimestampsIncreaseAcrossPowerLossAndClockStep(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Clock: clock.GetTime, LogRetentionBytes: 1 << 10})
		random := rand.New(rand.NewPCG(1, 0))
		for range 3 {
			// Each step commits a ceiling, and together they truncate the log.
			var last uint64
			for range 30 {
				clock.StepTime(time.Hour)
				last = f.AllocateTimestamp()
			}
			f.CutPower(random, f.CoordinatorNodes...)
			clock.StepTime(-10 * time.Hour)
			for _, node := range f.CoordinatorNodes {
				node.Start()
			}
			require.Greater(t, f.AllocateTimestamp(), last)
		}
	})
}

func TestConcurrentTimestampsAreUniqueAndInRealTimeOrder(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(fixture.ManualClock)
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Clock: clock.GetTime})
		var greatestReturned atomic.Uint64
		var returned sync.Map
		var group sync.WaitGroup
		for index := range 8 {
			c := f.NewClient()
			for range 4 {
				group.Go(func() {
					for range 50 {
						clock.StepTime(time.Duration(index-3) * 100 * time.Millisecond)
						lowerBound := greatestReturned.Load()
						timestamp, err := c.AllocateTimestamp(f.Ctx)
						if _, isRepeated := returned.LoadOrStore(timestamp, true); err != nil || isRepeated || uint64(timestamp) <= lowerBound {
							t.Errorf("timestamp %d: lower bound %d, repeated %t, error %v", timestamp, lowerBound, isRepeated, err)
							return
						}
						greatestReturned.CompareAndSwap(lowerBound, uint64(timestamp))
					}
				})
			}
		}
		group.Wait()
	})
}
