package linkindex

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const (
	// MaxRedirectHops bounds a chain of redirects. It is the limit of Go's HTTP client.
	MaxRedirectHops = 10
	// MaxRedirectSources bounds RedirectTree.Sources, each of which costs one scan.
	MaxRedirectSources = 1000
	// redirectParallelism bounds the concurrent scans of one query.
	redirectParallelism = 16
)

// RedirectSource is a URL from which redirects lead to the target of a RedirectTree.
type RedirectSource struct {
	URL, RedirectTo string
	// HopCount is the number of redirects from URL to the target.
	HopCount int
	// InlinkCount is the number of links to URL itself.
	InlinkCount int64
}

// RedirectTree is a URL with the URLs from which redirects lead to it.
type RedirectTree struct {
	Target string
	// InlinkCount is the number of links to Target itself.
	InlinkCount int64
	// Sources is in breadth-first order, and never has Target.
	Sources []RedirectSource
	// IsTruncated reports that a source past MaxRedirectHops or MaxRedirectSources is omitted.
	IsTruncated bool
}

// GetRedirectTree returns the redirects that lead to target, a normalized URL. reader must
// be safe for concurrent use, as a snapshot is. It fails with ErrUpgradeIncomplete at a
// snapshot that precedes the end of Index.UpgradeSchema.
func GetRedirectTree(ctx context.Context, reader client.Reader, target string) (*RedirectTree, error) {
	if err := schema.ValidateURL(target); err != nil {
		return nil, err
	}
	if isCurrent, err := schema.IsRedirectViewComplete(ctx, reader); err != nil {
		return nil, err
	} else if !isCurrent {
		return nil, ErrUpgradeIncomplete
	}
	// A page has one target, so the only URL that a loop can reach again is the root.
	tree, nodes := &RedirectTree{Target: target}, []RedirectSource{{URL: target}}
	for visitedCount := 0; visitedCount < len(nodes) && !tree.IsTruncated; {
		parents := nodes[visitedCount:min(len(nodes), visitedCount+redirectParallelism)]
		visitedCount += len(parents)
		// One row past the capacity proves a truncation, and another may be the root.
		remainingCount := MaxRedirectSources - (len(nodes) - 1)
		children, err := listRedirectSources(ctx, reader, parents, remainingCount+2)
		if err != nil {
			return nil, err
		}
		for _, child := range children {
			switch {
			case child.URL == target:
			case child.HopCount > MaxRedirectHops || len(nodes) > MaxRedirectSources:
				tree.IsTruncated = true
			default:
				nodes = append(nodes, child)
			}
		}
	}
	urls := make([]string, len(nodes))
	for index, node := range nodes {
		urls[index] = node.URL
	}
	counts, err := CountInlinks(ctx, reader, urls)
	if err != nil {
		return nil, err
	}
	for index, count := range counts {
		nodes[index].InlinkCount = count
	}
	tree.InlinkCount, tree.Sources = counts[0], nodes[1:]
	return tree, nil
}

// GetUnblockedRedirectTree is GetRedirectTree, except that a target which is blocked at the
// snapshot of reader has no sources, so that it gets no links through them either.
func (x *Index) GetUnblockedRedirectTree(ctx context.Context, reader client.Reader, target string) (*RedirectTree, error) {
	tree, err := GetRedirectTree(ctx, reader, target)
	if err != nil || len(tree.Sources) == 0 {
		return tree, err
	}
	if isBlocked, err := x.blocks.IsBlockedAt(ctx, reader, target); err != nil {
		return nil, err
	} else if isBlocked {
		tree.Sources, tree.IsTruncated = nil, false
	}
	return tree, nil
}

// listRedirectSources returns up to limit direct sources of each of parents, without counts.
func listRedirectSources(ctx context.Context, reader client.Reader, parents []RedirectSource, limit int) ([]RedirectSource, error) {
	children := make([][]RedirectSource, len(parents))
	var group errgroup.Group
	for index, parent := range parents {
		group.Go(func() error {
			redirects, err := listDirectRedirects(ctx, reader, parent.URL, limit)
			for _, found := range redirects {
				children[index] = append(children[index], RedirectSource{URL: found.Source, RedirectTo: parent.URL, HopCount: parent.HopCount + 1})
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(children...), err
}

// CountInlinks returns the number of links to the target and to all sources.
func (t *RedirectTree) CountInlinks() int64 {
	count := t.InlinkCount
	for _, source := range t.Sources {
		count += source.InlinkCount
	}
	return count
}

// ListSourceURLs returns the URL of each of Sources.
func (t *RedirectTree) ListSourceURLs() []string {
	urls := make([]string, len(t.Sources))
	for index, source := range t.Sources {
		urls[index] = source.URL
	}
	return urls
}

// listNodesFrom returns the target and the sources from firstURL on, or all if that is empty.
func (t *RedirectTree) listNodesFrom(firstURL string) ([]RedirectSource, error) {
	nodes := append([]RedirectSource{{URL: t.Target}}, t.Sources...)
	startIndex := slices.IndexFunc(nodes, func(node RedirectSource) bool { return firstURL == "" || node.URL == firstURL })
	if startIndex < 0 {
		return nil, fmt.Errorf("after.Target %.120q does not redirect to %.120q", firstURL, t.Target)
	}
	return nodes[startIndex:], nil
}

// ListInlinks returns up to limit links to the target and then to each source. reader
// must have the snapshot of t. Unless after is the zero value, the list starts after the
// link with its Target and Source. A limit of zero means all.
func (t *RedirectTree) ListInlinks(ctx context.Context, reader client.Reader, after Inlink, limit int) ([]Inlink, error) {
	nodes, err := t.listNodesFrom(after.Target)
	if err != nil {
		return nil, err
	}
	firstLinks, err := ListInlinks(ctx, reader, nodes[0].URL, after.Source, limit)
	if err != nil {
		return nil, err
	}
	remainingCount := t.CountInlinks()
	if limit > 0 {
		remainingCount = int64(limit - len(firstLinks))
	}
	// The counts give the length of every later list, so those are read concurrently.
	lists := make([][]Inlink, len(nodes))
	lists[0] = firstLinks
	var group errgroup.Group
	group.SetLimit(redirectParallelism)
	for index := 1; index < len(nodes); index++ {
		if linkCount := min(nodes[index].InlinkCount, remainingCount); linkCount > 0 {
			remainingCount -= linkCount
			group.Go(func() (err error) {
				lists[index], err = ListInlinks(ctx, reader, nodes[index].URL, "", int(linkCount))
				return err
			})
		}
	}
	err = group.Wait()
	return slices.Concat(lists...), err
}

// RedirectChain is the sequence of redirects that starts at a URL.
type RedirectChain struct {
	// Targets has the target of each hop. It is empty if the URL is not a redirect.
	Targets []string
	// IsLoop reports that the last target is the URL or an earlier target.
	IsLoop bool
	// IsTruncated reports that the chain continues past MaxRedirectHops.
	IsTruncated bool
}

// GetRedirectChain follows the indexed redirects from url, a normalized URL.
func GetRedirectChain(ctx context.Context, reader client.Reader, url string) (RedirectChain, error) {
	var chain RedirectChain
	for current := url; !chain.IsLoop; {
		pages, err := GetPageSummaries(ctx, reader, []string{current})
		if err != nil || pages[0].Indexed == nil || pages[0].Indexed.RedirectTo == "" {
			return chain, err
		}
		if chain.IsTruncated = len(chain.Targets) == MaxRedirectHops; chain.IsTruncated {
			break
		}
		current = pages[0].Indexed.RedirectTo
		chain.IsLoop = current == url || slices.Contains(chain.Targets, current)
		chain.Targets = append(chain.Targets, current)
	}
	return chain, nil
}

// listDirectRedirects returns the first limit redirects to target, by source key.
func listDirectRedirects(ctx context.Context, reader client.Reader, target string, limit int) ([]schema.Redirect, error) {
	rows := schema.GetRedirectRange(target)
	rows.Column, rows.Limit = schema.ValueColumn, limit
	return schema.CollectRows(schema.DecodeRows(reader.Scan(ctx, rows), schema.DecodeRedirectCell))
}

// ErrUpgradeIncomplete reports a snapshot at which the redirect view is incomplete.
var ErrUpgradeIncomplete = errors.New("the upgrade of the link index to schema version " + SchemaVersion + " has not indexed all redirects at this snapshot")
