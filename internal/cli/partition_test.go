package cli

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/plan"
)

const testPartitionCount = 4

// startSpreadIndex returns an index that has pages and links in each shard of their tables.
func startSpreadIndex(t *testing.T) (system testSystem, emptySnapshot string) {
	system = startSystem(t, clustertest.Options{})
	system.startWorker(t)
	emptySnapshot = system.waitForSnapshot(t)
	var lines []string
	for index := range 60 {
		host := []string{"a.com", "www.n.com", "z.org"}[index%3]
		line := formatPageLine(fmt.Sprintf("https://%s/%d", host, index), fmt.Sprintf("https://%s/target/%d", host, index%7), backupTarget)
		lines = append(lines, fmt.Sprintf(`{"content_hash":"h%d",%s`, index%9, line[1:]))
	}
	system.indexLines(t, lines...)
	return system, emptySnapshot
}

func (g testGateway) waitForSnapshot(t *testing.T) string {
	return decodeResult[api.WaitResponse](t, g.requireSuccess(t, "wait", "--json")).Token.String()
}

func formatPartition(index int) string { return fmt.Sprintf("%d/%d", index+1, testPartitionCount) }

// readSortedLines returns the lines of each file name, over all directories.
func readSortedLines(t *testing.T, directories ...string) map[string][]string {
	linesByFile := map[string][]string{}
	for _, directory := range directories {
		for name, content := range readExportedFiles(t, directory) {
			linesByFile[name] = slices.AppendSeq(linesByFile[name], strings.Lines(content))
			slices.Sort(linesByFile[name])
		}
	}
	return linesByFile
}

func TestPartitionFlagCountsFromOneInEveryCommand(t *testing.T) {
	t.Parallel()
	system := startIndex(t)
	for _, command := range []string{"ingest", "export", "backup", "restore", "watch"} {
		result := system.runCommand(t, command, "--partition", "0/4")
		result.requireExitCode(t, exitUsage)
		require.Contains(t, result.stderr, "expected I/N with I from 1 to N", command)
	}
}

func TestIngestAcceptsMoreThanMaxPartitionCount(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "empty.jsonl")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	system := startIndex(t)
	system.requireSuccess(t, "ingest", path, "--partition", "5000/5000")
	require.Contains(t, system.runCommand(t, "export", "--partition", "5000/5000").stderr, "N at most 1024")
}

func TestExportPartitionsHaveEachRowOnceWhileShardsSplit(t *testing.T) {
	t.Parallel()
	system, _ := startSpreadIndex(t)
	snapshot := system.waitForSnapshot(t)
	// This boundary lies between the size of a cluster and its members.
	require.NoError(t, system.client.Split(t.Context(), "cs", "h4\x00\x01\x00"))
	var directories []string
	for index := range testPartitionCount {
		directories = append(directories, t.TempDir())
		arguments := []string{"export", "--partition", formatPartition(index), "--snapshot", snapshot, "--json", "--output-dir"}
		lines := decodeResult[exportResult](t, system.requireSuccess(t, append(arguments, directories[index])...))
		require.Less(t, lines.RowCounts[api.FilePages], int64(60))
		records := decodeResult[exportResult](t, system.requireSuccess(t, append(arguments, t.TempDir(), "--format", "parquet")...))
		require.Equal(t, lines.RowCounts[api.FileInlinks], records.RowCounts["inlinks.parquet"])
		require.NoError(t, system.client.Split(t.Context(), "pg", fmt.Sprintf("com.a/s/%d", index+1)))
	}
	require.Equal(t, system.exportSortedLines(t), readSortedLines(t, directories...))
	system.runCommand(t, "export", "--partition", "1/2", "--output-dir", t.TempDir()).requireExitCode(t, exitUsage)
}

// The first partition is held at its first segment of the pages, until the second has ended.
func TestFasterExportPartitionTakesSegmentsOfSlowerOne(t *testing.T) {
	t.Parallel()
	system, _ := startSpreadIndex(t)
	snapshot := system.waitForSnapshot(t)
	// An index this small gets one segment for each partition, so the test stores the plan.
	spans := []plan.Span{{End: []byte("com.a/s/3")}, {End: []byte("com.m")}, {End: []byte("d")}, {}}
	for index := 1; index < len(spans); index++ {
		spans[index].Start = spans[index-1].End
	}
	timestamp, _, _ := strings.Cut(snapshot, ".")
	_, err := plan.LoadOrStore(t.Context(), system.client, plan.Kind{Name: "export", PlansPerJob: 1}, timestamp+"/2/pg/ ",
		func() ([]plan.Span, error) { return spans, nil })
	require.NoError(t, err)

	exportURLs := func(gateway testGateway, partition string) (urls []string) {
		directory := t.TempDir()
		result := gateway.runCommand(t, "export", "--files", "pages", "--format", "parquet", "--snapshot", snapshot,
			"--partition", partition, "--output-dir", directory)
		assert.Equal(t, exitSuccess, result.exitCode, result.stderr)
		records, err := parquet.ReadFile[struct {
			URL string `parquet:"url"`
		}](filepath.Join(directory, "pages.parquet"))
		assert.NoError(t, err)
		for _, record := range records {
			urls = append(urls, record.URL)
		}
		return slices.Sorted(slices.Values(urls))
	}
	exportSecond := sync.OnceValue(func() []string { return exportURLs(system.testGateway, "2/2") })
	hold := func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		exportSecond()
		forward.ServeHTTP(response, request)
	}
	first := exportURLs(system.interceptRequests(t, "/v1/export/", hold), "1/2")
	require.Less(t, len(first), 20)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, exportSecond())))), 60)
	require.Len(t, exportSecond(), 60-len(first))
	require.Equal(t, first, exportURLs(system.testGateway, "1/2"), "a rerun has the same rows")
}

func TestFilteredExportReplacesAllFilesByThoseOfTheFilter(t *testing.T) {
	t.Parallel()
	system, _ := startSpreadIndex(t)
	system.indexLines(t, formatPageLine("https://github.io/"), formatPageLine("https://user.github.io/"))
	directory := t.TempDir()
	exportRowCounts := func(arguments ...string) map[string]int64 {
		rowCounts := decodeResult[exportResult](t, system.requireSuccess(t, append([]string{"export", "--json", "--output-dir", directory}, arguments...)...)).RowCounts
		require.Equal(t, slices.Sorted(maps.Keys(rowCounts)), slices.Sorted(maps.Keys(readExportedFiles(t, directory))))
		return rowCounts
	}
	require.Len(t, exportRowCounts(), 7)
	require.Equal(t, map[string]int64{
		api.FilePages: 20, api.FileInlinks: 20, api.FileInlinkCounts: 7,
		api.FileDomains: 1, api.FileLinkFeatures: 0, api.FileDomainLinks: 0,
	}, exportRowCounts("--domain", "N.com"))
	require.Equal(t, map[string]int64{api.FilePages: 0, api.FileInlinks: 20, api.FileInlinkCounts: 7, api.FileLinkFeatures: 0}, exportRowCounts("--url-prefix", "https://z.org/target/"))
	require.EqualValues(t, 1, exportRowCounts("--domain", "github.io")[api.FilePages], "user.github.io is another domain")
}

func TestExportResumesAfterItsLastSegmentAtTheSameSnapshot(t *testing.T) {
	t.Parallel()
	system, _ := startSpreadIndex(t)
	expected, directory, boundary := system.exportSortedLines(t), t.TempDir(), base64.RawURLEncoding.EncodeToString([]byte("com.m"))
	var firstSegmentCount, secondSegmentCount atomic.Int32
	proxy := system.interceptRequests(t, "/v1/export", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		switch bounds := request.URL.Query().Get("range"); {
		case request.URL.Path == "/v1/export":
			recorder, plan := httptest.NewRecorder(), api.ExportPlan{}
			forward.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, system.endpoint+request.URL.String(), nil))
			assert.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &plan))
			plan.Files[slices.Index(api.ListExportFiles(), api.FilePages)].Segments = []api.Segment{{Range: "." + boundary}, {Range: boundary + "."}}
			assert.NoError(t, json.NewEncoder(response).Encode(plan))
			return
		case bounds == "."+boundary:
			firstSegmentCount.Add(1)
		case bounds == boundary+"." && secondSegmentCount.Add(1) == 1:
			truncateExport(response)
		}
		forward.ServeHTTP(response, request)
	})
	proxy.runCommand(t, "export", "--output-dir", directory, "--resume", "--retry-timeout", "0").requireExitCode(t, exitFailure)
	system.indexLines(t, formatPageLine("https://later.org/", backupTarget))
	proxy.requireSuccess(t, "export", "--output-dir", directory, "--resume")
	require.Equal(t, expected, readSortedLines(t, directory))
	require.EqualValues(t, 1, firstSegmentCount.Load())
}

func TestFeedPartitionsHaveEachEventOnceAndKeepATargetTogether(t *testing.T) {
	t.Parallel()
	system, since := startSpreadIndex(t)
	until := system.waitForSnapshot(t)
	listEvents := func(partition string) []string {
		lines := slices.Collect(strings.Lines(system.requireSuccess(t, "watch", "--json", "--since", since, "--until", until, "--totals",
			"--views", strings.Join(api.ListFeedViews(), ","), "--partition", partition).stdout))
		return lines[1 : len(lines)-1]
	}
	var events []string
	partitionByTarget := map[string]int{}
	for index := range testPartitionCount {
		partitionEvents := listEvents(formatPartition(index))
		require.NotEmpty(t, partitionEvents)
		for _, line := range partitionEvents {
			if target := decodeResult[struct{ Target string }](t, commandResult{stdout: line}).Target; target != "" && !strings.HasPrefix(line, `{"type":"features"`) {
				require.Contains(t, []int{0, index + 1}, partitionByTarget[target])
				partitionByTarget[target] = index + 1
			}
		}
		events = append(events, partitionEvents...)
	}
	require.ElementsMatch(t, listEvents("1/1"), events)
}

func TestVerifyResumesFromItsCheckpointFile(t *testing.T) {
	t.Parallel()
	gateway, path := startGateway(t), filepath.Join(t.TempDir(), "checkpoint")
	proxy := gateway.interceptRequests(t, "/v1/verify/step", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.ContentLength == 0 {
			assert.NoError(t, json.NewEncoder(response).Encode(api.VerifyStepResponse{Checkpoint: "AAAA"}))
		} else {
			writeErrorResponse(response, api.Error{Code: api.CodeInternal})
		}
	})
	proxy.runCommand(t, "verify", "--checkpoint", path).requireExitCode(t, exitFailure)
	require.Contains(t, gateway.runCommand(t, "verify", "--checkpoint", path).requireExitCode(t, exitFailure).stderr, "invalid checkpoint")
	require.NoError(t, os.Truncate(path, 0))
	gateway.requireSuccess(t, "verify", "--checkpoint", path)
	require.NoFileExists(t, path)
}

func (g testGateway) countRequests(t *testing.T, path string, requestCount *atomic.Int32) testGateway {
	return g.interceptRequests(t, path, func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		requestCount.Add(1)
		forward.ServeHTTP(response, request)
	})
}

func TestPartitionedRestoreServesOnlyAfterItsLastPartition(t *testing.T) {
	t.Parallel()
	source, _ := startSpreadIndex(t)
	expected, minimum := source.exportSortedLines(t), source.waitForSnapshot(t)
	wholeDirectory, _ := source.writeBackup(t)
	var ownDirectories, sharedDirectory [][]string
	for index := range testPartitionCount {
		directory := t.TempDir()
		source.requireSuccess(t, "backup", "--output-dir", directory, "--partition", formatPartition(index), "--min-snapshot", minimum)
		source.indexLines(t, formatPageLine(fmt.Sprintf("https://z.org/later/%d", index), backupTarget))
		require.NoError(t, source.client.Split(t.Context(), "pg", fmt.Sprintf("com.a/s/%d", index+1)))
		ownDirectories, sharedDirectory = append(ownDirectories, []string{directory}), append(sharedDirectory, []string{wholeDirectory, "--partition", formatPartition(index)})
	}
	result := source.runCommand(t, "backup", "--output-dir", t.TempDir(), "--partition", formatPartition(0), "--min-snapshot", minimum)
	require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "another backup has used")

	for _, arguments := range [][][]string{ownDirectories, sharedDirectory} {
		target := startIndex(t)
		for step, index := range []int{0, 3, 1, 2} {
			if step > 0 {
				target.runCommand(t, "count", backupTarget, "--retry-timeout", "1ms").requireExitCode(t, exitFailure)
			}
			result := decodeResult[backupResult](t, target.requireSuccess(t, append([]string{"restore", "--json", "--input-dir"}, arguments[index]...)...))
			require.Len(t, result.PendingPartitions, testPartitionCount-1-step)
		}
		require.Equal(t, expected, target.exportSortedLines(t))
		target.requireSuccess(t, "verify")
	}
}

func TestBackupAndRestoreResumeAfterTheirCompleteFiles(t *testing.T) {
	t.Parallel()
	source, _ := startSpreadIndex(t)
	expected, directory := source.exportSortedLines(t), t.TempDir()
	var requestCount atomic.Int32
	// The third request follows the second pass.
	source.failRequests(t, "/v1/backup/begin", 2).runCommand(t, "backup", "--output-dir", directory).requireExitCode(t, exitFailure)
	paths, err := filepath.Glob(filepath.Join(directory, "rows-*"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[len(paths)-1], 1))
	source.indexLines(t, formatPageLine("https://z.org/later", backupTarget))
	source.countRequests(t, "/v1/backup/chunk", &requestCount).requireSuccess(t, "backup", "--output-dir", directory, "--resume")
	require.Less(t, int(requestCount.Swap(0)), len(paths))

	target := startSystem(t, clustertest.Options{})
	target.failRequests(t, "/v1/restore/chunk", 3).runCommand(t, "restore", "--input-dir", directory, "--parallelism", "1").requireExitCode(t, exitFailure)
	result := decodeResult[backupResult](t, target.countRequests(t, "/v1/restore/chunk", &requestCount).requireSuccess(t, "restore", "--json", "--input-dir", directory))
	require.EqualValues(t, result.FileCount-3, requestCount.Load())
	require.Equal(t, expected, target.exportSortedLines(t))
	sourceCells, targetCells := readTable(t, source.takeSnapshot(t), "linkindex"), readTable(t, target.takeSnapshot(t), "linkindex")
	// The target also records its own IDs.
	maps.DeleteFunc(targetCells, func(key, _ string) bool { return strings.Contains(key, `"index_id/`) && sourceCells[key] == "" })
	require.Equal(t, sourceCells, targetCells)
}
