package sharding

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func countLeaders(f *fixture.Fixture, nodeID uint64) (count int) {
	for _, shard := range f.GetStatus().Shards {
		if shard.LeaderNodeId == nodeID {
			count++
		}
	}
	return count
}

func TestSlowStoreLosesItsLeaders(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		slow := f.StoreNodes[0]
		slowID := f.GetStoreID(slow)
		f.TransferLeader(fixture.LeftRow, slow)
		f.WaitUntil("the coordinator knows the leader", func() bool { return countLeaders(f, slowID) == 1 })
		// One shard is balanced wherever its leader is.
		f.EnableBalancer()
		f.AddFilter(func(m fixture.Message) bool {
			if m.From == slow.Name && m.To == f.CoordinatorNodes[0].Name {
				_ = rpc.Sleep(f.Ctx, 500*time.Millisecond)
			}
			return false
		})
		f.WaitUntil("the slow store leads nothing", func() bool { return countLeaders(f, slowID) == 0 })
	})
}

func TestLoadSpreadsOverNewStores(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 6})
		f.EnableBalancer()
		for range 4 {
			f.StartTask(func(ctx context.Context) {
				for index := 0; ctx.Err() == nil; index++ {
					// Each read counts as about 1,000 rows.
					row := fmt.Sprintf("%03d", index*37%1000)
					request := fixture.NewRead(row, 0)
					for range 1000 {
						request.GetRead().Keys = append(request.GetRead().Keys, request.GetRead().Keys[0])
					}
					_, _ = f.Router.CallRow(ctx, fixture.EncodeRow(row), request)
					_ = rpc.Sleep(ctx, 5*fixture.PollInterval)
				}
			})
		}
		f.WaitUntil("every store holds a loaded shard", func() bool {
			isLoaded := map[uint64]bool{}
			for _, shard := range f.GetStatus().Shards {
				for _, member := range shard.Report.Shard.Membership.Members {
					if shard.Report.Load > 1000 {
						isLoaded[member.NodeId] = true
					}
				}
			}
			return len(isLoaded) == len(f.StoreNodes)
		})
	})
}

// Failure: every client of a failed store asks the coordinator about each of its shards,
// again and again, although only a new leader can end the outage.
func TestElectionCausesNoShardLookup(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		require.NoError(t, f.CallRow(fixture.LeftRow, fixture.NewRead(fixture.LeftRow, 0)))
		// The stores refuse with their routing hints, as they do while they have no leader.
		refusalCount := f.CountMessages(func(m fixture.Message) bool { return m.From == "router" && m.Request != nil })
		lookupCount := f.CountMessages(func(m fixture.Message) bool { return m.From == "router" && m.To == f.CoordinatorNodes[0].Name })
		startTime := time.Now()
		ctx, cancel := context.WithCancel(f.Ctx)
		defer cancel()
		_, _ = f.Router.Call(ctx, fixture.EncodeRow(fixture.LeftRow), func([]byte) *pb.Request {
			if refusalCount.Load() >= 15 {
				cancel()
			}
			return &pb.Request{Start: fixture.EncodeRow(fixture.LeftRow), End: []byte{0xff, 0}}
		})
		// From three seconds on, a route is repaired once a second.
		require.LessOrEqual(t, lookupCount.Load(), int64(time.Since(startTime).Seconds()))
	})
}
