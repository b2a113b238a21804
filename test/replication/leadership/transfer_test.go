package leadership

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func isShardTransfer(m fixture.Message) bool {
	return m.HasType(raftpb.MsgTimeoutNow) && !m.IsInGroup(fixture.CoordinatorGroupID)
}

// startWrites keeps the log of row's shard busy, and adds each write that fails to failureCount.
func startWrites(f *fixture.Fixture, row string, failureCount *atomic.Int64) {
	f.StartTask(func(ctx context.Context) {
		for index := 0; rpc.Sleep(ctx, 300*time.Millisecond) == nil; index++ {
			row := fmt.Sprint(row, index)
			timestamp, err := f.Client.AllocateTimestamp(ctx)
			if err == nil {
				_, err = f.Router.CallRow(ctx, fixture.EncodeRow(row), fixture.NewPrewrite(row, row, uint64(timestamp)))
			}
			if err != nil {
				failureCount.Add(1)
			}
		}
	})
}

// Failure: each transfer leaves its shard without a leader for seconds, another replica than its
// target wins, and the balancer plans it again.
func TestLeadersSettleWhileAllStoreDisksAreSlow(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		faults := f.AttachDiskFaults(f.StoreNodes)
		var failureCount atomic.Int64
		for _, row := range []string{"b", "c", "d", "e", "f", "g", "h", "i"} {
			require.NoError(t, f.CallRow(row, &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{IsPinned: true}}}))
			f.TransferLeader(row, f.StoreNodes[0])
			startWrites(f, row, &failureCount)
		}
		for _, fault := range faults {
			fault.DelayOperations(fixture.IsLogSync, 1200*time.Millisecond)
			defer fault.RemoveInjector()
		}
		earlyTransferCount := f.CountMessages(isShardTransfer)
		f.EnableBalancer()
		f.WaitUntil("the balancer transfers a leader", func() bool { return earlyTransferCount.Load() > 0 })
		f.AdvanceTime(time.Minute)

		failureCount.Store(0)
		lateTransferCount := f.CountMessages(isShardTransfer)
		f.AdvanceTime(time.Minute)
		require.Zero(t, lateTransferCount.Load())
		require.Zero(t, failureCount.Load())
	})
}

// Failure: the target has every entry in its log, so Raft elects it, and the shard waits for its applies.
func TestTransferSkipsReplicaThatHasNotAppliedItsLog(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{MemoryBytes: 1 << 20})
		lagging := f.StoreNodes[1]
		fault := f.AttachDiskFaults(f.StoreNodes[1:2])[lagging]
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		// The applies wait for flushes, each of which is too short to count as a stall.
		fault.DelayOperations(fixture.IsRunSync, 400*time.Millisecond)
		defer fault.RemoveInjector()
		for index := range 64 {
			f.SetCell(fmt.Sprint("a", index), fixture.NewIncompressibleValue(64<<10))
		}
		transferCount := f.CountMessages(isShardTransfer)
		err := f.CallRow(fixture.LeftRow, &pb.Request{Body: &pb.Request_TransferLeader{TransferLeader: &pb.TransferLeaderRequest{ToNodeId: f.GetStoreID(lagging)}}})
		require.Zero(t, transferCount.Load())
		require.ErrorContains(t, err, "no caught-up voter")
		f.TransferLeader(fixture.LeftRow, lagging)
	})
}

// Failure: the wait for the registry counts as a stall, although each successor would wait as long.
func TestSlowCommitRegistryMovesNoShardLeader(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		fault := f.AttachDiskFaults(f.CoordinatorNodes)[f.CoordinatorNodes[0]]
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		timestamp := f.AllocateTimestamp()
		fault.DelayOperations(fixture.IsLogSync, timing.StallTimeout+2*timing.HealthCheckInterval)
		defer fault.RemoveInjector()
		electionCount := f.CountMessages(func(m fixture.Message) bool {
			return m.IsInGroup(fixture.FirstShardID) && m.HasType(raftpb.MsgTimeoutNow, raftpb.MsgVote)
		})
		for _, row := range []string{"a", "b", "c", "d"} {
			startTime := time.Now()
			require.NoError(t, f.CallRow(row, fixture.NewPrewrite(row, row, timestamp)))
			require.Greater(t, time.Since(startTime), timing.StallTimeout)
			require.False(t, isStoreSlow(f, f.StoreNodes[0]))
			timestamp = f.AllocateTimestamp()
		}
		require.Zero(t, electionCount.Load())
	})
}

// Failure: the target's election times out while the votes wait for the voters' fsyncs.
func TestTransferTakesOneTermWhileAllStoreDisksAreSlow(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		faults := f.AttachDiskFaults(f.StoreNodes)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		getTerm := func(leader *clustertest.Node) uint64 {
			f.WaitUntil(leader.Name+" reports its leadership", func() bool { return f.GetStatus().Shards[0].LeaderNodeId == f.GetStoreID(leader) })
			return f.GetStatus().Shards[0].Report.Term
		}
		firstTerm := getTerm(f.StoreNodes[0])
		for _, fault := range faults {
			fault.DelayOperations(fixture.IsLogSync, 2*timing.ElectionTimeout)
			defer fault.RemoveInjector()
		}
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[1])
		require.Equal(t, firstTerm+1, getTerm(f.StoreNodes[1]))
	})
}
