package rollback

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the new timeline starts below the transaction's start timestamp, so the store commits one of its two rows.
func TestCommitIsAtomicIfCopyOfCoordinatorPrecedesThatOfStore(t *testing.T) {
	t.Parallel()
	isSecondaryPrewrite := func(m fixture.Message) bool {
		return m.Request.GetPrewrite() != nil && bytes.Equal(m.Request.Start, fixture.EncodeRow(fixture.RightRow))
	}
	isCommit := func(m fixture.Message) bool { return m.Request.GetDecide().GetAction() == pb.DecideRequest_COMMIT }
	isResolve := func(m fixture.Message) bool { return m.Request.GetResolve() != nil }
	for name, testCase := range map[string]struct {
		followsCopy, followsReboot func(fixture.Message) bool
		// startsTimeline reboots the coordinator between the two copies.
		startsTimeline bool
	}{
		"lost secondary lock":              {isSecondaryPrewrite, isCommit, false},
		"lost decision":                    {isCommit, isResolve, false},
		"lost secondary lock and timeline": {isSecondaryPrewrite, isCommit, true},
		"lost decision and timeline":       {isCommit, isResolve, true},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1})
				store, coordinator := f.StoreNodes[0], f.CoordinatorNodes[0]
				f.SplitShard(fixture.BoundaryRow)
				coordinatorDisk := copyCoordinatorAfterBarriers(f)
				if testCase.startsTimeline {
					fixture.RestartWithDisk(coordinator, coordinator.CopyDisk())
				}
				f.AdvanceTime(2 * time.Second)

				removeCopyFilter, removeRebootFilter := f.AddFilter(testCase.followsCopy), f.AddFilter(testCase.followsReboot)
				transaction, err := f.Client.Begin(f.Ctx)
				require.NoError(t, err)
				for _, row := range []string{fixture.LeftRow, fixture.RightRow} {
					transaction.Set(client.Key{Table: fixture.TableName, Row: row, Column: fixture.PlainColumn}, []byte("written"))
				}
				f.StartTask(func(ctx context.Context) { _, _ = transaction.Commit(ctx) })
				f.AdvanceTime(100 * time.Millisecond)
				storeDisk := store.CopyDisk()
				removeCopyFilter()
				f.WaitForMessages("the client has reached its next step", 1, testCase.followsReboot)
				store.Stop()
				fixture.RestartWithDisk(coordinator, coordinatorDisk)
				fixture.RestartWithDisk(store, storeDisk)
				removeRebootFilter()
				if testCase.startsTimeline {
					// The lost timeline allocated nothing before the store had written its limit and position.
					require.ErrorContains(t, f.WaitForExit(coordinator), "which the coordinators have forgotten; stop the cluster")
					return
				}
				f.AdvanceTime(fixture.ElectionDuration)
				values := []string{f.GetCell(fixture.LeftRow), f.GetCell(fixture.RightRow)}
				require.Equal(t, []string{"", ""}, values)
			})
		})
	}
}
