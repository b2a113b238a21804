package replication

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

func (f *fixture) countLeaders(nodeID uint64) (count int) {
	for _, shard := range f.getStatus().Shards {
		if shard.LeaderNodeId == nodeID {
			count++
		}
	}
	return count
}

func TestSlowStoreLosesItsLeaders(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		slow := f.StoreNodes[0]
		slowID := f.getStoreID(slow)
		f.transferLeader(leftRow, slow)
		f.waitUntil("the coordinator knows the leader", func() bool { return f.countLeaders(slowID) == 1 })
		// One shard is balanced wherever its leader is.
		f.enableBalancer()
		f.addFilter(func(m message) bool {
			if m.from == slow.Name && m.to == f.CoordinatorNodes[0].Name {
				_ = rpc.Sleep(f.ctx, 500*time.Millisecond)
			}
			return false
		})
		f.waitUntil("the slow store leads nothing", func() bool { return f.countLeaders(slowID) == 0 })
	})
}

func TestLoadSpreadsOverNewStores(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 6})
		f.enableBalancer()
		for range 4 {
			f.startTask(func(ctx context.Context) {
				for index := 0; ctx.Err() == nil; index++ {
					// Each read counts as about 1,000 rows.
					row := fmt.Sprintf("%03d", index*37%1000)
					request := newRead(row, 0)
					for range 1000 {
						request.GetRead().Keys = append(request.GetRead().Keys, request.GetRead().Keys[0])
					}
					_, _ = f.router.CallRow(ctx, encodeRow(row), request)
					_ = rpc.Sleep(ctx, 5*pollInterval)
				}
			})
		}
		f.waitUntil("every store holds a loaded shard", func() bool {
			isLoaded := map[uint64]bool{}
			for _, shard := range f.getStatus().Shards {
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
		f := startFixture(t, clustertest.Options{})
		f.transferLeader(leftRow, f.StoreNodes[0])
		require.NoError(t, f.callRow(leftRow, newRead(leftRow, 0)))
		// The stores refuse with their routing hints, as they do while they have no leader.
		refusalCount := f.countMessages(func(m message) bool { return m.from == "router" && m.request != nil })
		lookupCount := f.countMessages(func(m message) bool { return m.from == "router" && m.to == f.CoordinatorNodes[0].Name })
		startTime := time.Now()
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		_, _ = f.router.Call(ctx, encodeRow(leftRow), func([]byte) *pb.Request {
			if refusalCount.Load() >= 15 {
				cancel()
			}
			return &pb.Request{Start: encodeRow(leftRow), End: []byte{0xff, 0}}
		})
		// From three seconds on, a route is repaired once a second.
		require.LessOrEqual(t, lookupCount.Load(), int64(time.Since(startTime).Seconds()))
	})
}
