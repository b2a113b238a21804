package linkindex

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// blockSet is an immutable set of blocks, indexed for matching.
type blockSet struct {
	domains map[string]bool
	// byOrigin has the URL and prefix blocks.
	byOrigin map[string][]Block
}

// newBlockSet returns the set of the blocks that have one of states.
func newBlockSet(blocks []BlockStatus, states ...BlockState) blockSet {
	set := blockSet{map[string]bool{}, map[string][]Block{}}
	for _, block := range blocks {
		switch {
		case !slices.Contains(states, block.State):
		case block.Kind == BlockDomain:
			set.domains[block.Pattern] = true
		default:
			origin := getOrigin(block.Pattern)
			set.byOrigin[origin] = append(set.byOrigin[origin], block.Block)
		}
	}
	return set
}

func (s blockSet) isEmpty() bool { return len(s.domains)+len(s.byOrigin) == 0 }

// blockMatcher looks up an origin once for its consecutive URLs.
type blockMatcher struct {
	blockSet
	resolver *domain.Resolver

	origin          string
	isDomainBlocked bool
	originBlocks    []Block
}

func (c *blockListCache) newBlockMatcher(blocks blockSet) blockMatcher {
	return blockMatcher{blockSet: blocks, resolver: c.metadata.getDomains()}
}

func (m *blockMatcher) matchesURL(url string) bool {
	if m.isEmpty() {
		return false
	}
	if !hasOrigin(url, m.origin) {
		m.origin = strings.Clone(getOrigin(url))
		m.isDomainBlocked = len(m.domains) > 0 && m.domains[m.resolver.GetDomain(urlnorm.GetHost(m.origin))]
		m.originBlocks = m.byOrigin[m.origin]
	}
	return m.isDomainBlocked || slices.ContainsFunc(m.originBlocks, func(block Block) bool {
		return url == block.Pattern || (block.Kind == BlockPrefix && strings.HasPrefix(url, block.Pattern))
	})
}

// blockListCache holds the newest block list that a process has read. It is safe for concurrent use.
type blockListCache struct {
	cluster  *client.Client
	metadata *metadataCache
	list     atomic.Pointer[blockList]
	// isUnavailable reports that the last read of the list found its shard unavailable.
	isUnavailable atomic.Bool
}

// newBlockListCache returns a cache that has read no list.
func newBlockListCache(cluster *client.Client, indexMetadata *metadataCache) *blockListCache {
	return &blockListCache{cluster: cluster, metadata: indexMetadata}
}

// blockList is an immutable copy of blockTable.
type blockList struct {
	blocks   []BlockStatus
	enforced blockSet
	// version is the timestamp of blockListVersionKey at snapshot.
	version, snapshot client.Timestamp
	// historyStart is what the client knew of the history before the read.
	historyStart client.Timestamp
}

// getBlockList returns the list at snapshot, which is that of reader. If the cached list has
// the same version, it reads only that.
func (c *blockListCache) getBlockList(ctx context.Context, reader client.Reader, snapshot client.Timestamp) (*blockList, error) {
	historyStart := c.cluster.GetHistoryStart()
	version, err := reader.Get(ctx, blockListVersionKey)
	c.isUnavailable.Store(errors.Is(err, client.ErrUnavailable))
	if err != nil {
		return nil, err
	}
	list, cached := &blockList{version: version.Timestamp, snapshot: snapshot, historyStart: historyStart}, c.list.Load()
	if cached != nil && cached.version == version.Timestamp && cached.historyStart == c.cluster.GetHistoryStart() {
		list.blocks, list.enforced = cached.blocks, cached.enforced
	} else if list.blocks, err = ListBlocks(ctx, reader); err != nil {
		return nil, err
	} else {
		list.enforced = newBlockSet(list.blocks, BlockApplying, BlockActive)
	}
	if cached == nil || cached.snapshot <= snapshot {
		c.list.CompareAndSwap(cached, list)
	}
	return list, nil
}

func (c *blockListCache) readCurrentBlockList(ctx context.Context) (*blockList, error) {
	snapshot, err := c.cluster.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return c.getBlockList(ctx, snapshot, snapshot.Timestamp())
}

// FollowBlockList refreshes the cache until ctx ends.
func (c *blockListCache) FollowBlockList(ctx context.Context) {
	_ = pollUntil(ctx, blockRefreshInterval, func() (bool, error) {
		// A run that needs the list reports the same error.
		_ = c.refreshBlockList(ctx)
		return false, nil
	})
}

// IsBlocked reports whether the cached list matches url, a normalized URL.
func (c *blockListCache) IsBlocked(url string) bool {
	list := c.list.Load()
	if list == nil {
		return false
	}
	matcher := c.newBlockMatcher(list.enforced)
	return matcher.matchesURL(url)
}

// isBlockedAt reports whether a block matches url, a normalized URL, at the snapshot of reader.
func (c *blockListCache) isBlockedAt(ctx context.Context, reader client.Reader, url string) (bool, error) {
	// The snapshot may be old, and zero keeps its list from replacing the cached one.
	list, err := c.getBlockList(ctx, reader, 0)
	if err != nil {
		return false, err
	}
	matcher := c.newBlockMatcher(list.enforced)
	return matcher.matchesURL(url), nil
}

// ReadBlockFilter returns a matcher of the current list, for use by one goroutine.
func (c *blockListCache) ReadBlockFilter(ctx context.Context) (isBlocked func(url string) bool, err error) {
	list, err := c.readCurrentBlockList(ctx)
	if err == nil {
		err = c.metadata.Refresh(ctx)
	}
	if err != nil {
		return nil, err
	}
	matcher := c.newBlockMatcher(list.enforced)
	return matcher.matchesURL, nil
}
