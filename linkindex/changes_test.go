package linkindex

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// viewCopy is what a consumer of the changes keeps.
type viewCopy struct {
	links    map[[2]string]Inlink
	counts   map[string]int64
	clusters map[string]Cluster
	domains  map[string]DomainSummary
	pages    map[string]*crawl.Change
}

// copyViews keeps the rows whose URL and domain pass the two predicates.
func (f *fixture) copyViews(reader client.Reader, hasURL, hasDomain func(string) bool) viewCopy {
	stored := f.readViews(reader)
	c := viewCopy{map[[2]string]Inlink{}, map[string]int64{}, map[string]Cluster{}, map[string]DomainSummary{}, map[string]*crawl.Change{}}
	for _, link := range stored.inlinks {
		setRow(c.links, [2]string{link.Target, link.Source}, link, hasURL(link.Target))
	}
	for _, count := range stored.counts {
		setRow(c.counts, count.Target, count.Count, hasURL(count.Target))
	}
	for _, cluster := range stored.clusters {
		preferredURL, err := GetPreferredURL(f.t.Context(), reader, cluster.ContentHash)
		require.NoError(f.t, err)
		require.Equal(f.t, preferredURL, cluster.PreferredURL)
		setRow(c.clusters, cluster.ContentHash, cluster, hasDomain(""))
	}
	for _, summary := range stored.domains {
		setRow(c.domains, summary.Domain, summary, hasDomain(summary.Domain))
	}
	for _, page := range stored.pages {
		setRow(c.pages, page.URL, page, hasURL(page.URL))
	}
	return c
}

func setRow[Key comparable, Row any](rows map[Key]Row, key Key, row Row, exists bool) {
	if delete(rows, key); exists {
		rows[key] = row
	}
}

// applyChanges applies to c the changes to every view that the filter of query allows, and
// checks them against it.
func (c viewCopy) applyChanges(f *fixture, since, until *client.Snapshot, query ChangeQuery) {
	t, handlers := f.t, ChangeHandlers{}
	query.Views = LinkChanges | CountChanges | PageChanges
	handlers.OnLink = func(change *LinkChange) error {
		kind, link := change.Kind, Inlink{Target: string(change.Target), Source: string(change.Source), Anchor: string(change.Anchor), Rel: change.Rel}
		key := [2]string{link.Target, link.Source}
		_, exists := c.links[key]
		require.Equal(t, kind != LinkAdded, exists, "link %v of kind %d", key, kind)
		setRow(c.links, key, link, kind != LinkRemoved)
		return nil
	}
	handlers.OnCount = func(targetBytes []byte, delta, total int64) error {
		target := string(targetBytes)
		require.NotZero(t, delta)
		count := c.counts[target] + delta
		require.True(t, !query.ReadsTotals || total == count, "total of %s is %d, expected %d", target, total, count)
		setRow(c.counts, target, count, count != 0)
		return nil
	}
	handlers.OnPage = func(page *crawl.Change) error {
		c.pages[page.URL] = page
		return nil
	}
	if query.URLPrefix == "" {
		query.Views |= DomainChanges
		handlers.OnDomain = func(delta, total DomainSummary) error {
			old := c.domains[delta.Domain]
			sum := DomainSummary{Domain: delta.Domain, Pages: old.Pages + delta.Pages, Outlinks: old.Outlinks + delta.Outlinks, Inlinks: old.Inlinks + delta.Inlinks, ExternalInlinks: old.ExternalInlinks + delta.ExternalInlinks}
			require.True(t, !query.ReadsTotals || total == sum, "total is %v, expected %v", total, sum)
			setRow(c.domains, sum.Domain, sum, sum != DomainSummary{Domain: sum.Domain})
			return nil
		}
	}
	if query.URLPrefix+query.Domain == "" {
		query.Views |= ClusterChanges
		handlers.OnCluster = func(cluster Cluster) error {
			require.Equal(t, cluster.Size == 0, cluster.CanonicalURL == "", "cluster %v", cluster)
			setRow(c.clusters, cluster.ContentHash, cluster, cluster.Size != 0)
			return nil
		}
	}
	require.NoError(t, f.index.VisitChanges(t.Context(), until, since.Timestamp(), query, handlers))
}

func acceptAll(string) bool { return true }

// Few pages, hashes and anchors make rows change several times in one interval, and
// return to earlier states. Every pair of snapshots is an interval.
func TestChangesTurnEachSnapshotIntoEachLaterOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startWorker()
	// By the suffix list, the third and fourth are not in the domain of the first two.
	urls := []string{
		"https://amazonaws.com/", "http://www.amazonaws.com/a/b", "https://bucket.s3.amazonaws.com/", "https://amazonaws-x.com/",
		"https://example.org/a/", "https://example.org/a/bb", "https://example.org/b", "http://example.org/a/",
	}
	random := rand.New(rand.NewPCG(1, 2))
	snapshots := []*client.Snapshot{f.takeSnapshot()}
	for round := range int64(7) {
		var changes []*crawl.Change
		for _, url := range urls {
			var links []string
			for _, index := range random.Perm(len(urls))[:random.IntN(6)] {
				links = append(links, fmt.Sprintf(`{"url":%q,"anchor":"%d","rel":[%q]}`, urls[index], random.IntN(2), []string{"", "ugc"}[random.IntN(2)]))
			}
			fields := fmt.Sprintf(`"content_hash":"%d","links":[%s]`, random.IntN(4), strings.Join(links, ","))
			if action := random.IntN(5); action == 0 {
				changes = append(changes, parseChange(t, url, round+1, `"deleted":true`))
			} else if action > 1 {
				changes = append(changes, parseChange(t, url, round+1, fields))
			}
		}
		snapshots = append(snapshots, f.indexChanges(changes...))
	}
	for _, test := range []struct {
		query             ChangeQuery
		hasURL, hasDomain func(string) bool
	}{
		{ChangeQuery{}, acceptAll, acceptAll},
		{ChangeQuery{ReadsTotals: true}, acceptAll, acceptAll},
		{ChangeQuery{Domain: "amazonaws.com"}, func(url string) bool { return url == urls[0] || url == urls[1] }, func(name string) bool { return name == "amazonaws.com" }},
		{ChangeQuery{URLPrefix: urls[4]}, func(url string) bool { return url == urls[4] || url == urls[5] }, func(string) bool { return false }},
	} {
		for sinceIndex, since := range snapshots {
			for untilIndex, until := range snapshots[sinceIndex:] {
				actual := f.copyViews(since, test.hasURL, test.hasDomain)
				actual.applyChanges(f, since, until, test.query)
				require.Equal(t, f.copyViews(until, test.hasURL, test.hasDomain), actual, "query %+v from snapshot %d to %d", test.query, sinceIndex, sinceIndex+untilIndex)
			}
		}
	}
}

// The targets fill several pages.
func TestChangesSpanSeveralLookupBatches(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startWorker()
	since := f.takeSnapshot()
	var changes []*crawl.Change
	for index := range clusterBatchSize + 10 {
		changes = append(changes, parseChange(t, fmt.Sprintf("https://source%d.com/", index), 1, fmt.Sprintf(`"content_hash":"%d","links":["/%0600d"]`, index, 0)))
	}
	until := f.indexChanges(changes...)
	actual := f.copyViews(since, acceptAll, acceptAll)
	actual.applyChanges(f, since, until, ChangeQuery{ReadsTotals: true})
	require.Len(t, actual.clusters, len(changes))
	require.Equal(t, f.copyViews(until, acceptAll, acceptAll), actual)
}
