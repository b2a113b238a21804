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
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// commitSafePointAfterRefusedEntry has the first store propose an entry that does not fit on the disk of
// the second. It calls injectFault before any follower has the entry, and then tries to commit a safe point.
func commitSafePointAfterRefusedEntry(f *fixture.Fixture, injectFault func()) (errorWhileFull error) {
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
	require.Error(f.T, <-result)

	commitSafePoint := func() error {
		ctx, cancel := context.WithTimeout(f.Ctx, 30*time.Second)
		defer cancel()
		_, err := f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: f.AllocateTimestamp()}}})
		return err
	}
	errorWhileFull = commitSafePoint()
	full.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
	f.RetryUntilSuccess("commit a safe point once the follower has space", commitSafePoint)
	return errorWhileFull
}

// Failure: the healthy follower has the entry, and so does not vote for the shorter log of the full one.
func TestEntryIsWithdrawnIfOneOfFiveReplicasIsFullAndTwoAreDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 5, ReplicaCount: 5})
		errorWhileFull := commitSafePointAfterRefusedEntry(f, func() {
			f.StoreNodes[3].Stop()
			f.StoreNodes[4].Stop()
		})
		knownbug.ExpectFailure(t, "full-follower-stalls-shard-while-other-is-down", func(t require.TestingT) {
			require.NoError(t, errorWhileFull)
		})
	})
}

// Failure: the restarted leader cannot tell whether the entry was committed with the stopped store, and so keeps it.
func TestShardCommitsIfFullFollowerLacksEntryOfEarlierTerm(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		errorWhileFull := commitSafePointAfterRefusedEntry(f, func() {
			f.StoreNodes[2].Stop()
			// Virtual time advances only after the leader has written the entry to its log.
			time.Sleep(time.Millisecond)
			f.StoreNodes[0].Stop()
			f.StoreNodes[0].Start()
		})
		knownbug.ExpectFailure(t, "full-follower-stalls-shard-while-other-is-down", func(t require.TestingT) {
			require.NoError(t, errorWhileFull)
		})
	})
}
