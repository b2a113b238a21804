package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startIndexWithHiddenFetch returns once the revoked time, which hides a correct fetch of revertedURL, has passed.
func startIndexWithHiddenFetch(t *testing.T) testGateway {
	// On a slow machine, the bad fetch time can pass before the revert begins.
	for clockOffset := 2 * time.Second; ; clockOffset *= 2 {
		gateway := startIndex(t)
		gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
		target, badFetchTime := gateway.getSnapshot(t), time.Now().Add(clockOffset)
		gateway.indexLines(t, formatTimedLine(revertedURL, badFetchTime, badFields))
		gateway.requireRevert(t, [4]int64{1}, "--to", target)
		if correctFetchTime := time.Now(); correctFetchTime.Add(time.Second).Before(badFetchTime) {
			gateway.indexLines(t, formatTimedLine(revertedURL, correctFetchTime, goodFields))
			time.Sleep(time.Until(badFetchTime.Add(time.Second)))
			return gateway
		}
	}
}

func TestExpiryKeepsRevertedPageAfterRestore(t *testing.T) {
	t.Parallel()
	source, restored := startIndexWithHiddenFetch(t), startIndex(t)
	directory, _ := source.writeBackup(t)
	restored.requireSuccess(t, "restore", "--input-dir", directory)
	require.Empty(t, restored.listExpiredURLs(t, 4))
}

func TestExpiryKeepsRevertedPageAfterBlockOfItsLink(t *testing.T) {
	t.Parallel()
	gateway := startIndexWithHiddenFetch(t)
	gateway.requireSuccess(t, "block", goodTarget)
	require.Empty(t, gateway.listExpiredURLs(t, 4))
}

func TestExpiryDeletesRevertedPageAfterInitialLoad(t *testing.T) {
	t.Parallel()
	source, loaded := startIndex(t), startIndex(t)
	source.revertFetch(t, revertedURL, time.Now().Add(-time.Hour))
	require.Equal(t, []string{revertedURL}, source.listExpiredURLs(t, 4))
	loaded.requireSuccess(t, "ingest", "--initial-load", writeInputFile(t, "pages.jsonl", source.exportPageText(t)))
	require.Empty(t, loaded.getPage(t, revertedURL).DeletionReason)
	require.Equal(t, []string{revertedURL}, loaded.listExpiredURLs(t, 4))
}

func TestExpiryKeepsRevertedPageAfterIngestOfExport(t *testing.T) {
	t.Parallel()
	exportPath := writeInputFile(t, "pages.jsonl", startIndexWithHiddenFetch(t).exportPageText(t))
	for _, arguments := range [][]string{{"ingest", exportPath}, {"ingest", "--initial-load", exportPath}} {
		loaded := startIndex(t)
		loaded.requireSuccess(t, arguments...)
		require.Empty(t, loaded.listExpiredURLs(t, 4), arguments)
	}
}

func TestExpiryKeepsRevertedPageAfterUnblockAndReplay(t *testing.T) {
	t.Parallel()
	gateway := startIndexWithHiddenFetch(t)
	gateway.requireSuccess(t, "block", revertedURL)
	gateway.requireSuccess(t, "unblock", revertedURL)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
	require.Empty(t, gateway.listExpiredURLs(t, 4))
}

func TestExpiryKeepsRevertedPageAfterSecondRevert(t *testing.T) {
	t.Parallel()
	gateway := startIndexWithHiddenFetch(t)
	gateway.revertSecondFetch(t, "--to", gateway.getSnapshot(t))
	require.Empty(t, gateway.listExpiredURLs(t, 4))
}

// revertSecondFetch ingests a bad fetch whose time is after the first revocation and before the second revert, and reverts it.
func (g testGateway) revertSecondFetch(t *testing.T, revertArguments ...string) {
	g.indexLines(t, formatTimedLine(revertedURL, time.Now().Add(-900*time.Millisecond), badFields))
	g.requireRevert(t, [4]int64{1}, revertArguments...)
}

func TestSecondRevertDoesNotMarkPastRevocation(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.revertFetch(t, revertedURL, time.Now().Add(-time.Hour))
	gateway.revertSecondFetch(t, "--to", gateway.getSnapshot(t))
	require.Equal(t, []string{revertedURL}, gateway.listExpiredURLs(t, 4))
}

func TestRevertToSameFetchRestoresProtectionFromExpiry(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	unprotectedTarget := gateway.getSnapshot(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"revoked_through":"2020-01-05T00:00:00Z",`+goodFields))
	protectedTarget := gateway.getSnapshot(t)
	require.Empty(t, gateway.listExpiredURLs(t, 4))
	gateway.indexLines(t, formatDatedLine(revertedURL, 7, badFields))
	gateway.requireRevert(t, [4]int64{1}, "--to", unprotectedTarget)
	require.Equal(t, []string{revertedURL}, gateway.listExpiredURLs(t, 4))

	gateway.requireSuccess(t, "revert", "--to", protectedTarget)
	require.Empty(t, gateway.listExpiredURLs(t, 4))
	require.Equal(t, []string{revertedURL}, gateway.listExpiredURLs(t, 6))
	gateway.requireRevert(t, [4]int64{}, "--to", protectedTarget, "--restart")
}

func TestRevertToSameFetchRestoresProtectionOfBlockedPage(t *testing.T) {
	t.Parallel()
	for name, isBlockedAtTarget := range map[string]bool{"at the target": true, "during the revert": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gateway, goodLine := startIndex(t), formatDatedLine(revertedURL, 1, goodFields)
			gateway.indexLines(t, goodLine)
			unprotectedTarget := gateway.getSnapshot(t)
			gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"revoked_through":"2020-01-05T00:00:00Z",`+goodFields))
			if isBlockedAtTarget {
				gateway.requireSuccess(t, "block", revertedURL)
			}
			protectedTarget := gateway.getSnapshot(t)
			if isBlockedAtTarget {
				gateway.requireSuccess(t, "unblock", revertedURL)
			}
			gateway.indexLines(t, formatDatedLine(revertedURL, 7, badFields))
			gateway.requireRevert(t, [4]int64{1}, "--to", unprotectedTarget)
			require.Equal(t, []string{revertedURL}, gateway.listExpiredURLs(t, 4))

			if !isBlockedAtTarget {
				gateway.requireSuccess(t, "block", revertedURL)
			}
			gateway.requireSuccess(t, "revert", "--to", protectedTarget)
			if !isBlockedAtTarget {
				gateway.requireSuccess(t, "unblock", revertedURL)
				gateway.indexLines(t, goodLine)
			}
			require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
			require.Empty(t, gateway.listExpiredURLs(t, 4))
			require.Equal(t, []string{revertedURL}, gateway.listExpiredURLs(t, 6))
			gateway.requireRevert(t, [4]int64{}, "--to", protectedTarget, "--restart")
		})
	}
}

func TestRevertToLaterBackupTakesRevocationOfBlockedPage(t *testing.T) {
	t.Parallel()
	source, restored := startIndex(t), startIndex(t)
	source.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	earlierDirectory, _ := source.writeBackup(t)
	source.indexLines(t, formatDatedLine(revertedURL, 1, `"revoked_through":"2020-01-05T00:00:00Z",`+goodFields))
	source.requireSuccess(t, "block", revertedURL)
	laterDirectory, _ := source.writeBackup(t)

	restored.requireSuccess(t, "restore", "--input-dir", earlierDirectory)
	restored.requireRevert(t, [4]int64{1}, "--from-backup", laterDirectory)
	restored.requireRevert(t, [4]int64{}, "--from-backup", laterDirectory, "--restart")
	restored.indexLines(t, formatDatedLine(revertedURL, 3, badFields))
	require.Zero(t, restored.getCount(t, spamTarget))
	require.EqualValues(t, 1, restored.getCount(t, goodTarget))
	require.Empty(t, restored.listExpiredURLs(t, 4))
}

func TestExpiryDeletesPageAfterSecondRevertOfPastFetch(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"revoked_through":"2020-01-02T00:00:00Z",`+goodFields))
	require.Equal(t, []string{revertedURL}, gateway.listExpiredURLs(t, 4))
	target := gateway.getSnapshot(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 6, badFields))
	gateway.requireRevert(t, [4]int64{1}, "--to", target)
	require.Equal(t, []string{revertedURL}, gateway.listExpiredURLs(t, 7))
	require.Equal(t, []string{revertedURL}, gateway.listExpiredURLs(t, 3))
	require.Empty(t, gateway.listExpiredURLs(t, 2))

	// The time of the first revocation survives an export, and a revert of a later fetch.
	loaded := startIndex(t)
	loaded.indexLines(t, strings.TrimSpace(gateway.exportPageText(t)))
	loaded.revertSecondFetch(t, "--to", loaded.getSnapshot(t))
	require.Equal(t, []string{revertedURL}, loaded.listExpiredURLs(t, 3))
	require.Empty(t, loaded.listExpiredURLs(t, 2))
}

func TestExpiryKeepsPageWithUnmarkedRevocationAfterRewrite(t *testing.T) {
	t.Parallel()
	for name, rewritePage := range map[string]func(*testing.T, testGateway) testGateway{
		"block of a link": func(t *testing.T, source testGateway) testGateway {
			source.requireSuccess(t, "block", goodTarget)
			return source
		},
		"revert from a backup": func(t *testing.T, source testGateway) testGateway {
			directory, _ := source.writeBackup(t)
			source.revertSecondFetch(t, "--from-backup", directory)
			return source
		},
		"restore": func(t *testing.T, source testGateway) testGateway {
			directory, _ := source.writeBackup(t)
			restored := startIndex(t)
			restored.requireSuccess(t, "restore", "--input-dir", directory)
			return restored
		},
		"initial load": func(t *testing.T, source testGateway) testGateway {
			loaded := startIndex(t)
			loaded.requireSuccess(t, "ingest", "--initial-load", writeInputFile(t, "pages.jsonl", source.exportPageText(t)))
			return loaded
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startIndex(t)
			// v0.4.0 exports this line whether its revert preceded or followed revoked_through.
			source.indexLines(t, formatDatedLine(revertedURL, 1, `"revoked_through":"2020-01-05T00:00:00Z",`+goodFields))
			gateway := rewritePage(t, source)
			require.Empty(t, gateway.listExpiredURLs(t, 4))
			require.Contains(t, gateway.requireSuccess(t, "expire", "--dry-run", "--not-seen-since", time.Now().Format(time.RFC3339Nano)).stdout, revertedURL)
		})
	}
}

func TestUndoOfRevertFromBeforeFinalizeKeepsProtectionFromExpiry(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	target := gateway.getSnapshot(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 2, `"revoked_through":"2020-01-05T00:00:00Z",`+badFields))
	gateway.requireRevert(t, [4]int64{1}, "--to", target)
	require.Empty(t, gateway.listExpiredURLs(t, 4))
}

func TestRevertKeepsProtectionIfRevokedVersionIsMarkedPastDated(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"revoked_through":"2020-01-05T00:00:00Z",`+goodFields))
	target := gateway.getSnapshot(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 2, `"revoked_through":"2020-01-06T00:00:00Z","revert_generation":1073741824,`+badFields))
	require.Contains(t, gateway.listExpiredURLs(t, 4), revertedURL)
	gateway.requireRevert(t, [4]int64{1}, "--to", target)
	require.NotContains(t, gateway.listExpiredURLs(t, 4), revertedURL)
}
