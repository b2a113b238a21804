package linkindex

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// A filtered scan reads between these numbers of links at a time. It reads few after a seek,
// since the next domain may have many links too.
const minFilteredPageLinks, maxFilteredPageLinks = 32, 4096

// Reading a list whole is cheaper than a seek for each domain of a page if it has at most
// maxCountedListLinks links, or countedLinksPerSeek for each link of that page.
const maxCountedListLinks, countedLinksPerSeek = 512, 4

// InlinkFilter selects some of the links to a target. The zero value selects all.
type InlinkFilter struct {
	// IsExternal selects the links from other domains than the target's.
	IsExternal bool
	// SourceDomain, unless it is empty, is a result of Index.GetDomain and selects the links from it.
	SourceDomain string
	// MaxPerDomain, unless it is zero, selects the first links from each domain.
	MaxPerDomain int
}

// ListFilteredInlinks is ListInlinks for the links that filter selects. It seeks past the others,
// so its time depends only on the length of the result.
func (x *Index) ListFilteredInlinks(ctx context.Context, reader client.Reader, target string, filter InlinkFilter, afterSource string, limit int) ([]Inlink, error) {
	rows, err := getInlinkRange(target, afterSource)
	if err != nil {
		return nil, err
	}
	scan := filteredScan{InlinkFilter: filter, reader: reader, domains: x.metadata.GetDomains(), target: target, targetDomain: x.GetURLDomain(target), rows: rows}
	scan.counter = newLinkCounter(target, rows)
	return scan.listLinks(ctx, limit)
}

// ListFilteredRedirectedInlinks is tree.ListInlinks with filter, which treats all links as links to tree.Target.
func (x *Index) ListFilteredRedirectedInlinks(ctx context.Context, reader client.Reader, tree *RedirectTree, filter InlinkFilter, after Inlink, limit int) (links []Inlink, _ error) {
	if filter == (InlinkFilter{}) {
		return tree.ListInlinks(ctx, reader, after, limit)
	}
	nodes, err := tree.listNodesFrom(after.Target)
	if err != nil {
		return nil, err
	}
	scan := filteredScan{InlinkFilter: filter, reader: reader, domains: x.metadata.GetDomains(), targetDomain: x.GetURLDomain(tree.Target)}
	for index := 0; err == nil && index < len(nodes) && (limit == 0 || len(links) < limit); index++ {
		if index > 0 && nodes[index].InlinkCount == 0 {
			continue
		}
		scan.target = nodes[index].URL
		if scan.rows, err = getInlinkRange(scan.target, after.Source); err == nil && index == 0 {
			scan.counter = newLinkCounter(scan.target, scan.rows)
			err = scan.addEarlierTargets(ctx, tree, len(tree.Sources)+1-len(nodes), max(maxCountedListLinks, countedLinksPerSeek*int64(limit)))
		}
		if err == nil {
			var part []Inlink
			part, err = scan.listLinks(ctx, max(limit-len(links), 0))
			links, after = append(links, part...), Inlink{}
		}
	}
	return links, err
}

// linkCounter counts the links from each domain in all lists of one result, those of earlier pages too.
type linkCounter struct {
	linkCounts map[string]int
	// earlierLists has the links of earlier pages, which linkCounts includes for the keys of isSearched.
	earlierLists []linkList
	isSearched   map[string]bool
}

// linkList is a part of the links to target.
type linkList struct {
	target string
	rows   client.Range
}

// newLinkCounter returns the counter of a page that begins with rows of the links to target.
func newLinkCounter(target string, rows client.Range) *linkCounter {
	rows.Start, rows.End = "", rows.Start
	return &linkCounter{linkCounts: map[string]int{}, earlierLists: []linkList{{target, rows}}, isSearched: map[string]bool{}}
}

// addEarlierTargets adds the links to the first targetCount URLs of tree to s.counter. It reads each list of up to maxListLinks whole.
func (s filteredScan) addEarlierTargets(ctx context.Context, tree *RedirectTree, targetCount int, maxListLinks int64) error {
	nodes, err := tree.listNodesFrom("")
	if err != nil || s.MaxPerDomain == 0 {
		return err
	}
	for index, node := range nodes[:targetCount] {
		var links []Inlink
		// The tree has no count of the links to its first URL.
		if index == 0 || node.InlinkCount > 0 && node.InlinkCount <= maxListLinks {
			if links, err = ListInlinks(ctx, s.reader, node.URL, "", int(maxListLinks)+1); err != nil {
				return err
			}
		}
		if max(node.InlinkCount, int64(len(links))) > maxListLinks {
			rows, err := getInlinkRange(node.URL, "")
			if err != nil {
				return err
			}
			s.counter.earlierLists = append(s.counter.earlierLists, linkList{node.URL, rows})
			continue
		}
		for _, link := range links {
			s.counter.linkCounts[s.domains.GetDomain(urlnorm.GetHost(link.Source))]++
		}
	}
	return nil
}

// filteredScan reads the links that its filter selects in rows, a part of the links to target.
type filteredScan struct {
	InlinkFilter
	reader               client.Reader
	domains              *domain.Resolver
	target, targetDomain string
	rows                 client.Range
	counter              *linkCounter
}

func (s filteredScan) listLinks(ctx context.Context, limit int) (links []Inlink, _ error) {
	var decoder schema.InlinkDecoder
	remaining := s.rows
	if s.SourceDomain != "" {
		remaining.Start = max(remaining.Start, schema.GetSourceRange(s.target, s.SourceDomain).Start)
	}
	for remaining.Limit = min(max(limit, minFilteredPageLinks), maxFilteredPageLinks); remaining.Start < remaining.End; {
		cells, err := schema.CollectRows(s.reader.Scan(ctx, remaining))
		for index := 0; index < len(cells) && err == nil; index++ {
			cell, link, isSelected := cells[index], Inlink{}, false
			if cell.Row < remaining.Start {
				continue
			}
			if link, err = decoder.DecodeLink(cell.Key, client.Write{Value: cell.Value}); err == nil {
				isSelected, remaining.Start, err = s.selectLink(ctx, cell.Row, urlnorm.GetHost(link.Source))
			}
			if isSelected {
				if links = append(links, link); len(links) == limit {
					return links, nil
				}
			}
		}
		if err != nil || len(cells) < remaining.Limit {
			return links, err
		}
		if remaining.Limit = min(2*remaining.Limit, maxFilteredPageLinks); remaining.Start > cells[len(cells)-1].Row+"\x00" {
			remaining.Limit = minFilteredPageLinks
		}
	}
	return links, nil
}

// selectLink also returns the next row that the filter may select.
func (s filteredScan) selectLink(ctx context.Context, row, sourceHost string) (isSelected bool, nextRow string, err error) {
	sourceDomain := s.domains.GetDomain(sourceHost)
	isSelected = (!s.IsExternal || sourceDomain != s.targetDomain) && (s.SourceDomain == "" || sourceDomain == s.SourceDomain)
	if isSelected && s.MaxPerDomain > 0 {
		isSelected, err = s.countLink(ctx, sourceDomain)
	}
	sameHostStart := schema.GetSameHostStart(s.target)
	switch {
	case isSelected || err != nil:
	case row >= sameHostStart:
		nextRow = s.rows.End
	case s.SourceDomain != "" && row >= schema.GetSourceRange(s.target, s.SourceDomain).End:
		nextRow = sameHostStart
	case s.domains.HasAllSubdomains(sourceDomain):
		nextRow = schema.GetSourceRange(s.target, sourceDomain).End
	default:
		// The links from a host follow those from its subdomains.
		nextRow = schema.GetSourceRange(s.target, sourceHost).End
	}
	return isSelected, max(nextRow, row+"\x00"), err
}

// countLink reports whether another link from sourceDomain is within MaxPerDomain.
func (s filteredScan) countLink(ctx context.Context, sourceDomain string) (bool, error) {
	linkCounts := s.counter.linkCounts
	if !s.counter.isSearched[sourceDomain] {
		s.counter.isSearched[sourceDomain] = true
		for _, list := range s.counter.earlierLists {
			if linkCounts[sourceDomain] >= s.MaxPerDomain {
				break
			}
			// The range is empty, and needs no request, unless an earlier page may have links from the domain.
			earlier := filteredScan{InlinkFilter: InlinkFilter{SourceDomain: sourceDomain}, reader: s.reader, domains: s.domains, target: list.target, rows: list.rows}
			earlierLinks, err := earlier.listLinks(ctx, s.MaxPerDomain)
			if err != nil {
				return false, err
			}
			linkCounts[sourceDomain] += len(earlierLinks)
		}
	}
	linkCounts[sourceDomain]++
	return linkCounts[sourceDomain] <= s.MaxPerDomain, nil
}
