package gateway

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	followRedirectsParameter = "follow_redirects"
	// redirectedInlinksView keeps the cursors of the two kinds of inlink list apart.
	redirectedInlinksView = "inlinks with follow_redirects"
	// positionSeparator is between the target and the source of a link in a cursor. No URL has it.
	positionSeparator = "\x00"
)

// readRedirectTree returns the tree of target from getTree. read, unless it is nil, runs at the same snapshot.
func (s *service) readRedirectTree(ctx context.Context, incoming *request, target string, options api.ReadOptions,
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
	if errors.Is(err, linkindex.ErrUpgradeIncomplete) {
		code := api.CodeUnavailable
		if !options.Exact.IsZero() {
			code = api.CodeSnapshotTooOld
		}
		err = newError(code, "%v", err)
	}
	return tree, snapshot, err
}

func summarizeRedirects(tree *linkindex.RedirectTree) *api.FollowedRedirects {
	return &api.FollowedRedirects{SourceCount: len(tree.Sources), Truncated: tree.IsTruncated}
}

func (s *service) handleRedirects(ctx context.Context, incoming *request) (any, error) {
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

func (s *service) countRedirectedInlinks(ctx context.Context, incoming *request, target string, options api.ReadOptions) (any, error) {
	tree, snapshot, err := s.readRedirectTree(ctx, incoming, target, options, s.index.GetUnblockedRedirectTree, nil)
	if err != nil {
		return nil, err
	}
	return api.CountResponse{Target: target, Count: tree.CountInlinks(), Redirects: summarizeRedirects(tree), Snapshot: snapshot}, nil
}

func (s *service) listRedirectedInlinks(ctx context.Context, incoming *request) (any, error) {
	query, err := s.admitListQuery(incoming, redirectedInlinksView)
	if err != nil {
		return nil, err
	}
	var after linkindex.Inlink
	after.Target, after.Source, _ = strings.Cut(query.after, positionSeparator)
	var links []linkindex.Inlink
	tree, snapshot, err := s.readRedirectTree(ctx, incoming, query.url, query.options, s.index.GetUnblockedRedirectTree, func(reader client.Reader, tree *linkindex.RedirectTree) (err error) {
		links, err = tree.ListInlinks(ctx, reader, after, query.limit+1)
		return err
	})
	if err != nil {
		return nil, err
	}
	list := newInlinkList(tree.CountInlinks(), links[:min(len(links), query.limit)])
	for index := range list.Inlinks {
		if target := links[index].Target; target != query.url {
			list.Inlinks[index].Via = target
		}
	}
	if len(links) > query.limit {
		last := links[query.limit-1]
		list.NextCursor = encodeCursor(redirectedInlinksView, query.url, snapshot, last.Target+positionSeparator+last.Source)
	}
	return api.InlinksResponse{Target: query.url, InlinkList: *list, Redirects: summarizeRedirects(tree), Snapshot: snapshot}, nil
}
