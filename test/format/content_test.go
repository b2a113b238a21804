package format

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/cli"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/reference"
)

// This file says what every fixture holds. A change to it must keep the old ones passing.

const (
	// conditionTimeout only ends a test that would hang.
	conditionTimeout = 2 * time.Minute
	pollInterval     = 20 * time.Millisecond

	coordinatorCount, storeCount = 3, 3
	// crawlCount versions of each page were ingested. The last is not indexed.
	crawlCount, pageCount = 4, 40
	// additionCount transactions added to counterKey.
	additionCount = 40
)

// formatCrawl returns one version of each page.
func formatCrawl(crawlIndex int) string {
	var lines strings.Builder
	for pageIndex := range pageCount {
		formatURL := func(offset int) string {
			index := (pageIndex + offset) % pageCount
			return fmt.Sprintf("https://www.site%d.%s/%d", index%5, []string{"com", "org"}[index%2], index)
		}
		content := fmt.Sprintf(`"content_hash":"h%d","links":[%q,{"url":%q,"anchor":"anchor é %d","rel":["nofollow","ugc"]}]`,
			(pageIndex+crawlIndex)%7, formatURL(1), formatURL(2+crawlIndex), crawlIndex)
		switch (pageIndex + crawlIndex) % 10 {
		case 0:
			content = `"deleted":true`
		case 5:
			content = fmt.Sprintf(`"redirect_to":%q`, formatURL(1))
		}
		fmt.Fprintf(&lines, `{"url":%q,"fetched_at":"2020-01-0%dT00:00:00Z",%s}`+"\n", formatURL(0), crawlIndex+1, content)
	}
	return lines.String()
}

func buildKey(row, column string) client.Key {
	return client.Key{Table: "app", Row: row, Column: column}
}

var (
	counterKey = buildKey("counter", "c")
	binaryKey  = buildKey("\x00\x01\xff", "\x00")
	// The transaction of committedKey has committed at its primary, and that of abandonedKey has not.
	committedKey, abandonedKey = buildKey("x committed", "c"), buildKey("y abandoned", "c")
)

// runCounter has run for the row "done", and is notified of "set" and "notified".
var runCounter = observer.Observer{Name: "runs", Table: "app", Column: "event", Observe: func(_ context.Context, transaction client.ReadWriter, rows []string) error {
	for _, row := range rows {
		transaction.Add(buildKey(row, "runs"), 1)
	}
	return nil
}}

// requireContent processes the pending notifications, and checks every table.
func (s *system) requireContent() {
	t, ctx := s.t, s.t.Context()
	pendingRows := map[string]bool{}
	for notification, err := range s.client.ScanNotifications(ctx, client.Range{Table: "app"}) {
		require.NoError(t, err)
		pendingRows[notification.Row] = true
	}
	require.Equal(t, map[string]bool{"set": true, "notified": true}, pendingRows)
	s.runCommand("", "verify", "--replicas")

	s.startNode("worker")
	s.requireViews(0, 1, 2, 3)

	// The gateway's upgrade adds the redirect view to an index of schema version 1.
	s.runCommand("", "redirects", "https://www.site0.com/0")
	s.runCommand("", "verify")

	s.runObserver()
	snapshot, err := s.client.NewSnapshot(ctx)
	require.NoError(t, err)
	counters, err := snapshot.BatchSum(ctx, []client.Key{counterKey, buildKey("done", "runs"), buildKey("set", "runs"), buildKey("notified", "runs")})
	require.NoError(t, err)
	for index, expected := range [][]int64{{additionCount, 0, -2 * additionCount}, {1}, {1}, {1}} {
		require.Equal(t, expected, counters[index].Values, counters[index].Key)
	}
	cells, err := snapshot.BatchGet(ctx, []client.Key{binaryKey, committedKey, abandonedKey})
	require.NoError(t, err)
	for index, expected := range []string{"binary", "locked", ""} {
		require.Equal(t, expected, string(cells[index].Value), cells[index].Key)
	}
}

// requireViews compares the settled views with those of a reference index of the crawls.
func (s *system) requireViews(crawlIndexes ...int) {
	s.runCommand("", "wait")
	var index reference.Index
	for _, crawlIndex := range crawlIndexes {
		require.NoError(s.t, index.AddChanges(strings.NewReader(formatCrawl(crawlIndex))))
	}
	exportDirectory := s.t.TempDir()
	s.runCommand("", "export", "--output-dir", exportDirectory)
	comparison, err := index.CompareSettledExport(exportDirectory)
	require.NoError(s.t, err)
	require.Empty(s.t, comparison.FormatDifferences())
}

// system is a cluster with a client, on which commands run in this process.
type system struct {
	t        *testing.T
	cluster  *clustertest.Cluster
	client   *client.Client
	endpoint string
}

func startSystem(t *testing.T, options clustertest.Options) *system {
	s := &system{t: t, cluster: clustertest.Start(t, options)}
	s.client = s.cluster.NewClient()
	return s
}

func findFreePort(t *testing.T) int {
	port, err := launcher.FindFreeBasePort(launcher.Config{})
	require.NoError(t, err)
	return port
}

func (s *system) startGateway() {
	s.endpoint = fmt.Sprintf("127.0.0.1:%d", findFreePort(s.t))
	s.startNode("gateway", "--listen", s.endpoint, "--shutdown-delay", "0")
}

func (s *system) addCoordinators(arguments ...string) []string {
	return append(arguments, "--coordinators", strings.Join(s.cluster.Coordinators(), ","))
}

// startNode runs a node command until stop is called or the test ends.
func (s *system) startNode(arguments ...string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	exitCode := make(chan int)
	go func() { exitCode <- cli.Run(ctx, s.addCoordinators(arguments...), nil, io.Discard, s.t.Output()) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.Zero(s.t, <-exitCode, "exit code of %v", arguments)
	})
	s.t.Cleanup(stop)
	return stop
}

// runCommand runs a client command, which must succeed.
func (s *system) runCommand(stdin string, arguments ...string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), conditionTimeout)
	defer cancel()
	arguments = append(arguments, "--endpoint", s.endpoint, "--connect-timeout", conditionTimeout.String())
	require.Zero(s.t, cli.Run(ctx, arguments, strings.NewReader(stdin), s.t.Output(), s.t.Output()), "exit code of %v", arguments)
}

// runObserver returns once runCounter has processed every change so far.
func (s *system) runObserver() {
	ctx, cancel := context.WithTimeout(s.t.Context(), conditionTimeout)
	var worker sync.WaitGroup
	defer worker.Wait()
	defer cancel()
	worker.Go(func() { _ = observer.Run(ctx, s.client, observer.Options{}, runCounter) })
	now, err := s.client.AllocateTimestamp(ctx)
	require.NoError(s.t, err)
	_, err = observer.Wait(ctx, s.client, runCounter, now)
	require.NoError(s.t, err)
}
