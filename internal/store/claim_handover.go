package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// A split, a merge or a planned change of leader rebuilds the notification queues.
// If they forgot the running claims, a second worker would get those rows, and each
// pair of overlapping batches would cost an aborted transaction.

// handoverTimeout bounds the delay that handing over claims adds to a transfer.
const handoverTimeout = 200 * time.Millisecond

// listLiveClaims returns the claims that have not expired, including finished ones.
func (s *store) listLiveClaims() (claims []*claim) {
	now := time.Now()
	for _, value := range s.claims.Range {
		if c := value.(*claim); !c.isExpired(now) {
			claims = append(claims, c)
		}
	}
	return claims
}

// listUnfinishedRows returns the rows of c that still have the claimed notification.
func (q *notificationQueue) listUnfinishedRows(c *claim) (rows []*pb.NotifiedRow) {
	for index := 0; q != nil && index < len(c.rows); index++ {
		claimed := c.rows[index]
		if row := q.rows[string(claimed.Row)]; row != nil && slices.Contains(row.timestamps, claimed.Timestamp) {
			rows = append(rows, claimed)
		}
	}
	return rows
}

// restoreClaims gives the rows of live claims back to them, in a leader that does not
// serve yet. A restored claim is not renewed, so it holds its rows for one TTL at most.
func (l *leader) restoreClaims() {
	for _, original := range l.store.listLiveClaims() {
		q, restored := l.notifications[original.observer], &claim{id: original.id}
		restored.renew()
		for _, claimed := range q.listUnfinishedRows(original) {
			row := q.rows[string(claimed.Row)]
			row.claim, q.claimed[restored] = restored, append(q.claimed[restored], row)
		}
	}
	for _, q := range l.notifications {
		q.ready = slices.DeleteFunc(q.ready, func(row *notifiedRow) bool { return row.claim != nil })
	}
}

// handOverClaims tells the store that is to lead the shard about its running claims.
// A *pb.Failure is that store's refusal to lead. Any other error costs only redundant runs.
func (l *leader) handOverClaims(nodeID uint64) error {
	request := &pb.HandOverClaimsRequest{ShardStart: l.shard.Start}
	for _, c := range l.store.listLiveClaims() {
		l.mutex.Lock()
		rows := l.notifications[c.observer].listUnfinishedRows(c)
		l.mutex.Unlock()
		if len(rows) > 0 {
			request.Claims = append(request.Claims, &pb.FinishClaimRequest{Observer: c.observer, ClaimId: c.id, Rows: rows})
		}
	}
	ctx, cancel := context.WithTimeout(l.ctx, handoverTimeout)
	defer cancel()
	_, err := l.store.router.CallStore(ctx, nodeID, &pb.Request{Body: &pb.Request_HandOverClaims{HandOverClaims: request}})
	return err
}

// acceptClaims keeps the claims of another store for one TTL.
func (s *store) acceptClaims(request *pb.HandOverClaimsRequest) {
	for _, received := range request.Claims {
		c := &claim{id: received.ClaimId, observer: received.Observer, rows: received.Rows}
		c.renew()
		// Several shards can hand over rows of one claim, so its ID is not the key.
		s.claims.Store(rand.Uint64(), c)
	}
}
