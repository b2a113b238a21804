package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

func formatDatedLine(url string, day int, fields string) string {
	return fmt.Sprintf(`{"url":%q,"fetched_at":"2020-01-%02dT00:00:00Z",%s}`, url, day, fields)
}

func (g testGateway) getSnapshot(t *testing.T) string {
	return decodeResult[struct{ Snapshot string }](t, g.requireSuccess(t, "wait", "--json")).Snapshot
}

func (g testGateway) getPage(t *testing.T, url string) api.PageResponse {
	return decodeResult[api.PageResponse](t, g.requireSuccess(t, "page", url, "--json"))
}

func (g testGateway) exportViews(t *testing.T) map[string][]string {
	g.requireSuccess(t, "wait")
	linesByFile := g.exportSortedLines(t)
	delete(linesByFile, api.FilePages)
	return linesByFile
}

// requireRevert compares the numbers of restored, removed, kept and blocked pages.
func (g testGateway) requireRevert(t *testing.T, expected [4]int64, flags ...string) revertResult {
	t.Helper()
	result := decodeResult[revertResult](t, g.requireSuccess(t, append([]string{"revert", "--json"}, flags...)...))
	require.Equal(t, expected, [4]int64{result.Restored, result.Removed, result.Kept, result.Blocked})
	return result
}

const goodFields, badFields = `"content_hash":"h","links":["https://good.example/"]`, `"content_hash":"z","links":["https://spam.example/"]`

var (
	goodCrawl = []string{
		formatDatedLine("https://a.example/changed", 1, goodFields), formatDatedLine("https://a.example/deleted", 1, goodFields),
		formatDatedLine("https://a.example/tied", 1, goodFields), formatDatedLine("https://a.example/revised", 1, goodFields),
		formatDatedLine("https://b.example/revived", 1, `"deleted":true`), formatDatedLine("https://b.example/unchanged", 1, goodFields),
	}
	badCrawl = []string{
		formatDatedLine("https://a.example/changed", 5, badFields), formatDatedLine("https://a.example/deleted", 5, `"deleted":true`),
		formatDatedLine("https://a.example/tied", 1, badFields), formatDatedLine("https://a.example/revised", 1, `"revision":2,`+badFields),
		formatDatedLine("https://b.example/revived", 5, badFields), formatDatedLine("https://good.example/", 5, `"redirect_to":"https://spam.example/"`),
	}
)

func TestRevertRestoresTheViewsAndRevokesTheBadCrawl(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--to", "--from-backup"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			gateway := startIndex(t)
			base, _ := gateway.writeBackup(t)
			gateway.indexLines(t, goodCrawl...)
			goodViews, target := gateway.exportViews(t), gateway.getSnapshot(t)
			if flag == "--from-backup" {
				target = t.TempDir()
				gateway.writeBackupTo(t, target, "--base", base)
			}
			gateway.indexLines(t, badCrawl...)
			badViews := gateway.exportViews(t)
			require.Contains(t, gateway.requireSuccess(t, "revert", flag, target, "--dry-run").stdout, "removed\thttps://good.example/\n")
			gateway.requireRevert(t, [4]int64{4}, flag, target, "--dry-run", "--domain", "a.example")
			gateway.requireRevert(t, [4]int64{1}, flag, target, "--dry-run", "--url-prefix", "https://a.example/d")
			gateway.runCommand(t, "revert", flag, target, "--domain", "www.a.example").requireExitCode(t, exitUsage)
			require.Equal(t, badViews, gateway.exportViews(t))

			result := gateway.requireRevert(t, [4]int64{5, 1}, flag, target)
			require.EqualValues(t, 5, gateway.getCount(t, "https://good.example/"))
			require.Equal(t, "reverted", gateway.getPage(t, "https://good.example/").DeletionReason)

			restored, reloaded := startIndex(t), startIndex(t)
			directory, _ := gateway.writeBackup(t)
			restored.requireSuccess(t, "restore", "--input-dir", directory)
			reloaded.indexLines(t, gateway.exportSortedLines(t)[api.FilePages]...)
			for _, gateway := range []testGateway{gateway, restored, reloaded} {
				gateway.indexLines(t, append(badCrawl, formatDatedLine("https://a.example/changed", 3, badFields))...)
				require.Equal(t, goodViews, gateway.exportViews(t))
				gateway.requireSuccess(t, "verify")
			}
			restored.requireRevert(t, [4]int64{}, "--from-backup", directory)
			require.Contains(t, reloaded.runCommand(t, "revert", "--from-backup", directory).requireExitCode(t, exitUsage).stderr, "does not descend")
			reloaded.requireRevert(t, [4]int64{}, "--from-backup", directory, "--accept-other-index")
			require.Contains(t, gateway.requireSuccess(t, "top", "urls", "--state", "absent").stdout, "https://good.example/")

			gateway.requireRevert(t, [4]int64{6}, "--to", result.Snapshot.String())
			require.True(t, gateway.requireRevert(t, [4]int64{5, 1}, flag, target).WasComplete)
			require.Equal(t, badViews, gateway.exportViews(t))
			gateway.requireRevert(t, [4]int64{5, 1}, flag, target, "--restart")
			require.Equal(t, goodViews, gateway.exportViews(t))

			gateway.indexLines(t, formatDatedLine("https://a.example/changed", 6, badFields), formatDatedLine("https://a.example/deleted", 5, `"revision":1,`+badFields))
			require.EqualValues(t, 2, gateway.getCount(t, "https://spam.example/"))
			gateway.requireSuccess(t, "verify")
		})
	}
}

func TestRevocationSurvivesBlocksAndExpiry(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, goodCrawl...)
	target := gateway.getSnapshot(t)
	gateway.indexLines(t, badCrawl[:4]...)
	gateway.requireSuccess(t, "block", "https://a.example/changed")
	gateway.requireSuccess(t, "block", "--domain", "good.example")
	gateway.requireRevert(t, [4]int64{3, 0, 0, 1}, "--to", target)
	require.Equal(t, "blocked", gateway.getPage(t, "https://a.example/changed").DeletionReason)
	require.Zero(t, gateway.getCount(t, "https://good.example/"))
	gateway.requireSuccess(t, "unblock", "--domain", "good.example")
	require.EqualValues(t, 4, gateway.getCount(t, "https://good.example/"))

	gateway.requireSuccess(t, "block", "https://a.example/revised")
	gateway.requireSuccess(t, "expire", "--not-seen-since", "2020-01-02")
	gateway.requireSuccess(t, "unblock", "https://a.example/revised")
	gateway.requireSuccess(t, "unblock", "https://a.example/changed")
	gateway.indexLines(t, badCrawl[:4]...)
	require.Zero(t, gateway.getCount(t, "https://spam.example/"))
	require.Equal(t, "expired", gateway.getPage(t, "https://a.example/deleted").DeletionReason)
	gateway.requireSuccess(t, "verify")
}

func TestInterruptedRevertKeepsThePagesThatWereCrawledSinceItBegan(t *testing.T) {
	t.Parallel()
	// A step has 8,192 pages.
	const pageCount = 8400
	formatLines := func(firstIndex, endIndex, day int, fields string) (lines []string) {
		for index := firstIndex; index < endIndex; index++ {
			lines = append(lines, formatDatedLine(fmt.Sprintf("https://a.example/%04d", index), day, fields))
		}
		return lines
	}
	for flag, allowedRequestCount := range map[string]int64{"--to": 0, "--from-backup": 2} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			system := startSystem(t, clustertest.Options{StoreCount: 1})
			system.startWorker(t)
			system.indexLines(t, formatLines(100, pageCount, 1, goodFields)...)
			target, result := system.writeBackup(t)
			if flag == "--to" {
				target = result.Snapshot.String()
			}
			system.indexLines(t, formatLines(0, pageCount, 2, badFields)...)
			var requestCount atomic.Int64
			proxy := system.interceptRequests(t, "/v1/revert", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
				if requestCount.Add(1) <= allowedRequestCount {
					forward.ServeHTTP(response, request)
					return
				}
				forward.ServeHTTP(httptest.NewRecorder(), request)
				writeErrorResponse(response, api.Error{Code: api.CodeForbidden})
			})
			proxy.runCommand(t, "revert", flag, target).requireExitCode(t, exitFailure)
			require.Contains(t, system.requireSuccess(t, "feed", "list").stdout, "cutwater-revert.")

			system.indexLines(t, formatLines(pageCount-10, pageCount+5, 3, `"links":["https://new.example/"]`)...)
			require.EqualValues(t, 8192-100, system.getCount(t, "https://good.example/"))
			system.requireRevert(t, [4]int64{pageCount - 110, 100, 10}, flag, target)
			require.EqualValues(t, pageCount-110, system.getCount(t, "https://good.example/"))
			require.EqualValues(t, 15, system.getCount(t, "https://new.example/"))
			require.Zero(t, system.getCount(t, "https://spam.example/"))
			require.NotContains(t, system.requireSuccess(t, "feed", "list").stdout, "cutwater-revert.")
		})
	}
}

func TestRevertPastTheRetentionNamesFromBackup(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{StoreCount: 1, Retention: 2 * time.Second})
	snapshot := system.takeSnapshot(t)
	for isCollected := false; !isCollected; time.Sleep(50 * time.Millisecond) {
		status, err := admin.New(system.client).GetStatus(t.Context())
		require.NoError(t, err)
		isCollected = status.SafePoint > snapshot.Timestamp()
	}
	require.Contains(t, system.runCommand(t, "revert", "--to", snapshot.Token().String()).requireExitCode(t, exitFailure).stderr, "--from-backup")
	require.NotContains(t, system.requireSuccess(t, "feed", "list").stdout, "cutwater-revert.")
}

func TestEachPartitionOfARevertHasItsOwnPages(t *testing.T) {
	t.Parallel()
	const partitionCount = 12
	gateway, flagsByMode := startIndex(t), map[string][][]string{}
	gateway.indexLines(t, append(goodCrawl, formatDatedLine("https://a.com/", 1, goodFields))...)
	expected, snapshot := gateway.exportViews(t), gateway.getSnapshot(t)
	whole, _ := gateway.writeBackup(t)
	for index := range partitionCount {
		directory, partition := t.TempDir(), fmt.Sprintf("%d/%d", index+1, partitionCount)
		gateway.writeBackupTo(t, directory, "--min-snapshot", snapshot, "--partition", partition)
		flagsByMode["partitioned backup"] = append(flagsByMode["partitioned backup"], []string{"--from-backup", directory})
		flagsByMode["whole backup"] = append(flagsByMode["whole backup"], []string{"--from-backup", whole, "--partition", partition})
		flagsByMode["snapshot"] = append(flagsByMode["snapshot"], []string{"--to", snapshot, "--partition", partition})
	}
	day := 1
	for mode, flagLists := range flagsByMode {
		day++
		var lines []string
		for _, url := range []string{"https://a.at/", "https://a.com/", "https://z.com/", "https://a.example/changed", "https://a.org/"} {
			lines = append(lines, formatDatedLine(url, day, badFields))
		}
		gateway.indexLines(t, lines...)
		var restoredCount, removedCount int64
		for _, flags := range flagLists {
			result := decodeResult[revertResult](t, gateway.requireSuccess(t, append([]string{"revert", "--json"}, flags...)...))
			require.Less(t, result.Restored, int64(2), mode)
			restoredCount, removedCount = restoredCount+result.Restored, removedCount+result.Removed
		}
		require.Equal(t, []int64{2, 3}, []int64{restoredCount, removedCount}, mode)
		require.Equal(t, expected, gateway.exportViews(t), mode)
	}
}
