package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
)

// startIndexWithHiddenFetch returns once the revoked time, which hides a correct fetch of revertedURL, has passed.
func startIndexWithHiddenFetch(t *testing.T) testGateway {
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	target, badFetchTime := gateway.getSnapshot(t), time.Now().Add(3*time.Second)
	gateway.indexLines(t, formatTimedLine(revertedURL, badFetchTime, badFields))
	gateway.requireRevert(t, [4]int64{1}, "--to", target)
	gateway.indexLines(t, formatTimedLine(revertedURL, badFetchTime.Add(-time.Second), goodFields))
	time.Sleep(time.Until(badFetchTime.Add(time.Second)))
	return gateway
}

func TestExpiryKeepsRevertedPageAfterRestore(t *testing.T) {
	t.Parallel()
	source, restored := startIndexWithHiddenFetch(t), startIndex(t)
	directory, _ := source.writeBackup(t)
	restored.requireSuccess(t, "restore", "--input-dir", directory)
	expiredURLs := restored.listExpiredURLs(t, 4)
	knownbug.ExpectFailure(t, "block-ends-protection-from-expire", func(t require.TestingT) { require.Empty(t, expiredURLs) })
}

func TestExpiryKeepsRevertedPageAfterBlockOfItsLink(t *testing.T) {
	t.Parallel()
	gateway := startIndexWithHiddenFetch(t)
	gateway.requireSuccess(t, "block", goodTarget)
	expiredURLs := gateway.listExpiredURLs(t, 4)
	knownbug.ExpectFailure(t, "block-ends-protection-from-expire", func(t require.TestingT) { require.Empty(t, expiredURLs) })
}

func TestExpiryDeletesRevertedPageAfterInitialLoad(t *testing.T) {
	t.Parallel()
	source, loaded := startIndex(t), startIndex(t)
	source.revertFetch(t, revertedURL, time.Now().Add(-time.Hour))
	require.Equal(t, []string{revertedURL}, source.listExpiredURLs(t, 4))
	loaded.requireSuccess(t, "ingest", "--initial-load", writeInputFile(t, "pages.jsonl", source.exportPageText(t)))
	require.Empty(t, loaded.getPage(t, revertedURL).DeletionReason)
	expiredURLs := loaded.listExpiredURLs(t, 4)
	knownbug.ExpectFailure(t, "initial-load-keeps-reverted-pages-from-expire", func(t require.TestingT) { require.Equal(t, []string{revertedURL}, expiredURLs) })
}
