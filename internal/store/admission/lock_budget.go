package admission

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// maxLockBytes bounds the locks of the shards that a store leads, under the default memory
	// budget. The store holds as much again for each follower replica, and copies at checkpoints.
	maxLockBytes = 128 << 20
	// minBudgetedLockBytes exempts small prewrites, so that they never wait for large ones.
	minBudgetedLockBytes = 16 << 10
	// lockBudgetTimeout is how long a transaction counts against the limit. One that takes longer
	// is stalled: it waits for an unavailable shard, or for a transaction that the budget delays,
	// and must not stop the others.
	lockBudgetTimeout = 5 * time.Second
	// stalledLockFactor bounds all locks, those of stalled transactions included, to this
	// multiple of the limit. The largest transaction is apart, so that one alone stops no other.
	stalledLockFactor = 2
	// firstLockTimeout is how long an admitted transaction counts without holding a lock.
	firstLockTimeout = 100 * time.Millisecond
)

// lockBudget delays large transactions while others hold too many bytes of locks. It admits
// those that have begun to lock here, and one older than all of them, so that the oldest
// transaction of the cluster proceeds on every store. It is safe for concurrent use.
type lockBudget struct {
	mutex     sync.Mutex
	byteCount int64
	// holders may still have transactions that have finished.
	holders map[uint64]lockHolder
}

type lockHolder struct {
	byteCount     int64
	admissionTime time.Time
	// countedRanges has the rows of the requests in byteCount.
	countedRanges []rowRange
	// notifications is the sum for those requests.
	notifications Notifications
	// drainedObservers and diskQuotaBytes are those of the first lockOwner.
	drainedObservers string
	diskQuotaBytes   int64
	// unavailableShardID is zero unless the holder is orphaned: that shard, of its primary row, did
	// not answer the last check. Its locks can then last as long as that outage.
	unavailableShardID uint64
}

// rowRange is the rows [start, end).
type rowRange struct{ start, end string }

func (r rowRange) containsRange(other rowRange) bool {
	return r.start <= other.start && other.start < other.end && other.end <= r.end
}

// lockOwner describes a transaction that asks for admission.
type lockOwner struct {
	// drainedObservers identifies the observer whose run the transaction is, and is empty for others.
	drainedObservers string
	// primaryShardID is zero if the shard of the primary row is unknown.
	primaryShardID uint64
	// requestedRows is the range of its prewrite.
	requestedRows rowRange
	notifications Notifications
	// diskQuotaBytes is the disk space that one transaction may currently reserve.
	diskQuotaBytes int64
}

// admit reports whether a transaction may lock byteCount more. listLocking returns the
// transactions that have locks now.
func (b *lockBudget) admit(startTimestamp uint64, owner lockOwner, byteCount, limitBytes int64, now time.Time, listLocking func() map[uint64]bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	holder, isHolder := b.holders[startTimestamp]
	// The prewrites of a transaction have disjoint ranges. One is sent again, whole or in parts,
	// after each wait, refusal or split.
	if slices.ContainsFunc(holder.countedRanges, func(counted rowRange) bool { return counted.containsRange(owner.requestedRows) }) {
		return true
	}
	if !isHolder {
		if b.byteCount >= limitBytes {
			b.removeFinished(listLocking(), now)
		}
		if b.byteCount >= limitBytes && b.mustDelay(startTimestamp, owner, limitBytes, now) {
			return false
		}
		holder.admissionTime, holder.drainedObservers, holder.diskQuotaBytes = now, strings.Clone(owner.drainedObservers), owner.diskQuotaBytes
	}
	if b.holders == nil {
		b.holders = map[uint64]lockHolder{}
	}
	holder.byteCount, holder.countedRanges = holder.byteCount+byteCount, append(holder.countedRanges, owner.requestedRows)
	holder.notifications.MemoryBytes += owner.notifications.MemoryBytes
	holder.notifications.DiskBytes += owner.notifications.DiskBytes
	b.holders[startTimestamp], b.byteCount = holder, b.byteCount+byteCount
	return true
}

// removeFinished keeps a transaction for at least firstLockTimeout, in which it takes its first lock.
func (b *lockBudget) removeFinished(isLocking map[uint64]bool, now time.Time) {
	maps.DeleteFunc(b.holders, func(startTimestamp uint64, holder lockHolder) bool {
		isFinished := now.Sub(holder.admissionTime) >= firstLockTimeout && !isLocking[startTimestamp]
		if isFinished {
			b.byteCount -= holder.byteCount
		}
		return isFinished
	})
}

// getHolder returns the zero value for a transaction that is no holder.
func (b *lockBudget) getHolder(startTimestamp uint64) lockHolder {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.holders[startTimestamp]
}

// mustDelay reports whether a limit is reached by holders of which one is older than startTimestamp.
// Stalled transactions delay the run of an observer only if that observer's own runs hold limitBytes.
// Orphaned holders count only against a transaction whose primary is in one of their unavailable shards.
func (b *lockBudget) mustDelay(startTimestamp uint64, owner lockOwner, limitBytes int64, now time.Time) bool {
	countsOrphans := b.isShardUnavailable(owner.primaryShardID)
	var totalBytes, activeBytes, largestBytes, observerBytes int64
	var hasOlderHolder, hasOlderActiveHolder bool
	for other, holder := range b.holders {
		if holder.unavailableShardID != 0 && !countsOrphans {
			continue
		}
		totalBytes, largestBytes, hasOlderHolder = totalBytes+holder.byteCount, max(largestBytes, holder.byteCount), hasOlderHolder || other < startTimestamp
		if holder.drainedObservers == owner.drainedObservers {
			observerBytes += holder.byteCount
		}
		if now.Sub(holder.admissionTime) < lockBudgetTimeout {
			activeBytes, hasOlderActiveHolder = activeBytes+holder.byteCount, hasOlderActiveHolder || other < startTimestamp
		}
	}
	isExempt := owner.drainedObservers != "" && observerBytes < limitBytes
	return (hasOlderActiveHolder && activeBytes >= limitBytes) || (hasOlderHolder && !isExempt && totalBytes-largestBytes >= stalledLockFactor*limitBytes)
}

func (b *lockBudget) isShardUnavailable(shardID uint64) bool {
	for _, holder := range b.holders {
		if shardID != 0 && holder.unavailableShardID == shardID {
			return true
		}
	}
	return false
}

// recordPrimaryCheck sets unavailableShardID of the transaction at startTimestamp, if that is a holder.
func (b *lockBudget) recordPrimaryCheck(startTimestamp, unavailableShardID uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if holder, isHolder := b.holders[startTimestamp]; isHolder {
		holder.unavailableShardID = unavailableShardID
		b.holders[startTimestamp] = holder
	}
}

// RecordPrimaryCheck records the shard of a transaction's primary row that did not respond to a
// check, or zero after a response.
func (c *Controller) RecordPrimaryCheck(startTimestamp, unavailableShardID uint64) {
	c.lockBudget.recordPrimaryCheck(startTimestamp, unavailableShardID)
}
