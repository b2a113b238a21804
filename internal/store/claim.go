package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// claim is a worker's lease on some rows. It is soft state that avoids redundant
// runs; the ack cell is what makes a run count once.
type claim struct {
	id     uint64
	expiry atomic.Pointer[time.Time]
	// observer and rows are set in the store's claims, for restoreClaims.
	observer string
	rows     []*pb.NotifiedRow
	// byteCount bounds the size of the rows with their results.
	byteCount int
}

const (
	// maxClaimBytes lets a claim, and the results of its rows, each fit one message.
	maxClaimBytes = rpc.MaxItemBytes / 2
	// maxRowResultBytes holds a timestamp and a cause of 500 characters.
	maxRowResultBytes = 2 << 10
)

func (c *claim) renew() { c.expiry.Store(new(time.Now().Add(pb.ClaimTTL))) }

func (c *claim) isExpired(now time.Time) bool { return now.After(*c.expiry.Load()) }

// dispatcher hands out one observer's rows from all the shards that the store leads.
type dispatcher struct {
	// turn is held by the request that is forming the next batch.
	turn   chan struct{}
	signal chan struct{}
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
		if response := s.takeBatch(request); response != nil {
			s.events.record(eventClaimedRow, len(response.Rows))
			return response
		}
		select {
		case <-d.signal:
		case <-time.After(pb.RenewalInterval):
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
	maxCount := max(int(request.MaxRowCount), 1)
	lease := &claim{id: rand.Uint64()}
	lease.renew()
	response := &pb.ClaimResponse{ClaimId: lease.id}
	for _, l := range s.listLeaders() {
		if isRestoring(l.replica.state.Load()) {
			continue
		}
		l.mutex.Lock()
		q := l.notifications[request.Observer]
		if q != nil && len(q.due) > 0 && q.retryClaim == nil && !response.IsRetry {
			q.due, q.retryClaim = q.take(q.due, lease, maxCount, response), lease
			response.IsRetry = len(response.Rows) > 0
		}
		if q != nil && len(q.ready) > 0 {
			sources = append(sources, source{l, q.ready[0].queuedAt})
		}
		l.mutex.Unlock()
	}
	slices.SortFunc(sources, func(first, second source) int { return first.oldest.Compare(second.oldest) })
	for _, l := range sources {
		l.mutex.Lock()
		// The observer may have been removed since the first pass.
		if q := l.notifications[request.Observer]; q != nil {
			if !response.IsRetry {
				q.ready = q.take(q.ready, lease, maxCount-len(response.Rows), response)
			}
			response.RemainingRowCount += uint32(len(q.ready))
		}
		l.mutex.Unlock()
	}
	if len(response.Rows) == 0 {
		return nil
	}
	lease.observer, lease.rows = request.Observer, response.Rows
	s.claims.Store(lease.id, lease)
	return response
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
