package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	// lookupParallelism bounds the lists that one lookup reads at once.
	lookupParallelism = 64
	// treeParallelism bounds its redirect trees, each of which can take megabytes.
	treeParallelism = 8
)

var lookupViews = []string{api.ViewCount, api.ViewInlinks, api.ViewDuplicates, api.ViewDomain, api.ViewPage, api.ViewFeatures}

// lookup is a validated api.LookupRequest.
type lookup struct {
	views            map[string]bool
	followsRedirects bool
	// limit bounds each of listCount lists.
	limit, listCount int
	// urls holds the valid URLs, normalized, and results the result of each.
	urls    []string
	results []*api.LookupResult
}

func (s *queryService) handleLookup(ctx context.Context, incoming *request) (any, error) {
	options, optionsErr := incoming.getReadOptions()
	followsRedirects, redirectsErr := incoming.getBool(followRedirectsParameter)
	if err := cmp.Or(optionsErr, redirectsErr); err != nil {
		return nil, err
	}
	body, err := s.decodeLookupBody(ctx, incoming)
	if err != nil {
		return nil, err
	}
	body.FollowRedirects = body.FollowRedirects || followsRedirects
	query, err := newLookup(body)
	if err != nil {
		return nil, err
	}
	if err := s.reserveMemory(incoming, query.estimateMemory(len(body.URLs))); err != nil {
		return nil, err
	}
	results := make([]api.LookupResult, len(body.URLs))
	for index, rawURL := range body.URLs {
		url, err := urlnorm.Normalize(rawURL)
		if err != nil {
			results[index] = api.LookupResult{URL: rawURL, Error: err.Error()}
			continue
		}
		results[index].URL = url
		query.urls, query.results = append(query.urls, url), append(query.results, &results[index])
	}
	snapshot, ranking, err := s.readLookup(ctx, query, options)
	if err != nil {
		return nil, classifyUpgradeError(err, options)
	}
	inlinksView := api.ViewInlinks
	if query.followsRedirects {
		inlinksView = redirectedInlinksView
	}
	for _, result := range query.results {
		if result.Inlinks != nil {
			paginateInlinks(result.Inlinks, listQuery{view: inlinksView, url: result.URL, limit: query.limit}, snapshot)
		}
		if result.Duplicates != nil {
			paginateMembers(result.Duplicates, listQuery{url: result.URL, limit: query.limit}, snapshot)
		}
	}
	return api.LookupResponse{Results: results, Snapshot: snapshot, RankingStatus: ranking}, nil
}

// readLookup depends on the ranking views only if query has a view that includes them.
func (s *queryService) readLookup(
	ctx context.Context, query *lookup, options api.ReadOptions,
) (api.Snapshot, api.RankingStatus, error) {
	read := func(reader client.Reader, hasRankingViews bool) error {
		return query.readResults(ctx, reader, s.index, hasRankingViews)
	}
	switch {
	case query.views[api.ViewFeatures]:
		return s.readRankingViews(ctx, options, func(reader client.Reader) error { return read(reader, true) })
	case query.views[api.ViewDomain]:
		return s.readAllViews(ctx, options, read)
	default:
		snapshot, err := s.readViews(ctx, options, func(reader client.Reader) error { return read(reader, false) })
		return snapshot, api.RankingStatus{}, err
	}
}

func (l *lookup) estimateMemory(urlCount int) int64 {
	itemCount := l.listCount * l.limit
	if l.followsRedirects {
		itemCount += min(urlCount, treeParallelism) * linkindex.MaxRedirectSources
	}
	if l.views[api.ViewFeatures] {
		return int64(itemCount*listItemBytes + urlCount*featureItemBytes)
	}
	return int64(itemCount * listItemBytes)
}

func newLookup(body api.LookupRequest) (*lookup, error) {
	if len(body.URLs) == 0 || len(body.URLs) > api.MaxLookupURLs {
		return nil, newInvalidRequestError("field urls has %d items, expected 1 to %d", len(body.URLs), api.MaxLookupURLs)
	}
	query := &lookup{views: map[string]bool{api.ViewCount: len(body.Views) == 0}, followsRedirects: body.FollowRedirects}
	for _, view := range body.Views {
		if !slices.Contains(lookupViews, view) {
			return nil, newInvalidRequestError("field views has %.100q, expected any of: %s", view, strings.Join(lookupViews, ", "))
		}
		query.views[view] = true
	}
	for _, view := range []string{api.ViewInlinks, api.ViewDuplicates} {
		if query.views[view] {
			query.listCount += len(body.URLs)
		}
	}
	maxLimit := api.MaxListLimit / max(query.listCount, 1)
	if body.Limit < 0 || body.Limit > maxLimit {
		return nil, newInvalidRequestError("field limit is %d, expected 1 to %d: the %d lists may hold %d items in all",
			body.Limit, maxLimit, query.listCount, api.MaxListLimit)
	}
	query.limit = cmp.Or(body.Limit, min(api.DefaultListLimit, maxLimit))
	return query, nil
}

func (l *lookup) readPages(ctx context.Context, reader client.Reader) ([]linkindex.Page, error) {
	pages, err := linkindex.GetPageSummaries(ctx, reader, l.urls)
	if err != nil || !l.views[api.ViewPage] {
		return pages, err
	}
	versions := make([]*crawl.Change, len(pages))
	for index, page := range pages {
		versions[index] = page.Indexed
	}
	return pages, linkindex.ReadLastSeenTimes(ctx, reader, versions...)
}

// readResults sets every requested view of l.results, so it may be run again.
func (l *lookup) readResults(ctx context.Context, reader client.Reader, index *linkindex.Index, hasRankingViews bool) (err error) {
	switch {
	case !l.views[api.ViewCount] && !l.views[api.ViewInlinks] && !l.views[api.ViewFeatures]:
	case l.followsRedirects:
		err = l.readRedirectedLinkViews(ctx, reader, index)
	default:
		err = l.readLinkViews(ctx, reader)
	}
	if err != nil {
		return err
	}
	var pages []linkindex.Page
	if l.views[api.ViewPage] || l.views[api.ViewDuplicates] {
		if pages, err = l.readPages(ctx, reader); err != nil {
			return err
		}
	}
	var clusters []api.Cluster
	if l.views[api.ViewDuplicates] {
		if clusters, err = readClusterSizes(ctx, reader, pages); err != nil {
			return err
		}
	}
	var domains []api.RankedDomain
	if l.views[api.ViewDomain] {
		names := make([]string, len(l.urls))
		for urlIndex, url := range l.urls {
			names[urlIndex] = index.GetURLDomain(url)
		}
		if domains, err = readDomains(ctx, reader, names, hasRankingViews); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupParallelism)
	for urlIndex, result := range l.results {
		query := listQuery{url: result.URL, limit: l.limit}
		if l.views[api.ViewDomain] {
			result.Domain = &domains[urlIndex]
		}
		if l.views[api.ViewPage] {
			result.Page = new(summarizePage(pages[urlIndex]))
		}
		if l.views[api.ViewDuplicates] {
			result.Duplicates = &clusters[urlIndex]
			group.Go(func() error { return readMembers(ctx, reader, query, pages[urlIndex], result.Duplicates) })
		}
	}
	return group.Wait()
}
