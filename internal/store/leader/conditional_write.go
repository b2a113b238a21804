package leader

import (
	"cmp"
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// newConditionalWrite validates and admits a request.
func (l *Leader) newConditionalWrite(c *Call, request *pb.ConditionalWriteRequest) (concurrency.Operation, error) {
	sampler := newWriteSampler(request.Rows, conditionalWriteLoad)
	span, err := rowcodec.Batch(request.Rows).ValidateAndVisit(c.Start, c.End, sampler.addRow)
	if err != nil {
		return nil, pb.NewFailure(pb.Failure_INVALID, "conditional write: %v", err)
	}
	operation, err := concurrency.NewConditionalWrite(request, span)
	if err == nil {
		err = l.admitWrite(c, request.Rows, span.RowCount)
	}
	if err != nil {
		return nil, err
	}
	l.reads.recordWrite(&sampler)
	return operation, nil
}

// allocationTimeout exceeds timing.StoreWaitTimeout, since a retry would start another allocation, and on a
// delayed link none would end. The stream's keep-alives cover the wait.
const allocationTimeout = 6 * time.Second

func (s *Set) withAllocationTimeout(parent context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(parent, allocationTimeout+s.Router.GetTimestampTimeoutExtension())
}

// readAndAllocate executes concurrency.ActionReadAndAllocate. The router sends the
// oracle one request for all concurrent writes.
func (l *Leader) readAndAllocate(c Call, step concurrency.Step) error {
	// A restore that closes the shard from now on waits for the write's lock.
	if err := replica.CheckNotRestoring(l.Replica.GetState()); err != nil {
		return err
	}
	ctx, cancel := l.set.withAllocationTimeout(l.Context)
	defer cancel()
	allocated := make(chan error, 1)
	go func() {
		var err error
		if *step.Timestamp, err = l.set.Router.AllocateTimestamp(ctx); err != nil {
			err = pb.ErrPending
		}
		allocated <- err
	}()
	err := l.readForStep(step, c.GetConditionalWrite().StartTimestamp)
	return cmp.Or(err, <-allocated)
}
