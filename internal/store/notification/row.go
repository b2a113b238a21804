package notification

import (
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// quarantineFailureCount is the number of failures that quarantines a row.
	quarantineFailureCount = 3
	// The delay before a retry doubles from minRetryDelay. It stays short for a row that
	// only waits for the cluster, so that the row follows soon after a failover.
	minRetryDelay        = 100 * time.Millisecond
	maxWaitingRetryDelay = 2 * time.Second
	maxQuarantineDelay   = 30 * time.Second
)

// notifiedRow mirrors the notifications in memory of one row for one observer.
type notifiedRow struct {
	key string
	// timestamps is sorted. It is empty once the row has left its queue.
	timestamps []uint64
	// partialProgress is a timestamp up to which incomplete runs have processed the row's changes. They
	// clear no notification, since the oldest may stand for later ones that a spill has omitted.
	partialProgress uint64
	// claim is nil unless a worker holds the row. Otherwise the row is in the
	// queue's ready or deferred list, or blocked.
	claim *Claim
	// claimedThrough is the newest notification at the last claim, or zero before the first.
	claimedThrough uint64
	// isClaimComplete is set if claim was granted by this queue after the row's last reload.
	isClaimComplete bool
	// isBackfilled is set while the row has a notification at or below the queue's backfillTimestamp.
	isBackfilled bool
	queuedAt     time.Time
	blockage     *blockage
	// step is nil unless the row is one of its pendingRows.
	step *reservedStep
	// stepTimestamp is the newest notification that step has added to the row.
	stepTimestamp uint64
}

// blockage is why a row's last run failed.
type blockage struct {
	cause string
	// failureCount counts only the failures that the row itself caused.
	attemptCount, failureCount int
	retryAt                    time.Time
	// A new notification resets those, and failedVersionCount counts the resets after a failure.
	failedVersionCount int
	// failedThrough is the newest notification that a failed run has seen.
	failedThrough uint64
}

func (b *blockage) recordFailure(result *pb.NotifiedRow, claimedThrough uint64, now time.Time) {
	maxDelay := maxWaitingRetryDelay
	if !result.IsWaiting {
		b.failureCount, b.failedThrough, maxDelay = b.failureCount+1, claimedThrough, maxQuarantineDelay
	}
	b.cause, b.retryAt = strings.Clone(result.Cause), now.Add(min(minRetryDelay<<min(b.attemptCount, 16), maxDelay))
	b.attemptCount++
}

func (r *notifiedRow) isQuarantined() bool {
	return r.blockage != nil && max(r.blockage.failureCount, r.blockage.failedVersionCount) >= quarantineFailureCount
}

// findUntriedTimestamp returns pb.BlockedRow.UntriedTimestamp.
func (r *notifiedRow) findUntriedTimestamp() uint64 {
	index, _ := slices.BinarySearch(r.timestamps, r.blockage.failedThrough+1)
	if r.blockage.failureCount >= quarantineFailureCount || index == len(r.timestamps) {
		return 0
	}
	return r.timestamps[index]
}

func (r *notifiedRow) isHeldBy(claimID uint64) bool { return r.claim != nil && r.claim.id == claimID }

// isGrantedTo is isHeldBy for a claim that this leader has granted.
func (r *notifiedRow) isGrantedTo(claimID uint64) bool {
	return r.isHeldBy(claimID) && !r.claim.isRestored
}

// listProcessed returns the timestamps that a result under claimID clears.
func (r *notifiedRow) listProcessed(claimID, processedThrough, fence uint64) []uint64 {
	// A run from before a recovery may have committed only on the lost stores.
	// Under a claim of this leader, such a timestamp is that of an old ack.
	if processedThrough < fence && !r.isGrantedTo(claimID) {
		return nil
	}
	// A spill and a backup keep only a row's oldest and newest notification. A run that started
	// between the two must not clear the oldest, which holds the watermark below those omitted.
	isComplete := r.isHeldBy(claimID) && r.isClaimComplete
	if !isComplete && processedThrough < r.getNewestTimestamp() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.timestamps), func(timestamp uint64) bool { return timestamp > processedThrough })
}

// getOldestTimestamp returns that of the oldest change that is not processed.
func (r *notifiedRow) getOldestTimestamp() uint64 { return max(r.timestamps[0], r.partialProgress+1) }

func (r *notifiedRow) getNewestTimestamp() uint64 { return r.timestamps[len(r.timestamps)-1] }

func (r *notifiedRow) describeState() (state, cause string) {
	switch {
	case r.isQuarantined():
		return "quarantined", r.blockage.cause
	case r.blockage != nil:
		return "blocked", r.blockage.cause
	case r.claim != nil:
		return "claimed", ""
	default:
		return "ready", ""
	}
}
