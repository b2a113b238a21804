package api

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/cutwater/cutwater/client"
)

// The values of RankingStatus.State.
const (
	RankingComplete = "complete"
	// RankingFilling means that the views do not include all earlier pages yet.
	RankingFilling  = "filling"
	RankingDisabled = "disabled"
)

// RankingStatus says how current the ranking views are at a snapshot.
type RankingStatus struct {
	State string `json:"ranking_views,omitempty"`
	// Watermark is a timestamp up to which the views reflect every change. It is zero if the
	// gateway knows of none, as for a snapshot from before its start.
	Watermark client.Timestamp `json:"ranking_watermark,omitzero"`
	// LagMilliseconds is the time from Watermark to the snapshot.
	LagMilliseconds int64 `json:"ranking_lag_ms,omitzero"`
}

// Anchor is the text of some external links to one target.
type Anchor struct {
	Text  string `json:"text"`
	Links int64  `json:"links"`
}

// LinkFeatures is a row of FileLinkFeatures.
type LinkFeatures struct {
	Target                  string   `json:"target"`
	ExternalInlinks         int64    `json:"external_inlinks"`
	FollowedExternalInlinks int64    `json:"followed_external_inlinks"`
	ReferringDomains        int64    `json:"referring_domains"`
	Anchors                 []Anchor `json:"anchors"`
}

// Features adds the number of all links to LinkFeatures.
type Features struct {
	LinkFeatures
	Inlinks int64 `json:"inlinks"`
}

// Consolidation describes the other URLs whose features an answer includes.
type Consolidation struct {
	URLCount int `json:"url_count"`
	// Truncated reports that there are more.
	Truncated bool `json:"truncated"`
}

// FeaturesResponse has the features of one URL.
type FeaturesResponse struct {
	Features
	// Consolidated is nil unless the numbers are sums over redirects and duplicates.
	Consolidated *Consolidation `json:"consolidated,omitempty"`
	Snapshot
	RankingStatus
}

// DomainLink is a row of FileDomainLinks.
type DomainLink struct {
	SourceDomain  string `json:"source_domain"`
	TargetDomain  string `json:"target_domain"`
	Links         int64  `json:"links"`
	FollowedLinks int64  `json:"followed_links"`
}

// ReferrersSummary is the part of a ReferrersResponse that all pages share.
type ReferrersSummary struct {
	Domain string `json:"domain"`
	// ReferringDomains is the number of referrers in all pages.
	ReferringDomains int64 `json:"referring_domains"`
	Snapshot
	RankingStatus
}

// ReferrersResponse is one page of the domains that link to Domain, in byte order.
type ReferrersResponse struct {
	ReferrersSummary
	Referrers []DomainLink `json:"referrers"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
}

// RankedDomain is a row of FileDomains.
type RankedDomain struct {
	DomainSummary
	// ReferringDomains is nil unless the ranking views are complete.
	ReferringDomains *int64 `json:"referring_domains,omitempty"`
}

// ClusterSummary is a row of FileClusters.
type ClusterSummary struct {
	ContentHash  string `json:"content_hash"`
	Size         int64  `json:"size"`
	CanonicalURL string `json:"canonical_url"`
	PreferredURL string `json:"preferred_url"`
}

// TopResponse is the start of a ranked list.
type TopResponse[Row any] struct {
	Results []Row `json:"results"`
	Snapshot
	RankingStatus
}

// StateGone is the TopOptions.State of the pages that are deleted for the reason "gone".
const StateGone = "gone"

// TopOptions selects the start of a ranked list.
type TopOptions struct {
	ReadOptions
	// Limit bounds the results. Zero means DefaultListLimit.
	Limit int
	// Domain and State, which is StateAbsent or StateGone, restrict a list of URLs unless they are empty.
	Domain, State string
}

func listTop[Row any](ctx context.Context, c *Client, list string, options TopOptions) (*TopResponse[Row], error) {
	query := ListOptions{ReadOptions: options.ReadOptions, Limit: options.Limit}.encodeQuery(Filter{Domain: options.Domain}.encodeQuery(url.Values{}))
	if options.State != "" {
		query.Set("state", options.State)
	}
	return call[TopResponse[Row]](ctx, c, http.MethodGet, "/v1/top/"+list, query, nil)
}

// ListTopURLs returns the targets with the most referring domains.
func (c *Client) ListTopURLs(ctx context.Context, options TopOptions) (*TopResponse[LinkFeatures], error) {
	return listTop[LinkFeatures](ctx, c, "urls", options)
}

// ListTopDomains returns the domains with the most referring domains.
func (c *Client) ListTopDomains(ctx context.Context, options TopOptions) (*TopResponse[RankedDomain], error) {
	return listTop[RankedDomain](ctx, c, "domains", options)
}

// ListTopClusters returns the largest clusters.
func (c *Client) ListTopClusters(ctx context.Context, options TopOptions) (*TopResponse[ClusterSummary], error) {
	return listTop[ClusterSummary](ctx, c, "clusters", options)
}

// GetFeatures returns the features of target or, if consolidates is set, their sums over target,
// its redirects and its duplicates.
func (c *Client) GetFeatures(ctx context.Context, target string, consolidates bool, options ReadOptions) (*FeaturesResponse, error) {
	query := url.Values{"url": {target}, "consolidate": {strconv.FormatBool(consolidates)}}
	return call[FeaturesResponse](ctx, c, http.MethodGet, "/v1/features", options.encodeQuery(query), nil)
}

// ListReferrers returns one page of the domains that link to the registrable domain of name, a host or URL.
func (c *Client) ListReferrers(ctx context.Context, name string, options ListOptions) (*ReferrersResponse, error) {
	return call[ReferrersResponse](ctx, c, http.MethodGet, "/v1/referrers", options.encodeQuery(url.Values{"domain": {name}}), nil)
}

// InlinkSelection selects the links of a list. The zero value selects all links to the URL itself.
type InlinkSelection struct {
	FollowsRedirects bool
	// IsExternal selects the links from other domains.
	IsExternal bool
	// SourceDomain, unless it is empty, selects the links from one domain.
	SourceDomain string
	// MaxPerDomain, unless it is zero, selects the first links from each domain.
	MaxPerDomain int
}

// ListSelectedInlinks is ListInlinks with a selection. The Count of the result ignores its filters.
func (c *Client) ListSelectedInlinks(ctx context.Context, target string, selection InlinkSelection, options ListOptions) (*InlinksResponse, error) {
	query := url.Values{"url": {target}, "follow_redirects": {strconv.FormatBool(selection.FollowsRedirects)}}
	if selection.IsExternal {
		query.Set("external", "true")
	}
	if selection.SourceDomain != "" {
		query.Set("source_domain", selection.SourceDomain)
	}
	if selection.MaxPerDomain != 0 {
		query.Set("per_domain", strconv.Itoa(selection.MaxPerDomain))
	}
	return call[InlinksResponse](ctx, c, http.MethodGet, "/v1/inlinks", options.encodeQuery(query), nil)
}
