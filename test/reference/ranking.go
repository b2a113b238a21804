package reference

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const maxAnchors = 32

// Features is a row of link_features.jsonl.
type Features struct {
	Target                  string   `json:"target"`
	ExternalInlinks         int      `json:"external_inlinks"`
	FollowedExternalInlinks int      `json:"followed_external_inlinks"`
	ReferringDomains        int      `json:"referring_domains"`
	Anchors                 []anchor `json:"anchors"`
}

type anchor struct {
	Text  string `json:"text"`
	Links int    `json:"links"`
}

func (r *Features) formatKey() string   { return r.Target }
func (r *Features) formatValue() string { return fmt.Sprintf("%+v", *r) }

type domainLinkRow struct {
	SourceDomain  string `json:"source_domain"`
	TargetDomain  string `json:"target_domain"`
	Links         int    `json:"links"`
	FollowedLinks int    `json:"followed_links"`
}

func (r *domainLinkRow) formatKey() string   { return r.TargetDomain + " <- " + r.SourceDomain }
func (r *domainLinkRow) formatValue() string { return fmt.Sprintf("%+v", *r) }

type referrersRow struct {
	Domain           string `json:"domain"`
	ReferringDomains int    `json:"referring_domains"`
}

func (r *referrersRow) formatKey() string   { return r.Domain }
func (r *referrersRow) formatValue() string { return fmt.Sprintf("%+v", *r) }

// externalLink is a link as seen from its target.
type externalLink struct {
	sourceDomain, anchor string
	// followedCount is 0 or 1.
	followedCount int
}

// rankingViews has the external links to each target.
type rankingViews struct {
	linksByTarget     map[string][]externalLink
	domainByAuthority map[string]string
}

func (v rankingViews) getURLDomain(url string) string {
	_, rest, _ := strings.Cut(url, "://")
	authority, _, _ := strings.Cut(rest, "/")
	if v.domainByAuthority[authority] == "" {
		v.domainByAuthority[authority] = getDomain(authority)
	}
	return v.domainByAuthority[authority]
}

func (x *Index) collectExternalLinks() rankingViews {
	views := rankingViews{map[string][]externalLink{}, map[string]string{}}
	for _, page := range x.pages {
		for _, current := range page.Links {
			if sourceDomain := views.getURLDomain(page.URL); sourceDomain != views.getURLDomain(current.URL) {
				views.linksByTarget[current.URL] = append(views.linksByTarget[current.URL], externalLink{sourceDomain, current.Anchor, 1 - min(len(current.Rel), 1)})
			}
		}
	}
	return views
}

func (v rankingViews) listFeatures(yield func(row)) {
	for target, links := range v.linksByTarget {
		features, isReferrer, linksByText := &Features{Target: target, ExternalInlinks: len(links)}, map[string]bool{}, map[string]int{}
		for _, current := range links {
			features.FollowedExternalInlinks += current.followedCount
			isReferrer[current.sourceDomain] = true
			linksByText[current.anchor]++
		}
		delete(linksByText, "")
		texts := slices.SortedFunc(maps.Keys(linksByText), func(first, second string) int {
			return cmp.Or(linksByText[second]-linksByText[first], strings.Compare(first, second))
		})
		for _, text := range texts[:min(len(texts), maxAnchors)] {
			features.Anchors = append(features.Anchors, anchor{text, linksByText[text]})
		}
		features.ReferringDomains = len(isReferrer)
		yield(features)
	}
}

func (v rankingViews) sumDomainLinks() map[[2]string]*domainLinkRow {
	rows := map[[2]string]*domainLinkRow{}
	for target, links := range v.linksByTarget {
		for _, current := range links {
			pair := [2]string{current.sourceDomain, v.getURLDomain(target)}
			if rows[pair] == nil {
				rows[pair] = &domainLinkRow{SourceDomain: pair[0], TargetDomain: pair[1]}
			}
			rows[pair].Links++
			rows[pair].FollowedLinks += current.followedCount
		}
	}
	return rows
}

// ListTopURLs returns all targets with an external link, by referring domains, domain and URL.
func (x *Index) ListTopURLs() (targets []*Features) {
	views := x.collectExternalLinks()
	views.listFeatures(func(features row) { targets = append(targets, features.(*Features)) })
	slices.SortFunc(targets, func(first, second *Features) int {
		return cmp.Or(second.ReferringDomains-first.ReferringDomains,
			strings.Compare(views.getURLDomain(first.Target), views.getURLDomain(second.Target)), strings.Compare(first.Target, second.Target))
	})
	return targets
}

// CompareSettledExport is CompareExport for the ranking views too, which are exact only after a wait.
func (x *Index) CompareSettledExport(exportDirectory string) (Comparison, error) {
	comparison, err := x.CompareExport(exportDirectory)
	if err != nil {
		return nil, err
	}
	views := x.collectExternalLinks()
	domainLinks, referrerCounts := views.sumDomainLinks(), map[string]int{}
	for _, pair := range domainLinks {
		referrerCounts[pair.TargetDomain]++
	}
	listDomainLinks := func(yield func(row)) {
		for _, pair := range domainLinks {
			yield(pair)
		}
	}
	listReferrerCounts := func(yield func(row)) {
		x.listDomains(func(summary row) { yield(&referrersRow{summary.formatKey(), referrerCounts[summary.formatKey()]}) })
	}
	rankingComparison, err := compareFiles(exportDirectory, []exportFile{
		{"link_features.jsonl", views.listFeatures, func() row { return &Features{} }},
		{"domain_links.jsonl", listDomainLinks, func() row { return &domainLinkRow{} }},
		{"domains.jsonl", listReferrerCounts, func() row { return &referrersRow{ReferringDomains: -1} }},
	})
	return append(comparison, rankingComparison...), err
}
