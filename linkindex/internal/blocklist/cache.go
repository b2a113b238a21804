package blocklist

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/metadata"
)

func (c *Cache) newBlockMatcher(blocks Set) Matcher {
	return Matcher{Set: blocks, Resolver: c.metadata.GetDomains()}
}

// Cache holds the newest block list that a process has read. It is safe for concurrent use.
type Cache struct {
	cluster  *client.Client
	metadata *metadata.Cache
	list     atomic.Pointer[blockList]
	// isUnavailable reports that the last read of the list found its shard unavailable, or timed out.
	isUnavailable atomic.Bool
}

// NewCache returns a cache that has read no list.
func NewCache(cluster *client.Client, indexMetadata *metadata.Cache) *Cache {
	return &Cache{cluster: cluster, metadata: indexMetadata}
}

// blockList is an immutable copy of schema.BlockTable.
type blockList struct {
	blocks   []BlockStatus
	enforced Set
	// version is the timestamp of BlockListVersionKey at snapshot.
	version, snapshot client.Timestamp
	// historyStart and timeline are those of the client before the read.
	historyStart client.Timestamp
	timeline     client.Timeline
}

// isInCurrentTimeline reports whether the client has learned of no restore or rollback since list was read.
func (c *Cache) isInCurrentTimeline(list *blockList) bool {
	return list.historyStart == c.cluster.GetHistoryStart() && list.timeline == c.cluster.GetTimeline()
}

// getBlockList returns the list at snapshot, which is that of reader. If the cached list has
// the same version, it reads only that.
func (c *Cache) getBlockList(ctx context.Context, reader client.Reader, snapshot client.Timestamp) (*blockList, error) {
	historyStart, timeline := c.cluster.GetHistoryStart(), c.cluster.GetTimeline()
	version, err := reader.Get(ctx, BlockListVersionKey)
	c.isUnavailable.Store(errors.Is(err, client.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded))
	if err != nil {
		return nil, err
	}
	list, cached := &blockList{version: version.Timestamp, snapshot: snapshot, historyStart: historyStart, timeline: timeline}, c.list.Load()
	if cached != nil && cached.version == version.Timestamp && c.isInCurrentTimeline(cached) {
		list.blocks, list.enforced = cached.blocks, cached.enforced
	} else if list.blocks, err = ListBlocks(ctx, reader); err != nil {
		return nil, err
	} else {
		list.enforced = NewSet(list.blocks, BlockApplying, BlockActive)
	}
	// The timestamps of a lost timeline can be above those of the current one.
	for cached == nil || cached.snapshot <= snapshot || (snapshot != 0 && !c.isInCurrentTimeline(cached)) {
		if c.list.CompareAndSwap(cached, list) || !c.isInCurrentTimeline(list) {
			break
		}
		// A concurrent call may have stored an earlier list.
		cached = c.list.Load()
	}
	return list, nil
}

func (c *Cache) readCurrentBlockList(ctx context.Context) (*blockList, error) {
	snapshot, err := c.cluster.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return c.getBlockList(ctx, snapshot, snapshot.Timestamp())
}

// FollowBlockList refreshes the cache until ctx ends.
func (c *Cache) FollowBlockList(ctx context.Context) {
	for ctx.Err() == nil {
		// A run that needs the list reports the same error.
		_ = c.RefreshBlockList(ctx)
		select {
		case <-ctx.Done():
		case <-time.After(indexwait.GetWorkerPollInterval(c.cluster)):
		}
	}
}

// IsBlocked reports whether the cached list matches url, a normalized URL.
func (c *Cache) IsBlocked(url string) bool {
	list := c.list.Load()
	if list == nil {
		return false
	}
	matcher := c.newBlockMatcher(list.enforced)
	return matcher.MatchesURL(url)
}

// IsBlockedAt reports whether a block matches url, a normalized URL, at the snapshot of reader.
func (c *Cache) IsBlockedAt(ctx context.Context, reader client.Reader, url string) (bool, error) {
	// The snapshot may be old, and zero keeps its list from replacing the cached one.
	list, err := c.getBlockList(ctx, reader, 0)
	if err != nil {
		return false, err
	}
	matcher := c.newBlockMatcher(list.enforced)
	return matcher.MatchesURL(url), nil
}

// ReadBlockFilter returns a matcher of the current list, for use by one goroutine.
func (c *Cache) ReadBlockFilter(ctx context.Context) (isBlocked func(url string) bool, err error) {
	list, err := c.readCurrentBlockList(ctx)
	if err == nil {
		err = c.metadata.Refresh(ctx)
	}
	if err != nil {
		return nil, err
	}
	matcher := c.newBlockMatcher(list.enforced)
	return matcher.MatchesURL, nil
}

// RefreshBlockList reads the list at a new snapshot.
func (c *Cache) RefreshBlockList(ctx context.Context) error {
	_, err := c.readCurrentBlockList(ctx)
	return err
}
