package gateway

import (
	"cmp"
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	referrersView = "referrers"
	// featureItemBytes is listItemBytes for the features of a URL with many anchors.
	featureItemBytes = 4 * listItemBytes
)

var pageStatesByName = map[string][]linkindex.PageState{api.StateAbsent: {linkindex.PageAbsent}, api.StateGone: {linkindex.PageGone}}

func convertFeatures(features linkindex.Features) api.LinkFeatures {
	return api.LinkFeatures{
		Target: features.Target, ExternalInlinks: features.ExternalInlinks, FollowedExternalInlinks: features.FollowedExternalInlinks, ReferringDomains: features.ReferringDomains,
		Anchors: convertItems(features.Anchors, func(anchor linkindex.Anchor) api.Anchor { return api.Anchor(anchor) }),
	}
}

func convertRankedDomain(ranked linkindex.RankedDomain) api.RankedDomain {
	return api.RankedDomain{DomainSummary: api.DomainSummary(ranked.DomainSummary), ReferringDomains: ranked.ReferringDomains}
}

// convertItems never returns nil, which JSON would have as null.
func convertItems[Item, Result any](items []Item, convert func(Item) Result) []Result {
	results := make([]Result, len(items))
	for index, item := range items {
		results[index] = convert(item)
	}
	return results
}

func readFeatureSums(ctx context.Context, reader client.Reader, target string, otherURLs []string) (api.Features, error) {
	features, inlinkCount, err := linkindex.SumFeatures(ctx, reader, target, otherURLs)
	return api.Features{LinkFeatures: convertFeatures(features), Inlinks: inlinkCount}, err
}

func readDomains(ctx context.Context, reader client.Reader, names []string, hasRankingViews bool) ([]api.RankedDomain, error) {
	summaries, err := linkindex.GetDomainSummaries(ctx, reader, names)
	if err != nil {
		return nil, err
	}
	domains, err := linkindex.RankDomains(ctx, reader, summaries, hasRankingViews)
	return convertItems(domains, convertRankedDomain), err
}

func (s *queryService) handleFeatures(ctx context.Context, incoming *request) (any, error) {
	target, urlErr := incoming.getURL()
	options, optionsErr := incoming.getReadOptions()
	consolidates, consolidateErr := incoming.getBool("consolidate")
	err := cmp.Or(urlErr, optionsErr, consolidateErr)
	if err == nil && consolidates {
		err = s.reserveMemory(incoming, linkindex.MaxEquivalentURLs*featureItemBytes)
	}
	if err != nil {
		return nil, err
	}
	var response api.FeaturesResponse
	response.Snapshot, response.RankingStatus, err = s.readRankingViews(ctx, options, func(reader client.Reader) (err error) {
		var otherURLs []string
		if isTruncated := false; consolidates {
			otherURLs, isTruncated, err = s.index.ListEquivalentURLs(ctx, reader, target)
			response.Consolidated = &api.Consolidation{URLCount: len(otherURLs), Truncated: isTruncated}
		}
		if err == nil {
			response.Features, err = readFeatureSums(ctx, reader, target, otherURLs)
		}
		return err
	})
	return response, err
}

func (s *queryService) handleReferrers(ctx context.Context, incoming *request) (any, error) {
	host, err := incoming.getHost("domain")
	if err != nil {
		return nil, err
	}
	query, err := s.admitListOf(incoming, referrersView, host)
	if err != nil {
		return nil, err
	}
	var response api.ReferrersResponse
	var referrers []linkindex.DomainLink
	response.Snapshot, response.RankingStatus, err = s.readRankingViews(ctx, query.options, func(reader client.Reader) error {
		response.Domain = s.index.GetDomain(host)
		domains, err := linkindex.RankDomains(ctx, reader, []linkindex.DomainSummary{{Domain: response.Domain}}, true)
		if err == nil {
			response.ReferringDomains = *domains[0].ReferringDomains
			referrers, err = linkindex.ListReferrers(ctx, reader, response.Domain, query.after, query.limit+1)
		}
		return err
	})
	if len(referrers) > query.limit {
		referrers = referrers[:query.limit]
		response.NextCursor = encodeCursor(referrersView, host, response.Snapshot, referrers[query.limit-1].SourceDomain)
	}
	response.Referrers = convertItems(referrers, func(link linkindex.DomainLink) api.DomainLink { return api.DomainLink(link) })
	return response, err
}

// answerTopQuery answers a request for a ranked list, each item of which needs itemBytes of memory.
func answerTopQuery[Item, Row any](ctx context.Context, s *queryService, incoming *request, itemBytes int64,
	listItems func(ctx context.Context, reader client.Reader, limit int) ([]Item, error), convert func(Item) Row,
) (any, error) {
	options, optionsErr := incoming.getReadOptions()
	limit, limitErr := incoming.getInteger("limit", api.DefaultListLimit, 1, api.MaxListLimit)
	err := cmp.Or(optionsErr, limitErr)
	if err == nil {
		err = s.reserveMemory(incoming, limit*itemBytes)
	}
	if err != nil {
		return nil, err
	}
	var response api.TopResponse[Row]
	response.Snapshot, response.RankingStatus, err = s.readRankingViews(ctx, options, func(reader client.Reader) error {
		items, err := listItems(ctx, reader, int(limit))
		response.Results = convertItems(items, convert)
		return err
	})
	return response, err
}

func (s *queryService) handleTopURLs(ctx context.Context, incoming *request) (any, error) {
	domain, domainErr := s.getDomainFilter(ctx, incoming, "domain")
	state, stateErr := incoming.getChoice("state", []string{api.StateAbsent, api.StateGone})
	if err := cmp.Or(domainErr, stateErr); err != nil {
		return nil, err
	}
	return answerTopQuery(ctx, s, incoming, featureItemBytes, func(ctx context.Context, reader client.Reader, limit int) ([]linkindex.Features, error) {
		selection := linkindex.URLSelection{Domain: domain, States: pageStatesByName[state]}
		return linkindex.ListTopURLs(ctx, reader, selection, limit)
	}, func(features linkindex.Features) linkindex.Features { return features })
}

func (s *queryService) handleTopDomains(ctx context.Context, incoming *request) (any, error) {
	return answerTopQuery(ctx, s, incoming, listItemBytes, linkindex.ListTopDomains, convertRankedDomain)
}

func (s *queryService) handleTopClusters(ctx context.Context, incoming *request) (any, error) {
	return answerTopQuery(ctx, s, incoming, listItemBytes, linkindex.ListTopClusters, func(cluster linkindex.Cluster) api.ClusterSummary { return api.ClusterSummary(cluster) })
}
