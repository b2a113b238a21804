package store

import (
	"cmp"
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

// serveConditionalWrite answers the call, possibly after it has returned.
func (l *leader) serveConditionalWrite(c call) {
	operation, err := l.newConditionalWrite(c, c.GetConditionalWrite())
	if err != nil {
		c.respond(nil, err)
		return
	}
	l.runOperation(c, operation, func(last concurrency.Step) {
		if last.Err == nil && last.Change.Write != nil {
			l.store.events.record(eventCommit, 1)
		}
		c.respond(&pb.Response{ConditionalWrite: operation.Response}, last.Err)
	})
}

// newConditionalWrite validates and admits a request.
func (l *leader) newConditionalWrite(c call, request *pb.ConditionalWriteRequest) (*concurrency.ConditionalWrite, error) {
	if _, err := l.admitCall(c); err != nil {
		return nil, err
	}
	span, err := mvcc.Batch(request.Rows).Validate(c.Start, c.End)
	if err != nil {
		return nil, pb.NewFailure(pb.Failure_INVALID, "conditional write: %v", err)
	}
	operation, err := concurrency.NewConditionalWrite(request, span)
	if err == nil {
		// No observer writes conditionally, so the reserve is for deletions.
		err = l.admitWrite(request.Rows, request.UsesDiskReserve, request.UsesDiskReserve)
	}
	if err == nil && request.IsBulk {
		err = l.admitBulkWrite(c, request.Rows, span.RowCount)
	}
	if err != nil {
		return nil, err
	}
	l.sampleWrites(&mvcc.Lock{Rows: request.Rows, RowSpan: span})
	return operation, nil
}

// allocationTimeout exceeds waitTimeout, since a retry would start another allocation, and on a
// delayed link none would end. The stream's keep-alives cover the wait.
const allocationTimeout = 6 * time.Second

// readAndAllocate carries out concurrency.ActionReadAndAllocate. The router sends the
// oracle one request for all concurrent writes.
func (l *leader) readAndAllocate(c call, step concurrency.Step) error {
	// A restore that closes the shard from now on waits for the write's lock.
	if err := checkNotRestoring(l.replica.state.Load()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(l.ctx, allocationTimeout+l.store.router.GetTimestampTimeoutExtension())
	defer cancel()
	allocated := make(chan error, 1)
	go func() {
		var err error
		if *step.Timestamp, err = l.store.router.AllocateTimestamp(ctx); err != nil {
			err = errPending
		}
		allocated <- err
	}()
	err := l.readEngine(step.Start, step.End, c.GetConditionalWrite().StartTimestamp, func(reader *mvcc.Reader) { step.Read(reader) })
	return cmp.Or(err, <-allocated)
}

// applyWrites applies the conditional writes of an entry. On the replica that proposed it,
// their changes are the last of proposed.
func (a *applier) applyWrites(commands []*pb.WriteCommand, proposed []*lockChange) {
	for index, command := range commands {
		refusal := checkNewLock(a.state, command.CommitTimestamp)
		if refusal == nil {
			notifications := a.writer.CommitWrite(command, a.state.ObservedColumns)
			a.state.MaxTimestamp = max(a.state.MaxTimestamp, command.CommitTimestamp)
			a.updateLeader(func(l *leader) { l.addCommitNotifications(notifications) })
		}
		if len(proposed) > 0 {
			change := proposed[len(proposed)-len(commands)+index]
			change.refusal = refusal
			a.updateLeader(func(l *leader) { l.concurrency.ApplyWrite(change.Write, refusal != nil, time.Now()) })
		}
	}
}

// addCommitNotifications is addNotifications for committed changes, which it counts.
func (l *leader) addCommitNotifications(notifications []mvcc.Notification) {
	l.addNotifications(notifications)
	for _, notification := range notifications {
		l.store.events.recordForObserver(pb.EventNotifiedChanges, notification.Observer, 1)
	}
}
