package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// newRecordingRestorer returns a client that appends its restore steps to steps, and calls onStep before it sends each.
func (f *fixture) newRecordingRestorer(steps *[]*pb.RestoreState, onStep func()) *client.Client {
	return f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
		if step := request.GetRestore(); step != nil {
			*steps = append(*steps, step.CloneVT())
			onStep()
		}
		return nil
	}))
}

// deliverAgain ignores the responses, as the sender of a late request does.
func (f *fixture) deliverAgain(steps ...*pb.RestoreState) {
	for _, step := range steps {
		_ = f.router.CallSpan(f.ctx, nil, rowcodec.MaxRow, &pb.Request{Body: &pb.Request_Restore{Restore: step}}, nil)
	}
}

func TestLateStepsDoNotCloseARestoredShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var steps []*pb.RestoreState
		restorer := f.newRecordingRestorer(&steps, func() {})
		require.NoError(t, admin.New(restorer).BeginRestore(f.ctx, restoreOptions))
		require.NoError(t, f.importCounters("t:a"))
		require.NoError(t, admin.New(restorer).FinishRestore(f.ctx, restoreOptions.BackupID, nil))
		f.addToCounter("t:a", 1)
		for _, step := range steps {
			f.deliverAgain(step)
			require.NoError(t, f.importCounters("t:a"))
			require.EqualValues(t, 8, f.getSum("t:a"), step.Phase)
		}
		require.ErrorContains(t, admin.New(restorer).BeginRestore(f.ctx, restoreOptions), "has already completed")
	})
}

func TestLateStepsOfARefusedRestoreHaveNoEffect(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var steps, laterSteps []*pb.RestoreState
		restorer := f.newRecordingRestorer(&steps, func() {
			if len(steps) == 1 {
				f.addToCounter("t:a", 1)
			}
		})
		require.ErrorIs(t, admin.New(restorer).BeginRestore(f.ctx, restoreOptions), admin.ErrRestoreRefused)
		closing, abort := steps[0], steps[len(steps)-1]
		f.restartStores()
		f.deliverAgain(closing)
		require.EqualValues(t, 1, f.getSum("t:a"))

		// The abort arrives between the steps CLOSED and IMPORTING of the next attempt.
		f.addToCounter("t:a", -1)
		restorer = f.newRecordingRestorer(&laterSteps, func() { f.deliverAgain(abort) })
		require.NoError(t, admin.New(restorer).BeginRestore(f.ctx, restoreOptions))
		f.requireClosed("t:a")
	})
}

func TestConcurrentBeginsLeaveARestoreThatCanFinish(t *testing.T) {
	for _, rows := range [][]string{{"t:a", "t:z"}, {"t:z", "t:a"}} {
		t.Run(rows[0], func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.splitAt("t:m")
				sendStep := func(row string, phase pb.RestoreState_Phase) {
					f.callRow(row, &pb.Request{Body: &pb.Request_Restore{Restore: &pb.RestoreState{Phase: phase, BackupId: restoreOptions.BackupID, Timestamp: f.allocateTimestamp()}}})
				}
				for _, phase := range []pb.RestoreState_Phase{pb.RestoreState_CLOSED, pb.RestoreState_IMPORTING} {
					sendStep(rows[0], phase)
					sendStep(rows[1], phase)
				}
				importTimestamp := f.callRow(rows[1], &pb.Request{Body: &pb.Request_Occupancy{Occupancy: &pb.OccupancyRequest{}}}).Occupancy.Restore.Timestamp
				require.NoError(t, admin.New(f.client).FinishRestore(f.ctx, restoreOptions.BackupID, nil))
				require.EqualValues(t, importTimestamp, f.client.GetHistoryStart())
			})
		})
	}
}
