package leader

import (
	"context"
	"errors"
	"time"

	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/proto/pb"
)

// Call is one request being served.
type Call struct {
	*pb.Request
	// Context ends with Stream.
	Context context.Context
	Stream  Stream
	// StreamOpenTime is when the store accepted Stream.
	StreamOpenTime time.Time
	// Deadline is when a waiting request fails with pb.ErrPending.
	Deadline time.Time
	// Batch is nil unless the call is a read that shares its goroutine with others.
	Batch ReadBatch
	// IsLoneRead is set if no other call follows on the goroutine, so that Stream.Respond may block.
	IsLoneRead bool
	// IsClaim is set for a read of the cells of claimed rows.
	IsClaim bool
	// AdmittedRestore is the result of AdmitCall.
	AdmittedRestore *pb.RestoreState
	// Reservation is that of an admitted write. Stream.Respond releases it.
	Reservation admission.Reservation
	// IsInline is set while a write runs on the goroutine that reads Stream. That goroutine
	// calls commit.Pipeline.Flush afterwards.
	IsInline bool
}

// Stream is the connection on which a call has arrived.
type Stream interface {
	// Respond sends response, or a failure if err is not nil. It blocks only for a lone read.
	Respond(c Call, response *pb.Response, err error)
	// StartTask runs task concurrently.
	StartTask(task func())
}

// ReadBatch is a group of reads that have arrived together.
type ReadBatch interface {
	// ConfirmLeadership replaces that of the Leader, so that the reads share one result.
	ConfirmLeadership() error
	// Detach precedes a wait, and moves the remaining reads to another goroutine.
	Detach()
}

// PrepareToWait must precede a wait, so that it delays no other call.
func (c Call) PrepareToWait() {
	if c.Batch != nil {
		c.Batch.Detach()
	}
}

// ScheduleRetry responds with pb.ErrPending after admission.RetryDelay, without retaining the request.
func (c Call) ScheduleRetry() {
	rejected := Call{Request: &pb.Request{Id: c.Id}, Stream: c.Stream}
	time.AfterFunc(admission.RetryDelay, func() { rejected.Stream.Respond(rejected, nil, pb.ErrPending) })
}

func (c Call) confirmLeadership(l *Leader) error {
	if c.Batch != nil {
		return c.Batch.ConfirmLeadership()
	}
	return l.ConfirmLeadership()
}

// IsReady reports whether AdmitCall returns without waiting.
func (l *Leader) IsReady() bool {
	select {
	case <-l.hasStable:
		return !l.isFrozen
	default:
		return false
	}
}

// AdmitCall waits until the shard may serve a call. It returns the restore state under
// which the call was admitted.
func (l *Leader) AdmitCall(c Call) (*pb.RestoreState, error) {
	l.RecordRequest()
	if l.isFrozen {
		if err := l.waitForSignal(c, nil); !errors.Is(err, pb.ErrPending) {
			return nil, err
		}
		// The shard may have been merged away without this replica learning of it.
		return nil, pb.ErrWrongStore
	}
	// These must not depend on the oracle: two release locks, and a recovered cluster waits for moves.
	if c.GetDecide() != nil || c.GetResolve() != nil || c.GetMove() != nil {
		return nil, nil
	}
	// Waiting for the first stable timestamp keeps the bounds of new locks, and so
	// the stable timestamp, from falling below those of the previous leader.
	if err := l.waitForSignal(c, l.hasStable); err != nil {
		return nil, err
	}
	state := l.Replica.GetState()
	return state.Restore, admitDuringRestore(c, state)
}

// waitForSignal waits until done is closed.
func (l *Leader) waitForSignal(c Call, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	default:
	}
	c.PrepareToWait()
	timer := time.NewTimer(time.Until(c.Deadline))
	defer timer.Stop()
	select {
	case <-done:
		return nil
	case <-l.Context.Done():
		return pb.ErrWrongStore
	case <-timer.C:
	case <-c.Context.Done():
	}
	return pb.ErrPending
}
