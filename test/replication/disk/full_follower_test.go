package disk

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// requireCommitWithFullFollower has the first store propose an entry, and then fills the disk of the
// second. It calls injectFault before any follower has the entry. A later safe point must commit.
func requireCommitWithFullFollower(f *fixture.Fixture, injectFault func()) {
	f.SetCell(fixture.LeftRow, "before")
	f.Workload.VerifyReplicas()
	f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
	f.GetCell(fixture.LeftRow)
	hasLargeEntry := func(m fixture.Message) bool {
		return m.HasCommand(func(command *pb.Command) bool { return command.SizeVT() > 4<<10 })
	}
	resumeEntries, entryCount := f.AddFilter(hasLargeEntry), f.CountMessages(hasLargeEntry)
	writeContext, cancelWrite := context.WithTimeout(f.Ctx, 20*time.Second)
	defer cancelWrite()
	result := fixture.StartCall(func() error {
		return commitMutations(f, writeContext, func(transaction client.ReadWriter) {
			transaction.Set(newPlainKey(fixture.LeftRow), make([]byte, 512<<10))
		})
	})
	f.WaitUntil("the leader sends the entry", func() bool { return entryCount.Load() > 0 })
	full := f.StoreNodes[1]
	full.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 7 << 20, TotalBytes: 1 << 40})
	injectFault()
	time.Sleep(1100 * time.Millisecond)
	resumeEntries()
	writeErr := <-result

	ctx, cancel := context.WithTimeout(f.Ctx, 30*time.Second)
	defer cancel()
	_, err := f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: f.AllocateTimestamp()}}})
	require.NoError(f.T, err)
	if writeErr == nil {
		require.Len(f.T, f.GetCell(fixture.LeftRow), 512<<10)
	} else {
		require.Equal(f.T, "before", f.GetCell(fixture.LeftRow), "after the error %v", writeErr)
	}
}

// Failure: the follower drops the entry although it fits, so no later one commits, however small.
func TestShardCommitsIfOneFollowerIsFullAndTheOtherIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		requireCommitWithFullFollower(f, func() {
			f.EnableBalancer()
			f.StoreNodes[2].Stop()
		})
		f.StoreNodes[2].Start()
		f.SetCell(fixture.LeftRow, "after")
		f.Workload.VerifyReplicas()
	})
}

func TestShardCommitsIfOneOfFiveReplicasIsFullAndTwoAreDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 5, ReplicaCount: 5})
		requireCommitWithFullFollower(f, func() { fixture.StopNodes(f.StoreNodes[3:]) })
	})
}

// The restarted leader cannot tell whether the entry was committed with the stopped store.
func TestShardCommitsIfFullFollowerLacksEntryOfEarlierTerm(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		requireCommitWithFullFollower(f, func() {
			f.StoreNodes[2].Stop()
			// Virtual time advances only after the leader has written the entry to its log.
			time.Sleep(time.Millisecond)
			f.StoreNodes[0].Stop()
			f.StoreNodes[0].Start()
		})
	})
}

func TestEntryAdmittedBeforeBothFollowersFillCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, value := fixture.Start(t, clustertest.Options{}), string(make([]byte, 512<<10))
		f.EnableBalancer()
		require.NoError(t, f.CommitWhileFollowersFill(value, 7<<20))
		require.NoError(t, f.CallRow(fixture.LeftRow, &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: f.AllocateTimestamp()}}}))
		require.Equal(t, value, f.GetCell(fixture.LeftRow))
	})
}

// Failure: the follower deposes the leader, whose successor commits nothing and so serves no read.
func TestLeaderServesReadsWhileOneFollowerDropsEntryAndTheOtherIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow+"-other", "before")
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		// The third store neither appends the entry nor votes.
		f.StoreNodes[2].Stop()
		f.StoreNodes[1].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 2<<20 + 256<<10, TotalBytes: 1 << 40})
		time.Sleep(1100 * time.Millisecond)
		err := commitMutations(f, f.NewDeadline(20*time.Second), func(transaction client.ReadWriter) {
			transaction.Set(newPlainKey(fixture.LeftRow), []byte(fixture.NewIncompressibleValue(512<<10)))
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, f.ReadWithTimeout(fixture.LeftRow+"-other", 5*time.Second))
	})
}
