package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/cutwater/cutwater/linkindex"
)

// One request has about as many pages as a large cluster has shards of pages. So the pages of
// concurrent requests are imported together, after loadBatchDelay or once they have maxLoadBatchBytes.
const (
	loadBatchDelay    = 40 * time.Millisecond
	maxLoadBatchBytes = 4 << 20
)

// loadBatcher merges calls of linkindex.InitialLoad.ImportPages. Its zero value is ready for use.
type loadBatcher struct {
	mutex sync.Mutex
	// openBatches is keyed by the partition count, which identifies a load.
	openBatches map[int]*loadBatch
}

type loadBatch struct {
	versions               []linkindex.Version
	byteCount, callerCount int
	cancel                 context.CancelFunc
	// done is closed once err is set.
	full, done chan struct{}
	err        error
}

// importVersions returns the result of a call of importPages that has versions. That call is canceled
// once the contexts of all its callers have ended.
func (l *loadBatcher) importVersions(ctx context.Context, partitionCount int, versions []linkindex.Version, importPages func(context.Context, []linkindex.Version) error) error {
	l.mutex.Lock()
	batch := l.openBatches[partitionCount]
	if batch == nil {
		batch = l.startBatch(ctx, partitionCount, importPages)
	}
	batch.versions, batch.callerCount = append(batch.versions, versions...), batch.callerCount+1
	for _, version := range versions {
		batch.byteCount += version.CountBytes()
	}
	if batch.byteCount >= maxLoadBatchBytes {
		l.closeBatch(partitionCount, batch)
	}
	l.mutex.Unlock()
	select {
	case <-batch.done:
		return batch.err
	case <-ctx.Done():
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if batch.callerCount--; batch.callerCount == 0 {
			l.closeBatch(partitionCount, batch)
			batch.cancel()
		}
		return context.Cause(ctx)
	}
}

// startBatch and closeBatch require l.mutex.
func (l *loadBatcher) startBatch(ctx context.Context, partitionCount int, importPages func(context.Context, []linkindex.Version) error) *loadBatch {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	batch := &loadBatch{cancel: cancel, full: make(chan struct{}), done: make(chan struct{})}
	if l.openBatches == nil {
		l.openBatches = map[int]*loadBatch{}
	}
	l.openBatches[partitionCount] = batch
	go func() {
		defer cancel()
		select {
		case <-batch.full:
		case <-time.After(loadBatchDelay):
		}
		l.mutex.Lock()
		l.closeBatch(partitionCount, batch)
		l.mutex.Unlock()
		batch.err = importPages(ctx, batch.versions)
		close(batch.done)
	}()
	return batch
}

func (l *loadBatcher) closeBatch(partitionCount int, batch *loadBatch) {
	if l.openBatches[partitionCount] == batch {
		delete(l.openBatches, partitionCount)
		close(batch.full)
	}
}
