package history

import (
	"cmp"
	"slices"
)

// allocationInterval is a timestamp and the real time within which it was allocated.
type allocationInterval struct {
	timestamp               uint64
	requestTime, answerTime int64
	location                string
}

// checkTimestampOrder requires start and commit timestamps to be unique, and each
// to be above all that any process had received before it was requested.
func (c *checker) checkTimestampOrder() {
	var intervals []allocationInterval
	for _, event := range c.events {
		if allocation := event.Allocation; allocation != nil {
			intervals = append(intervals, allocationInterval{allocation.Timestamp, allocation.RequestTime, event.Time, event.Location})
		}
	}
	for _, t := range c.committed {
		intervals = append(intervals, allocationInterval{t.commitTimestamp, t.intentTime, t.answerTime, t.location})
	}
	slices.SortStableFunc(intervals, func(first, second allocationInterval) int { return cmp.Compare(first.timestamp, second.timestamp) })
	// lastRequested has the greatest request time among the lower timestamps.
	var lastRequested allocationInterval
	for index, interval := range intervals {
		c.CheckCounts[CheckTimestampOrder]++
		if index > 0 && interval.timestamp == intervals[index-1].timestamp {
			c.report(CheckTimestampOrder, interval.location, "timestamp %d was also allocated at %s", interval.timestamp, intervals[index-1].location)
		} else if interval.answerTime < lastRequested.requestTime {
			c.report(CheckTimestampOrder, lastRequested.location, "timestamp %d was requested %d ns after the greater timestamp %d was received at %s",
				lastRequested.timestamp, lastRequested.requestTime-interval.answerTime, interval.timestamp, interval.location)
		}
		if interval.requestTime > lastRequested.requestTime {
			lastRequested = interval
		}
	}
}
