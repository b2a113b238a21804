package dispatch

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// ClaimRows waits for a batch until the call's deadline.
func (d *Dispatcher) ClaimRows(c leader.Call, request *pb.ClaimRequest) *pb.ClaimResponse {
	if request.Timestamp != 0 {
		return d.claimRowsWithCells(c, request)
	}
	ctx, cancel := context.WithDeadline(c.Context, c.Deadline)
	defer cancel()
	waiters := d.getWaiters(request.Observer)
	if !queue.AcquireSlot(waiters.turn, ctx.Done()) {
		return nil
	}
	defer func() { <-waiters.turn }()
	for ctx.Err() == nil {
		if response := d.takeBatch(c, request, d.Leaders.ListLeaders()).GetResponse(); response != nil {
			return response
		}
		select {
		case <-waiters.signal:
		case <-time.After(timing.RenewalInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

// takeBatch leases the rows of leaders that have waited longest, if there are any.
func (d *Dispatcher) takeBatch(c leader.Call, request *pb.ClaimRequest, leaders []*leader.Leader) *notification.Claim {
	type source struct {
		*leader.Leader
		oldest time.Time
	}
	var sources []source
	claim := notification.NewClaim(rand.Uint64(), request.Observer, max(int(request.MaxRowCount), 1), time.Now())
	claim.StreamDone = c.Context.Done()
	for _, l := range leaders {
		if replica.IsRestoring(l.Replica.GetState()) {
			continue
		}
		queues := l.LockIndexes().Notifications
		queues.TakeRetries(claim)
		if queuedAt, exists := queues.GetOldestReady(request.Observer); exists {
			sources = append(sources, source{l, queuedAt})
		}
		l.UnlockIndexes()
	}
	slices.SortFunc(sources, func(first, second source) int { return first.oldest.Compare(second.oldest) })
	for _, l := range sources {
		queues := l.LockIndexes().Notifications
		queues.TakeReady(claim, cmp.Or(request.Timestamp, math.MaxUint64))
		l.UnlockIndexes()
	}
	d.Events.Record(events.ClaimedRow, len(claim.GetResponse().GetRows()))
	return claim
}

// FinishClaim deletes the notifications that a worker has processed, and no newer ones.
// That shares a log entry with the commit of their rows, which arrives at the same time.
func (d *Dispatcher) FinishClaim(l *leader.Leader, c leader.Call, request *pb.FinishClaimRequest) error {
	fence := l.Replica.GetState().Fence
	queues := l.LockIndexes().Notifications
	processed := queues.ListProcessed(request, fence)
	l.UnlockIndexes()
	processedRows := make([]notification.RowNotifications, 0, len(processed))
	for index, timestamps := range processed {
		if len(timestamps) > 0 {
			processedRows = append(processedRows, notification.RowNotifications{Row: request.Rows[index].Row, Timestamps: timestamps})
		}
	}
	if len(processedRows) > 0 {
		if err := d.deleteNotifications(l, request.Observer, processedRows, c.IsPaced); err != nil {
			queues := l.LockIndexes().Notifications
			defer l.UnlockIndexes()
			queues.CancelFinish(request)
			return err
		}
		d.Events.Record(events.ProcessedRow, len(processedRows))
	}
	queues = l.LockIndexes().Notifications
	defer l.UnlockIndexes()
	queues.Finish(request, processed, time.Now())
	return nil
}

// RenewClaim extends a claim on rows of l's shard, and reports whether l knows it.
func RenewClaim(l *leader.Leader, c leader.Call, request *pb.RenewClaimRequest) (isKnown bool) {
	queues := l.LockIndexes().Notifications
	defer l.UnlockIndexes()
	return queues.RenewClaim(request, c.Context.Done(), time.Now())
}
