package bench

import (
	"context"
	"fmt"
	"sync/atomic"
)

// orderCheck expects the timestamps of each operation to be above those of every
// operation of its process that returned before it began. It is safe for concurrent use.
type orderCheck struct {
	greatestReturned atomic.Uint64
	staleCount       atomic.Int64
}

// getFloor is called before an operation begins.
func (c *orderCheck) getFloor() uint64 { return c.greatestReturned.Load() }

// recordOperation takes the first and the last timestamp of an operation.
func (c *orderCheck) recordOperation(floor, first, last uint64) {
	if first <= floor || last < first {
		c.staleCount.Add(1)
	}
	for current := c.greatestReturned.Load(); current < last; current = c.greatestReturned.Load() {
		c.greatestReturned.CompareAndSwap(current, last)
	}
}

// addToReport adds one check for all partitions, each of which must call it.
func (c *orderCheck) addToReport(ctx context.Context, s *session, name string, operationCount int64) error {
	staleCounts, err := exchange(ctx, s, name, c.staleCount.Load())
	if err == nil {
		s.report.addCheck(name, sum(staleCounts) == 0, fmt.Sprintf("%d of %d operations not above one that returned before they began", sum(staleCounts), operationCount))
	}
	return err
}
