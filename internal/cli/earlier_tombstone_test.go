package cli

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/test/knownbug"
)

// A deletion without a reason has the encoding of every tombstone of v0.3.0.

func TestReplayCorrectsReasonOfEarlierTombstone(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"deleted":true`))
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"deleted":true,"deletion_reason":"non_html"`))
	reason := gateway.getPage(t, revertedURL).DeletionReason
	knownbug.ExpectFailure(t, "earlier-tombstone-stays-gone", func(t require.TestingT) { require.Equal(t, "non_html", reason) })
}

func TestEarlierExpirySurvivesTruncationToMicroseconds(t *testing.T) {
	t.Parallel()
	source, reloaded := startIndex(t), startIndex(t)
	source.indexLines(t, `{"url":"`+revertedURL+`","fetched_at":"2020-01-01T00:00:00.000000001Z","deleted":true}`)
	exportedLine := source.exportSortedLines(t)[api.FilePages][0]
	reloaded.indexLines(t, regexp.MustCompile(`(\.\d{6})\d+Z`).ReplaceAllString(exportedLine, "${1}Z"), formatDatedLine(revertedURL, 1, goodFields))
	linkCount := reloaded.getCount(t, goodTarget)
	knownbug.ExpectFailure(t, "truncated-expiry-time-revives-page", func(t require.TestingT) { require.Zero(t, linkCount) })
}
