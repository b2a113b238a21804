package shipping

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// The follower keeps its replica, which may be the only second copy, and so cannot receive the snapshot.
func TestShardOnlyReadsIfFollowerHasSpaceForOneCopyWhileOtherIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
		stopped, full := f.StoreNodes[1], f.StoreNodes[2]
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.StopWithOutdatedFiles(full)
		stopped.Stop()
		f.StartWithSpaceForOneCopy(full)
		// A full disk makes admission reject a transaction, but not this command.
		request := &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: f.AllocateTimestamp()}}}
		_, errorWhileFull := f.Router.CallRow(f.NewDeadline(30*time.Second), fixture.EncodeRow(fixture.LeftRow), request)
		require.ErrorIs(t, errorWhileFull, context.DeadlineExceeded)
		f.RequireLastMissedRow()
		fixture.AddDiskSpace(full)
		f.Workload.CommitTransactions(1)
	})
}
