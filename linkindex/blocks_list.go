package linkindex

import (
	"context"
	"errors"
	"slices"
	"strings"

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

func (x *Index) newBlockMatcher(blocks blockSet) blockMatcher {
	return blockMatcher{blockSet: blocks, resolver: x.metadata.Load().domains}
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
func (x *Index) getBlockList(ctx context.Context, reader client.Reader, snapshot client.Timestamp) (*blockList, error) {
	historyStart := x.cluster.GetHistoryStart()
	version, err := reader.Get(ctx, blockListVersionKey)
	x.isBlockListUnavailable.Store(errors.Is(err, client.ErrUnavailable))
	if err != nil {
		return nil, err
	}
	list, cached := &blockList{version: version.Timestamp, snapshot: snapshot, historyStart: historyStart}, x.blockList.Load()
	if cached != nil && cached.version == version.Timestamp && cached.historyStart == x.cluster.GetHistoryStart() {
		list.blocks, list.enforced = cached.blocks, cached.enforced
	} else if list.blocks, err = ListBlocks(ctx, reader); err != nil {
		return nil, err
	} else {
		list.enforced = newBlockSet(list.blocks, BlockApplying, BlockActive)
	}
	if cached == nil || cached.snapshot <= snapshot {
		x.blockList.CompareAndSwap(cached, list)
	}
	return list, nil
}

func (x *Index) readCurrentBlockList(ctx context.Context) (*blockList, error) {
	snapshot, err := x.cluster.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return x.getBlockList(ctx, snapshot, snapshot.Timestamp())
}

// FollowBlockList keeps the cached block list current until ctx ends. A process that runs
// Observer needs that list to go on indexing while the list's shard is unavailable.
func (x *Index) FollowBlockList(ctx context.Context) {
	_ = pollUntil(ctx, blockRefreshInterval, func() (bool, error) {
		// A run that needs the list reports the same error.
		_ = x.refreshBlockList(ctx)
		return false, nil
	})
}

// IsBlocked reports whether a block that this Index has last read matches url, a normalized
// URL. It sends no request, and the block may have been removed since: confirm a match with
// ReadBlockFilter before dropping a version. The observer removes any version that passes.
func (x *Index) IsBlocked(url string) bool {
	list := x.blockList.Load()
	if list == nil {
		return false
	}
	matcher := x.newBlockMatcher(list.enforced)
	return matcher.matchesURL(url)
}

// GetUnblockedRedirectTree is GetRedirectTree, except that a target which is blocked at the
// snapshot of reader has no sources, so that it gets no links through them either.
func (x *Index) GetUnblockedRedirectTree(ctx context.Context, reader client.Reader, target string) (*RedirectTree, error) {
	tree, err := GetRedirectTree(ctx, reader, target)
	if err != nil || len(tree.Sources) == 0 {
		return tree, err
	}
	// The snapshot may be old, and zero keeps its list from replacing the cached one.
	list, err := x.getBlockList(ctx, reader, 0)
	if err != nil {
		return nil, err
	}
	if matcher := x.newBlockMatcher(list.enforced); matcher.matchesURL(target) {
		tree.Sources, tree.IsTruncated = nil, false
	}
	return tree, nil
}

// ReadBlockFilter returns a function that reports whether a normalized URL was blocked at one
// instant during the call. That function is not safe for concurrent use.
func (x *Index) ReadBlockFilter(ctx context.Context) (isBlocked func(url string) bool, err error) {
	list, err := x.readCurrentBlockList(ctx)
	if err == nil {
		err = x.Refresh(ctx)
	}
	if err != nil {
		return nil, err
	}
	matcher := x.newBlockMatcher(list.enforced)
	return matcher.matchesURL, nil
}
