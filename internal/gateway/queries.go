package gateway

import (
	"cmp"
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func (s *queryService) handleCount(ctx context.Context, incoming *request) (any, error) {
	target, err := incoming.getURL()
	if err != nil {
		return nil, err
	}
	options, err := incoming.getReadOptions()
	if err != nil {
		return nil, err
	}
	if followsRedirects, err := incoming.getBool(followRedirectsParameter); err != nil {
		return nil, err
	} else if followsRedirects {
		return s.countRedirectedInlinks(ctx, incoming, target, options)
	}
	var counts []int64
	snapshot, err := s.readViews(ctx, options, func(reader client.Reader) (err error) {
		counts, err = linkindex.CountInlinks(ctx, reader, []string{target})
		return err
	})
	if err != nil {
		return nil, err
	}
	return api.CountResponse{Target: target, Count: counts[0], Snapshot: snapshot}, nil
}

// admitListQuery parses a request for one page of view, and reserves the memory of its items.
func (s *queryService) admitListQuery(incoming *request, view string) (listQuery, error) {
	url, err := incoming.getURL()
	if err != nil {
		return listQuery{}, err
	}
	return s.admitListOf(incoming, view, url)
}

// admitListOf is admitListQuery for subject in place of the parameter url.
func (s *queryService) admitListOf(incoming *request, view, subject string) (listQuery, error) {
	query, err := incoming.getListQuery(view, subject)
	if err != nil {
		return query, err
	}
	s.pinCursor(query.cursorSnapshot)
	return query, s.reserveMemory(incoming, int64(query.limit)*listItemBytes)
}

func (s *queryService) handleInlinks(ctx context.Context, incoming *request) (any, error) {
	filter, filterErr := s.getInlinkFilter(ctx, incoming)
	followsRedirects, redirectsErr := incoming.getBool(followRedirectsParameter)
	if err := cmp.Or(filterErr, redirectsErr); err != nil {
		return nil, err
	} else if followsRedirects {
		return s.listRedirectedInlinks(ctx, incoming, filter)
	}
	query, err := s.admitListQuery(incoming, filter.qualifyView(api.ViewInlinks))
	if err != nil {
		return nil, err
	}
	var list *api.InlinkList
	snapshot, err := s.readViews(ctx, query.options, func(reader client.Reader) (err error) {
		list, err = filter.readInlinks(ctx, reader, s.index, query)
		return err
	})
	if err != nil {
		return nil, err
	}
	paginateInlinks(list, query, snapshot)
	return api.InlinksResponse{Target: query.url, InlinkList: *list, Snapshot: snapshot}, nil
}

// readInlinkList reads one item more than query.limit, for paginateInlinks.
func readInlinkList(ctx context.Context, reader client.Reader, query listQuery, count int64) (*api.InlinkList, error) {
	if count == 0 {
		return newInlinkList(0, nil), nil
	}
	links, err := linkindex.ListInlinks(ctx, reader, query.url, query.after, query.limit+1)
	return newInlinkList(count, links), err
}

func newInlinkList(count int64, links []linkindex.Inlink) *api.InlinkList {
	list := &api.InlinkList{Count: count, Inlinks: make([]api.Inlink, len(links))}
	for index, link := range links {
		list.Inlinks[index] = api.Inlink{Source: link.Source, Anchor: link.Anchor, Rel: link.Rel.ListNames()}
	}
	return list
}

// paginateInlinks replaces the item past query.limit, if any, with a cursor.
func paginateInlinks(list *api.InlinkList, query listQuery, snapshot api.Snapshot) {
	if len(list.Inlinks) > query.limit {
		list.Inlinks = list.Inlinks[:query.limit]
		last := list.Inlinks[query.limit-1]
		if last.Via != "" {
			last.Source += positionSeparator + last.Via
		}
		list.NextCursor = encodeCursor(query.view, query.url, snapshot, last.Source)
	}
}

func (s *queryService) handleDuplicates(ctx context.Context, incoming *request) (any, error) {
	query, err := s.admitListQuery(incoming, api.ViewDuplicates)
	if err != nil {
		return nil, err
	}
	var cluster *api.Cluster
	snapshot, err := s.readViews(ctx, query.options, func(reader client.Reader) error {
		pages, err := linkindex.GetPageSummaries(ctx, reader, []string{query.url})
		if err != nil {
			return err
		}
		clusters, err := readClusterSizes(ctx, reader, pages)
		if err != nil {
			return err
		}
		cluster = &clusters[0]
		return readMembers(ctx, reader, query, pages[0], cluster)
	})
	if err != nil {
		return nil, err
	}
	paginateMembers(cluster, query, snapshot)
	return api.DuplicatesResponse{URL: query.url, Cluster: *cluster, Snapshot: snapshot}, nil
}

// readClusterSizes returns the cluster of each page, without its members.
func readClusterSizes(ctx context.Context, reader client.Reader, pages []linkindex.Page) ([]api.Cluster, error) {
	clusters := make([]api.Cluster, len(pages))
	var contentHashes []string
	var hashedClusters []*api.Cluster
	for index, page := range pages {
		clusters[index].Members = []string{}
		if page.Indexed != nil && page.Indexed.Kind == crawl.KindLive && page.Indexed.ContentHash != "" {
			contentHashes, hashedClusters = append(contentHashes, page.Indexed.ContentHash), append(hashedClusters, &clusters[index])
		}
	}
	sizes, err := linkindex.GetClusterSizes(ctx, reader, contentHashes)
	for index, size := range sizes {
		hashedClusters[index].ContentHash, hashedClusters[index].Size = contentHashes[index], size
	}
	return clusters, err
}

// readMembers completes the cluster of page, which is query.url, with one member more than
// query.limit, for paginateMembers.
func readMembers(ctx context.Context, reader client.Reader, query listQuery, page linkindex.Page, cluster *api.Cluster) error {
	if cluster.Size == 0 {
		return nil
	}
	if cluster.Size == 1 && query.after == "" {
		cluster.Members, cluster.CanonicalURL = []string{query.url}, query.url
		if !page.Indexed.Noindex {
			cluster.PreferredURL = query.url
		}
		return nil
	}
	members, err := linkindex.ListClusterMembers(ctx, reader, cluster.ContentHash, query.after, query.limit+1)
	cluster.Members = append(cluster.Members, members...)
	if err == nil && query.after != "" {
		members, err = linkindex.ListClusterMembers(ctx, reader, cluster.ContentHash, "", 1)
	}
	if len(members) > 0 {
		cluster.CanonicalURL = members[0]
		cluster.PreferredURL, err = linkindex.GetPreferredURL(ctx, reader, cluster.ContentHash)
	}
	return err
}

// paginateMembers replaces the member past query.limit, if any, with a cursor.
func paginateMembers(cluster *api.Cluster, query listQuery, snapshot api.Snapshot) {
	if len(cluster.Members) > query.limit {
		cluster.Members = cluster.Members[:query.limit]
		cluster.NextCursor = encodeCursor(api.ViewDuplicates, query.url, snapshot, cluster.Members[query.limit-1])
	}
}

func (s *queryService) handleDomain(ctx context.Context, incoming *request) (any, error) {
	host, err := incoming.getHost("name")
	if err != nil {
		return nil, err
	}
	options, err := incoming.getReadOptions()
	if err != nil {
		return nil, err
	}
	var domains []api.RankedDomain
	snapshot, ranking, err := s.readAllViews(ctx, options, func(reader client.Reader, hasRankingViews bool) (err error) {
		domains, err = readDomains(ctx, reader, []string{s.index.GetDomain(host)}, hasRankingViews)
		return err
	})
	if err != nil {
		return nil, err
	}
	return api.DomainResponse{RankedDomain: domains[0], Snapshot: snapshot, RankingStatus: ranking}, nil
}

func (s *queryService) handlePage(ctx context.Context, incoming *request) (any, error) {
	url, err := incoming.getURL()
	if err != nil {
		return nil, err
	}
	options, err := incoming.getReadOptions()
	if err != nil {
		return nil, err
	}
	var page linkindex.Page
	snapshot, err := s.readViews(ctx, options, func(reader client.Reader) (err error) {
		summaries, err := linkindex.GetPageSummaries(ctx, reader, []string{url})
		if err != nil {
			return err
		} else if page = summaries[0]; page.LinkCount == 0 {
			return linkindex.ReadLastSeenTimes(ctx, reader, page.Indexed)
		} else if err := s.reserveMemory(incoming, estimatePageMemory(page.LinkCount)); err != nil {
			return err
		}
		if page, err = linkindex.GetPage(ctx, reader, url); err != nil {
			return err
		}
		return linkindex.ReadLastSeenTimes(ctx, reader, page.Indexed)
	})
	if err != nil {
		return nil, err
	}
	links := make([]api.Link, page.LinkCount)
	for index := range links {
		link := page.Indexed.Links[index]
		links[index] = api.Link{URL: link.URL, Anchor: link.Anchor, Rel: link.Rel.ListNames()}
	}
	return api.PageResponse{URL: url, PageSummary: summarizePage(page), Links: links, Snapshot: snapshot}, nil
}

var stateByKind = map[crawl.Kind]string{
	crawl.KindLive:     api.StateLive,
	crawl.KindRedirect: api.StateRedirect,
	crawl.KindDeleted:  api.StateDeleted,
}

func summarizePage(page linkindex.Page) api.PageSummary {
	if page.Indexed == nil {
		return api.PageSummary{State: api.StateAbsent, Pending: page.IsPending}
	}
	return api.PageSummary{
		State:       stateByKind[page.Indexed.Kind],
		FetchedAt:   page.Indexed.FetchedAt,
		LastSeenAt:  page.Indexed.LastSeenAt,
		RedirectTo:  page.Indexed.RedirectTo,
		ContentHash: page.Indexed.ContentHash,
		LinkCount:   page.LinkCount,
		Truncated:   page.Indexed.Truncated,
		Pending:     page.IsPending,

		DeclaredCanonicalURL: page.Indexed.DeclaredCanonicalURL,
		Noindex:              page.Indexed.Noindex,
		Metadata:             page.Indexed.Metadata,
		Revision:             page.Indexed.Revision,
		DeletionReason:       page.Indexed.GetDeletionReasonName(),
		RevokedThrough:       page.Indexed.Revocation.FetchedAt,
	}
}
