package gateway

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	followRedirectsParameter = "follow_redirects"
	// redirectedInlinksView keeps the cursors of the two kinds of inlink list apart.
	redirectedInlinksView = "inlinks with follow_redirects"
	// positionSeparator is between the source of a link in a cursor and its api.Inlink.Via. No URL has it.
	positionSeparator = "\x00"
)

// readRedirectTree returns the tree of target from getTree. read, unless it is nil, runs at the same snapshot.
func (s *queryService) readRedirectTree(ctx context.Context, incoming *request, target string, options api.ReadOptions,
	getTree func(context.Context, client.Reader, string) (*linkindex.RedirectTree, error), read func(client.Reader, *linkindex.RedirectTree) error,
) (tree *linkindex.RedirectTree, snapshot api.Snapshot, err error) {
	if err := s.reserveMemory(incoming, linkindex.MaxRedirectSources*listItemBytes); err != nil {
		return nil, snapshot, err
	}
	snapshot, err = s.readViews(ctx, options, func(reader client.Reader) (err error) {
		if tree, err = getTree(ctx, reader, target); err != nil || read == nil {
			return err
		}
		return read(reader, tree)
	})
	return tree, snapshot, classifyUpgradeError(err, options)
}

// classifyUpgradeError returns any error but linkindex.ErrUpgradeIncomplete unchanged.
func classifyUpgradeError(err error, options api.ReadOptions) error {
	switch {
	case !errors.Is(err, linkindex.ErrUpgradeIncomplete):
		return err
	case options.Exact.IsZero():
		return newError(api.CodeUnavailable, "%v", err)
	default:
		return newError(api.CodeSnapshotTooOld, "%v", err)
	}
}

func summarizeRedirects(tree *linkindex.RedirectTree) *api.FollowedRedirects {
	return &api.FollowedRedirects{SourceCount: len(tree.Sources), Truncated: tree.IsTruncated}
}

func (s *queryService) handleRedirects(ctx context.Context, incoming *request) (any, error) {
	url, urlErr := incoming.getURL()
	options, optionsErr := incoming.getReadOptions()
	if err := cmp.Or(urlErr, optionsErr); err != nil {
		return nil, err
	}
	var chain linkindex.RedirectChain
	tree, snapshot, err := s.readRedirectTree(ctx, incoming, url, options, linkindex.GetRedirectTree, func(reader client.Reader, _ *linkindex.RedirectTree) (err error) {
		chain, err = linkindex.GetRedirectChain(ctx, reader, url)
		return err
	})
	if err != nil {
		return nil, err
	}
	response := api.RedirectsResponse{
		URL: url, Chain: append([]string{}, chain.Targets...), Loop: chain.IsLoop, ChainTruncated: chain.IsTruncated,
		Sources: make([]api.RedirectSource, len(tree.Sources)), Truncated: tree.IsTruncated, Snapshot: snapshot,
	}
	for index, source := range tree.Sources {
		response.Sources[index] = api.RedirectSource(source)
	}
	return response, nil
}

func (s *queryService) countRedirectedInlinks(
	ctx context.Context, incoming *request, target string, options api.ReadOptions,
) (any, error) {
	tree, snapshot, err := s.readRedirectTree(ctx, incoming, target, options, s.index.GetUnblockedRedirectTree, nil)
	if err != nil {
		return nil, err
	}
	return api.CountResponse{Target: target, Count: tree.CountInlinks(), Redirects: summarizeRedirects(tree), Snapshot: snapshot}, nil
}

func (s *queryService) listRedirectedInlinks(ctx context.Context, incoming *request, filter inlinkFilter) (any, error) {
	query, err := s.admitListQuery(incoming, filter.qualifyView(redirectedInlinksView))
	if err != nil {
		return nil, err
	}
	var list *api.InlinkList
	tree, snapshot, err := s.readRedirectTree(ctx, incoming, query.url, query.options, s.index.GetUnblockedRedirectTree, func(reader client.Reader, tree *linkindex.RedirectTree) (err error) {
		list, err = filter.readRedirectedInlinks(ctx, reader, s.index, tree, query)
		return err
	})
	if err != nil {
		return nil, err
	}
	paginateInlinks(list, query, snapshot)
	return api.InlinksResponse{Target: query.url, InlinkList: *list, Redirects: summarizeRedirects(tree), Snapshot: snapshot}, nil
}

// readRedirectedInlinks is readInlinks for all URLs of tree.
func (f inlinkFilter) readRedirectedInlinks(ctx context.Context, reader client.Reader, index *linkindex.Index, tree *linkindex.RedirectTree, query listQuery) (*api.InlinkList, error) {
	var after linkindex.Inlink
	after.Source, after.Target, _ = strings.Cut(query.after, positionSeparator)
	links, err := index.ListFilteredRedirectedInlinks(ctx, reader, tree, linkindex.InlinkFilter(f), after, query.limit+1)
	list := newInlinkList(tree.CountInlinks(), links)
	for linkIndex, link := range links {
		if link.Target != query.url {
			list.Inlinks[linkIndex].Via = link.Target
		}
	}
	return list, err
}
