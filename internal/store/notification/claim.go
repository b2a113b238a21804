package notification

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxClaimBytes lets a claim, and the results of its rows, each fit one message.
	maxClaimBytes = rpc.MaxItemBytes / 2
	// maxRowResultBytes holds a timestamp and a cause of 500 characters.
	maxRowResultBytes = 2 << 10
)

// Claim is a worker's lease on rows of one or more shards. It is soft state that avoids
// redundant runs; the ack cell is what makes a run count once.
//
// No store passes a claim on. After an election, a split or a merge, the worker's next renewal
// restores it at the new leader.
type Claim struct {
	// StreamDone, unless nil, ends the lease when it is closed. It must be set before the claim has rows.
	StreamDone <-chan struct{}
	id         uint64
	observer   string
	expiry     atomic.Pointer[time.Time]
	// isRestored is set if an earlier leader has granted the claim. The results of such a claim
	// release its rows, and otherwise count as those of a worker without a claim.
	isRestored bool
	// The remaining fields do not change once the claim has been granted.
	rows                           []*pb.NotifiedRow
	maxRowCount, remainingRowCount int
	// byteCount bounds the size of the rows with their results.
	byteCount int
	isRetry   bool
	// waitingObservers is the union of those of the queues that the rows are from.
	waitingObservers []string
}

// NewClaim returns a claim without rows.
func NewClaim(id uint64, observer string, maxRowCount int, now time.Time) *Claim {
	c := &Claim{id: id, observer: observer, maxRowCount: maxRowCount}
	c.SetExpiry(now.Add(timing.ClaimTTL))
	return c
}

// GetResponse describes the claim to its worker. It returns nil if the claim has no row.
func (c *Claim) GetResponse() *pb.ClaimResponse {
	if len(c.rows) == 0 {
		return nil
	}
	return &pb.ClaimResponse{ClaimId: c.id, Rows: c.rows, IsRetry: c.isRetry, RemainingRowCount: uint32(c.remainingRowCount), WaitingObservers: c.waitingObservers}
}

// SetExpiry replaces the end of the lease. It is safe for concurrent use.
func (c *Claim) SetExpiry(expiry time.Time) { c.expiry.Store(&expiry) }

func (c *Claim) isExpired(now time.Time) bool {
	select {
	case <-c.StreamDone:
		return true
	default:
		return now.After(*c.expiry.Load())
	}
}

// TakeRetries adds the blocked rows that are due to c, if that has no rows yet.
func (s *Queues) TakeRetries(c *Claim) {
	if q := s.byObserver[c.observer]; q != nil && len(q.due) > 0 && q.retryClaim == nil && len(c.rows) == 0 {
		q.due, q.retryClaim = q.take(q.due, c, s.getMinRunTimestamp(c.observer), math.MaxUint64), c
		c.isRetry = len(c.rows) > 0
	}
}

// TakeReady adds the rows that have waited longest to c, unless that has retries. It stops
// at a row whose notifications are all above maxTimestamp.
func (s *Queues) TakeReady(c *Claim, maxTimestamp uint64) {
	if q := s.byObserver[c.observer]; q != nil {
		if !c.isRetry {
			q.ready = q.take(q.ready, c, s.getMinRunTimestamp(c.observer), maxTimestamp)
		}
		c.remainingRowCount += len(q.ready)
	}
}

// getMinRunTimestamp returns the timestamp of the notifications of the observer's backfill, or
// zero. After a run at an earlier snapshot, the backfill would run the row again.
func (s *Queues) getMinRunTimestamp(observer string) uint64 {
	return registration.GetNotificationTimestamp(registration.FindColumn(s.Columns, observer))
}

// GetOldestReady returns when the next row that TakeReady would take was queued.
func (s *Queues) GetOldestReady(observer string) (queuedAt time.Time, exists bool) {
	if q := s.byObserver[observer]; q != nil && len(q.ready) > 0 {
		return q.ready[0].queuedAt, true
	}
	return time.Time{}, false
}

// WithholdRows is called once a new leader has added the shard's notifications. Their rows may be in
// claims of the previous leader, so they are offered only after timing.ClaimGracePeriod, unless
// RenewClaim has restored such a claim by then. Rows that are notified later do not wait.
func (s *Queues) WithholdRows(now time.Time) {
	for _, q := range s.byObserver {
		graceClaim := &Claim{isRestored: true}
		graceClaim.SetExpiry(now.Add(timing.ClaimGracePeriod))
		for _, row := range slices.Concat(q.ready, q.deferred) {
			q.assign(row, graceClaim)
		}
		q.ready, q.deferred = nil, nil
	}
}

// RenewClaim extends the claim of request, and reports whether it holds rows of this shard. If request
// lists the claim's rows, it first restores the claim on those that this leader has not offered yet.
// streamDone becomes the StreamDone of a restored claim.
func (s *Queues) RenewClaim(request *pb.RenewClaimRequest, streamDone <-chan struct{}, now time.Time) (isKnown bool) {
	q := s.byObserver[request.Observer]
	if q == nil {
		return false
	}
	restored := &Claim{StreamDone: streamDone, id: request.ClaimId, observer: request.Observer, isRestored: true}
	for _, claimed := range request.Rows {
		// A row whose notifications are all newer than the claim has been reported already.
		if row := q.findRow(claimed.Row); row != nil && row.claimedThrough == 0 && row.timestamps[0] <= claimed.Timestamp {
			q.assign(row, restored)
			row.claimedThrough = claimed.Timestamp
		}
	}
	if len(q.claimed[restored]) > 0 {
		isClaimed := func(row *notifiedRow) bool { return row.claim != nil }
		q.ready, q.deferred = slices.DeleteFunc(q.ready, isClaimed), slices.DeleteFunc(q.deferred, isClaimed)
	}
	for c := range q.claimed {
		if c.id == request.ClaimId {
			c.SetExpiry(now.Add(timing.ClaimTTL))
			isKnown = true
		}
	}
	return isKnown
}
