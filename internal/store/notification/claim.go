package notification

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	sizedqueue "github.com/cutwater/cutwater/internal/base/queue"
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
type Claim struct {
	// StreamDone, unless nil, ends the lease when it is closed. It must be set before the claim has rows.
	StreamDone <-chan struct{}
	id         uint64
	observer   string
	expiry     atomic.Pointer[time.Time]
	// These do not change once the claim is in a ClaimTable.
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
	c.renew(now)
	return c
}

// GetResponse describes the claim to its worker. It returns nil if the claim has no row.
func (c *Claim) GetResponse() *pb.ClaimResponse {
	if len(c.rows) == 0 {
		return nil
	}
	return &pb.ClaimResponse{ClaimId: c.id, Rows: c.rows, IsRetry: c.isRetry, RemainingRowCount: uint32(c.remainingRowCount), WaitingObservers: c.waitingObservers}
}

func (c *Claim) renew(now time.Time) { c.expiry.Store(new(now.Add(timing.ClaimTTL))) }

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

// listUnfinishedRows returns the rows of c that still have the claimed notification.
func (s *Queues) listUnfinishedRows(c *Claim) (rows []*pb.NotifiedRow) {
	q := s.byObserver[c.observer]
	for _, claimed := range c.rows {
		if row := q.findRow(claimed.Row); row != nil && slices.Contains(row.timestamps, claimed.Timestamp) {
			rows = append(rows, claimed)
		}
	}
	return rows
}

// ExportClaims returns the unfinished part of claims, for the ClaimTable of the next leader.
// It omits the claims that exceed one message, which costs only redundant runs.
func (s *Queues) ExportClaims(claims []*Claim) (exported []*pb.FinishClaimRequest) {
	for _, c := range claims {
		if rows := s.listUnfinishedRows(c); len(rows) > 0 {
			exported = append(exported, &pb.FinishClaimRequest{Observer: c.observer, ClaimId: c.id, Rows: rows})
		}
	}
	return exported[:sizedqueue.CountPrefix(exported, maxClaimBytes, (*pb.FinishClaimRequest).SizeVT)]
}

// RestoreClaims gives rows back to the claims that held them before a split, a merge or a
// planned change of leader. Otherwise a second worker would get them, and each pair of
// overlapping batches would cost an aborted transaction. A restored claim is not renewed,
// so it holds its rows for one TTL at most.
func (s *Queues) RestoreClaims(claims []*Claim, now time.Time) {
	for _, original := range claims {
		q, restored := s.byObserver[original.observer], NewClaim(original.id, original.observer, 0, now)
		for _, claimed := range s.listUnfinishedRows(original) {
			q.assign(q.findRow(claimed.Row), restored)
		}
	}
	isClaimed := func(row *notifiedRow) bool { return row.claim != nil }
	for _, q := range s.byObserver {
		q.ready, q.deferred = slices.DeleteFunc(q.ready, isClaimed), slices.DeleteFunc(q.deferred, isClaimed)
	}
}

// ClaimTable has the claims of a store until they expire, finished ones too. It is safe
// for concurrent use, and its zero value is empty.
type ClaimTable struct {
	mutex   sync.Mutex
	granted map[uint64]*Claim
	// imported is not keyed by ID, since several shards can hand over rows of one claim.
	imported []*Claim
}

// Add records a claim that has all its rows.
func (t *ClaimTable) Add(c *Claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.granted == nil {
		t.granted = map[uint64]*Claim{}
	}
	t.granted[c.id] = c
}

// Import keeps the claims that another store has exported for one TTL.
func (t *ClaimTable) Import(claims []*pb.FinishClaimRequest, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, exported := range claims {
		c := NewClaim(exported.ClaimId, exported.Observer, 0, now)
		c.rows, t.imported = exported.Rows, append(t.imported, c)
	}
}

// Renew extends a claim that this store has granted, and ignores any other claimID.
func (t *ClaimTable) Renew(claimID uint64, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.granted[claimID]; c != nil {
		c.renew(now)
	}
}

// Expire drops the claims that have expired.
func (t *ClaimTable) Expire(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.granted, func(_ uint64, c *Claim) bool { return c.isExpired(now) })
	t.imported = slices.DeleteFunc(t.imported, func(c *Claim) bool { return c.isExpired(now) })
}

// ListLive returns the claims that have not expired.
func (t *ClaimTable) ListLive(now time.Time) []*Claim {
	t.Expire(now)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.AppendSeq(slices.Clone(t.imported), maps.Values(t.granted))
}
