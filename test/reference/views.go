package reference

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/weppos/publicsuffix-go/publicsuffix"
)

// row is one line of an export file. Two rows are equal if both texts are.
type row interface {
	formatKey() string
	formatValue() string
}

type countRow struct {
	Target string `json:"target"`
	Count  int    `json:"count"`
}

func (r *countRow) formatKey() string   { return r.Target }
func (r *countRow) formatValue() string { return fmt.Sprintf("count=%d", r.Count) }

type inlinkRow struct {
	Target string   `json:"target"`
	Source string   `json:"source"`
	Anchor string   `json:"anchor"`
	Rel    []string `json:"rel"`
}

func (r *inlinkRow) formatKey() string   { return r.Target + " <- " + r.Source }
func (r *inlinkRow) formatValue() string { return formatAttributes(r.Anchor, r.Rel) }

func formatAttributes(anchor string, rel []string) string {
	return fmt.Sprintf("anchor=%q rel=%v", anchor, slices.Sorted(slices.Values(rel)))
}

type clusterRow struct {
	ContentHash  string `json:"content_hash"`
	Size         int    `json:"size"`
	CanonicalURL string `json:"canonical_url"`
}

func (r *clusterRow) formatKey() string { return r.ContentHash }
func (r *clusterRow) formatValue() string {
	return fmt.Sprintf("size=%d canonical_url=%s", r.Size, r.CanonicalURL)
}

type domainRow struct {
	Domain          string `json:"domain"`
	Pages           int    `json:"pages"`
	Outlinks        int    `json:"outlinks"`
	Inlinks         int    `json:"inlinks"`
	ExternalInlinks int    `json:"external_inlinks"`
	// ReferringDomains belongs to the ranking views, which follow the others.
	ReferringDomains int `json:"referring_domains,omitempty"`
}

// hasOnlyReferrers reports whether the row exists only because of the ranking views.
func (r *domainRow) hasOnlyReferrers() bool {
	return r.ReferringDomains > 0 && *r == domainRow{Domain: r.Domain, ReferringDomains: r.ReferringDomains}
}

func (r *domainRow) formatKey() string { return r.Domain }
func (r *domainRow) formatValue() string {
	return fmt.Sprintf("pages=%d outlinks=%d inlinks=%d external_inlinks=%d", r.Pages, r.Outlinks, r.Inlinks, r.ExternalInlinks)
}

func (p *pageLine) formatKey() string { return p.URL }
func (p *pageLine) formatValue() string {
	links := make([]string, len(p.Links))
	for index, current := range p.Links {
		links[index] = current.URL + " " + formatAttributes(current.Anchor, current.Rel)
	}
	slices.Sort(links)
	return fmt.Sprintf("fetched_at=%s deleted=%t redirect_to=%q content_hash=%q has_links=%t links=%v declarations=%+v last_seen_at=%s",
		p.FetchedAt.UTC().Format(time.RFC3339Nano), p.Deleted, p.RedirectTo, p.ContentHash, p.Links != nil, links, p.declarations, p.LastSeenAt.UTC())
}

func (x *Index) listPages(yield func(row)) {
	for _, page := range x.pages {
		exported := *page
		if seenAt := x.notModifiedRecords[page.URL]; !page.Deleted && seenAt.After(page.FetchedAt) {
			exported.LastSeenAt = seenAt
		}
		yield(&exported)
	}
}

func (x *Index) listInlinks(yield func(row)) {
	for _, page := range x.pages {
		for _, current := range page.Links {
			yield(&inlinkRow{Target: current.URL, Source: page.URL, Anchor: current.Anchor, Rel: current.Rel})
		}
	}
}

func (x *Index) listInlinkCounts(yield func(row)) {
	counts := map[string]int{}
	for _, page := range x.pages {
		for _, current := range page.Links {
			counts[current.URL]++
		}
	}
	for target, count := range counts {
		yield(&countRow{Target: target, Count: count})
	}
}

func (x *Index) listClusters(yield func(row)) {
	members := map[string][]string{}
	for _, page := range x.pages {
		if page.ContentHash != "" {
			members[page.ContentHash] = append(members[page.ContentHash], page.URL)
		}
	}
	for contentHash, urls := range members {
		canonicalURL := urls[0]
		for _, url := range urls {
			if len(url) < len(canonicalURL) || len(url) == len(canonicalURL) && url < canonicalURL {
				canonicalURL = url
			}
		}
		yield(&clusterRow{ContentHash: contentHash, Size: len(urls), CanonicalURL: canonicalURL})
	}
}

func (x *Index) listDomains(yield func(row)) {
	rowsByDomain, rowsByAuthority := map[string]*domainRow{}, map[string]*domainRow{}
	getRow := func(url string) *domainRow {
		_, rest, _ := strings.Cut(url, "://")
		authority, _, _ := strings.Cut(rest, "/")
		if rowsByAuthority[authority] == nil {
			domain := getDomain(authority)
			if rowsByDomain[domain] == nil {
				rowsByDomain[domain] = &domainRow{Domain: domain}
			}
			rowsByAuthority[authority] = rowsByDomain[domain]
		}
		return rowsByAuthority[authority]
	}
	for _, page := range x.pages {
		if page.Links == nil {
			continue
		}
		source := getRow(page.URL)
		source.Pages++
		for _, current := range page.Links {
			target := getRow(current.URL)
			source.Outlinks++
			target.Inlinks++
			if target != source {
				target.ExternalInlinks++
			}
		}
	}
	for _, summary := range rowsByDomain {
		yield(summary)
	}
}

// getDomain returns the registrable domain of authority, a host with an optional port.
func getDomain(authority string) string {
	if end := strings.IndexByte(authority, ']'); end >= 0 {
		return authority[:end+1]
	}
	host, _, _ := strings.Cut(authority, ":")
	if net.ParseIP(host) != nil {
		return host
	}
	// The default options include the private section. The call fails for a bare
	// suffix and for a one-label host, which are their own domains.
	if domain, err := publicsuffix.Domain(host); err == nil {
		return domain
	}
	return host
}
