package leader

import (
	"errors"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

// ServeWrite admits and evaluates a prewrite, decision, resolution or conditional write, and
// submits its change. It responds to the call, possibly after it has returned.
func (l *Leader) ServeWrite(c Call) {
	operation, err := l.newOperation(&c)
	if errors.Is(err, pb.ErrPending) {
		c.ScheduleRetry()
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
	(&execution{Call: c, leader: l, operation: operation}).runOperation()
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

// RunWriteBatch calls serveWrites without the inline writes of another stream in between. Streams
// that interleave on a hot shard pass its mutex and its indexes from core to core.
func (l *Leader) RunWriteBatch(serveWrites func()) {
	l.writeBatchMutex.Lock()
	defer l.writeBatchMutex.Unlock()
	serveWrites()
}
