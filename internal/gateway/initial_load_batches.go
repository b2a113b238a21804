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
	// openBatches is keyed by linkindex.InitialLoad.GetTargetID.
	openBatches map[string]*loadBatch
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
func (l *loadBatcher) importVersions(ctx context.Context, targetID string, versions []linkindex.Version, importPages func(context.Context, []linkindex.Version) error) error {
	l.mutex.Lock()
	batch := l.openBatches[targetID]
	if batch == nil {
		batch = l.startBatch(ctx, targetID, importPages)
	}
	batch.versions, batch.callerCount = append(batch.versions, versions...), batch.callerCount+1
	for _, version := range versions {
		batch.byteCount += version.CountBytes()
	}
	if batch.byteCount >= maxLoadBatchBytes {
		l.closeBatch(targetID, batch)
	}
	l.mutex.Unlock()
	select {
	case <-batch.done:
		return batch.err
	case <-ctx.Done():
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if batch.callerCount--; batch.callerCount == 0 {
			l.closeBatch(targetID, batch)
			batch.cancel()
		}
		return context.Cause(ctx)
	}
}

// startBatch and closeBatch require l.mutex.
func (l *loadBatcher) startBatch(ctx context.Context, targetID string, importPages func(context.Context, []linkindex.Version) error) *loadBatch {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	batch := &loadBatch{cancel: cancel, full: make(chan struct{}), done: make(chan struct{})}
	if l.openBatches == nil {
		l.openBatches = map[string]*loadBatch{}
	}
	l.openBatches[targetID] = batch
	go func() {
		defer cancel()
		select {
		case <-batch.full:
		case <-time.After(loadBatchDelay):
		}
		l.mutex.Lock()
		l.closeBatch(targetID, batch)
		l.mutex.Unlock()
		batch.err = importPages(ctx, batch.versions)
		close(batch.done)
	}()
	return batch
}

func (l *loadBatcher) closeBatch(targetID string, batch *loadBatch) {
	if l.openBatches[targetID] == batch {
		delete(l.openBatches, targetID)
		close(batch.full)
	}
}
