package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

const notModifiedFields = `"not_modified":true`

// saveRevertTarget returns the value of flag, which is --to or --from-backup, for the current state.
func (g testGateway) saveRevertTarget(t *testing.T, flag string) string {
	if flag == "--to" {
		return g.getSnapshot(t)
	}
	directory, _ := g.writeBackup(t)
	return directory
}

func (g testGateway) listExpiredURLs(t *testing.T, day int) []string {
	return strings.Fields(g.requireSuccess(t, "expire", "--dry-run", "--not-seen-since", fmt.Sprintf("2020-01-%02d", day)).stdout)
}

func TestRevertedNotModifiedRecordDoesNotPostponeExpiry(t *testing.T) {
	t.Parallel()
	const unseenURL, seenURL, changedURL, untouchedURL = "https://a.example/1", "https://a.example/2", "https://a.example/3", "https://a.example/4"
	for _, flag := range []string{"--to", "--from-backup"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			gateway, reloaded := startIndex(t), startIndex(t)
			for _, url := range []string{unseenURL, seenURL, changedURL, untouchedURL} {
				gateway.indexLines(t, formatDatedLine(url, 1, goodFields))
			}
			gateway.indexLines(t, formatDatedLine(seenURL, 3, notModifiedFields), formatDatedLine(untouchedURL, 9, notModifiedFields))
			target := gateway.saveRevertTarget(t, flag)
			badLines := []string{formatDatedLine(changedURL, 2, badFields)}
			for _, url := range []string{unseenURL, seenURL, changedURL, "https://a.example/unknown"} {
				badLines = append(badLines, formatDatedLine(url, 5, notModifiedFields))
			}
			gateway.indexLines(t, badLines...)
			gateway.requireRevert(t, [4]int64{3}, flag, target, "--dry-run")
			require.Empty(t, gateway.listExpiredURLs(t, 4))

			start := gateway.requireRevert(t, [4]int64{3}, flag, target).Snapshot.String()
			gateway.requireRevert(t, [4]int64{}, flag, target, "--restart", "--dry-run")
			events := gateway.requireSuccess(t, "watch", "--json", "--views", "pages", "--since", start, "--until", gateway.getSnapshot(t)).stdout
			require.Equal(t, 3, strings.Count(events, `"not_modified_revoked_before":"2020-01-05T00:00:00.000001Z"`), events)
			reloaded.indexLines(t, gateway.exportSortedLines(t)[api.FilePages]...)
			for _, gateway := range []testGateway{gateway, reloaded} {
				gateway.indexLines(t, badLines...)
				require.ElementsMatch(t, []string{unseenURL, changedURL}, gateway.listExpiredURLs(t, 3))
				require.ElementsMatch(t, []string{unseenURL, seenURL, changedURL}, gateway.listExpiredURLs(t, 4))
				gateway.requireSuccess(t, "verify")
			}
			reloaded.indexLines(t, formatDatedLine(unseenURL, 6, notModifiedFields), `{"url":"`+seenURL+`","fetched_at":"2020-01-05T00:00:00.000001Z","not_modified":true}`)
			require.Equal(t, []string{changedURL}, reloaded.listExpiredURLs(t, 4))

			gateway.requireRevert(t, [4]int64{3}, "--to", start)
			require.Empty(t, gateway.listExpiredURLs(t, 4))
		})
	}
}

func TestRevertRequestOfEarlierReleaseKeepsNotModifiedRecords(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields), formatDatedLine(revertedURL, 5, notModifiedFields))
	gatewayClient, err := api.NewClient(gateway.endpoint)
	require.NoError(t, err)
	defer gatewayClient.Close()
	request := &api.RevertPagesRequest{EndRow: []byte(linkindex.PageRowsEnd), Pages: []linkindex.StoredPage{}, IsLast: true}
	response, err := gatewayClient.RevertToPages(t.Context(), api.RevertOptions{BackupID: "backup"}, "", request)
	require.NoError(t, err)
	require.EqualValues(t, 1, response.Removed)
	gateway.indexLines(t, formatDatedLine(revertedURL, 2, goodFields))
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
	require.Empty(t, gateway.listExpiredURLs(t, 4))
}

// The long URLs fill a step with about 4,000 records.
func TestRevertOfNotModifiedRecordsSpansSteps(t *testing.T) {
	t.Parallel()
	const pageCount = 4500
	for _, flag := range []string{"--to", "--from-backup"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			var goodLines, badLines []string
			for index := range pageCount {
				url := fmt.Sprintf("https://a.example/%04d/%s", index, strings.Repeat("p", 3600))
				goodLines, badLines = append(goodLines, formatDatedLine(url, 1, `"links":[]`)), append(badLines, formatDatedLine(url, 5, notModifiedFields))
			}
			// The target has only two pages, so one request covers all rows.
			gateway := startIndex(t)
			gateway.indexLines(t, goodLines[0], goodLines[pageCount-1])
			target := gateway.saveRevertTarget(t, flag)
			gateway.indexLines(t, append(badLines, strings.Replace(goodLines[pageCount-1], "[]", `["/b"]`, 1))...)
			gateway.requireRevert(t, [4]int64{2}, flag, target)
			gateway.indexLines(t, goodLines...)
			require.Len(t, gateway.listExpiredURLs(t, 4), pageCount)
		})
	}
}

func TestRevertOfFutureNotModifiedRecordAdmitsCorrectOnes(t *testing.T) {
	t.Parallel()
	const seenURL, unseenURL = "https://a.example/seen", "https://a.example/unseen"
	formatRecord := func(url string, offset time.Duration) string {
		return fmt.Sprintf(`{"url":%q,"fetched_at":%q,%s}`, url, time.Now().Add(offset).Format(time.RFC3339Nano), notModifiedFields)
	}
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(seenURL, 1, goodFields), formatDatedLine(unseenURL, 1, goodFields))
	target := gateway.getSnapshot(t)
	gateway.indexLines(t, formatRecord(seenURL, 20*time.Hour), formatRecord(unseenURL, 20*time.Hour))
	gateway.requireRevert(t, [4]int64{2}, "--to", target)
	gateway.indexLines(t, formatRecord(seenURL, time.Minute), formatDatedLine(unseenURL, 5, notModifiedFields))
	require.Equal(t, []string{unseenURL}, gateway.listExpiredURLs(t, 4))
}
