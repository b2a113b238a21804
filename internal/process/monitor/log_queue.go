package monitor

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxQueuedLogBytes holds several thousand records, which is hours of an ordinary log.
const maxQueuedLogBytes = 1 << 20

// LogQueue is an io.Writer that never blocks. Nodes log while they hold locks or apply
// entries, so an output that blocks, such as a full pipe, must cost records and not progress.
// It is safe for concurrent use.
type LogQueue struct {
	output io.Writer

	mutex   sync.Mutex
	records [][]byte
	// byteCount includes the records that are being written.
	byteCount, droppedCount int
	// drained is nil unless a goroutine is writing records. That one closes it.
	drained chan struct{}
}

// NewLogQueue returns a queue that passes each record to output in one write.
func NewLogQueue(output io.Writer) *LogQueue { return &LogQueue{output: output} }

// Write queues one record, or drops it if the queue is full.
func (q *LogQueue) Write(record []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount >= maxQueuedLogBytes {
		q.droppedCount++
		return len(record), nil
	}
	q.records, q.byteCount = append(q.records, bytes.Clone(record)), q.byteCount+len(record)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeRecords()
	}
	return len(record), nil
}

func (q *LogQueue) writeRecords() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.records) > 0 {
		record := q.records[0]
		q.records[0], q.records = nil, q.records[1:]
		q.mutex.Unlock()
		// There is no other output on which to report the error.
		_, _ = q.output.Write(record)
		q.mutex.Lock()
		q.byteCount -= len(record)
	}
	close(q.drained)
	q.drained = nil
}

// Flush waits until the queue is empty, for at most timeout.
func (q *LogQueue) Flush(timeout time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}

// ReadMetrics is a source for Monitor.AddSource.
func (q *LogQueue) ReadMetrics(scrape Scrape) {
	q.mutex.Lock()
	droppedCount := q.droppedCount
	q.mutex.Unlock()
	scrape.AddCounter("dropped_log_records_total", "Log records that were dropped because stderr was blocked.", float64(droppedCount))
}
