package gateway

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// readLinkViews sets the requested counts, inlinks and features of l.results.
func (l *lookup) readLinkViews(ctx context.Context, reader client.Reader) error {
	var features []linkindex.Features
	counts, err := linkindex.CountInlinks(ctx, reader, l.urls)
	if err == nil && l.views[api.ViewFeatures] {
		features, err = linkindex.GetFeatures(ctx, reader, l.urls)
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupParallelism)
	for urlIndex, result := range l.results {
		if l.views[api.ViewCount] {
			result.Count = &counts[urlIndex]
		}
		if l.views[api.ViewFeatures] {
			result.Features = &api.Features{LinkFeatures: convertFeatures(features[urlIndex]), Inlinks: counts[urlIndex]}
		}
		if l.views[api.ViewInlinks] {
			group.Go(func() (err error) {
				result.Inlinks, err = readInlinkList(ctx, reader, listQuery{url: result.URL, limit: l.limit}, counts[urlIndex])
				return err
			})
		}
	}
	return group.Wait()
}

// readRedirectedLinkViews is readLinkViews with the URLs that redirect to each URL.
func (l *lookup) readRedirectedLinkViews(ctx context.Context, reader client.Reader, index *linkindex.Index) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(treeParallelism)
	for _, result := range l.results {
		group.Go(func() error {
			tree, err := index.GetUnblockedRedirectTree(ctx, reader, result.URL)
			if err != nil {
				return err
			}
			if result.Redirects = summarizeRedirects(tree); l.views[api.ViewCount] {
				result.Count = new(tree.CountInlinks())
			}
			if l.views[api.ViewFeatures] {
				result.Features = &api.Features{}
				*result.Features, err = readFeatureSums(ctx, reader, result.URL, tree.ListSourceURLs())
			}
			if err == nil && l.views[api.ViewInlinks] {
				result.Inlinks, err = inlinkFilter{}.readRedirectedInlinks(ctx, reader, index, tree, listQuery{url: result.URL, limit: l.limit})
			}
			return err
		})
	}
	return group.Wait()
}
