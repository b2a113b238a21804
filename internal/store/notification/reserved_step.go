package notification

import (
	"time"

	"github.com/cutwater/cutwater/internal/storage/mvcc"
)

// Rows that are written during each of their runs never leave a queue, so it may never be short
// enough for a reload or a backfill step. Each of the two therefore has a reserved share of one
// step, and adds the next step once the workers have run the last. Its rows stay in memory
// until their run, and make no write fail.

// maxStepNotifications is how many notifications a step adds to one row.
const maxStepNotifications = 2

// reservedStep tracks the latest reload, or the latest backfill step, of a queue.
type reservedStep struct {
	// pendingRows has the rows of the step whose first run has not ended, or for a backfill, whose
	// notifications from the step are not cleared. None is blocked.
	pendingRows map[*notifiedRow]struct{}
	// hasFinishedRun reports that a run of any row has ended since the step, so a worker exists.
	hasFinishedRun bool
}

func (r *reservedStep) isComplete() bool { return r.hasFinishedRun && len(r.pendingRows) == 0 }

// replaceRows records a step that has added notifications to q.
func (r *reservedStep) replaceRows(q *queue, notifications []mvcc.Notification) {
	for row := range r.pendingRows {
		row.step = nil
	}
	*r = reservedStep{pendingRows: map[*notifiedRow]struct{}{}}
	for _, notification := range notifications {
		row := q.findRow(notification.Row)
		if row.step == nil && row.blockage == nil {
			row.step, row.stepTimestamp, r.pendingRows[row] = r, 0, struct{}{}
		}
		if row.step == r {
			row.stepTimestamp = max(row.stepTimestamp, notification.Timestamp)
		}
	}
}

func (r *notifiedRow) leaveStep() {
	if r.step != nil {
		delete(r.step.pendingRows, r)
		r.step = nil
	}
}

// measureUnreserved is measureRunnable without the notifications in the reserved shares.
func (q *queue) measureUnreserved() queueSize {
	size := q.measureRunnable()
	for _, step := range []*reservedStep{&q.reloadStep, &q.backfillStep} {
		for row := range step.pendingRows {
			count := min(len(row.timestamps), maxStepNotifications)
			size.count, size.weight = size.count-count, size.weight-row.getWeight(count)
		}
	}
	return size
}

// FollowBackfill mirrors an applied pb.BackfillCommand of observer, which has added notifications.
func (s *Queues) FollowBackfill(observer string, added []mvcc.Notification, now time.Time) {
	s.Add(added, now)
	if q := s.byObserver[observer]; q != nil && len(added) > 0 {
		q.backfillStep.replaceRows(q, added)
	}
}
