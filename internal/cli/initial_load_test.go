package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/loader"
	"github.com/cutwater/cutwater/observer"
)

// writeLoadInput deals a crawl with re-crawls, deletions and ties out to several files.
func writeLoadInput(t *testing.T, changeCount int) (directory string) {
	generated := runCommand(t, "generate", "--seed", "7", "--changes", fmt.Sprint(changeCount)).requireExitCode(t, 0).stdout
	lines := strings.Split(strings.TrimSpace(generated), "\n")
	for index := range 8 {
		lines = append(lines,
			fmt.Sprintf(`{"url":"https://tie.example/","fetched_at":"2024-01-01T00:00:00Z","links":[{"url":"https://target%d.example/"}]}`, index),
			fmt.Sprintf(`{"url":"https://seen.example/","fetched_at":"2024-01-0%dT00:00:00Z","last_seen_at":"2024-02-0%dT00:00:00Z","links":[]}`, index+1, 9-index),
			fmt.Sprintf(`{"url":"https://moved.example/","fetched_at":"2024-01-0%dT00:00:00Z","redirect_to":"https://target%d.example/"}`, index+1, index))
	}
	var files [8]strings.Builder
	for index, line := range lines {
		files[index%len(files)].WriteString(line + "\n")
	}
	directory = t.TempDir()
	for index := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index, ".jsonl")), []byte(files[index].String()), 0o600))
	}
	return directory
}

// exportVerifiedViews returns the sorted lines of each view.
func (g testGateway) exportVerifiedViews(t *testing.T) map[string]string {
	t.Helper()
	directory, views := t.TempDir(), map[string]string{}
	g.requireSuccess(t, "wait")
	g.requireSuccess(t, "verify", "--replicas")
	g.requireSuccess(t, "export", "--output-dir", directory)
	paths, err := filepath.Glob(filepath.Join(directory, "*.jsonl"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		views[filepath.Base(path)] = strings.Join(slices.Sorted(strings.Lines(string(content))), "")
	}
	require.NotEmpty(t, views["link_features.jsonl"])
	return views
}

func (g testGateway) newAPIClient(t *testing.T) *api.Client {
	gateway, err := api.NewClient(g.endpoint)
	require.NoError(t, err)
	t.Cleanup(gateway.Close)
	return gateway
}

func requireEqualViews(t *testing.T, expected, actual testGateway) {
	t.Helper()
	actualViews := actual.exportVerifiedViews(t)
	for name, content := range expected.exportVerifiedViews(t) {
		require.Equal(t, content, actualViews[name], name)
	}
}

func TestPartitionedInitialLoadEqualsAPlainIngest(t *testing.T) {
	t.Parallel()
	directory, expected, target := writeLoadInput(t, 600), startIndex(t), startSystem(t, clustertest.Options{StoreCount: 3})
	target.startWorker(t)
	var observedRows sync.Map
	other := observer.Observer{Name: "other", Table: "pg", Column: "i", Observe: func(_ context.Context, _ client.ReadWriter, rows []string) error {
		for _, row := range rows {
			observedRows.Store(row, true)
		}
		return nil
	}}
	require.NoError(t, observer.Register(t.Context(), target.client, other))
	expected.requireSuccess(t, "ingest", directory)

	// Every third request loses its response, and is repeated.
	var requestCount atomic.Int64
	lossy := target.interceptRequests(t, "/v1/initial-load/", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if requestCount.Add(1)%3 != 0 {
			forward.ServeHTTP(response, request)
			return
		}
		forward.ServeHTTP(httptest.NewRecorder(), request)
		writeErrorResponse(response, api.Error{Code: api.CodeUnavailable, Message: "the response was dropped"})
	})
	var results [2]commandResult
	var loaders sync.WaitGroup
	for index := range results {
		loaders.Go(func() {
			results[index] = lossy.runCommand(t, "ingest", "--initial-load", "--json", "--partition", fmt.Sprint(index+1, "/2"), directory)
		})
	}
	loaders.Wait()
	for _, result := range results {
		summary := decodeResult[loader.Summary](t, result.requireExitCode(t, 0))
		require.True(t, summary.Complete)
		require.Positive(t, summary.Committed)
		_, err := target.newAPIClient(t).Wait(t.Context(), summary.CommitTimestamp)
		require.NoError(t, err)
	}
	requireEqualViews(t, expected, target.testGateway)
	target.runObservers(t, other)
	_, isObserved := observedRows.Load("example.tie/s/")
	require.True(t, isObserved)

	replay := decodeResult[loader.Summary](t, target.requireSuccess(t, "ingest", "--json", directory))
	require.Equal(t, replay.Committed, replay.Unchanged)
	_, err := target.newAPIClient(t).Wait(t.Context(), replay.CommitTimestamp)
	require.NoError(t, err)
	laterDirectory := writeLoadInput(t, 1000)
	expected.requireSuccess(t, "ingest", laterDirectory)
	target.requireSuccess(t, "ingest", laterDirectory)
	requireEqualViews(t, expected, target.testGateway)
}

func TestInitialLoadResumesAfterEachRequest(t *testing.T) {
	t.Parallel()
	directory, expected, target := writeLoadInput(t, 100), startIndex(t), startIndex(t)
	expected.requireSuccess(t, "ingest", directory)
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	for requestLimit := int64(1); ; requestLimit++ {
		ctx, cancel := context.WithCancel(t.Context())
		var requestCount atomic.Int64
		interrupting := target.interceptRequests(t, "/v1/initial-load/", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if requestCount.Add(1) == requestLimit {
				defer cancel()
				response = httptest.NewRecorder()
			}
			forward.ServeHTTP(response, request)
		})
		result := runCommandWithInput(ctx, nil, "ingest", "--initial-load", "--concurrency", "1", "--checkpoint", checkpointPath, directory, "--endpoint", interrupting.endpoint)
		cancel()
		if _, err := target.newAPIClient(t).CountInlinks(t.Context(), "https://target7.example/", api.ReadOptions{}); !strings.Contains(fmt.Sprint(err), "the initial load is incomplete") {
			require.Greater(t, requestLimit, int64(3))
			break
		}
		require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "until this command is run again")
	}
	requireEqualViews(t, expected, target)
	for gateway, expectedError := range map[string]string{target.endpoint: "has already completed", startGateway(t).endpoint: "delete it to start again"} {
		result := runCommand(t, "ingest", "--initial-load", "--checkpoint", checkpointPath, directory, "--endpoint", gateway)
		require.Contains(t, result.requireExitCode(t, exitFailure).stderr, expectedError)
	}
}

func TestResumedInitialLoadSendsNoRecordAgain(t *testing.T) {
	t.Parallel()
	target := startIndex(t)
	withoutConfirmation := target.interceptRequests(t, "/v1/initial-load/advance", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Query().Get("input_id") == "" {
			forward.ServeHTTP(response, request)
		} else {
			writeErrorResponse(response, api.Error{Code: api.CodeInvalidRequest, Message: "injected failure"})
		}
	})
	inputPath := writeInputFile(t, "pages.jsonl", formatPageLine("https://first.example/", "https://target.example/"))
	arguments := []string{"ingest", "--initial-load", "--json", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"), inputPath}
	require.Contains(t, withoutConfirmation.runCommand(t, arguments...).requireExitCode(t, exitFailure).stderr, "injected failure")
	require.EqualValues(t, 1, decodeResult[loader.Summary](t, target.requireSuccess(t, arguments...)).ResumedRecords)
}

func TestInitialLoadExplainsMisuse(t *testing.T) {
	t.Parallel()
	const link = "https://target.example/"
	first := writeInputFile(t, "first.jsonl", formatPageLine("https://first.example/", link))
	second := writeInputFile(t, "second.jsonl", formatPageLine("https://second.example/", link))
	requireFailure := func(g testGateway, expectedError string, arguments ...string) {
		t.Helper()
		result := g.runCommand(t, append([]string{"ingest", "--initial-load", "--retry-timeout", "1ms"}, arguments...)...)
		require.Contains(t, result.requireExitCode(t, exitFailure).stderr, expectedError)
	}
	used := startIndex(t)
	requireFailure(used, "no such file", first+".missing")
	used.requireSuccess(t, "ingest", first)
	for _, partition := range []string{"1/1", "2/2"} {
		requireFailure(used, "initial load is refused: the cluster is not empty", second, "--partition", partition)
	}
	used.requireSuccess(t, "ingest", second)

	target := startIndex(t)
	withoutViews := target.interceptRequests(t, "/v1/initial-load/derive", func(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writeErrorResponse(response, api.Error{Code: api.CodeUnavailable, Message: "injected failure"})
	})
	requireFailure(withoutViews, "injected failure", first)
	requireFailure(target, "has an incomplete initial load", first, "--partition", "1/2")
	requireFailure(target, "this input was not read", first, second)
	require.EqualValues(t, 1, target.getCount(t, link))
	requireFailure(target, "has already completed an initial load", first)
}

func TestInitialLoadDerivesALargeRangeInSeveralBatches(t *testing.T) {
	t.Parallel()
	// Prefix coding keeps the pages small, so they are in one range.
	var targets, lines []string
	for index := range 500 {
		targets = append(targets, fmt.Sprint("https://source.example/", strings.Repeat("a", 1500), index))
	}
	for index := range 20 {
		lines = append(lines, formatPageLine(fmt.Sprint("https://source.example/", index), targets...))
	}
	target := startIndex(t)
	var continuationCount atomic.Int64
	repeating := target.interceptRequests(t, "/v1/initial-load/derive", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		cursor, _ := io.ReadAll(request.Body)
		if bytes.Contains(cursor, []byte(`"batch_count":1`)) {
			continuationCount.Add(1)
		}
		for _, writer := range []http.ResponseWriter{httptest.NewRecorder(), response} {
			request.Body = io.NopCloser(bytes.NewReader(cursor))
			forward.ServeHTTP(writer, request)
		}
	})
	repeating.requireSuccess(t, "ingest", "--initial-load", writeInputFile(t, "pages.jsonl", strings.Join(lines, "\n")))
	require.Positive(t, continuationCount.Load())
	target.requireSuccess(t, "wait")
	require.EqualValues(t, len(lines), target.getCount(t, targets[0]))
	target.requireSuccess(t, "verify")
}
