package sweep

import (
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
)

const (
	// MaxBatchRows bounds the rows that one transaction notifies.
	MaxBatchRows = 2048
	// minWindowRowsPerStore keeps a sweep moving while ingest alone exceeds targetDelay. It takes a store
	// and its workers a fraction of that delay.
	minWindowRowsPerStore = 256
	minWindowRows         = 1024
	// maxShardRows bounds the pending rows of one shard, which has a fraction of the capacity that the window
	// measures. It is far below the backlog at which a shard refuses ingest.
	maxShardRows = 3 * MaxBatchRows
	// targetDelay is how long a notification may stay unprocessed. Ingested pages wait as long, which
	// leaves half of the freshness target of 2 s for their commit and their visibility.
	targetDelay = time.Second
)

// window bounds the notifications of a sweep that are not processed yet. Like delay-based congestion control,
// it grows while they are processed within targetDelay, and shrinks otherwise. So a sweep takes the capacity
// that ingest leaves, on any number of stores. It has no I/O or clock.
type window struct {
	size, minSize float64
	// usedRows counts the rows of pending, and those reserved for batches that have not ended.
	usedRows int
	pending  []batch
	// rowsByShard sums those of pending.
	rowsByShard map[int]int
	updateTime  time.Time
}

// batch is one transaction of notifications.
type batch struct {
	// rowsByShard counts them by the index of their page's shard.
	rowsByShard     map[int]int
	commitTimestamp client.Timestamp
	commitTime      time.Time
}

func newWindow(storeCount int) *window {
	minSize := float64(max(minWindowRows, minWindowRowsPerStore*storeCount))
	return &window{size: 2 * minSize, minSize: minSize, rowsByShard: map[int]int{}}
}

func (w *window) getBatchRows() int {
	// With several batches pending, the workers do not idle while the next one commits.
	const minBatchCount = 4
	return min(int(w.size)/minBatchCount, MaxBatchRows)
}

func (w *window) isFull() bool { return w.usedRows+w.getBatchRows() > int(w.size) }

// tryBeginBatch reserves and returns the rows of one batch, or zero if the window or a shard is full.
func (w *window) tryBeginBatch() (rowCount int) {
	for _, shardRows := range w.rowsByShard {
		if shardRows >= maxShardRows {
			return 0
		}
	}
	if !w.isFull() {
		rowCount = w.getBatchRows()
	}
	w.usedRows += rowCount
	return rowCount
}

// endBatch replaces a reservation by its batch. One that has failed has no commitTimestamp.
func (w *window) endBatch(reservedRows int, ended batch) {
	w.usedRows -= reservedRows
	w.countRows(ended, 1)
	w.pending = append(w.pending, ended)
}

func (w *window) countRows(counted batch, sign int) {
	for shardIndex, rowCount := range counted.rowsByShard {
		w.usedRows += sign * rowCount
		w.rowsByShard[shardIndex] += sign * rowCount
	}
}

// recordProgress frees the rows of the batches up to processed, and adapts the size.
func (w *window) recordProgress(processed client.Timestamp, now time.Time) {
	w.pending = slices.DeleteFunc(w.pending, func(pending batch) bool {
		if pending.commitTimestamp <= processed {
			w.countRows(pending, -1)
		}
		return pending.commitTimestamp <= processed
	})
	var delay time.Duration
	if len(w.pending) > 0 {
		delay = now.Sub(w.pending[0].commitTime)
	}
	// The delay shows a change of the size only after targetDelay. At this gain the loop overshoots little.
	const gain, maxElapsed = 0.75, 0.25
	elapsed := min(now.Sub(w.updateTime).Seconds()/targetDelay.Seconds(), maxElapsed)
	headroom := max(1-delay.Seconds()/targetDelay.Seconds(), -1)
	// A window that grew while it was not the limit would admit a later burst whole.
	if w.updateTime = now; headroom < 0 || w.isFull() {
		w.size = max(w.size*math.Exp(gain*headroom*elapsed), w.minSize)
	}
}
