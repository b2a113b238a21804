package replication

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestSafePointAdvancesAlthoughEachTermIsShorterThanRetention(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const retention, termDuration = 30 * time.Second, 20 * time.Second
		f := startFixture(t, clustertest.Options{StoreCount: 1, Retention: retention})
		f.enableBalancer()
		first := f.allocateTimestamp()
		for range 3 {
			time.Sleep(termDuration)
			f.CoordinatorNodes[0].Stop()
			f.CoordinatorNodes[0].Start()
		}
		time.Sleep(termDuration)
		safePoint := f.getStatus().SafePoint
		require.Greater(t, safePoint, first)
		require.GreaterOrEqual(t, time.Since(client.Timestamp(safePoint).Time()), retention)
	})
}

func TestNewLeaderRefusesPinOfCollectedSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1, Retention: 2 * time.Second})
		f.enableBalancer()
		snapshot, err := f.client.NewSnapshot(f.ctx)
		require.NoError(t, err)
		f.waitUntil("the snapshot is collected", func() bool { return f.getStatus().SafePoint > uint64(snapshot.Timestamp()) })
		// No heartbeat tells the new leader of the safe point.
		f.StoreNodes[0].Stop()
		f.CoordinatorNodes[0].Stop()
		f.CoordinatorNodes[0].Start()
		_, err = snapshot.Pin(f.ctx)
		require.ErrorIs(t, err, client.ErrSnapshotTooOld)
	})
}

// The coordinators of an earlier release stored no fence.
func TestPinBelowSafePointOfShardIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		snapshot, err := f.client.NewSnapshot(f.ctx)
		require.NoError(t, err)
		safePoint := f.allocateTimestamp()
		require.NoError(t, f.callRow(leftRow, &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: safePoint, SafePoint: safePoint}}}))
		time.Sleep(5 * time.Second)
		_, err = snapshot.Pin(f.ctx)
		require.ErrorIs(t, err, client.ErrSnapshotTooOld)
	})
}

// commitWhileFollowersFill leaves availableBytes on the disks of both followers, after the
// leader has admitted the write of value, which must exceed 4 KiB.
func (f *fixture) commitWhileFollowersFill(value string, availableBytes uint64) error {
	leader := f.StoreNodes[0]
	f.workload.verifyReplicas()
	f.transferLeader(leftRow, leader)
	f.getCell(leftRow)
	hasLargeEntry := func(m message) bool {
		return m.hasCommand(func(command *pb.Command) bool { return command.SizeVT() > 4<<10 })
	}
	resumeEntries := f.addFilter(hasLargeEntry)
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	defer cancel()
	result := startCall(func() error {
		transaction, err := f.client.Begin(ctx)
		if err == nil {
			transaction.Set(client.Key{Table: tableName, Row: leftRow, Column: plainColumn}, []byte(value))
			_, err = transaction.Commit(ctx)
		}
		return err
	})
	f.waitForMessages("the leader sends the entry", 1, hasLargeEntry)
	for _, follower := range f.StoreNodes[1:] {
		follower.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: 1 << 40})
	}
	time.Sleep(1100 * time.Millisecond)
	resumeEntries()
	return <-result
}

func TestFullFollowersCommitEntryThatQuorumNeeds(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, value := startFixture(t, clustertest.Options{}), string(make([]byte, 8<<10))
		require.NoError(t, f.commitWhileFollowersFill(value, 12<<20))
		require.Equal(t, value, f.getCell(leftRow))
	})
}

// The simulated disk gains no space from the deletion of its ballast. That stands for earlier
// admitted entries that have taken this space.
func TestFullFollowersCommitAdmittedEntriesBeyondHalfTheBallast(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		require.NoError(t, startFixture(t, clustertest.Options{}).commitWhileFollowersFill(string(make([]byte, 8<<10)), 7<<20))
	})
}

// Failure: the entry stays uncommitted, and so does every later one, such as the safe point of a backup.
func TestEntryThatNoQuorumCanStoreIsWithdrawn(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.enableBalancer()
		f.setCell(leftRow, "before")
		require.ErrorIs(t, f.commitWhileFollowersFill(string(make([]byte, 512<<10)), 7<<20), client.ErrDiskFull)
		require.NoError(t, f.callRow(leftRow, &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: f.allocateTimestamp()}}}))
		require.Equal(t, "before", f.getCell(leftRow))
	})
}
