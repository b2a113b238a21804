package cli

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

// A deletion without a reason has the encoding of every tombstone of v0.3.0.

func TestReplayCorrectsReasonOfEarlierTombstone(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"deleted":true`))
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"deleted":true,"deletion_reason":"non_html"`))
	require.Equal(t, "non_html", gateway.getPage(t, revertedURL).DeletionReason)
}

func TestEarlierExpirySurvivesTruncationToMicroseconds(t *testing.T) {
	t.Parallel()
	source, reloaded := startIndex(t), startIndex(t)
	source.indexLines(t, `{"url":"`+revertedURL+`","fetched_at":"2020-01-01T00:00:00.000000001Z","deleted":true}`)
	exportedLine := source.exportSortedLines(t)[api.FilePages][0]
	reloaded.indexLines(t, regexp.MustCompile(`(\.\d{6})\d+Z`).ReplaceAllString(exportedLine, "${1}Z"), formatDatedLine(revertedURL, 1, goodFields))
	require.Zero(t, reloaded.getCount(t, goodTarget))
}
