package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxLossCount is the number of conflicts after which an Update reserves its cells.
	maxLossCount        = 4
	maxReservedKeyCount = 64
	// A reservation ends with the transaction's lock, or timing.LockTTL after its last renewal.
	reservationRenewalInterval = timing.RenewalInterval
	// maxRenewalDuration bounds what an attempt that blocks costs the other writers.
	maxRenewalDuration = time.Minute
)

// cellReservation makes younger transactions yield on the cells on which an Update keeps losing.
// It only paces them, so its errors are ignored.
type cellReservation struct {
	client    *Client
	keys      []Key
	lossCount int
	// reservedKeys is the value of keys at the last reservation.
	reservedKeys []Key
	firstStart   Timestamp
	// stopped is nil unless renewal runs.
	stopped chan struct{}
	renewal sync.WaitGroup
}

// addLoss records a conflict on keys, and reports whether the cells are reserved from now until stopRenewal.
func (r *cellReservation) addLoss(ctx context.Context, keys []Key, firstStart Timestamp) bool {
	for _, key := range keys {
		if len(r.keys) < maxReservedKeyCount && !slices.Contains(r.keys, key) {
			r.keys = append(r.keys, key)
		}
	}
	if r.lossCount++; r.lossCount < maxLossCount {
		return false
	}
	r.reservedKeys, r.firstStart = slices.Clone(r.keys), firstStart
	r.sendRequests(ctx, false)
	r.stopped = make(chan struct{})
	r.renewal.Go(func() {
		for startTime := time.Now(); time.Since(startTime) < maxRenewalDuration; {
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
	if r.stopRenewal(); len(r.reservedKeys) > 0 && ctx.Err() == nil {
		r.sendRequests(ctx, true)
	}
}

func (r *cellReservation) sendRequests(ctx context.Context, endsReservation bool) {
	ctx, cancel := context.WithTimeout(ctx, reservationRenewalInterval)
	defer cancel()
	var requests sync.WaitGroup
	for _, key := range r.reservedKeys {
		requests.Go(func() {
			_ = r.client.awaitRetry(ctx, key, &pb.AwaitRetryRequest{FirstStartTimestamp: uint64(r.firstStart), ExcludesWriters: true, EndsReservation: endsReservation})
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

// removeUnusedKeys forgets the cells that an attempt with writes does not lock.
func (r *cellReservation) removeUnusedKeys(writes *writeBuffer) {
	r.keys = slices.DeleteFunc(r.keys, func(key Key) bool {
		return !writes.hasMutation(key, func(rowcodec.Mutation) bool { return true })
	})
}
