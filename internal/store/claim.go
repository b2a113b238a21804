package store

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// handoverTimeout bounds the delay that handing over claims adds to a transfer.
const handoverTimeout = 200 * time.Millisecond

// dispatcher hands out one observer's rows from all the shards that the store leads.
type dispatcher struct {
	// turn is held by the request that is forming the next batch.
	turn   chan struct{}
	signal chan struct{}
}

func (d *dispatcher) wakeUp() { queue.Signal(d.signal) }

func (s *store) getDispatcher(observer string) *dispatcher {
	value, exists := s.dispatchers.Load(observer)
	if !exists {
		value, _ = s.dispatchers.LoadOrStore(strings.Clone(observer), &dispatcher{turn: make(chan struct{}, 1), signal: make(chan struct{}, 1)})
	}
	return value.(*dispatcher)
}

// claimRows waits for a batch until the call's deadline.
func (s *store) claimRows(c call, request *pb.ClaimRequest) *pb.ClaimResponse {
	if request.Timestamp != 0 {
		return s.claimRowsWithCells(c, request)
	}
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	d := s.getDispatcher(request.Observer)
	if !acquireSlot(d.turn, ctx.Done()) {
		return nil
	}
	defer func() { <-d.turn }()
	for ctx.Err() == nil {
		if response := s.takeBatch(request); response != nil {
			return response
		}
		select {
		case <-d.signal:
		case <-time.After(timing.RenewalInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

// takeBatch leases the rows that have waited longest, or returns nil if there are none.
func (s *store) takeBatch(request *pb.ClaimRequest) *pb.ClaimResponse {
	type source struct {
		*leader
		oldest time.Time
	}
	var sources []source
	claim := notification.NewClaim(rand.Uint64(), request.Observer, max(int(request.MaxRowCount), 1), time.Now())
	for _, l := range s.listLeaders() {
		if isRestoring(l.replica.state.Load()) {
			continue
		}
		l.mutex.Lock()
		l.notifications.TakeRetries(claim)
		if queuedAt, exists := l.notifications.GetOldestReady(request.Observer); exists {
			sources = append(sources, source{l, queuedAt})
		}
		l.mutex.Unlock()
	}
	slices.SortFunc(sources, func(first, second source) int { return first.oldest.Compare(second.oldest) })
	for _, l := range sources {
		l.mutex.Lock()
		l.notifications.TakeReady(claim, cmp.Or(request.Timestamp, math.MaxUint64))
		l.mutex.Unlock()
	}
	response := claim.GetResponse()
	if response != nil {
		s.claims.Add(claim)
		s.events.record(eventClaimedRow, len(response.Rows))
	}
	return response
}

// finishClaim deletes the notifications that a worker has processed, and no newer ones.
// That shares a log entry with the commit of their rows, which arrives at the same time.
func (l *leader) finishClaim(c call, request *pb.FinishClaimRequest) error {
	fence := l.replica.state.Load().Fence
	l.mutex.Lock()
	processed := l.notifications.ListProcessed(request, fence)
	l.mutex.Unlock()
	processedRows := make([]notification.RowNotifications, 0, len(processed))
	for index, timestamps := range processed {
		if len(timestamps) > 0 {
			processedRows = append(processedRows, notification.RowNotifications{Row: request.Rows[index].Row, Timestamps: timestamps})
		}
	}
	if len(processedRows) > 0 {
		if err := l.deleteNotifications(request.Observer, processedRows, c.IsPaced); err != nil {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.notifications.CancelFinish(request)
			return err
		}
		l.store.events.record(eventProcessedRow, len(processedRows))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.notifications.Finish(request, processed, time.Now())
	return nil
}

// handOverClaims tells the store that is to lead the shard about its running claims.
// A *pb.Failure is that store's refusal to lead. Any other error costs only redundant runs.
func (l *leader) handOverClaims(nodeID uint64) error {
	claims := l.store.claims.ListLive(time.Now())
	l.mutex.Lock()
	request := &pb.HandOverClaimsRequest{ShardStart: l.shard.Start, Claims: l.notifications.ExportClaims(claims)}
	l.mutex.Unlock()
	ctx, cancel := context.WithTimeout(l.ctx, handoverTimeout)
	defer cancel()
	_, err := l.store.router.CallStore(ctx, nodeID, &pb.Request{Body: &pb.Request_HandOverClaims{HandOverClaims: request}})
	return err
}
