package store

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

// isOperation reports whether newOperation accepts request.
func isOperation(request *pb.Request) bool {
	switch request.Body.(type) {
	case *pb.Request_Prewrite, *pb.Request_Decide, *pb.Request_Resolve:
		return true
	default:
		return false
	}
}

func (l *leader) newOperation(c call) (concurrency.Operation, error) {
	if _, err := l.admitCall(c); err != nil {
		return nil, err
	}
	switch body := c.Body.(type) {
	case *pb.Request_Prewrite:
		return l.newPrewrite(c, body.Prewrite)
	case *pb.Request_Decide:
		return concurrency.NewDecide(c.Start, body.Decide), nil
	default:
		return concurrency.NewResolve(c.Start, c.End, c.GetResolve()), nil
	}
}

// serveOperation answers a request that changes locks, possibly after it has returned.
func (l *leader) serveOperation(c call) {
	operation, err := l.newOperation(c)
	if err != nil {
		c.respond(nil, err)
		return
	}
	l.runOperation(c, operation, func(last concurrency.Step) {
		l.recordOperationEvent(c.Request, last)
		c.respond(&pb.Response{Decide: last.Outcome}, last.Err)
	})
}

func (l *leader) recordOperationEvent(request *pb.Request, last concurrency.Step) {
	code, _ := routing.GetFailureCode(last.Err)
	switch action := request.GetDecide().GetAction(); {
	case code == pb.Failure_CONFLICT:
		l.store.events.record(eventConflict, 1)
	case last.Err != nil || !last.Change.Release.GetIsDecision():
	case last.Outcome.Outcome == pb.DecideResponse_COMMITTED:
		l.store.events.record(eventCommit, 1)
	case action == pb.DecideRequest_CHECK || action == pb.DecideRequest_CHECK_OVERDUE:
		l.store.events.record(eventRollBack, 1)
	}
}

// runOperation carries out the steps of operation. onDone, which must not block, gets the
// last one, with any error in its Err. An inline call moves to a goroutine of its own at
// its first step that can block.
func (l *leader) runOperation(c call, operation concurrency.Operation, onDone func(last concurrency.Step)) {
	for {
		inputs := concurrency.Inputs{Now: time.Now(), SafePoint: l.replica.state.Load().SafePoint, LastTimestamp: l.store.router.GetLastTimestamp()}
		l.mutex.Lock()
		step := operation.Advance(l.concurrency, inputs)
		l.mutex.Unlock()
		switch {
		case step.Action == concurrency.ActionReply:
			onDone(step)
		case step.Action == concurrency.ActionPropose:
			l.submitChange(c, &lockChange{Change: step.Change, onDone: func(err error) {
				step.Err = err
				onDone(step)
			}})
		case step.Action == concurrency.ActionConfirm:
			step.Err = l.confirm()
			onDone(step)
		case c.isInline:
			l.continueInBackground(c, operation, step, onDone)
		case l.runStep(c, operation, step, onDone):
			continue
		}
		return
	}
}

func (l *leader) continueInBackground(c call, operation concurrency.Operation, step concurrency.Step, onDone func(concurrency.Step)) {
	c.isInline = false
	c.tasks.Go(func() {
		if l.runStep(c, operation, step, onDone) {
			l.runOperation(c, operation, onDone)
		}
	})
}

// runStep carries out a step that can block. If that fails, it ends the operation.
func (l *leader) runStep(c call, operation concurrency.Operation, step concurrency.Step, onDone func(concurrency.Step)) (mayAdvance bool) {
	switch step.Action {
	case concurrency.ActionWait:
		step.Err = l.await(c, step.Signal)
	case concurrency.ActionRead:
		step.Err = l.readEngine(step.Start, step.End, 0, func(reader *mvcc.Reader) { step.Read(reader) })
	case concurrency.ActionReadAndAllocate:
		step.Err = l.readAndAllocate(c, step)
	case concurrency.ActionCheckHolder:
		ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
		defer cancel()
		l.resolveLock(ctx, step.Holder)
	}
	if step.Err == nil {
		return true
	}
	l.mutex.Lock()
	operation.Abort(l.concurrency)
	l.mutex.Unlock()
	onDone(step)
	return false
}
