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
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/linkindex"
)

// lookupParallelism bounds the lists that one lookup reads at once.
const lookupParallelism = 64

var lookupViews = []string{api.ViewCount, api.ViewInlinks, api.ViewDuplicates, api.ViewDomain, api.ViewPage}

// lookup is a validated api.LookupRequest.
type lookup struct {
	views map[string]bool
	// limit bounds each of listCount lists.
	limit, listCount int
	// urls holds the valid URLs, normalized, and results the result of each.
	urls    []string
	results []*api.LookupResult
}

func (s *service) handleLookup(ctx context.Context, incoming *request) (any, error) {
	options, err := incoming.getReadOptions()
	if err != nil {
		return nil, err
	}
	body, err := s.decodeLookupBody(ctx, incoming)
	if err != nil {
		return nil, err
	}
	query, err := newLookup(body)
	if err != nil {
		return nil, err
	}
	if err := s.reserveMemory(incoming, int64(query.listCount*query.limit)*listItemBytes); err != nil {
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
	snapshot, err := s.readViews(ctx, options, func(reader client.Reader) error { return query.readResults(ctx, reader, s.index) })
	if err != nil {
		return nil, err
	}
	for _, result := range query.results {
		if result.Inlinks != nil {
			paginateInlinks(result.Inlinks, listQuery{url: result.URL, limit: query.limit}, snapshot)
		}
		if result.Duplicates != nil {
			paginateMembers(result.Duplicates, listQuery{url: result.URL, limit: query.limit}, snapshot)
		}
	}
	return api.LookupResponse{Results: results, Snapshot: snapshot}, nil
}

func newLookup(body api.LookupRequest) (*lookup, error) {
	if len(body.URLs) == 0 || len(body.URLs) > api.MaxLookupURLs {
		return nil, newInvalidRequestError("field urls has %d items, expected 1 to %d", len(body.URLs), api.MaxLookupURLs)
	}
	query := &lookup{views: map[string]bool{api.ViewCount: len(body.Views) == 0}}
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
func (l *lookup) readResults(ctx context.Context, reader client.Reader, index *linkindex.Index) (err error) {
	var counts []int64
	if l.views[api.ViewCount] || l.views[api.ViewInlinks] {
		if counts, err = linkindex.CountInlinks(ctx, reader, l.urls); err != nil {
			return err
		}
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
	var summaries []linkindex.DomainSummary
	if l.views[api.ViewDomain] {
		names := make([]string, len(l.urls))
		for urlIndex, url := range l.urls {
			names[urlIndex] = index.GetURLDomain(url)
		}
		if summaries, err = linkindex.GetDomainSummaries(ctx, reader, names); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupParallelism)
	for urlIndex, result := range l.results {
		query := listQuery{url: result.URL, limit: l.limit}
		if l.views[api.ViewCount] {
			result.Count = &counts[urlIndex]
		}
		if l.views[api.ViewDomain] {
			result.Domain = new(api.DomainSummary(summaries[urlIndex]))
		}
		if l.views[api.ViewPage] {
			result.Page = new(summarizePage(pages[urlIndex]))
		}
		if l.views[api.ViewInlinks] {
			group.Go(func() (err error) {
				result.Inlinks, err = readInlinkList(ctx, reader, query, counts[urlIndex])
				return err
			})
		}
		if l.views[api.ViewDuplicates] {
			result.Duplicates = &clusters[urlIndex]
			group.Go(func() error { return readMembers(ctx, reader, query, pages[urlIndex], result.Duplicates) })
		}
	}
	return group.Wait()
}
