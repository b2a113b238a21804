package linkindex

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// blockListLease is how far the snapshot of an observer's transaction may be past that of
// the block list that it uses. So each process reads the list's shard once per lease, and
// a sweep starts one lease after its change. Both times are the oracle's.
const blockListLease = 2 * time.Second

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
	// readTime is when this process began to read the list.
	readTime time.Time
}

// getBlockList returns the list of a snapshot that is at most maxAge before snapshot,
// which is that of reader.
func (x *Index) getBlockList(ctx context.Context, reader client.Reader, snapshot client.Timestamp, maxAge time.Duration) (*blockList, error) {
	cached, list := x.blockList.Load(), blockList{}
	if cached != nil && cached.snapshot >= x.cluster.GetHistoryStart() {
		if snapshot <= cached.snapshot || snapshot.Time().Sub(cached.snapshot.Time()) < maxAge {
			return cached, nil
		}
		list = *cached
	}
	list.snapshot, list.readTime = snapshot, time.Now()
	version, err := reader.Get(ctx, blockListVersionKey)
	if err == nil && version.Timestamp != list.version {
		list.blocks, err = ListBlocks(ctx, reader)
		list.version, list.enforced = version.Timestamp, newBlockSet(list.blocks, BlockApplying, BlockActive)
	}
	if err != nil {
		return nil, err
	}
	x.blockList.CompareAndSwap(cached, &list)
	return &list, nil
}

// IsBlocked reports whether a block that MaintainBlocks has recently read matches url, a
// normalized URL. It sends no request. It lets ingest refuse a version early; the observer
// removes any that passes.
func (x *Index) IsBlocked(url string) bool {
	list := x.blockList.Load()
	if list == nil {
		return false
	}
	matcher := blockMatcher{blockSet: list.enforced, resolver: x.metadata.Load().domains}
	return matcher.matchesURL(url) && time.Since(list.readTime) < blockListLease
}
