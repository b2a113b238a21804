package linkindex

import (
	"context"
	"fmt"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

func TestFiltersApplyToAllLinksThroughRedirects(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		targets := []string{"https://a.com/", "https://b.com/", "https://c.com/", "https://d.com/"}
		var changes []*crawl.Change
		for index, target := range targets {
			if index > 0 {
				changes = append(changes, parseChange(t, target, 1, `"redirect_to":"https://a.com/"`))
			}
			// The list of the second target is too long to be counted whole.
			for host, pageCount := range map[string]int{"a.com": 1, "b.com": 1, "x.com": 1, "y.com": 1 + index%2*maxCountedListLinks} {
				for page := range pageCount {
					changes = append(changes, parseChange(t, fmt.Sprintf("https://%s/%d/%d", host, index, page), 1, `"links":["`+target+`"]`))
				}
			}
		}
		snapshot := f.indexChanges(changes...)
		tree, err := GetRedirectTree(t.Context(), snapshot, targets[0])
		require.NoError(t, err)
		allLinks, err := tree.ListInlinks(t.Context(), snapshot, Inlink{}, 0)
		require.NoError(t, err)
		for _, filter := range []InlinkFilter{{IsExternal: true}, {MaxPerDomain: 1}, {MaxPerDomain: 3}, {IsExternal: true, MaxPerDomain: 4}} {
			var expected, actual []Inlink
			linkCounts := map[string]int{}
			for _, link := range allLinks {
				sourceDomain := f.index.GetURLDomain(link.Source)
				if linkCounts[sourceDomain]++; (!filter.IsExternal || sourceDomain != "a.com") && (filter.MaxPerDomain == 0 || linkCounts[sourceDomain] <= filter.MaxPerDomain) {
					expected = append(expected, link)
				}
			}
			for after, limit := (Inlink{}), 1+len(expected)/20; ; after = actual[len(actual)-1] {
				links, err := f.index.ListFilteredRedirectedInlinks(t.Context(), snapshot, tree, filter, after, limit)
				require.NoError(t, err)
				if actual = append(actual, links...); len(links) < limit {
					break
				}
			}
			require.Equal(t, expected, actual, "filter %+v", filter)
		}
	})
}

type scanCountingReader struct {
	client.Reader
	scanCount int
}

func (r *scanCountingReader) Scan(ctx context.Context, rows client.Range) iter.Seq2[client.Cell, error] {
	r.scanCount++
	return r.Reader.Scan(ctx, rows)
}

func TestLargePageOfRedirectedLinksNeedsNoScanForEachDomain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		const domainCount = maxCountedListLinks + 1
		f.startWorker()
		targets := []string{"https://a.com/", "https://b.com/", "https://c.com/"}
		var changes []*crawl.Change
		for targetIndex, target := range targets[1:] {
			changes = append(changes, parseChange(t, target, 1, `"redirect_to":"https://a.com/"`))
			for index := range domainCount {
				changes = append(changes, parseChange(t, fmt.Sprintf("https://s%d-%03d.com/", targetIndex, index), 1, `"links":["`+target+`"]`))
			}
		}
		reader := &scanCountingReader{Reader: f.indexChanges(changes...)}
		tree, err := GetRedirectTree(t.Context(), reader.Reader, targets[0])
		require.NoError(t, err)
		links, err := f.index.ListFilteredRedirectedInlinks(t.Context(), reader, tree, InlinkFilter{MaxPerDomain: 1}, Inlink{Target: targets[2], Source: "https://s1-000.com/"}, 1000)
		require.NoError(t, err)
		require.Len(t, links, domainCount-1)
		require.Less(t, reader.scanCount, 10)
	})
}
