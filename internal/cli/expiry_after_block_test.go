package cli

import (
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

func TestExpiryKeepsPageThatWasRevertedBeforeFinalize(t *testing.T) {
	t.Parallel()
	source, _ := startVersion7Index(t)
	source.revertFetch(t, revertedURL, time.Now().Add(20*time.Hour))
	exportText, loaded := source.exportPageText(t), startIndex(t)
	require.NotContains(t, exportText, "revert_generation")
	loaded.requireSuccess(t, "ingest", "--initial-load", writeInputFile(t, "pages.jsonl", exportText))
	for _, gateway := range []testGateway{source, loaded} {
		require.NotContains(t, gateway.listExpiredURLs(t, 4), revertedURL)
	}
}

func TestExpiryKeepsRevertedPageAfterSecondRevert(t *testing.T) {
	t.Parallel()
	gateway := startIndexWithHiddenFetch(t)
	target := gateway.getSnapshot(t)
	// This fetch time is after the first revocation, and before the second revert.
	gateway.indexLines(t, formatTimedLine(revertedURL, time.Now().Add(-900*time.Millisecond), badFields))
	gateway.requireRevert(t, [4]int64{1}, "--to", target)
	require.Empty(t, gateway.listExpiredURLs(t, 4))
}
