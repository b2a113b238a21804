package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/linkindex"
)

// fixture is a link index with its worker, to which a test adds the view.
type fixture struct {
	*view
	t       *testing.T
	cluster *clustertest.Cluster
	// pages has the last change of each page.
	pages map[string]crawl.Change
}

func startFixture(t *testing.T) *fixture {
	cluster := clustertest.Start(t, clustertest.Options{})
	index, err := linkindex.Open(t.Context(), cluster.NewClient())
	require.NoError(t, err)
	cluster.StartWorker(index.Observer())
	return &fixture{newView(index), t, cluster, map[string]crawl.Change{}}
}

func (f *fixture) startViewWorker() (stop func()) {
	return f.cluster.StartWorker(f.pairObserver, f.pageObserver)
}

func (f *fixture) writePages(changes ...crawl.Change) {
	f.t.Helper()
	var versions []linkindex.Version
	for _, change := range changes {
		version, err := linkindex.NewVersion(&change)
		require.NoError(f.t, err)
		versions, f.pages[change.URL] = append(versions, version), change
	}
	_, err := f.index.WritePages(f.t.Context(), versions)
	require.NoError(f.t, err)
}

// writePage writes a live page with sorted targets, or a deletion if it has none.
func (f *fixture) writePage(url string, targets ...string) {
	f.t.Helper()
	change := crawl.Change{URL: url, Kind: crawl.KindDeleted, FetchedAt: time.Unix(max(f.pages[url].FetchedAt.Unix(), 0)+1, 0)}
	for _, target := range targets {
		change.Kind, change.Links = crawl.KindLive, append(change.Links, crawl.Link{URL: target})
	}
	f.writePages(change)
}

func (f *fixture) tryCommand(arguments ...string) (string, error) {
	var output strings.Builder
	err := runCommand(f.t.Context(), client.Config{Coordinators: f.cluster.Coordinators()}, arguments, &output)
	return output.String(), err
}

func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.tryCommand(arguments...)
	require.NoError(f.t, err)
	return output
}

// requireExactCounts compares the view with a recomputation from the test's input.
func (f *fixture) requireExactCounts() (domainCount int) {
	f.t.Helper()
	expected, isCounted := map[string]int64{}, map[[2]string]bool{}
	for _, page := range f.pages {
		for _, link := range page.Links {
			source, target := f.index.GetURLDomain(page.URL), f.index.GetURLDomain(link.URL)
			if pair := [2]string{source, target}; source != target && !isCounted[pair] {
				expected[target], isCounted[pair] = expected[target]+1, true
			}
		}
	}
	actual := map[string]int64{}
	for counter, err := range f.cluster.WaitForObserver(f.pairObserver).ScanCounters(f.t.Context(), client.Range{Table: countTable}) {
		require.NoError(f.t, err)
		actual[counter.Row] = counter.GetValue(0)
	}
	require.Equal(f.t, expected, actual)
	return len(expected)
}

func TestCommandsFollowChangesAndDeletions(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.writePage("https://a.com/1", "https://a.com/2", "https://target.org/", "https://www.target.org/")
	f.writePage("https://blog.a.com/2", "https://target.org/")
	f.writePage("https://b.com/", "https://target.org/x")
	f.cluster.WaitForObserver(f.index.Observer())
	f.runCommand("register")
	_, err := f.tryCommand("count", "target.org")
	require.ErrorContains(t, err, "the backfill is incomplete")
	stopWorker := f.startViewWorker()
	requireReferrers := func(expected string) {
		t.Helper()
		f.runCommand("wait")
		require.Equal(t, expected, f.runCommand("list", "WWW.Target.org"))
		require.Equal(t, expected, f.runCommand("list", "https://target.org/x"))
		require.Equal(t, fmt.Sprintln(strings.Count(expected, "\n")), f.runCommand("count", "target.org"))
	}
	requireReferrers("a.com\t2\nb.com\t1\n")
	f.writePage("https://a.com/1")
	requireReferrers("a.com\t1\nb.com\t1\n")
	f.writePage("https://blog.a.com/2", "https://b.com/")
	requireReferrers("b.com\t1\n")
	require.Equal(t, "the counts of 2 domains are exact\n", f.runCommand("verify"))

	stopWorker()
	f.runCommand("remove")
	_, err = f.tryCommand("wait")
	require.ErrorContains(t, err, `observer "rd_pages" is not registered`)
	f.writePage("https://b.com/")
	f.writePage("https://c.com/", "https://target.org/")
	f.cluster.WaitForObserver(f.index.Observer())
	f.startViewWorker()
	requireReferrers("c.com\t1\n")
}

func TestFlagsMayFollowTheCommand(t *testing.T) {
	t.Parallel()
	config, arguments := parseCommandLine(strings.Fields("-coordinators a:1,b:1 count a.com -tls-dir tls/node"))
	require.Equal(t, []string{"count", "a.com"}, arguments)
	require.Equal(t, client.Config{Coordinators: []string{"a:1", "b:1"}, TLSDirectory: "tls/node"}, config)
}

func TestBackfillUnderLoadIsExact(t *testing.T) {
	t.Parallel()
	const changeCount, batchLength = 6000, 250
	f, generator := startFixture(t), synthetic.New(20270106)
	changes := make([]crawl.Change, changeCount)
	for index := range changes {
		changes[index] = generator.GetChange(int64(index))
	}
	f.writePages(changes[:changeCount/2]...)
	f.cluster.WaitForObserver(f.index.Observer())
	stopWorker := f.startViewWorker()
	for index, batch := range slices.Collect(slices.Chunk(changes[changeCount/2:], batchLength)) {
		if f.writePages(batch...); index%4 == 1 {
			stopWorker()
			stopWorker = f.startViewWorker()
		}
	}
	require.Greater(t, f.requireExactCounts(), 100)

	var deletions []crawl.Change
	for url, page := range f.pages {
		deletions = append(deletions, crawl.Change{URL: url, Kind: crawl.KindDeleted, FetchedAt: page.FetchedAt.Add(time.Second)})
	}
	f.writePages(deletions...)
	require.Zero(t, f.requireExactCounts())
}

func TestVerifyNamesAWrongCount(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.startViewWorker()
	f.writePage("https://a.com/", "https://b.com/")
	cluster := f.cluster.NewClient()
	for _, step := range []struct {
		delta    int64
		expected string
	}{{1, `domain "b.com" has count 2, expected 1`}, {-2, `domain "b.com" has count 0, expected 1`}} {
		_, err := cluster.Update(t.Context(), func(transaction client.ReadWriter) error {
			transaction.Add(getCountKey("b.com"), step.delta)
			return nil
		})
		require.NoError(t, err)
		_, err = f.tryCommand("verify")
		require.EqualError(t, err, step.expected)
	}
}
