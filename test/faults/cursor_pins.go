package main

import (
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
)

// documentedCursorPinTimeout is how long a gateway keeps the snapshot of a cursor after its last use.
const documentedCursorPinTimeout = time.Minute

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
