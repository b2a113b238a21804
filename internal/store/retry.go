package store

import (
	"time"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

// awaitRetry returns when the caller should run its transaction again.
func (l *leader) awaitRetry(c call, request *pb.AwaitRetryRequest) error {
	l.mutex.Lock()
	retry := l.concurrency.EnqueueRetry(c.Start, request, time.Now())
	if !l.isExpiringAdmissions {
		l.isExpiringAdmissions = true
		l.store.tasks.Go(l.expireAdmissions)
	}
	l.mutex.Unlock()
	err := l.await(c, retry.Admitted())
	if err == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isAdmitted := l.concurrency.CancelRetry(retry); isAdmitted {
		return nil
	}
	// The client repeats the request, and its timestamp restores its position.
	return err
}

// expireAdmissions runs for as long as the shard has a retry queue.
func (l *leader) expireAdmissions() {
	for hasQueues := true; hasQueues && rpc.Sleep(l.ctx, concurrency.AdmissionCheckInterval) == nil; {
		l.mutex.Lock()
		hasQueues = l.concurrency.ExpireAdmissions(time.Now())
		l.isExpiringAdmissions = hasQueues
		l.mutex.Unlock()
	}
}
