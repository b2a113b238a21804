package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

const backupTarget = "https://target.example/"

func (g testGateway) writeBackup(t *testing.T) (directory string, result backupResult) {
	t.Helper()
	directory = filepath.Join(t.TempDir(), "backup")
	return directory, decodeResult[backupResult](t, g.requireSuccess(t, "backup", "--output-dir", directory, "--json"))
}

func (g testGateway) getCount(t *testing.T, target string) int64 {
	t.Helper()
	return decodeResult[api.CountResponse](t, g.requireSuccess(t, "count", target, "--json")).Count
}

// readTable returns the cells and counters of a table, without their timestamps.
func readTable(t *testing.T, snapshot *client.Snapshot, table string) map[string]string {
	content := map[string]string{}
	for cell, err := range snapshot.Scan(t.Context(), client.Range{Table: table}) {
		require.NoError(t, err)
		content["cell "+cell.String()] = string(cell.Value)
	}
	for counter, err := range snapshot.ScanCounters(t.Context(), client.Range{Table: table}) {
		require.NoError(t, err)
		content["counter "+counter.String()] = fmt.Sprint(counter.Values)
	}
	return content
}

func TestRestoreReproducesEveryTableInAClusterOfAnotherSize(t *testing.T) {
	t.Parallel()
	// The source's timestamps are ahead of the target's clock.
	source := startSystem(t, clustertest.Options{Clock: func() time.Time { return time.Now().Add(time.Hour) }})
	buildKey := func(row, column string) client.Key { return client.Key{Table: "other", Row: row, Column: column} }
	largeValue := bytes.Repeat([]byte("v"), 100<<10)
	source.writeCells(t, func(transaction client.ReadWriter) {
		// This row has several chunks, and so its copy is in another chunk than its value.
		for index := range 50 {
			transaction.Set(buildKey("wide", fmt.Sprintf("c%02d", index)), append(largeValue, byte(index)))
		}
		for _, row := range []string{"", "\x00\x01\xff", "replaced", "deleted"} {
			transaction.Set(buildKey(row, "c49"), largeValue)
			transaction.Set(buildKey(row, "\x00"), nil)
			transaction.Set(buildKey(row, "\xffreserved"), []byte("r"))
			transaction.Add(buildKey(row, "c49"), 1, 0, -3)
		}
	})
	source.writeCells(t, func(transaction client.ReadWriter) {
		for _, row := range []string{"wide", "replaced", "deleted"} {
			cell, err := transaction.Get(t.Context(), buildKey(row, "c49"))
			require.NoError(t, err)
			transaction.Copy(cell, "a")
		}
	})
	source.writeCells(t, func(transaction client.ReadWriter) {
		transaction.Set(buildKey("replaced", "c49"), []byte("new"))
		transaction.Delete(buildKey("deleted", "c49"))
		transaction.Add(buildKey("deleted", "c49"), -1, 0, 3)
	})
	expected := readTable(t, source.takeSnapshot(t), "other")
	// The first response for each cursor ends after its headers.
	var requestedURLs sync.Map
	proxy := source.interceptRequests(t, "/v1/backup/chunk", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if _, isRepeated := requestedURLs.LoadOrStore(request.URL.String(), true); isRepeated {
			forward.ServeHTTP(response, request)
			return
		}
		response.Header().Set(api.HeaderNextCursor, api.BackupEnd)
		response.Header().Set("Content-Length", "1")
	})
	directory, result := proxy.writeBackup(t)

	target := startSystem(t, clustertest.Options{StoreCount: 4})
	// A cluster whose data was deleted is empty, and its tombstones must hide nothing.
	for _, delta := range []int64{5, -5} {
		target.writeCells(t, func(transaction client.ReadWriter) {
			transaction.Add(buildKey("", "c49"), delta)
			transaction.Delete(buildKey("wide", "c00"))
		})
	}
	require.NoError(t, target.client.Split(t.Context(), "other", "e"))
	earlier := target.takeSnapshot(t)
	target.requireSuccess(t, "restore", "--input-dir", directory)

	snapshot := target.takeSnapshot(t)
	require.Greater(t, snapshot.Timestamp(), result.Snapshot.Timestamp())
	require.Equal(t, expected, readTable(t, snapshot, "other"))
	cells, err := snapshot.BatchGet(t.Context(), []client.Key{buildKey("wide", "a"), buildKey("deleted", "\xffreserved")})
	require.NoError(t, err)
	require.NotZero(t, cells[0].OriginalTimestamp, "a copy is still stored once")
	require.Equal(t, "r", string(cells[1].Value))
	_, err = earlier.Get(t.Context(), buildKey("wide", "a"))
	require.ErrorIs(t, err, client.ErrSnapshotTooOld)
	target.requireSuccess(t, "verify", "--replicas")
}

// newCountingObserver counts its runs for each row of the table "events".
func newCountingObserver(name string, isWeak bool) observer.Observer {
	return observer.Observer{Name: name, Table: "events", Column: "e", Weak: isWeak, Observe: func(_ context.Context, transaction client.ReadWriter, rows []string) error {
		for _, row := range rows {
			transaction.Add(client.Key{Table: "runs", Row: row, Column: name}, 1)
		}
		return nil
	}}
}

// The observers clear every notification after the snapshot and before the backup reads
// its rows.
func TestRestoreKeepsNotificationsThatWerePendingAtTheSnapshot(t *testing.T) {
	t.Parallel()
	source := startSystem(t, clustertest.Options{})
	strong, weak, backfilled := newCountingObserver("strong", false), newCountingObserver("weak", true), newCountingObserver("backfilled", false)
	backfilled.Backfill = true
	buildKey := func(row string) client.Key { return client.Key{Table: "events", Row: row, Column: "e"} }
	writeEvents := func(prefix string) {
		source.writeCells(t, func(transaction client.ReadWriter) {
			transaction.Set(buildKey(prefix+" set"), nil)
			transaction.Delete(buildKey(prefix + " delete"))
			transaction.Notify(buildKey(prefix + " notify"))
		})
	}
	require.NoError(t, observer.Register(t.Context(), source.client, strong, weak))
	writeEvents("done")
	source.runObservers(t, strong, weak)
	writeEvents("early")

	var beginCount atomic.Int32
	proxy := source.interceptRequests(t, "/v1/backup/begin", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if beginCount.Add(1) != 2 {
			forward.ServeHTTP(response, request)
			return
		}
		// The strong observer's acks precede the snapshot, so it must not run again for "early".
		source.runObservers(t, strong)
		require.NoError(t, observer.Register(t.Context(), source.client, backfilled))
		writeEvents("late")
		recorder := httptest.NewRecorder()
		forward.ServeHTTP(recorder, request)
		writeEvents("after")
		source.runObservers(t, strong, weak, backfilled)
		_, _ = io.Copy(response, recorder.Body)
	})
	directory, _ := proxy.writeBackup(t)

	target := startSystem(t, clustertest.Options{})
	// Registrations that precede the restore: one that the backup has, and one that it lacks.
	unknown := newCountingObserver("unknown", false)
	require.NoError(t, observer.Register(t.Context(), target.client, backfilled, unknown))
	target.requireSuccess(t, "restore", "--input-dir", directory)
	// No worker has registered the others yet.
	target.writeCells(t, func(transaction client.ReadWriter) { transaction.Set(buildKey("new set"), nil) })
	target.runObservers(t, strong, weak, backfilled, unknown)

	expected := map[string]string{}
	for _, prefix := range []string{"done", "early", "late", "new"} {
		for _, operation := range []string{"set", "delete", "notify"} {
			for _, name := range []string{"strong", "weak", "backfilled", "unknown"} {
				wasRegistered := name == "strong" || name == "weak" || (name == "backfilled" && prefix == "late")
				if operation == "set" || (prefix != "new" && wasRegistered) {
					expected["counter "+client.Key{Table: "runs", Row: prefix + " " + operation, Column: name}.String()] = "[1]"
				}
			}
		}
	}
	// A weak observer repeats a run whose claim has expired. The restore must add no run for the rows
	// that it had processed, and at least one for the others.
	actual, sourceRuns := readTable(t, target.takeSnapshot(t), "runs"), readTable(t, source.takeSnapshot(t), "runs")
	for key := range expected {
		if _, hasRun := actual[key]; hasRun && strings.HasSuffix(key, `"weak"`) {
			if expected[key] = actual[key]; strings.Contains(key, `"done `) {
				expected[key] = sourceRuns[key]
			}
		}
	}
	require.Equal(t, expected, actual)
}

func TestRestoreKeepsSpilledNotifications(t *testing.T) {
	t.Parallel()
	const maxBacklog, rowCount = 40, 60
	source, lagging := startSystem(t, clustertest.Options{MaxBacklog: maxBacklog}), newCountingObserver("lagging", false)
	require.NoError(t, observer.Register(t.Context(), source.client, lagging))
	expected := map[string]string{}
	source.writeCells(t, func(transaction client.ReadWriter) {
		for index := range rowCount {
			transaction.Notify(client.Key{Table: "events", Row: fmt.Sprint(index), Column: "e"})
			expected["counter "+client.Key{Table: "runs", Row: fmt.Sprint(index), Column: lagging.Name}.String()] = "[1]"
		}
	})
	require.Eventually(t, func() bool {
		progress, err := observer.GetProgress(t.Context(), source.client, lagging)
		return err == nil && progress.IsSpilled
	}, time.Minute, 10*time.Millisecond)
	directory, _ := source.writeBackup(t)

	target := startSystem(t, clustertest.Options{MaxBacklog: maxBacklog})
	target.requireSuccess(t, "restore", "--input-dir", directory)
	target.runObservers(t, lagging)
	require.Equal(t, expected, readTable(t, target.takeSnapshot(t), "runs"))
}

// A shard adds no notification to its chunks for an observer that it no longer has.
func TestBackupFollowsRegistrationsThatChangeAfterItsSnapshot(t *testing.T) {
	t.Parallel()
	// The source's timestamps are ahead of the target's clock.
	var clockOffset atomic.Int64
	clockOffset.Store(int64(time.Hour))
	source := startSystem(t, clustertest.Options{Clock: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }})
	removed, replaced := newCountingObserver("removed", false), newCountingObserver("replaced", false)
	require.NoError(t, observer.Register(t.Context(), source.client, removed, replaced))
	replaced.Backfill = true
	var beginCount atomic.Int32
	proxy := source.interceptRequests(t, "/v1/backup/begin", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if beginCount.Add(1) != 2 {
			forward.ServeHTTP(response, request)
			return
		}
		source.writeCells(t, func(transaction client.ReadWriter) {
			transaction.Set(client.Key{Table: "events", Row: "row", Column: "e"}, nil)
		})
		recorder := httptest.NewRecorder()
		forward.ServeHTTP(recorder, request)
		require.NoError(t, observer.Unregister(t.Context(), source.client, removed, replaced))
		clockOffset.Add(int64(time.Minute))
		require.NoError(t, observer.Register(t.Context(), source.client, replaced))
		_, _ = io.Copy(response, recorder.Body)
	})
	directory, result := proxy.writeBackup(t)

	target := startSystem(t, clustertest.Options{})
	target.requireSuccess(t, "restore", "--input-dir", directory)
	subscriptions, err := target.client.ListSubscriptions(t.Context())
	require.NoError(t, err)
	require.Len(t, subscriptions, 3, "the link index's observers and the replaced one")
	require.Equal(t, result.Snapshot.Timestamp(), subscriptions[2].BackfillTimestamp, "a run clears no notification above its start timestamp")
	target.runObservers(t, replaced)
	require.Equal(t, map[string]string{"counter " + client.Key{Table: "runs", Row: "row", Column: "replaced"}.String(): "[1]"}, readTable(t, target.takeSnapshot(t), "runs"))
}

// The backup outlasts the retention while a counter is rolled up.
func TestBackupUnderLoadSurvivesSplitsFailoversAndGarbageCollection(t *testing.T) {
	t.Parallel()
	source := startSystem(t, clustertest.Options{StoreCount: 3, CoordinatorCount: 3, Retention: time.Second})
	source.startWorker(t)
	source.indexLines(t, formatPageLines(200, backupTarget)...)
	gateway, err := api.NewClient(source.endpoint)
	require.NoError(t, err)
	defer gateway.Close()
	loadContext, stopLoad := context.WithCancel(t.Context())
	var load errgroup.Group
	load.Go(func() error {
		for index := 0; loadContext.Err() == nil; index++ {
			line := formatPageLine(fmt.Sprintf("https://load.example/%d", index), backupTarget)
			if _, err := gateway.Ingest(t.Context(), strings.NewReader(line)); err != nil && !api.IsRetryable(err) {
				return err
			}
		}
		return nil
	})
	unpinned := source.takeSnapshot(t).Timestamp()
	injectFaults := sync.OnceFunc(func() {
		require.Eventually(t, func() bool {
			status, err := admin.New(source.client).GetStatus(t.Context())
			return err == nil && status.SafePoint >= unpinned
		}, conditionTimeout, pollInterval)
		require.NoError(t, source.client.Split(t.Context(), "pg", "example.source/s/00100"))
		source.cluster.StoreNodes[0].Stop()
		source.cluster.CoordinatorNodes[0].Stop()
	})
	var requestCount atomic.Int32
	proxy := source.interceptRequests(t, "/v1/backup/chunk", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Query().Has("snapshot") {
			injectFaults()
		}
		if requestCount.Add(1)%3 == 0 {
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(response, request)
	})
	directory, result := proxy.writeBackup(t)
	expectedPageCount := 0
	snapshot, err := source.client.OpenSnapshot(t.Context(), result.Snapshot.Token)
	require.NoError(t, err)
	for _, err := range snapshot.Scan(t.Context(), client.Range{Table: "pg", Column: "s"}) {
		require.NoError(t, err)
		expectedPageCount++
	}
	stopLoad()
	require.NoError(t, load.Wait())

	target := startIndex(t)
	target.requireSuccess(t, "restore", "--input-dir", directory)
	target.requireSuccess(t, "verify")
	target.requireSuccess(t, "wait")
	require.EqualValues(t, expectedPageCount, target.getCount(t, backupTarget))
	target.requireSuccess(t, "verify")
}

func TestRunningNodesAdoptTheRestoredSuffixList(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	source := testSystem{client: cluster.NewClient()}
	_, err := linkindex.Open(t.Context(), source.client)
	require.NoError(t, err)
	source.writeCells(t, func(transaction client.ReadWriter) {
		transaction.Set(client.Key{Table: linkindex.MetadataTable, Row: "suffix_list", Column: "v"}, []byte("example\nhosting.example\n"))
	})
	source.testGateway = startGatewayFor(t, strings.Join(cluster.Coordinators(), ","))
	source.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", formatPageLine("https://www.user.hosting.example/")))
	directory, _ := source.writeBackup(t)

	target := startSystem(t, clustertest.Options{})
	index, err := linkindex.Open(t.Context(), target.client)
	require.NoError(t, err)
	// The worker of another view has an index of its own, which indexes no page.
	viewIndex, err := linkindex.Open(t.Context(), target.client)
	require.NoError(t, err)
	domainKey := client.Key{Table: "view", Row: "domain", Column: "v"}
	pageObserver := viewIndex.NewPageObserver("view", func(_ context.Context, transaction client.ReadWriter, pages iter.Seq[*crawl.Change]) error {
		for page := range pages {
			transaction.Set(domainKey, []byte(viewIndex.GetURLDomain(page.URL)))
		}
		return nil
	})
	otherGateway, informedGateway := startGatewayFor(t, target.coordinators), startGatewayFor(t, target.coordinators)
	target.requireSuccess(t, "restore", "--input-dir", directory)
	target.runObservers(t, index.Observer(), index.RankingObserver())
	// This request learns of the restore, and does not need the suffix list.
	informedGateway.requireSuccess(t, "status")
	for _, gateway := range []testGateway{otherGateway, informedGateway, target.testGateway} {
		summary := decodeResult[api.DomainResponse](t, gateway.requireSuccess(t, "domain", "www.user.hosting.example", "--json"))
		require.Equal(t, api.DomainSummary{Domain: "user.hosting.example", Pages: 1}, summary.DomainSummary)
		gateway.requireSuccess(t, "verify")
	}
	target.runObservers(t, pageObserver)
	cell, err := target.takeSnapshot(t).Get(t.Context(), domainKey)
	require.NoError(t, err)
	require.Equal(t, "user.hosting.example", string(cell.Value))
}
