package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// claimInterval is the least time between two batches that are not full. A lone
// change is not delayed. Under load it sets the size of observer transactions, each
// of which costs messages and fsyncs in every shard that it touches.
const claimInterval = 150 * time.Millisecond

// claim is a worker's lease on some rows. It is soft state that avoids redundant
// runs; the ack cell is what makes a run count once.
type claim struct {
	id     uint64
	expiry atomic.Pointer[time.Time]
}

func (c *claim) renew() { c.expiry.Store(new(time.Now().Add(pb.ClaimTTL))) }

func (c *claim) isExpired(now time.Time) bool { return now.After(*c.expiry.Load()) }

// dispatcher hands out one observer's rows from all the shards that the store leads.
type dispatcher struct {
	// turn is held by the request that is forming the next batch. As the others
	// wait, the number of busy workers follows the load and batches stay large.
	turn   chan struct{}
	signal chan struct{}
	// lastBatchTime belongs to the holder of turn.
	lastBatchTime time.Time
}

func (s *store) getDispatcher(observer string) *dispatcher {
	value, exists := s.dispatchers.Load(observer)
	if !exists {
		value, _ = s.dispatchers.LoadOrStore(strings.Clone(observer), &dispatcher{turn: make(chan struct{}, 1), signal: make(chan struct{}, 1)})
	}
	return value.(*dispatcher)
}

// claimRows waits for a batch until the call's deadline.
func (s *store) claimRows(c call, request *pb.ClaimRequest) *pb.ClaimResponse {
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	d := s.getDispatcher(request.Observer)
	if !acquireSlot(d.turn, ctx.Done()) {
		return nil
	}
	defer func() { <-d.turn }()
	for ctx.Err() == nil {
		response, delay := s.takeBatch(request, d.lastBatchTime)
		if len(response.GetRows()) > 0 {
			d.lastBatchTime = time.Now()
			s.events.record(eventClaimedRow, len(response.Rows))
			return response
		}
		select {
		case <-d.signal:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return nil
}

// takeBatch leases a batch if one is due, and otherwise says when to look again.
func (s *store) takeBatch(request *pb.ClaimRequest, lastBatchTime time.Time) (response *pb.ClaimResponse, delay time.Duration) {
	type source struct {
		*leader
		oldest time.Time
	}
	var sources []source
	maxCount, readyCount := max(int(request.MaxRowCount), 1), 0
	lease := &claim{id: rand.Uint64()}
	lease.renew()
	response = &pb.ClaimResponse{ClaimId: lease.id}
	for _, l := range s.listLeaders() {
		l.mutex.Lock()
		if q := l.notifications[request.Observer]; q != nil && len(q.due) > 0 && q.retryClaim == nil && len(response.Rows) == 0 {
			q.due, q.retryClaim = q.take(q.due, lease, maxCount, response), lease
		} else if q != nil && len(q.ready) > 0 {
			sources, readyCount = append(sources, source{l, q.ready[0].queuedAt}), readyCount+len(q.ready)
		}
		l.mutex.Unlock()
	}
	if len(response.Rows) == 0 {
		if len(sources) == 0 {
			return nil, pb.RenewalInterval
		}
		slices.SortFunc(sources, func(first, second source) int { return first.oldest.Compare(second.oldest) })
		if delay = claimInterval - time.Since(lastBatchTime); delay > 0 && readyCount < maxCount {
			return nil, delay
		}
		for _, l := range sources {
			l.mutex.Lock()
			q := l.notifications[request.Observer]
			q.ready = q.take(q.ready, lease, maxCount-len(response.Rows), response)
			l.mutex.Unlock()
		}
	}
	s.claims.Store(lease.id, lease)
	return response, 0
}

func (s *store) renewClaim(request *pb.RenewClaimRequest) {
	if value, exists := s.claims.Load(request.ClaimId); exists {
		value.(*claim).renew()
	}
}

func (s *store) forgetExpiredClaims(now time.Time) {
	s.claims.Range(func(id, value any) bool {
		if value.(*claim).isExpired(now) {
			s.claims.Delete(id)
		}
		return true
	})
}
