package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// resultRecorder is a leader.Stream that records the result of each call.
type resultRecorder chan error

func (r resultRecorder) Respond(_ leader.Call, _ *pb.Response, err error) { r <- err }
func (r resultRecorder) StartTask(task func())                            { go task() }

// newLeaderWithLongQueue returns a leader whose queue has about three times its memory limit. It is
// stopped, so a write that passes admission fails with pb.ErrWrongStore.
func (f *fixture) newLeaderWithLongQueue(throttlesWrites bool) *leader.Leader {
	column := &pb.ObservedColumn{Observer: "observer", TablePrefix: rowcodec.AppendRowKey(nil, "t", ""), Column: []byte(testColumn), ThrottlesWrites: throttlesWrites}
	f.applyCommand("a", &pb.Command{Effect: &pb.Command_Observe{Observe: column}})
	l := f.newLeader(f.getReplica("a"))
	l.Stop()
	queues := l.LockIndexes().Notifications
	defer l.UnlockIndexes()
	queues.SetMemoryLimit(0)
	for index := range 750 {
		queues.Add([]mvcc.Notification{{Observer: column.Observer, Row: fmt.Appendf(nil, "%04096d", index), Timestamp: 1}}, time.Now())
	}
	return l
}

func (f *fixture) sendPrewrite(l *leader.Leader, column string, drainedObservers ...string) error {
	row := rowcodec.AppendRowKey(nil, "t", "row")
	rows := rowcodec.Batch{}.Append(nil, row, rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(column)}))
	prewrite := &pb.PrewriteRequest{StartTimestamp: 1, PrimaryRow: row, Rows: rows, DrainedObservers: drainedObservers}
	request := &pb.Request{Start: row, End: rowcodec.GetSuccessor(row), Body: &pb.Request_Prewrite{Prewrite: prewrite}}
	results := make(resultRecorder, 1)
	l.ServeWrite(leader.Call{Request: request, Context: f.ctx, Stream: results, Deadline: time.Now().Add(testTimeout)})
	return <-results
}

func TestWritesWaitForSpillOfQueueAboveItsMemoryLimit(t *testing.T) {
	f := startFixture(t)
	l := f.newLeaderWithLongQueue(false)
	require.ErrorIs(t, f.sendPrewrite(l, testColumn), pb.ErrWrongStore, "no spill is in progress")
	spillDone := make(chan struct{})
	defer close(spillDone)
	l.StartJob(leader.JobSpill, func() { <-spillDone })
	require.ErrorIs(t, f.sendPrewrite(l, testColumn), pb.ErrPending)
	require.ErrorIs(t, f.sendPrewrite(l, "unobserved"), pb.ErrWrongStore)
}

func TestThrottlingQueueIsSpilledOnceItsOwnWritesExceedItsMemoryLimit(t *testing.T) {
	f := startFixture(t)
	l := f.newLeaderWithLongQueue(true)
	countSpilledRows := func() (rowCount int) {
		defer l.UnlockIndexes()
		for _, step := range l.LockIndexes().Notifications.PlanSpills() {
			rowCount += len(step.Rows)
		}
		return rowCount
	}
	require.ErrorContains(t, f.sendPrewrite(l, testColumn), "backlog")
	require.Zero(t, countSpilledRows())
	require.ErrorIs(t, f.sendPrewrite(l, testColumn, "observer"), pb.ErrWrongStore)
	require.InDelta(t, 500, countSpilledRows(), 10)
}

// Writers that kept the queue above its reload threshold would starve the spilled rows.
func TestThrottlingQueueWithSpilledRowsIsFull(t *testing.T) {
	column := &pb.ObservedColumn{Observer: "observer", ThrottlesWrites: true}
	spills := &pb.SpillState{ByObserver: map[string]*pb.Spill{column.Observer: {CurrentPass: &pb.SpillSpan{}}}}
	queues := notification.NewQueues(&pb.ShardState{ObservedColumns: []*pb.ObservedColumn{column}, Spills: spills}, 80, func(string) func() { return func() {} })
	queues.Add([]mvcc.Notification{{Observer: column.Observer, Row: []byte("row"), Timestamp: 1}}, time.Now())
	require.True(t, queues.IsFull(column.Observer))
	steps := queues.PlanSpills()
	require.Len(t, steps, 1)
	require.Positive(t, steps[0].ReloadRowCount)
}
