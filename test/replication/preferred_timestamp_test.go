package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: a View that a lock has lowered reaches a deposed leader, whose stable timestamp
// may be below a snapshot that an earlier run of the gateway has returned.
func TestDeposedLeaderServesNoReadWithLaterPreferredTimestamp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		read := newRead(leftRow, f.allocateTimestamp())
		time.Sleep(time.Second)
		deposed, reconnect := f.deposeLeader(firstShardID, f.StoreNodes)
		deposedID := f.getStoreID(deposed)
		_, err := f.callStore(deposedID, read)
		require.NoError(t, err)

		read.GetRead().PreferredTimestamp = f.allocateTimestamp()
		result := startCall(func() error {
			_, err := f.callStore(deposedID, read)
			return err
		})
		f.waitForHeartbeats(firstShardID, deposed)
		reconnect()
		requireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}
