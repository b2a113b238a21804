package sharding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the lagging follower confirms the cached route, which suppresses its repair for longer than
// timing.LockTTL. The primary row gets no lock and no renewal, so the secondary's leader rolls it back.
func TestLaggingFollowerDoesNotDelayRepairOfRoute(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		duration, err := measureCommitOnStaleRoute(t, false)
		require.NoError(t, err)
		require.Less(t, duration, timing.DisconnectedLockTTL)
	})
}

func TestLaggingFollowerDoesNotDelayRouteAfterMembersStop(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		duration, err := measureCommitOnStaleRoute(t, true)
		knownbug.ExpectFailure(t, "lagging-follower-delays-route-after-members-stop", func(t require.TestingT) {
			require.NoError(t, err)
			require.Less(t, duration, timing.DisconnectedLockTTL)
		})
	})
}

// measureCommitOnStaleRoute commits with a client whose cached route has only one current member, which lags.
func measureCommitOnStaleRoute(t *testing.T, stopsFormerMembers bool) (time.Duration, error) {
	f := fixture.Start(t, clustertest.Options{})
	original := f.StoreNodes
	f.WaitForVoters(original...)
	f.SplitShard(fixture.BoundaryRow)
	added := []*clustertest.Node{f.AddStore(), f.AddStore()}
	// The first row is the primary. No announcement applies to its cached route after the next split.
	const splitRow, primaryRow = "1", fixture.LeftRow
	f.TransferLeader(primaryRow, original[0])
	f.TransferLeader(fixture.RightRow, original[0])
	f.AdvanceTime(time.Second)
	idleClient := f.NewClient()
	commitRows := func() error {
		transaction, err := idleClient.Begin(f.Ctx)
		require.NoError(t, err)
		for _, row := range []string{primaryRow, fixture.RightRow} {
			transaction.Set(client.Key{Table: fixture.TableName, Row: row, Column: fixture.PlainColumn}, []byte("value"))
		}
		_, err = transaction.Commit(f.Ctx)
		return err
	}
	require.NoError(t, commitRows())

	f.AddFilter(func(m fixture.Message) bool { return m.To == original[2].Name && (m.Raft != nil || m.Chunk != nil) })
	f.SplitShard(splitRow)
	for index, target := range added {
		f.MoveReplica(primaryRow, original[index], target)
		f.AdvanceTime(5 * time.Second)
	}
	if stopsFormerMembers {
		for index, target := range added {
			for _, row := range []string{"0", fixture.RightRow} {
				f.MoveReplica(row, original[index], target)
			}
			original[index].Stop()
			f.AdvanceTime(5 * time.Second)
		}
	}
	startTime := time.Now()
	err := commitRows()
	return time.Since(startTime), err
}
