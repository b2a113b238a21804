package leader

import (
	"context"
	"errors"
	"time"

	"github.com/cutwater/cutwater/internal/admission"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
)

// ServeWrite admits and evaluates a prewrite, decision, resolution or conditional write, and
// submits its change. It responds to the call, possibly after it has returned.
func (l *Leader) ServeWrite(c Call) {
	operation, err := l.newOperation(&c)
	if errors.Is(err, pb.ErrPending) {
		// The delayed response does not retain the rows.
		rejected := Call{Request: &pb.Request{Id: c.Id}, Stream: c.Stream}
		time.AfterFunc(admission.RetryDelay, func() { rejected.Stream.Respond(rejected, nil, pb.ErrPending) })
		return
	} else if err == nil {
		c.AdmittedRestore, err = l.AdmitCall(c)
	}
	if err == nil {
		operation, err = l.restrictToTimeline(c, operation)
	}
	if err != nil {
		c.Stream.Respond(c, nil, err)
		return
	}
	l.runOperation(c, operation, newWriteResponder(c, operation, l.set.Events))
}

// newWriteResponder takes a copy of c, which would otherwise move to the heap.
func newWriteResponder(c Call, operation concurrency.Operation, counters *events.Counters) func(concurrency.Step) {
	return func(last concurrency.Step) {
		recordWriteEvent(counters, c.Request, last)
		response := &pb.Response{Decide: last.Outcome}
		if write, isConditional := operation.(*concurrency.ConditionalWrite); isConditional {
			response.ConditionalWrite = write.Response
		}
		c.Stream.Respond(c, response, last.Err)
	}
}

func (l *Leader) newOperation(c *Call) (concurrency.Operation, error) {
	switch body := c.Body.(type) {
	case *pb.Request_Prewrite:
		return l.newPrewrite(c, body.Prewrite)
	case *pb.Request_ConditionalWrite:
		return l.newConditionalWrite(c, body.ConditionalWrite)
	case *pb.Request_Decide:
		return concurrency.NewDecide(c.Start, body.Decide), nil
	default:
		return concurrency.NewResolve(c.Start, c.End, c.GetResolve()), nil
	}
}

// restrictToTimeline keeps a client from committing a transaction of an earlier timeline: a rollback
// may have lost locks, or a decision, that it saw acknowledged.
func (l *Leader) restrictToTimeline(c Call, operation concurrency.Operation) (concurrency.Operation, error) {
	decide, resolve := c.GetDecide(), c.GetResolve()
	if decide.GetAction() != pb.DecideRequest_COMMIT && resolve.GetCommitTimestamp() == 0 {
		return operation, nil
	}
	// A restarted store learns the timeline with its first timestamp.
	if l.set.Router.GetTimeline().ID == (routing.TimelineID{}) {
		if err := l.waitForSignal(c, l.hasStable); err != nil {
			return nil, err
		}
	}
	startTimestamp := max(decide.GetStartTimestamp(), resolve.GetStartTimestamp())
	if startTimestamp > l.set.Router.GetTimeline().StartTimestamp {
		return operation, nil
	}
	if decide == nil {
		return nil, pb.NewFailure(pb.Failure_INVALID, "transaction %d began in an earlier timeline, so only its primary row resolves its locks", startTimestamp)
	}
	// The response to a rollback still reports an earlier commit.
	rollback := decide.CloneVT()
	rollback.Action = pb.DecideRequest_ROLL_BACK
	return concurrency.NewDecide(c.Start, rollback), nil
}

func (c Call) getPriority(change concurrency.Change) commit.Priority {
	switch {
	// A decision involves one shard, and all the others wait for it.
	case c.GetIsPaced() && !change.Release.GetIsDecision():
		return commit.Paced
	case c.IsInline:
		return commit.Deferred
	default:
		return commit.Immediate
	}
}

func recordWriteEvent(counters *events.Counters, request *pb.Request, last concurrency.Step) {
	code, _ := routing.GetFailureCode(last.Err)
	switch action := request.GetDecide().GetAction(); {
	case code == pb.Failure_CONFLICT:
		counters.Record(events.Conflict, 1)
	case last.Err == nil && last.Change.Write != nil:
		counters.Record(events.Commit, 1)
	case last.Err != nil || !last.Change.Release.GetIsDecision():
	case last.Outcome.Outcome == pb.DecideResponse_COMMITTED:
		counters.Record(events.Commit, 1)
	case action == pb.DecideRequest_CHECK || action == pb.DecideRequest_CHECK_OVERDUE:
		counters.Record(events.RollBack, 1)
	}
}

// runOperation executes the steps of operation. onDone, which must not block, gets the
// last one, with any error in its Err. An inline call moves to a goroutine of its own at
// its first step that can block.
func (l *Leader) runOperation(c Call, operation concurrency.Operation, onDone func(last concurrency.Step)) {
	for {
		inputs := concurrency.Inputs{Now: time.Now(), SafePoint: l.Replica.GetState().SafePoint, LastTimestamp: l.set.Router.GetLastTimestamp()}
		l.mutex.Lock()
		step := operation.Advance(l.indexes.Locks, inputs)
		l.mutex.Unlock()
		switch {
		case step.Action == concurrency.ActionReply:
			onDone(step)
		case step.Action == concurrency.ActionPropose:
			l.set.Pipeline.Submit(&l.target, &commit.Change{Change: step.Change, OnDone: func(err error) {
				step.Err = err
				onDone(step)
			}}, c.getPriority(step.Change))
		case step.Action == concurrency.ActionConfirm:
			step.Err = l.ConfirmLeadership()
			onDone(step)
		case c.IsInline:
			l.continueInBackground(c, operation, step, onDone)
		case l.runStep(c, operation, step, onDone):
			continue
		}
		return
	}
}

func (l *Leader) continueInBackground(c Call, operation concurrency.Operation, step concurrency.Step, onDone func(concurrency.Step)) {
	c.IsInline = false
	c.Stream.StartTask(func() {
		if l.runStep(c, operation, step, onDone) {
			l.runOperation(c, operation, onDone)
		}
	})
}

// runStep executes a step that can block. If that fails, it ends the operation.
func (l *Leader) runStep(c Call, operation concurrency.Operation, step concurrency.Step, onDone func(concurrency.Step)) (mayAdvance bool) {
	switch step.Action {
	case concurrency.ActionWait:
		step.Err = l.waitForSignal(c, step.Signal)
	case concurrency.ActionRead:
		step.Err = l.readForStep(step, 0)
	case concurrency.ActionReadAndAllocate:
		step.Err = l.readAndAllocate(c, step)
	case concurrency.ActionCheckHolder:
		ctx, cancel := context.WithDeadline(c.Context, c.Deadline)
		defer cancel()
		l.resolveLock(ctx, step.Holder)
	}
	if step.Err == nil {
		return true
	}
	l.mutex.Lock()
	operation.Abort(l.indexes.Locks)
	l.mutex.Unlock()
	onDone(step)
	return false
}

// RunWriteBatch calls serveWrites without the inline writes of another stream in between. Streams
// that interleave on a hot shard pass its mutex and its indexes from core to core.
func (l *Leader) RunWriteBatch(serveWrites func()) {
	l.writeBatchMutex.Lock()
	defer l.writeBatchMutex.Unlock()
	serveWrites()
}
