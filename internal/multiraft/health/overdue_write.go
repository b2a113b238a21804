package health

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// OverdueWrite remembers whether the last write of a file was overdue. The age of the pending write
// alone would make a slow disk look healthy after each write. It is safe for concurrent use.
type OverdueWrite struct{ last atomic.Pointer[finishedWrite] }

type finishedWrite struct {
	endTime  time.Time
	duration time.Duration
}

// RecordWrite follows each write that has ended with an fsync.
func (w *OverdueWrite) RecordWrite(duration, timeout time.Duration) {
	if duration < timeout {
		w.last.Store(nil)
	} else {
		w.last.Store(&finishedWrite{time.Now(), duration})
	}
}

// CheckLastWrite fails from the end of an overdue write until a later one is on time, or none has
// begun for timing.StallTimeout. pendingWriteAge is 0 if no write is pending.
func (w *OverdueWrite) CheckLastWrite(fileName string, pendingWriteAge time.Duration) error {
	if last := w.last.Load(); last != nil && time.Since(last.endTime)-pendingWriteAge < timing.StallTimeout {
		return fmt.Errorf("the last write of %s took %s", fileName, last.duration.Round(time.Second))
	}
	return nil
}
