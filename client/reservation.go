package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxLossCount is the number of conflicts after which an Update reserves its cells.
	maxLossCount        = 4
	maxReservedKeyCount = 1024
	// maxFailureCount ends a reservation that does not help. Its first attempt can lose to a commit in flight.
	maxFailureCount = 2
	// A reservation ends with the transaction's lock, or timing.LockTTL after its last renewal.
	reservationRenewalInterval = timing.RenewalInterval
	// An attempt is expected to take at most attemptDurationFactor times as long as the previous one. Renewals end
	// after that time or minRenewalDuration, which bounds what an attempt that blocks costs the other writers.
	attemptDurationFactor = 2
	minRenewalDuration    = time.Minute
)

// cellReservation makes younger transactions yield on the cells on which an Update keeps losing.
// It only paces them, so its errors are ignored.
type cellReservation struct {
	client    *Client
	keys      []Key
	lossCount int
	// failureCount is the number of consecutive losses despite a reservation.
	failureCount int
	// reservedKeys is the value of keys at the last reservation, or nil after its release.
	reservedKeys []Key
	// readLockedKeys has the cells that the last attempt has locked for reading, and not written.
	readLockedKeys map[Key]bool
	// isExpired is set if the attempt has outlasted the renewals.
	isExpired  bool
	firstStart Timestamp
	// stopped is nil unless renewal runs.
	stopped chan struct{}
	renewal sync.WaitGroup
}

// addLoss records a conflict on keys after attemptDuration, and reports whether the cells are reserved from
// now until stopRenewal. It blocks no writer for an attempt that is unlikely to commit.
func (r *cellReservation) addLoss(ctx context.Context, keys []Key, firstStart Timestamp, attemptDuration time.Duration) bool {
	for _, key := range keys {
		if len(r.keys) < maxReservedKeyCount && !slices.Contains(r.keys, key) {
			r.keys = append(r.keys, key)
		}
	}
	// The reservation has failed if the next one would have no more cells and no more time.
	if len(r.reservedKeys) < len(r.keys) || r.isExpired {
		r.failureCount = 0
	} else if r.failureCount++; r.failureCount == maxFailureCount {
		r.lossCount = 0
	}
	expectedDuration := attemptDurationFactor * attemptDuration
	deadline, hasDeadline := ctx.Deadline()
	if r.lossCount++; r.lossCount < maxLossCount || hasDeadline && time.Until(deadline) < expectedDuration {
		r.releaseCells(ctx)
		return false
	}
	r.reservedKeys, r.firstStart, r.isExpired = slices.Clone(r.keys), firstStart, false
	r.sendRequests(ctx, false)
	r.stopped = make(chan struct{})
	r.renewal.Go(func() {
		for startTime := time.Now(); !r.isExpired; r.isExpired = time.Since(startTime) >= max(expectedDuration, minRenewalDuration) {
			select {
			case <-r.stopped:
				return
			case <-ctx.Done():
				return
			case <-time.After(reservationRenewalInterval):
				r.sendRequests(ctx, false)
			}
		}
	})
	return true
}

// releaseCells ends the reservations, also of cells that the last attempt has not locked.
func (r *cellReservation) releaseCells(ctx context.Context) {
	if r.stopRenewal(); len(r.reservedKeys) > 0 {
		r.sendRequests(context.WithoutCancel(ctx), true)
		r.reservedKeys = nil
	}
}

func (r *cellReservation) sendRequests(ctx context.Context, endsReservation bool) {
	ctx, cancel := context.WithTimeout(ctx, reservationRenewalInterval)
	defer cancel()
	var requests sync.WaitGroup
	for _, key := range r.reservedKeys {
		requests.Go(func() {
			_ = r.client.awaitRetry(ctx, key, &pb.AwaitRetryRequest{
				FirstStartTimestamp: uint64(r.firstStart), ExcludesWriters: true, EndsReservation: endsReservation, AdmitsReadLocks: r.readLockedKeys[key],
			})
		})
	}
	requests.Wait()
}

// stopRenewal waits for the requests in flight, which would otherwise reserve a cell again after the commit.
func (r *cellReservation) stopRenewal() {
	if r.stopped != nil {
		close(r.stopped)
		r.renewal.Wait()
		r.stopped = nil
	}
}

// recordReadLocks sets readLockedKeys if the next loss can reserve cells. The commit releases writes.
func (r *cellReservation) recordReadLocks(writes *writeBuffer) {
	if r.lossCount+1 < maxLossCount {
		return
	}
	r.readLockedKeys = map[Key]bool{}
	// The write of a cell sorts before its read lock.
	var writtenKey Key
	for _, w := range writes.listWritesFrom(nil, nil) {
		mutation := writes.getMutation(w)
		if key := decodeKey(writes.getRow(w), mutation.Column); mutation.WritesCell() {
			writtenKey = key
		} else if mutation.Operation == rowcodec.OperationReadLock && key != writtenKey {
			r.readLockedKeys[key] = true
		}
	}
}

// removeUnusedKeys forgets the cells that an attempt with writes does not lock.
func (r *cellReservation) removeUnusedKeys(writes *writeBuffer) {
	r.keys = slices.DeleteFunc(r.keys, func(key Key) bool {
		row := rowcodec.EncodeRowKey(key.Table, key.Row)
		next := writes.listWritesFrom(row, []byte(key.Column))
		return len(next) == 0 || writes.compareRow(next[0], row) != 0 || string(writes.getColumn(next[0])) != key.Column
	})
}
