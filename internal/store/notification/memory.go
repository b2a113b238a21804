package notification

import (
	"math"

	"github.com/cutwater/cutwater/proto/pb"
)

// The memory of notifications is estimated from their weight, which is the length of the row
// key and notificationOverhead for each.
const (
	notificationOverhead = 64
	// memoryPerWeight covers the copies of a key in the writer, the queue and a checkpoint.
	memoryPerWeight = 5
	// minWeightLimit holds a full batch for a worker.
	minWeightLimit = 1 << 20
	// stepWeightDivisor relates the ready limit to the row keys that one reload or backfill step
	// adds, with up to two notifications each. A queue gets a step only up to twice that weight,
	// so no step causes a spill or a refused write.
	stepWeightDivisor = 8
)

// EstimateSize returns the memory of one notification, and its size in a checkpoint.
func EstimateSize(observer string, row []byte) (memoryBytes, diskBytes int64) {
	const framingBytes = 16
	return int64(memoryPerWeight * (len(row) + notificationOverhead)), int64(len(row) + len(observer) + framingBytes)
}

// AddThrottlingRows adds to rowCounts the rows that wait for each observer that throttles writes, and are
// not blocked. It returns that number for all other observers together, without their spilled rows.
func (s *Queues) AddThrottlingRows(rowCounts map[string]int64) (unthrottledRowCount int64) {
	for _, column := range s.Columns {
		q := s.byObserver[column.Observer]
		if q == nil {
			continue
		}
		if rowCount := int64(q.unblockedCount - q.backfilledCount); column.ThrottlesWrites {
			rowCounts[column.Observer] += rowCount
		} else {
			unthrottledRowCount += rowCount
		}
	}
	return unthrottledRowCount
}

// SetMemoryLimit bounds the memory of each observer's queue, in addition to the backlog limit.
func (s *Queues) SetMemoryLimit(byteCount int64) {
	s.maxWeight = int(max(byteCount/memoryPerWeight, minWeightLimit))
}

// RecordExemptWrite records that the full backlog of observer has admitted a write. No refusal
// bounds such writes, so the queue is spilled once it exceeds getThrottlingWeightLimit.
func (s *Queues) RecordExemptWrite(observer string) { s.isLimitBypassed[observer] = true }

// getThrottlingWeightLimit is twice the weight at which a backlog is full, so that a spill leaves it full.
func (s *Queues) getThrottlingWeightLimit() int { return 2 * min(s.maxWeight, math.MaxInt/2) }

// ExceedsMemoryLimit reports whether the writes that notify the observer of column must wait for a
// spill that is in progress.
func (s *Queues) ExceedsMemoryLimit(column *pb.ObservedColumn) bool {
	limit, q := s.maxWeight, s.byObserver[column.Observer]
	if column.ThrottlesWrites {
		limit = s.getThrottlingWeightLimit()
	}
	return q != nil && q.weight > limit
}

// getReadyWeightLimit returns the weight above which rows that are not blocked are spilled.
func (s *Queues) getReadyWeightLimit() int { return min(s.getKeyBytesLimit(), s.maxWeight/2) }

// getBlockedWeightLimit returns the weight above which blocked rows are spilled.
func (s *Queues) getBlockedWeightLimit() int {
	return min(blockedBacklogFactor*s.getKeyBytesLimit(), s.maxWeight/2)
}

func (s *Queues) getStepKeyBytes() int { return s.getReadyWeightLimit() / stepWeightDivisor }

// hasWeightCapacity reports whether q is light enough for a reload or a backfill step.
func (s *Queues) hasWeightCapacity(q *queue) bool {
	return q.measureRunnable().weight <= 2*s.getStepKeyBytes()
}

// queueSize measures some notifications of a queue.
type queueSize struct{ count, weight int }

func (s queueSize) getHalf() queueSize { return queueSize{s.count / 2, s.weight / 2} }

func (s queueSize) exceedsLimit(limit queueSize) bool {
	return s.count > limit.count || s.weight > limit.weight
}

func (r *notifiedRow) getWeight(notificationCount int) int {
	return notificationCount * (len(r.key) + notificationOverhead)
}

func (q *queue) getUnblockedSize() queueSize {
	return queueSize{q.notificationCount - q.blockedSize.count, q.weight - q.blockedSize.weight}
}

// measureUnclaimed returns the size of the rows that wait for a worker, and are not blocked.
func (q *queue) measureUnclaimed() (size queueSize) {
	for _, row := range q.ready {
		size.count, size.weight = size.count+len(row.timestamps), size.weight+row.getWeight(len(row.timestamps))
	}
	return size
}

// measureRunnable returns the size of the rows that are not blocked. A claimed row counts with at
// most two notifications: it cannot be spilled, and one that is written often always has those of
// one run's duration, which would otherwise prevent every reload and backfill step.
func (q *queue) measureRunnable() queueSize {
	size := q.getUnblockedSize()
	for c, rows := range q.claimed {
		for _, row := range rows {
			if redundantCount := len(row.timestamps) - 2; redundantCount > 0 && row.claim == c && row.blockage == nil {
				size.count, size.weight = size.count-redundantCount, size.weight-row.getWeight(redundantCount)
			}
		}
	}
	return size
}
