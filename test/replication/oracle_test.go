package replication

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// manualClock changes only when a test steps it.
type manualClock struct{ offset atomic.Int64 }

func (c *manualClock) getTime() time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(c.offset.Load()))
}

func (c *manualClock) stepTime(step time.Duration) { c.offset.Add(int64(step)) }

// Failure: a paused or partitioned oracle allocates from its old window, below
// the timestamps that its successor has returned.
func TestDeposedOracleAllocatesNoTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		// With a constant clock the old window never runs out.
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Clock: new(manualClock).getTime})
		before := f.allocateTimestamp()
		deposed, reconnect := f.deposeLeader(coordinatorGroupID, f.CoordinatorNodes)
		require.Greater(t, f.allocateTimestamp(), before)

		stream, err := pb.NewCoordinatorClient(f.dialNode(deposed)).AllocateTimestamps(f.ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.TimestampRequest{Count: 1}))
		f.waitForHeartbeats(coordinatorGroupID, deposed)
		reconnect()
		_, err = stream.Recv()
		require.ErrorContains(t, err, "not the leader")
	})
}

// Failure: a re-elected oracle resumes its old window, or a new one starts from
// its clock. With three coordinators, one of four terms has a repeated leader.
func TestEachOracleTermStartsAboveAllEarlierTimestamps(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(manualClock)
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Clock: clock.getTime})
		for range 3 {
			last := f.allocateTimestamp()
			clock.stepTime(-time.Hour)
			_, reconnect := f.deposeLeader(coordinatorGroupID, f.CoordinatorNodes)
			reconnect()
			require.Greater(t, f.allocateTimestamp(), last)
		}
	})
}

func TestTimestampsIncreaseAcrossPowerLossAndClockStep(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(manualClock)
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Clock: clock.getTime, LogRetentionBytes: 1 << 10})
		random := rand.New(rand.NewPCG(1, 0))
		for range 3 {
			// Each step commits a ceiling, and together they truncate the log.
			var last uint64
			for range 30 {
				clock.stepTime(time.Hour)
				last = f.allocateTimestamp()
			}
			f.cutPower(random, f.CoordinatorNodes...)
			clock.stepTime(-10 * time.Hour)
			for _, node := range f.CoordinatorNodes {
				node.Start()
			}
			require.Greater(t, f.allocateTimestamp(), last)
		}
	})
}

func TestConcurrentTimestampsAreUniqueAndInRealTimeOrder(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clock := new(manualClock)
		f := startFixture(t, clustertest.Options{StoreCount: 1, Clock: clock.getTime})
		var greatestReturned atomic.Uint64
		var returned sync.Map
		var group sync.WaitGroup
		for index := range 8 {
			c := f.NewClient()
			for range 4 {
				group.Go(func() {
					for range 50 {
						clock.stepTime(time.Duration(index-3) * 100 * time.Millisecond)
						lowerBound := greatestReturned.Load()
						timestamp, err := c.AllocateTimestamp(f.ctx)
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

// Failure: a gateway takes an allocated timestamp for the tagged snapshot of another index.
func TestOracleAllocatesNoTaggedTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1, Clock: new(manualClock).getTime})
		for _, expectedTag := range []uint16{0, 7, 0xffff} {
			before := f.allocateTimestamp()
			snapshot, err := f.client.NewTaggedSnapshot(f.ctx, expectedTag)
			require.NoError(t, err)
			tag, isTagged := snapshot.Timestamp().GetTag()
			require.Equal(t, []any{expectedTag, true}, []any{tag, isTagged})
			after := f.allocateTimestamp()
			require.IsIncreasing(t, []uint64{before, uint64(snapshot.Timestamp()), after})
			_, isTagged = pb.GetTimestampTag(after)
			require.False(t, isTagged)
		}
	})
}
