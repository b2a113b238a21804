package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/loader"
)

func TestRepeatedInitialLoadReportsInputThatItHasNotRead(t *testing.T) {
	t.Parallel()
	for name, changeInput := range map[string]func(path string) (flags []string){
		"flag": func(string) []string { return []string{"--assume-get"} },
		"file": func(path string) []string {
			require.NoError(t, os.WriteFile(path, []byte(formatPageLine("https://new.example/", backupTarget)), 0o600))
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
			return nil
		},
	} {
		target, path := startGateway(t), writeInputFile(t, "pages.jsonl", formatPageLine("https://old.example/", backupTarget))
		target.failRequests(t, "/v1/initial-load/derive", 0).runCommand(t, "ingest", "--initial-load", path).requireExitCode(t, exitFailure)
		result := target.runCommand(t, append([]string{"ingest", "--initial-load", path}, changeInput(path)...)...)
		require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "this input was not read", name)
	}
}

func TestInitialLoadKeepsTheLaterOfTwoVersionsWithCollidingHashes(t *testing.T) {
	t.Parallel()
	target := startGateway(t)
	gateway := target.newAPIClient(t)
	_, err := gateway.AdvanceInitialLoad(t.Context(), client.Partition{}, "")
	require.NoError(t, err)
	// The encodings of these pages have the same upper 57 bits of XXH3.
	for _, line := range []string{
		`{"url":"https://example.com/","fetched_at":"2026-01-02T00:00:00Z","links":["https://example.org/oajbehaafeimhbio"]}`,
		`{"url":"https://example.com/","fetched_at":"2026-01-01T00:00:00Z","links":["https://example.org/pmembpaaamcblcii"]}`,
	} {
		_, err := gateway.ImportPages(t.Context(), client.Partition{}, []byte(line))
		require.NoError(t, err)
	}
	target.requireSuccess(t, "ingest", "--initial-load", writeInputFile(t, "empty.jsonl", ""))
	require.EqualValues(t, 1, target.getCount(t, "https://example.org/oajbehaafeimhbio"))
}

func TestUnchangedIngestAfterInitialLoadReturnsAReadableToken(t *testing.T) {
	t.Parallel()
	target, path := startGateway(t), writeInputFile(t, "pages.jsonl", formatPageLine("https://source.example/", backupTarget))
	target.requireSuccess(t, "ingest", "--initial-load", path)
	replay := decodeResult[loader.Summary](t, target.requireSuccess(t, "ingest", "--json", path))
	require.EqualValues(t, 1, replay.Unchanged)
	count, err := target.newAPIClient(t).CountInlinks(t.Context(), backupTarget, api.ReadOptions{Exact: replay.CommitTimestamp})
	require.NoError(t, err)
	require.EqualValues(t, 1, count.Count)
}

func TestSupersededIngestAfterInitialLoadReturnsAReadableToken(t *testing.T) {
	t.Parallel()
	const line = `{"url":"https://source.example/","fetched_at":"%d-01-01T00:00:00Z","content_hash":"a","links":["` + backupTarget + `"]}`
	target := startGateway(t)
	target.requireSuccess(t, "ingest", "--initial-load", writeInputFile(t, "pages.jsonl", fmt.Sprintf(line, 2021)))
	replay := decodeResult[loader.Summary](t, target.requireSuccess(t, "ingest", "--json", writeInputFile(t, "older.jsonl", fmt.Sprintf(line, 2020))))
	count, err := target.newAPIClient(t).CountInlinks(t.Context(), backupTarget, api.ReadOptions{Exact: replay.CommitTimestamp})
	require.NoError(t, err)
	require.EqualValues(t, 1, count.Count)
}

func TestInitialLoadCountsURLsInTheSizeOfABatch(t *testing.T) {
	t.Parallel()
	var lines []string
	for index := range 2000 {
		lines = append(lines, formatPageLine(fmt.Sprint("https://source.example/", strings.Repeat("a", 4000), index)))
	}
	var hasSecondBatch atomic.Bool
	target := startGateway(t).interceptRequests(t, "/v1/initial-load/derive", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		cursor, _ := io.ReadAll(request.Body)
		if bytes.Contains(cursor, []byte(`"batch_count":1`)) {
			hasSecondBatch.Store(true)
		}
		request.Body = io.NopCloser(bytes.NewReader(cursor))
		forward.ServeHTTP(response, request)
	})
	target.requireSuccess(t, "ingest", "--initial-load", writeInputFile(t, "pages.jsonl", strings.Join(lines, "\n")))
	require.True(t, hasSecondBatch.Load())
}

func TestWaitingPartitionReturnsIfTheFirstWasInterruptedAfterOpeningTheShards(t *testing.T) {
	t.Parallel()
	target := startSystem(t, clustertest.Options{})
	gateway := target.newAPIClient(t)
	advanceLoad := func(index int, inputID string) string {
		partition := client.Partition{Index: index, Count: 2}
		status, err := gateway.AdvanceInitialLoad(t.Context(), partition, inputID)
		require.NoError(t, err)
		for _, cursor := range status.Cursors {
			_, err := gateway.DeriveViews(t.Context(), partition, &cursor)
			require.NoError(t, err)
		}
		return status.Stage
	}
	advanceLoad(0, "")
	advanceLoad(1, "input")
	for _, index := range []int{0, 0, 1} {
		advanceLoad(index, "input")
	}
	require.Equal(t, api.LoadStageWaiting, advanceLoad(1, "input"))
	require.NoError(t, admin.New(target.client).FinishRestore(t.Context(), "initial load in 2 partitions", nil))
	require.Eventually(t, func() bool {
		status, err := gateway.AdvanceInitialLoad(t.Context(), client.Partition{Index: 1, Count: 2}, "input")
		return err == nil && status.Stage == api.LoadStageComplete
	}, conditionTimeout, pollInterval)
}

func TestOnlyAnExistingBlockPreventsAnImport(t *testing.T) {
	t.Parallel()
	_, directory := writeSmallBackup(t)
	path := writeInputFile(t, "pages.jsonl", strings.Join(formatPageLines(restoredPageCount, backupTarget), "\n"))
	for _, arguments := range [][]string{{"ingest", "--initial-load", path}, {"restore", "--input-dir", directory}} {
		target := startIndex(t)
		target.requireSuccess(t, "block", backupTarget)
		require.Contains(t, target.runCommand(t, arguments...).requireExitCode(t, exitFailure).stderr, "is not empty")
		target.requireSuccess(t, "unblock", backupTarget)
		target.requireSuccess(t, arguments...)
		target.requireSuccess(t, "wait")
		require.EqualValues(t, restoredPageCount, target.getCount(t, backupTarget))
		target.requireSuccess(t, "block", backupTarget)
		target.requireSuccess(t, "wait")
		require.Zero(t, target.getCount(t, backupTarget))
		target.requireSuccess(t, "verify")
	}
}

func TestInitialLoadRecordsItsStartAndItsEnd(t *testing.T) {
	t.Parallel()
	target := startGateway(t)
	target.requireSuccess(t, "ingest", "--initial-load", writeInputFile(t, "pages.jsonl", formatPageLine("https://source.example/")))
	require.Eventually(t, func() bool {
		return strings.Count(target.runCommand(t, "events", "--kind", "initial-load").stdout, "/v1/initial-load/advance") == 2
	}, conditionTimeout, pollInterval)
}
