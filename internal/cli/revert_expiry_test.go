package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
)

func TestCorrectedParseWinsAfterRevertOfExpiry(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"links":[]`))
	target := gateway.getSnapshot(t)
	gateway.requireSuccess(t, "expire", "--not-seen-since", "2020-01-04")
	gateway.requireRevert(t, [4]int64{1}, "--to", target)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"revision":1,`+goodFields))
	linkCount := gateway.getCount(t, goodTarget)

	gateway.indexLines(t, `{"url":"`+revertedURL+`","fetched_at":"2020-01-01T00:00:00.000002Z",`+goodFields+`}`)
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget), "a fetch time 2 microseconds later wins")
	knownbug.ExpectFailure(t, "reverted-expiry-revokes-corrected-parse", func(t require.TestingT) { require.EqualValues(t, 1, linkCount) })
}

// Before the replay, the stored state and the record are those of TestCorrectedParseWinsAfterRevertOfExpiry.
func TestParseThatLostToExpiryStaysRevoked(t *testing.T) {
	t.Parallel()
	gateway, badLine := startIndex(t), formatDatedLine(revertedURL, 1, `"revision":1,`+badFields)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, `"links":[]`))
	target := gateway.getSnapshot(t)
	gateway.requireSuccess(t, "expire", "--not-seen-since", "2020-01-04")
	gateway.indexLines(t, badLine)
	gateway.requireRevert(t, [4]int64{1}, "--to", target)
	gateway.indexLines(t, badLine)
	require.Zero(t, gateway.getCount(t, spamTarget))
}
