package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/crawl/input"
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
	writeBatch := func(lines ...string) {
		var versions []linkindex.Version
		require.NoError(t, input.ReadRecords(t.Context(), strings.NewReader(strings.Join(lines, "\n")), input.Options{}, func(record input.Record) error {
			version, err := linkindex.NewVersion(record.Change)
			versions = append(versions, version)
			return err
		}))
		require.Len(t, versions, len(lines))
		_, err := index.WritePages(t.Context(), versions)
		require.NoError(t, err)
		gateway.requireSuccess(t, "wait")
	}
	writeBatch(formatDatedLine(revertedURL, 1, goodFields), formatDatedLine(revertedURL, 2, badFields))
	require.Zero(t, gateway.getCount(t, spamTarget))
	linkCount := gateway.getCount(t, goodTarget)
	writeBatch(formatDatedLine(revertedURL, 1, goodFields))
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
	knownbug.ExpectFailure(t, "revoked-version-hides-unblocked-page", func(t require.TestingT) { require.EqualValues(t, 1, linkCount) })
}

func TestRevertedPageReturnsAfterUnblockIfVersionsHaveSameFetchTime(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	revertAndUnblock(t, gateway, 1)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	linkCount := gateway.getCount(t, goodTarget)
	knownbug.ExpectFailure(t, "unblocked-page-ties-with-revoked-version", func(t require.TestingT) { require.EqualValues(t, 1, linkCount) })
}
