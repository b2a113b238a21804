package ingest

import "time"

// shardOverload lasts while any page that the shard has refused as overloaded has no outcome.
type shardOverload struct {
	shardID   uint64
	startTime time.Time
	pageCount int
	lastError error
}

// checkShard refuses a page of a request that began during the present overload of its shard.
// Earlier requests are slowed instead, and bulk requests always are.
func (b *Batcher) checkShard(shardID uint64, page *pendingPage) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	overload := b.overloads[shardID]
	if overload != nil && !b.config.IsBulk && overload.startTime.Before(page.submission.startTime) {
		return newOverloadError("page %s: accepted pages are waiting for its shard: %v", page.version.GetURL(), overload.lastError)
	}
	return nil
}

// recordOverload requires the mutex.
func (b *Batcher) recordOverload(page *pendingPage, err error) {
	if page.overload == nil {
		shardID := b.config.FindShardID(page.version.GetRow())
		if b.overloads[shardID] == nil {
			b.overloads[shardID] = &shardOverload{shardID: shardID, startTime: time.Now()}
		}
		page.overload = b.overloads[shardID]
		page.overload.pageCount++
	}
	page.overload.lastError = err
}

// releaseOverload undoes recordOverload, if it has been called for page. It requires the mutex.
func (b *Batcher) releaseOverload(page *pendingPage) {
	if overload := page.overload; overload != nil {
		if overload.pageCount--; overload.pageCount == 0 {
			delete(b.overloads, overload.shardID)
		}
	}
}
