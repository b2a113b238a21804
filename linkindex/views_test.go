package linkindex

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func TestWinningVersionIsIndependentOfArrivalOrder(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	type version struct {
		fetchSecond int64
		fields      string
	}
	const live, redirect, deleted = `"links":["http://a.com/"]`, `"redirect_to":"http://b.com/"`, `"deleted":true`
	pairs := []struct{ loser, winner version }{
		{version{1, live}, version{2, `"links":[]`}},
		{version{1, live}, version{2, deleted}},
		{version{1, deleted}, version{2, live}},
		{version{1, redirect}, version{1, live}},
		{version{1, deleted}, version{1, redirect}},
		{version{1, live}, version{1, `"links":["http://b.com/"]`}},
		{version{1, `"content_hash":"a",` + live}, version{1, `"content_hash":"b",` + live}},
	}
	var firstBatch, secondBatch, expected []*crawl.Change
	for pairIndex, pair := range pairs {
		parsePair := func(order string) (loser, winner *crawl.Change) {
			url := fmt.Sprintf("http://example.com/%d/%s", pairIndex, order)
			winner = parseChange(t, url, pair.winner.fetchSecond, pair.winner.fields)
			expected = append(expected, winner)
			return parseChange(t, url, pair.loser.fetchSecond, pair.loser.fields), winner
		}
		loser, winner := parsePair("loser-first")
		firstBatch, secondBatch = append(firstBatch, loser), append(secondBatch, winner)
		loser, winner = parsePair("winner-first")
		firstBatch, secondBatch = append(firstBatch, winner), append(secondBatch, loser)
		loser, winner = parsePair("one-transaction")
		firstBatch = append(firstBatch, loser, winner, loser)
	}
	f.indexChanges(firstBatch...)
	require.ElementsMatch(t, expected, f.readViews(f.indexChanges(secondBatch...)).pages)
	require.Empty(t, f.verifyIndex().Differences)
}

func TestReplayWritesNothingAndReturnsTimestampOfWinner(t *testing.T) {
	f := newFixture(t)
	change := parseChange(t, pageURL, 2, `"links":["/a"]`)
	first := f.writeChanges(change, change)
	require.Equal(t, []bool{true, false}, first.IsWritten)

	replay := f.writeChanges(change, parseChange(t, pageURL, 1, `"deleted":true`))
	require.Equal(t, []bool{false, false}, replay.IsWritten)
	require.GreaterOrEqual(t, replay.Timestamp, first.Timestamp)
	cell, err := f.takeSnapshot().Get(t.Context(), buildPageKey(pageURL, schema.SourceColumn))
	require.NoError(t, err)
	require.Equal(t, first.Timestamp, cell.Timestamp)

	page, err := GetPage(t.Context(), f.takeSnapshot(), pageURL)
	require.NoError(t, err)
	require.Equal(t, Page{IsPending: true}, page)
	f.startWorker()
	page, err = GetPage(t.Context(), f.waitUntilIndexed(replay.Timestamp), pageURL)
	require.NoError(t, err)
	require.Equal(t, Page{Indexed: change, LinkCount: 1}, page)
}

func TestLinkRules(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	const source = "http://source.com/"
	actual := f.readViews(f.indexChanges(parseChange(t, source, 1, `"links":[
		{"url":"HTTP://A.com:80/#x","anchor":"first","rel":["nofollow"]}, {"url":"http://a.com/","anchor":"second","rel":["ugc"]},
		{"url":"http://b.com/","rel":["nofollow"]}, {"url":"http://b.com/","rel":["nofollow","sponsored"]},
		"/#self", "/relative"]`)))
	require.ElementsMatch(t, []Inlink{
		{Target: "http://a.com/", Source: source, Anchor: "first", Rel: crawl.RelUGC},
		{Target: "http://b.com/", Source: source, Anchor: "", Rel: crawl.RelNofollow | crawl.RelSponsored},
		{Target: "http://source.com/relative", Source: source, Anchor: "", Rel: 0},
	}, actual.inlinks)
	require.ElementsMatch(t, []InlinkCount{{Target: "http://a.com/", Count: 1}, {Target: "http://b.com/", Count: 1}, {Target: "http://source.com/relative", Count: 1}}, actual.counts)

	// One link changes its anchor, one its flags, one is removed and one is added.
	actual = f.readViews(f.indexChanges(parseChange(t, source, 2,
		`"links":[{"url":"http://a.com/","anchor":"changed","rel":["ugc"]}, "http://b.com/", "http://c.com/"]`)))
	require.ElementsMatch(t, []Inlink{
		{Target: "http://a.com/", Source: source, Anchor: "changed", Rel: crawl.RelUGC}, {Target: "http://b.com/", Source: source, Anchor: "", Rel: 0}, {Target: "http://c.com/", Source: source, Anchor: "", Rel: 0},
	}, actual.inlinks)
	require.ElementsMatch(t, []InlinkCount{{Target: "http://a.com/", Count: 1}, {Target: "http://b.com/", Count: 1}, {Target: "http://c.com/", Count: 1}}, actual.counts)
}

func TestPagesThatAreNotLiveLeaveOnlyTombstones(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	const fields = `"content_hash":"h","links":["http://target.com/"]`
	f.indexChanges(parseChange(t, "http://a.com/", 1, fields), parseChange(t, "http://b.com/", 1, fields))
	deletion, redirect := parseChange(t, "http://a.com/", 2, `"deleted":true`), parseChange(t, "http://b.com/", 2, `"redirect_to":"http://c.com/"`)
	deletion.ContentHash = "h"
	snapshot := f.indexChanges(deletion, redirect)
	require.Equal(t, views{pages: []*crawl.Change{deletion, redirect}}, f.readViews(snapshot))

	counts, err := CountInlinks(t.Context(), snapshot, []string{"http://target.com/", "http://unknown.com/"})
	require.NoError(t, err)
	require.Equal(t, []int64{0, 0}, counts)
	sizes, err := GetClusterSizes(t.Context(), snapshot, []string{"h"})
	require.NoError(t, err)
	require.Zero(t, sizes[0])
	summaries, err := GetDomainSummaries(t.Context(), snapshot, []string{"a.com"})
	require.NoError(t, err)
	require.Equal(t, []DomainSummary{{Domain: "a.com"}}, summaries)
}

func TestClusterRules(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	buildMember := func(url string, fetchSecond int64, contentHash string) *crawl.Change {
		change := parseChange(t, url, fetchSecond, `"links":[]`)
		change.ContentHash = contentHash
		return change
	}
	snapshot := f.indexChanges(
		buildMember("http://a.com/long", 1, "h"), buildMember("http://z.com/b", 1, "h"), buildMember("http://z.org/a", 1, "h"),
		buildMember("http://single.com/", 1, "h\x00"), buildMember("http://none.com/", 1, ""))
	require.Equal(t, []Cluster{{ContentHash: "h", Size: 3, CanonicalURL: "http://z.com/b", PreferredURL: "http://z.com/b"}, {ContentHash: "h\x00", Size: 1, CanonicalURL: "http://single.com/", PreferredURL: "http://single.com/"}}, f.readViews(snapshot).clusters)
	members, err := ListClusterMembers(t.Context(), snapshot, "h", "http://z.com/b", 0)
	require.NoError(t, err)
	require.Equal(t, []string{"http://z.org/a", "http://a.com/long"}, members)

	snapshot = f.indexChanges(buildMember("http://z.com/b", 2, "h\x00"))
	require.Equal(t, []Cluster{{ContentHash: "h", Size: 2, CanonicalURL: "http://z.org/a", PreferredURL: "http://z.org/a"}, {ContentHash: "h\x00", Size: 2, CanonicalURL: "http://z.com/b", PreferredURL: "http://z.com/b"}}, f.readViews(snapshot).clusters)
}

func TestDomainRules(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	snapshot := f.indexChanges(
		parseChange(t, "http://www.example.co.uk/", 1, `"links":["https://shop.example.co.uk:8443/", "http://co.uk/",
			"http://a.github.io/", "http://192.0.2.1/", "http://[2001:db8::1]/", "http://intranet/"]`),
		parseChange(t, "http://example.co.uk/", 1, `"links":[]`),
		parseChange(t, "http://example.co.uk/deleted", 1, `"deleted":true`),
		parseChange(t, "http://b.github.io/", 1, `"links":["http://x.a.github.io/", {"url":"http://example.co.uk/","rel":["nofollow"]}]`))
	require.ElementsMatch(t, []DomainSummary{
		{Domain: "example.co.uk", Pages: 2, Outlinks: 6, Inlinks: 2, ExternalInlinks: 1},
		{Domain: "b.github.io", Pages: 1, Outlinks: 2},
		{Domain: "a.github.io", Inlinks: 2, ExternalInlinks: 2},
		{Domain: "co.uk", Inlinks: 1, ExternalInlinks: 1},
		{Domain: "192.0.2.1", Inlinks: 1, ExternalInlinks: 1},
		{Domain: "[2001:db8::1]", Inlinks: 1, ExternalInlinks: 1},
		{Domain: "intranet", Inlinks: 1, ExternalInlinks: 1},
	}, f.readViews(snapshot).domains)
}

func TestListInlinksExcludesTargetsThatExtendTheURL(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	const fields = `"links":["http://t.com/a","http://t.com/a/","http://t.com/a!","https://t.com/a"]`
	sources := []string{"http://s.com/1", "http://s.com/10", "http://s.com/2"}
	snapshot := f.indexChanges(parseChange(t, sources[2], 1, fields), parseChange(t, sources[1], 1, fields), parseChange(t, sources[0], 1, fields))
	after := ""
	for _, source := range sources {
		links, err := ListInlinks(t.Context(), snapshot, "http://t.com/a", after, 1)
		require.NoError(t, err)
		require.Equal(t, []Inlink{{Target: "http://t.com/a", Source: source}}, links)
		after = source
	}
	links, err := ListInlinks(t.Context(), snapshot, "http://t.com/a", after, 1)
	require.NoError(t, err)
	require.Empty(t, links)
	_, err = ListInlinks(t.Context(), snapshot, "t.com", "", 1)
	require.ErrorIs(t, err, ErrInvalidURL)
}

// generateChanges returns changes over so few URLs, fetch times and hashes that
// ties, shared targets and cluster moves are frequent.
func generateChanges(t *testing.T, random *rand.Rand, changeCount int) []*crawl.Change {
	drawURL := func() string {
		return fmt.Sprintf("http://%s.%s/%d", []string{"www", "blog"}[random.IntN(2)],
			[]string{"a.com", "z.com", "a.org"}[random.IntN(3)], random.IntN(8))
	}
	changes := make([]*crawl.Change, changeCount)
	for index := range changes {
		links := make([]string, random.IntN(12))
		for linkIndex := range links {
			links[linkIndex] = fmt.Sprintf(`{"url":%q,"anchor":"%d","rel":[%q]}`,
				drawURL(), random.IntN(2), []string{"", "nofollow"}[random.IntN(2)])
		}
		fields := fmt.Sprintf(`"content_hash":"%d","links":[%s]`, random.IntN(12), strings.Join(links, ","))
		switch random.IntN(10) {
		case 0:
			fields = `"deleted":true`
		case 1:
			fields = `"redirect_to":"http://elsewhere.com/"`
		}
		changes[index] = parseChange(t, drawURL(), int64(index/50+random.IntN(3)), fields)
	}
	return changes
}

// computeViews is the definition of the views, for the URLs of generateChanges.
func computeViews(changes []*crawl.Change) (expected views) {
	winners := map[string]*crawl.Change{}
	for _, change := range changes {
		if winner := winners[change.URL]; winner == nil || crawl.CompareVersions(change, winner) > 0 {
			winners[change.URL] = change
		}
	}
	counts, members, domains := map[string]int64{}, map[string][]string{}, map[string]*DomainSummary{}
	getSummary := func(url string) *DomainSummary {
		_, name, _ := strings.Cut(strings.Split(url, "/")[2], ".")
		if domains[name] == nil {
			domains[name] = &DomainSummary{Domain: name}
		}
		return domains[name]
	}
	for _, page := range winners {
		if expected.pages = append(expected.pages, page); page.Kind != crawl.KindLive {
			continue
		}
		members[page.ContentHash] = append(members[page.ContentHash], page.URL)
		getSummary(page.URL).Pages++
		for _, link := range page.Links {
			expected.inlinks = append(expected.inlinks, Inlink{Target: link.URL, Source: page.URL, Anchor: link.Anchor, Rel: link.Rel})
			counts[link.URL]++
			getSummary(page.URL).Outlinks++
			getSummary(link.URL).Inlinks++
			if getSummary(link.URL) != getSummary(page.URL) {
				getSummary(link.URL).ExternalInlinks++
			}
		}
	}
	for target, count := range counts {
		expected.counts = append(expected.counts, InlinkCount{Target: target, Count: count})
	}
	for contentHash, urls := range members {
		slices.Sort(urls)
		shortest := slices.MinFunc(urls, func(a, b string) int { return len(a) - len(b) })
		expected.clusters = append(expected.clusters, Cluster{ContentHash: contentHash, Size: int64(len(urls)), CanonicalURL: shortest, PreferredURL: shortest})
	}
	for _, summary := range domains {
		expected.domains = append(expected.domains, *summary)
	}
	return expected
}

func requireEqualViews(t *testing.T, expected, actual views) {
	t.Helper()
	require.ElementsMatch(t, expected.pages, actual.pages)
	require.ElementsMatch(t, expected.inlinks, actual.inlinks)
	require.ElementsMatch(t, expected.counts, actual.counts)
	require.ElementsMatch(t, expected.clusters, actual.clusters)
	require.ElementsMatch(t, expected.domains, actual.domains)
}

func TestViewsAreNeverTornUnderConcurrentWritersAndWorkers(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	f.startWorker()
	changes := generateChanges(t, rand.New(rand.NewPCG(1, 2)), 1500)
	var writers errgroup.Group
	for _, batchSize := range []int{7, 16, 25} {
		versions := encodeVersions(t, changes...)
		writers.Go(func() error {
			for batch := range slices.Chunk(versions, batchSize) {
				if _, err := f.index.WritePages(t.Context(), batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	writersResult := make(chan error, 1)
	go func() { writersResult <- writers.Wait() }()
	for isWriting := true; isWriting; isWriting = len(writersResult) == 0 {
		actual := f.readViews(f.takeSnapshot())
		requireEqualViews(t, computeViews(actual.pages), actual)
		require.Empty(t, f.verifyIndex().Differences)
	}
	require.NoError(t, <-writersResult)
	requireEqualViews(t, computeViews(changes), f.readViews(f.waitUntilIndexed(f.takeSnapshot().Timestamp())))
}
