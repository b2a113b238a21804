package linkindex

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/observer"
)

const pageURL = "https://example.com/page"

// fixture is a link index on its own cluster.
type fixture struct {
	t       *testing.T
	cluster *client.Client
	index   *Index
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	return newFixtureWithOptions(t, clustertest.Options{})
}

func newFixtureWithOptions(t *testing.T, options clustertest.Options) *fixture {
	t.Helper()
	return openFixture(t, clustertest.Start(t, options))
}

func openFixture(t *testing.T, nodes *clustertest.Cluster) *fixture {
	t.Helper()
	cluster := nodes.NewClient()
	index, err := Open(t.Context(), cluster)
	require.NoError(t, err)
	return &fixture{t: t, cluster: cluster, index: index}
}

// startWorker runs the observer until stop is called or the test ends.
func (f *fixture) startWorker() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- observer.Run(ctx, f.cluster, observer.Options{}, f.index.Observer()) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(f.t, <-result)
	})
	f.t.Cleanup(stop)
	return stop
}

func (f *fixture) writeChanges(changes ...*crawl.Change) WriteResult {
	f.t.Helper()
	result, err := f.index.WritePages(f.t.Context(), encodeVersions(f.t, changes...))
	require.NoError(f.t, err)
	return result
}

// indexChanges writes changes and returns a snapshot that reflects them.
func (f *fixture) indexChanges(changes ...*crawl.Change) *client.Snapshot {
	f.t.Helper()
	return f.waitUntilIndexed(f.writeChanges(changes...).Timestamp)
}

func (f *fixture) waitUntilIndexed(through client.Timestamp) *client.Snapshot {
	f.t.Helper()
	watermark, err := observer.Wait(f.t.Context(), f.cluster, f.index.Observer(), through)
	require.NoError(f.t, err)
	snapshot, err := f.cluster.NewSnapshotAt(f.t.Context(), watermark.Visible)
	require.NoError(f.t, err)
	return snapshot
}

func (f *fixture) takeSnapshot() *client.Snapshot {
	f.t.Helper()
	snapshot, err := f.cluster.NewSnapshot(f.t.Context())
	require.NoError(f.t, err)
	return snapshot
}

// writeCells commits write directly, bypassing the index.
func (f *fixture) writeCells(write func(client.ReadWriter)) client.Timestamp {
	f.t.Helper()
	timestamp, err := f.cluster.Update(f.t.Context(), func(transaction client.ReadWriter) error {
		write(transaction)
		return nil
	})
	require.NoError(f.t, err)
	return timestamp
}

func (f *fixture) verifyIndex() *Report {
	f.t.Helper()
	report, err := f.index.Verify(f.t.Context())
	require.NoError(f.t, err)
	return report
}

// views holds the content of every view, in no particular order.
type views struct {
	counts   []InlinkCount
	inlinks  []Inlink
	clusters []Cluster
	domains  []DomainSummary
	pages    []*crawl.Change
}

func (f *fixture) readViews(reader client.Reader) views {
	f.t.Helper()
	ctx := f.t.Context()
	return views{
		counts:   requireRows(f.t, ScanInlinkCounts(ctx, reader)),
		inlinks:  requireRows(f.t, ScanInlinks(ctx, reader)),
		clusters: requireRows(f.t, ScanClusters(ctx, reader)),
		domains:  requireRows(f.t, ScanDomains(ctx, reader)),
		pages:    requireRows(f.t, ScanPages(ctx, reader)),
	}
}

func requireRows[Row any](t *testing.T, scan iter.Seq2[Row, error]) []Row {
	t.Helper()
	rows, err := schema.CollectRows(scan)
	require.NoError(t, err)
	return rows
}

func encodeVersions(t testing.TB, changes ...*crawl.Change) []Version {
	t.Helper()
	versions := make([]Version, len(changes))
	for index, change := range changes {
		var err error
		if versions[index], err = NewVersion(change); err != nil {
			t.Fatal(err)
		}
	}
	return versions
}

// parseChange returns the change of a JSON line with the given url, a fetch time
// of fetchSecond Unix seconds, and the further JSON fields.
func parseChange(t testing.TB, url string, fetchSecond int64, fields string) *crawl.Change {
	t.Helper()
	line := fmt.Sprintf(`{"url":%q,"fetched_at":%q,%s}`, url, time.Unix(fetchSecond, 0).UTC().Format(time.RFC3339), fields)
	change, _, err := jsonl.ParseLine([]byte(line), time.Now())
	require.NoError(t, err)
	return &change
}

// buildLinks returns sorted links of urlLength bytes, each to its own domain.
func buildLinks(linkCount int, hostPrefix string, urlLength, anchorLength int) []crawl.Link {
	links := make([]crawl.Link, linkCount)
	for index := range links {
		url := fmt.Sprintf("http://%s%05d.com/", hostPrefix, index)
		links[index] = crawl.Link{URL: url + strings.Repeat("p", urlLength-len(url)), Anchor: strings.Repeat("a", anchorLength)}
	}
	return links
}
