package blocklist

import (
	"slices"
	"strings"

	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// Set is an immutable set of blocks, indexed for matching.
type Set struct {
	domains map[string]bool
	// byOrigin has the URL and prefix blocks.
	byOrigin map[string][]Block
}

// NewSet returns the set of the blocks that have one of states.
func NewSet(blocks []BlockStatus, states ...BlockState) Set {
	set := Set{map[string]bool{}, map[string][]Block{}}
	for _, block := range blocks {
		switch {
		case !slices.Contains(states, block.State):
		case block.Kind == BlockDomain:
			set.domains[block.Pattern] = true
		default:
			origin := schema.GetOrigin(block.Pattern)
			set.byOrigin[origin] = append(set.byOrigin[origin], block.Block)
		}
	}
	return set
}

// IsEmpty reports whether the set matches no URL.
func (s Set) IsEmpty() bool { return len(s.domains)+len(s.byOrigin) == 0 }

// Matcher looks up an origin once for its consecutive URLs.
type Matcher struct {
	Set
	Resolver *domain.Resolver

	origin          string
	isDomainBlocked bool
	originBlocks    []Block
}

// MatchesURL reports whether a block matches url, a normalized URL. It does not retain url.
func (m *Matcher) MatchesURL(url string) bool {
	if m.IsEmpty() {
		return false
	}
	if !schema.HasOrigin(url, m.origin) {
		m.origin = strings.Clone(schema.GetOrigin(url))
		m.isDomainBlocked = len(m.domains) > 0 && m.domains[m.Resolver.GetDomain(urlnorm.GetHost(m.origin))]
		m.originBlocks = m.byOrigin[m.origin]
	}
	return m.isDomainBlocked || slices.ContainsFunc(m.originBlocks, func(block Block) bool { return block.matchesURL(url) })
}

// ListMatches returns the blocks for which MatchesURL holds.
func (m *Matcher) ListMatches(url string) []Block {
	if !m.MatchesURL(url) {
		return nil
	}
	blocks := slices.DeleteFunc(slices.Clone(m.originBlocks), func(block Block) bool { return !block.matchesURL(url) })
	if m.isDomainBlocked {
		blocks = append(blocks, Block{Kind: BlockDomain, Pattern: m.Resolver.GetDomain(urlnorm.GetHost(m.origin))})
	}
	return blocks
}

// matchesURL is for a block of a URL or a prefix.
func (b Block) matchesURL(url string) bool {
	return url == b.Pattern || (b.Kind == BlockPrefix && strings.HasPrefix(url, b.Pattern))
}
