package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/test/faults/operator"
)

// documentedCursorPinTimeout is how long a gateway keeps the snapshot of a cursor after its last use.
const documentedCursorPinTimeout = time.Minute

// collectionTimeout is the least time that garbage collection gets after waitForCursorPins.
const collectionTimeout = 20 * time.Second

// waitForCollection fails unless the safe point reaches timestamp within progressTimeout or, if a cursor
// has pinned it for that long, within collectionTimeout more.
func (r *run) waitForCollection(timestamp client.Timestamp) error {
	deadline := time.Now().Add(progressTimeout)
	r.waitForCursorPins(timestamp)
	ctx, cancel := context.WithTimeout(r.ctx, max(time.Until(deadline), collectionTimeout))
	defer cancel()
	if err := operator.RetryUntilSuccess(ctx, func(ctx context.Context) error { return r.CheckCollected(ctx, uint64(timestamp)) }); err != nil {
		return fmt.Errorf("no progress in step %q: %w", "collect garbage", err)
	}
	return nil
}

// waitForCursorPins waits while a cursor pins a snapshot below timestamp, for at most documentedCursorPinTimeout.
// The workload may use such a cursor as the faults end, and garbage collection must not pass it.
func (r *run) waitForCursorPins(timestamp client.Timestamp) {
	holdsTimestamp := func(pin admin.PinStatus) bool {
		return pin.Snapshot < timestamp && strings.HasPrefix(pin.Holder, "the cursor of a list or a feed")
	}
	for deadline := time.Now().Add(documentedCursorPinTimeout); time.Now().Before(deadline); time.Sleep(time.Second) {
		ctx, cancel := r.withProgressTimeout()
		status, err := admin.New(r.client).GetStatus(ctx)
		cancel()
		if err != nil || !slices.ContainsFunc(status.Pins, holdsTimestamp) {
			return
		}
	}
}
