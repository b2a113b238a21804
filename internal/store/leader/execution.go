package leader

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
)

// execution carries out the steps of one operation, and responds to its call.
type execution struct {
	Call
	leader    *Leader
	operation concurrency.Operation
	// change and outcome are those of the last step.
	change  commit.Change
	outcome *pb.DecideResponse
	// done, unless it is nil, is closed in place of a response. Call is then the zero value.
	done chan struct{}
}

// runOperation moves an inline call to a goroutine of its own at its first step that can block.
func (e *execution) runOperation() {
	for l := e.leader; ; {
		inputs := concurrency.Inputs{Now: time.Now(), SafePoint: l.Replica.GetState().SafePoint, LastTimestamp: l.set.Router.GetLastTimestamp()}
		l.mutex.Lock()
		step := e.operation.Advance(l.indexes.Locks, inputs)
		l.mutex.Unlock()
		switch e.outcome = step.Outcome; {
		case step.Action == concurrency.ActionReply:
			e.finishOperation(step.Err)
		case step.Action == concurrency.ActionPropose:
			e.change = commit.Change{Change: step.Change, OnDone: e.finishOperation}
			l.set.Pipeline.Submit(&l.target, &e.change, e.getPriority(step.Change))
		case step.Action == concurrency.ActionConfirm:
			e.finishOperation(l.ConfirmLeadership())
		case e.IsInline:
			e.continueInBackground(step)
		case e.runStep(step):
			continue
		}
		return
	}
}

func (e *execution) continueInBackground(step concurrency.Step) {
	e.IsInline = false
	e.Stream.StartTask(func() {
		if e.runStep(step) {
			e.runOperation()
		}
	})
}

// runStep executes a step that can block. If that fails, it ends the operation.
func (e *execution) runStep(step concurrency.Step) (mayAdvance bool) {
	var err error
	l := e.leader
	switch step.Action {
	case concurrency.ActionWait:
		err = l.waitForSignal(e.Call, step.Signal)
	case concurrency.ActionRead:
		err = l.readForStep(step, 0)
	case concurrency.ActionReadAndAllocate:
		err = l.readAndAllocate(e.Call, step)
	case concurrency.ActionCheckHolder:
		ctx, cancel := context.WithDeadline(e.Context, e.Deadline)
		defer cancel()
		l.resolveLock(ctx, step.Holder)
	}
	if err == nil {
		return true
	}
	l.mutex.Lock()
	e.operation.Abort(l.indexes.Locks)
	l.mutex.Unlock()
	e.finishOperation(err)
	return false
}

// finishOperation does not block.
func (e *execution) finishOperation(err error) {
	if e.done != nil {
		close(e.done)
		return
	}
	e.recordEvent(err)
	response := &pb.Response{Decide: e.outcome}
	if write, isConditional := e.operation.(*concurrency.ConditionalWrite); isConditional {
		response.ConditionalWrite, write.Response.Queue = write.Response, e.leader.queueReport.Load()
	}
	e.Stream.Respond(e.Call, response, err)
}

func (e *execution) recordEvent(err error) {
	code, _ := routing.GetFailureCode(err)
	switch counters, action := e.leader.set.Events, e.GetDecide().GetAction(); {
	case code == pb.Failure_CONFLICT:
		counters.Record(events.Conflict, 1)
	case err == nil && e.change.Write != nil:
		counters.Record(events.Commit, 1)
	case err != nil || !e.change.Release.GetIsDecision():
	case e.outcome.Outcome == pb.DecideResponse_COMMITTED:
		counters.Record(events.Commit, 1)
	case action == pb.DecideRequest_CHECK || action == pb.DecideRequest_CHECK_OVERDUE:
		counters.Record(events.RollBack, 1)
	}
}
