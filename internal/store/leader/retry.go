package leader

import (
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

// WaitForRetry returns when the caller should run its transaction again.
func (l *Leader) WaitForRetry(c Call, request *pb.AwaitRetryRequest) error {
	l.mutex.Lock()
	retry := l.indexes.Locks.EnqueueRetry(c.Start, request, time.Now())
	if !l.isExpiringAdmissions {
		l.isExpiringAdmissions = true
		l.set.Tasks.Go(l.expireAdmissions)
	}
	l.mutex.Unlock()
	err := l.waitForSignal(c, retry.Admitted())
	if err == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isAdmitted := l.indexes.Locks.CancelRetry(retry); isAdmitted {
		return nil
	}
	// The client repeats the request, and its timestamp restores its position.
	return err
}

// expireAdmissions runs for as long as the shard has a retry queue.
func (l *Leader) expireAdmissions() {
	for hasQueues := true; hasQueues && rpc.Sleep(l.Context, concurrency.AdmissionCheckInterval) == nil; {
		l.mutex.Lock()
		hasQueues = l.indexes.Locks.ExpireAdmissions(time.Now())
		l.isExpiringAdmissions = hasQueues
		l.mutex.Unlock()
	}
}
