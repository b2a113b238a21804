package history

import (
	"slices"
	"sort"
)

// change is a committed write or notification in an observed column.
type change struct {
	row    string
	writer *transaction
	// run is the first run to commit that started after the change, or nil.
	run *transaction
}

func (c *checker) checkObserver(observer Observer) {
	var changes []*change
	pendingChanges := map[string][]*change{}
	for _, t := range c.committed {
		for _, write := range t.Writes {
			if write.Table == observer.Table && write.Column == observer.Column && write.Operation != OperationAdd {
				next := &change{row: write.Row, writer: t}
				changes, pendingChanges[write.Row] = append(changes, next), append(pendingChanges[write.Row], next)
			}
		}
		if t.Observer != observer.Name {
			continue
		}
		for _, row := range t.ObservedRows {
			pending := pendingChanges[row]
			for len(pending) > 0 && pending[0].writer.commitTimestamp < t.StartTimestamp {
				pending[0].run, pending = t, pending[1:]
			}
			if !observer.IsWeak {
				if c.CheckCounts[CheckExactlyOnce]++; len(pending) == len(pendingChanges[row]) {
					c.report(CheckExactlyOnce, t.location, "observer %q committed %s for row %q, which had no unprocessed change", observer.Name, t, row)
				}
			}
			pendingChanges[row] = pending
		}
	}
	c.checkWatermarks(observer, changes)
}

// checkWatermarks requires that each change up to Processed has a run that
// committed at or below Visible. For the watermark that follows the last writer,
// this means that no notification was lost. changes is in commit order.
func (c *checker) checkWatermarks(observer Observer, changes []*change) {
	// slowest[index] is the change of changes[:index+1] that was processed last.
	slowest := slices.Clone(changes)
	for index := 1; index < len(slowest); index++ {
		if previous, run := slowest[index-1], slowest[index].run; previous.run == nil || (run != nil && run.commitTimestamp < previous.run.commitTimestamp) {
			slowest[index] = previous
		}
	}
	for _, event := range c.events {
		watermark := event.Watermark
		if watermark == nil || watermark.Observer != observer.Name {
			continue
		}
		c.CheckCounts[CheckWatermark]++
		count := sort.Search(len(changes), func(index int) bool { return changes[index].writer.commitTimestamp > watermark.Processed })
		if count == 0 {
			continue
		}
		if last := slowest[count-1]; last.run == nil || last.run.commitTimestamp > watermark.Visible {
			c.report(CheckWatermark, event.Location, "%s of observer %q claims that snapshot %d reflects all changes up to %d, but row %q was changed by %s, whose first run is %v",
				watermark.Origin, observer.Name, watermark.Visible, watermark.Processed, last.row, last.writer, last.run)
		}
	}
}
