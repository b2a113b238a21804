package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/test/knownbug"
)

// revertAndUnblock reverts a version of day badDay to one of day 1, and then blocks and unblocks the page.
func revertAndUnblock(t *testing.T, gateway testGateway, badDay int) {
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	target := gateway.getSnapshot(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, badDay, badFields))
	require.EqualValues(t, 1, gateway.getCount(t, spamTarget))
	gateway.requireRevert(t, [4]int64{1}, "--to", target)
	gateway.requireSuccess(t, "block", revertedURL)
	gateway.requireSuccess(t, "unblock", revertedURL)
}

func TestRevertedPageReturnsAfterUnblockFromBatchWithBothVersions(t *testing.T) {
	t.Parallel()
	gateway := startSystem(t, clustertest.Options{})
	gateway.startWorker(t)
	revertAndUnblock(t, gateway.testGateway, 2)
	// Timing decides which records of a request share a batch, so the test submits the batch itself.
	index, err := linkindex.Open(t.Context(), gateway.client)
	require.NoError(t, err)
	var versions []linkindex.Version
	lines := formatDatedLine(revertedURL, 1, goodFields) + "\n" + formatDatedLine(revertedURL, 2, badFields)
	require.NoError(t, input.ReadRecords(t.Context(), strings.NewReader(lines), input.Options{}, func(record input.Record) error {
		version, err := linkindex.NewVersion(record.Change)
		versions = append(versions, version)
		return err
	}))
	require.Len(t, versions, 2)
	requireRestored := func(isWritten []bool) {
		require.Equal(t, []bool{true, false}, isWritten)
		gateway.requireSuccess(t, "wait")
		require.Zero(t, gateway.getCount(t, spamTarget))
		require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
	}
	result, err := index.WritePages(t.Context(), versions)
	require.NoError(t, err)
	requireRestored(result.IsWritten)

	gateway.requireSuccess(t, "block", revertedURL)
	gateway.requireSuccess(t, "unblock", revertedURL)
	isWritten := make([]bool, len(versions))
	index.SubmitPages(t.Context(), versions, func(results []linkindex.PageResult) {
		for _, result := range results {
			assert.NoError(t, result.Err)
			isWritten[result.Index] = result.IsWritten
		}
	})
	requireRestored(isWritten)
}

func TestRevertedPageReturnsAfterUnblockIfVersionsHaveSameFetchTime(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	revertAndUnblock(t, gateway, 1)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
}

func TestRevokedParseDoesNotReturnAfterUnblock(t *testing.T) {
	t.Parallel()
	for name, blocksFirst := range map[string]bool{"block after revert": false, "block before revert": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gateway := startIndex(t)
			gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
			target := gateway.getSnapshot(t)
			gateway.indexLines(t, formatDatedLine(revertedURL, 1, badFields))
			gateway.indexLines(t, formatDatedLine(revertedURL, 2, badFields))
			if blocksFirst {
				gateway.requireSuccess(t, "block", revertedURL)
			}
			gateway.requireSuccess(t, "revert", "--to", target)
			gateway.requireSuccess(t, "block", revertedURL)
			gateway.requireSuccess(t, "unblock", revertedURL)
			for _, fields := range []string{badFields, goodFields} {
				gateway.indexLines(t, formatDatedLine(revertedURL, 1, fields))
				require.Zero(t, gateway.getCount(t, spamTarget))
			}
			require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
			gateway.requireSuccess(t, "verify")
		})
	}
}

func TestExportWithHiddenLinksRestoresRevertedPageAfterUnblock(t *testing.T) {
	t.Parallel()
	const hiddenTarget = "https://hidden.example/"
	complete := formatDatedLine(revertedURL, 1, strings.Replace(goodFields, "[", `[{"url":"`+hiddenTarget+`"},`, 1))
	revokedParse := strings.Replace(complete, "[", `["`+spamTarget+`",`, 1)
	gateway := startIndex(t)
	gateway.indexLines(t, complete)
	gateway.requireSuccess(t, "block", hiddenTarget)
	target, exported := gateway.getSnapshot(t), gateway.exportSortedLines(t)[api.FilePages][0]
	require.Contains(t, exported, "omits_links")
	gateway.indexLines(t, formatDatedLine(revertedURL, 2, badFields))
	gateway.requireSuccess(t, "revert", "--to", target)
	exportedAfterRevert := gateway.exportSortedLines(t)[api.FilePages][0]
	gateway.requireSuccess(t, "block", revertedURL)
	gateway.requireSuccess(t, "unblock", revertedURL)
	gateway.indexLines(t, exported)
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
	gateway.requireSuccess(t, "unblock", hiddenTarget)

	// The complete record adds the hidden link, in any order of arrival, and the revocation stays.
	for name, test := range map[string]struct {
		gateway testGateway
		lines   []string
	}{
		"same cluster": {gateway, []string{revokedParse, complete, exported}},
		"export first": {startIndex(t), []string{exportedAfterRevert, revokedParse, complete}},
		"export last":  {startIndex(t), []string{complete, exportedAfterRevert}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, line := range append(test.lines, revokedParse, formatDatedLine(revertedURL, 2, badFields)) {
				test.gateway.indexLines(t, line)
				require.Zero(t, test.gateway.getCount(t, spamTarget))
			}
			require.EqualValues(t, 1, test.gateway.getCount(t, hiddenTarget))
			test.gateway.requireSuccess(t, "verify")
		})
	}
}

func TestRevertIsUndoneUnderBlock(t *testing.T) {
	t.Parallel()
	for name, fields := range map[string]string{"live target": goodFields, "target blocked by v0.4.0": `"deleted":true,"deletion_reason":"blocked"`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gateway := startIndex(t)
			beforeCrawl := gateway.getSnapshot(t)
			gateway.indexLines(t, formatDatedLine(revertedURL, 1, fields))
			start := gateway.requireRevert(t, [4]int64{0, 1}, "--to", beforeCrawl).Snapshot.String()
			gateway.requireSuccess(t, "block", revertedURL)
			gateway.requireSuccess(t, "revert", "--to", start)
			require.Equal(t, "blocked", gateway.getPage(t, revertedURL).DeletionReason)
			if fields == goodFields {
				gateway.requireSuccess(t, "unblock", revertedURL)
				gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
				require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
			}
		})
	}
}

func TestRevertUnderBlockRevokesParseOfSameFetch(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	target := gateway.getSnapshot(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, badFields))
	require.EqualValues(t, 1, gateway.getCount(t, spamTarget))
	gateway.requireSuccess(t, "block", revertedURL)
	gateway.requireSuccess(t, "revert", "--to", target)
	gateway.requireSuccess(t, "unblock", revertedURL)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, badFields))
	require.Zero(t, gateway.getCount(t, spamTarget))
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
}

// An export from under the block, or after it, has only the tombstone.
func TestExportedTombstoneAdmitsOnlyItsErasedVersion(t *testing.T) {
	t.Parallel()
	source := startIndex(t)
	revertAndUnblock(t, source, 1)
	good, bad := formatDatedLine(revertedURL, 1, goodFields), formatDatedLine(revertedURL, 1, badFields)
	tombstone := source.exportSortedLines(t)[api.FilePages][0]
	requireRestored := func(t *testing.T, gateway testGateway) {
		gateway.indexLines(t, bad)
		require.Zero(t, gateway.getCount(t, spamTarget))
		require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
		gateway.requireSuccess(t, "verify")
	}
	for name, lines := range map[string][]string{"tombstone first": {tombstone, bad, good}, "tombstone last": {good, tombstone}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gateway := startIndex(t)
			for _, line := range lines {
				gateway.indexLines(t, line)
			}
			requireRestored(t, gateway)
		})
	}
	t.Run("initial load", func(t *testing.T) {
		t.Parallel()
		gateway := startIndex(t)
		gateway.requireSuccess(t, "ingest", "--initial-load", writeInputFile(t, "pages.jsonl", good+"\n"+tombstone))
		requireRestored(t, gateway)
	})
}

func TestRevertToTombstoneOfBlockRevokesParseOfSameFetch(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	good, bad := formatDatedLine(revertedURL, 1, goodFields), formatDatedLine(revertedURL, 1, badFields)
	gateway.indexLines(t, good)
	beforeBlock := gateway.getSnapshot(t)
	gateway.requireSuccess(t, "block", revertedURL)
	gateway.requireRevert(t, [4]int64{}, "--to", beforeBlock)
	target := gateway.getSnapshot(t)
	gateway.requireSuccess(t, "unblock", revertedURL)
	gateway.indexLines(t, bad)
	gateway.requireRevert(t, [4]int64{1}, "--to", target)
	for _, line := range []string{bad, good} {
		gateway.indexLines(t, line)
		require.Zero(t, gateway.getCount(t, spamTarget))
	}
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
}

func TestBackupKeepsDigestOfTombstone(t *testing.T) {
	t.Parallel()
	gateway, restored := startIndex(t), startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	gateway.requireSuccess(t, "block", revertedURL)
	gateway.requireSuccess(t, "unblock", revertedURL)
	exportText := gateway.exportPageText(t)
	require.Contains(t, exportText, "erased_digest")
	directory, _ := gateway.writeBackup(t)
	restored.requireSuccess(t, "restore", "--input-dir", directory)
	require.Equal(t, exportText, restored.exportPageText(t))
	restored.requireRevert(t, [4]int64{}, "--from-backup", directory)

	// The second tombstone differs from that of the backup only in its digest.
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, badFields))
	gateway.requireSuccess(t, "block", revertedURL)
	gateway.requireSuccess(t, "unblock", revertedURL)
	gateway.requireRevert(t, [4]int64{1}, "--from-backup", directory)
	for _, fields := range []string{badFields, goodFields} {
		gateway.indexLines(t, formatDatedLine(revertedURL, 1, fields))
		require.Zero(t, gateway.getCount(t, spamTarget))
	}
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
	gateway.requireSuccess(t, "verify")
}

// v0.4.0 wrote this tombstone whether it had erased the first parse or the second.
func TestTombstoneWithoutDigestAdmitsOnlyItsErasedVersion(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"deleted":true,"deletion_reason":"blocked","revoked_through":"2020-01-01T00:00:00Z"`))
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, badFields))
	require.Zero(t, gateway.getCount(t, spamTarget))
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	linkCount := gateway.getCount(t, goodTarget)
	knownbug.ExpectFailure(t, "unblocked-reverted-page-is-not-recognized", func(t require.TestingT) { require.EqualValues(t, 1, linkCount) })
}

func TestErasedVersionReturnsIfExportedTombstoneArrivesLast(t *testing.T) {
	t.Parallel()
	source, reloaded := startIndex(t), startIndex(t)
	revertAndUnblock(t, source, 2)
	for _, line := range []string{formatDatedLine(revertedURL, 1, goodFields), formatDatedLine(revertedURL, 2, badFields), source.exportSortedLines(t)[api.FilePages][0]} {
		reloaded.indexLines(t, line)
	}
	require.Zero(t, reloaded.getCount(t, spamTarget))
	linkCount := reloaded.getCount(t, goodTarget)
	knownbug.ExpectFailure(t, "late-tombstone-misses-erased-version", func(t require.TestingT) { require.EqualValues(t, 1, linkCount) })
}

func TestCompleteRecordReplacesExportedPageAfterItsRevert(t *testing.T) {
	t.Parallel()
	source, reloaded := startIndex(t), startIndex(t)
	completeLine := formatDatedLine(revertedURL, 1, goodFields)
	source.indexLines(t, completeLine)
	source.requireSuccess(t, "block", goodTarget)
	reloaded.indexLines(t, source.exportPageText(t))
	target := reloaded.getSnapshot(t)
	reloaded.indexLines(t, formatDatedLine(revertedURL, 2, badFields))
	reloaded.requireRevert(t, [4]int64{1}, "--to", target)
	reloaded.indexLines(t, completeLine)
	require.EqualValues(t, 1, reloaded.getCount(t, goodTarget))
}
