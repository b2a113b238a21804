package rollback

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// oldCopyScenario has copies of the disks of all stores but the first, which leads.
type oldCopyScenario struct {
	*fixture.Fixture
	rolledBack []*clustertest.Node
	disks      []*vfs.MemFS
}

// startOldCopyScenario commits a value to fixture.RightRow after the copies were made.
func startOldCopyScenario(t *testing.T, dialOptions ...grpc.DialOption) *oldCopyScenario {
	f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes}, dialOptions...)
	f.WaitForVoters(f.StoreNodes...)
	f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
	s := &oldCopyScenario{f, f.StoreNodes[1:], []*vfs.MemFS{f.CopyCurrentDisk(f.StoreNodes[1]), f.CopyCurrentDisk(f.StoreNodes[2])}}
	f.SetCell(fixture.RightRow, "committed")
	// The log is truncated, so the copies need snapshots.
	for range 20 {
		f.SetCell(fixture.LeftRow, string(make([]byte, 2<<10)))
		f.AdvanceTime(100 * time.Millisecond)
	}
	return s
}

// requireRecovery restarts the stores on their copies, and calls endFault while they are stopped.
func (s *oldCopyScenario) requireRecovery(endFault func()) {
	fixture.StopNodes(s.rolledBack)
	s.AdvanceTime(fixture.ElectionDuration)
	endFault()
	// Both get the evidence of their lost writes, which otherwise only the registered holders of a commit have.
	for index, store := range s.rolledBack {
		file, err := s.disks[index].Create(fixture.LostWritesPath, vfs.WriteCategoryUnspecified)
		require.NoError(s.T, err)
		_, err = file.Write([]byte(`{"path":"/data/log"}`))
		require.NoError(s.T, errors.Join(err, file.Close()))
		fixture.RestartWithDisk(store, s.disks[index])
	}
	s.ConnectClients()
	require.NoError(s.T, s.ReadWithTimeout(fixture.RightRow, time.Minute))
	require.Equal(s.T, "committed", s.GetCell(fixture.RightRow))
	s.Workload.VerifyReplicas()
}

// Failure: a stale replica is dropped only after a commit in the gap of the shard map, whose quorum needs its replacement.
func TestTwoCopiesCatchUpAfterUnreportedSplit(t *testing.T) {
	for _, isReported := range []bool{true, false} {
		t.Run(fmt.Sprint("isReported=", isReported), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				s := startOldCopyScenario(t)
				// Without a leader, the right shard is not reported.
				removeFilter := s.AddFilter(func(m fixture.Message) bool { return !isReported && m.IsInGroup(fixture.FirstShardID+1) })
				require.NoError(t, s.CallRow(fixture.BoundaryRow, fixture.NewSplit(fixture.BoundaryRow)))
				s.AdvanceTime(3 * time.Second)
				s.requireRecovery(removeFilter)
			})
		})
	}
}

// Failure: no peer has a replica of the listed shard that was merged away, and its rows commit only in the merged shard.
func TestTwoCopiesCatchUpAfterUnreportedMerge(t *testing.T) {
	for _, isReported := range []bool{true, false} {
		t.Run(fmt.Sprint("isReported=", isReported), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				var omitsReports atomic.Bool
				s := startOldCopyScenario(t, omitShardReports(func(*pb.ShardReport) bool { return omitsReports.Load() }))
				s.SplitShard(fixture.BoundaryRow)
				s.SplitShard(fixture.RightRow + "z")
				s.WaitForVoters(s.StoreNodes...)
				s.TransferLeader(fixture.LeftRow, s.StoreNodes[0])
				s.TransferLeader(fixture.RightRow, s.StoreNodes[0])
				s.AdvanceTime(3 * time.Second)
				omitsReports.Store(!isReported)
				s.MergeShards(fixture.LeftRow, fixture.RightRow)
				s.AdvanceTime(3 * time.Second)
				s.requireRecovery(func() { omitsReports.Store(false) })
			})
		})
	}
}
