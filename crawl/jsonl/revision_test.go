package jsonl

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
)

func TestExportedTimesSurviveTruncationToMicroseconds(t *testing.T) {
	for _, fetchedAt := range []time.Time{time.Unix(1_600_000_000, 123_456_789).UTC(), time.Unix(-1, 1).UTC()} {
		page := crawl.Change{URL: "https://example.com/", Kind: crawl.KindLive, FetchedAt: fetchedAt, LastSeenAt: fetchedAt.Add(1), Revocation: crawl.Revocation{FetchedAt: fetchedAt.Add(2)}}
		line := AppendExportedLine(nil, &page)
		truncated := regexp.MustCompile(`(\.\d{6})\d+Z`).ReplaceAll(line, []byte("${1}Z"))
		require.NotEqual(t, line, truncated)
		for _, line := range [][]byte{line, truncated} {
			parsed, _, err := ParseLine(line, now)
			require.NoError(t, err)
			require.Equal(t, page, parsed, "%s", line)
		}
	}
}

func TestExportedRevisionIsRejectedOnlyIfItWasRounded(t *testing.T) {
	const revision, digits = 1767225600123456789, "1767225600123456789"
	for fieldName, page := range map[string]crawl.Change{"revision": {Revision: revision}, "revoked_revision": {Revocation: crawl.Revocation{FetchedAt: now, Revision: revision}}} {
		page.URL, page.Kind, page.FetchedAt = "https://example.com/", crawl.KindLive, now
		parseWithNumber := func(number string) (int64, error) {
			line := strings.Replace(string(AppendExportedLine(nil, &page)), `"`+fieldName+`":`+digits, `"`+fieldName+`":`+number, 1)
			parsed, _, err := ParseLine([]byte(line), now)
			return parsed.Revision + parsed.Revocation.Revision, err
		}
		// The first is the output of jq 1.6, and the second is the exact value of that float64.
		for _, rounded := range []string{"1767225600123456800", "1767225600123456768"} {
			_, err := parseWithNumber(rounded)
			require.ErrorContains(t, err, fieldName+"_digits")
		}
		// pandas keeps 11 digits, which many revisions share.
		_, err := parseWithNumber("1.7672256001e+18")
		require.Equal(t, crawl.ReasonInvalidField, crawl.GetReason(err))
		for number, expected := range map[string]int64{digits: revision, "null": revision, "1767225600123456790": revision + 1, "0": 0} {
			actual, err := parseWithNumber(number)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "%s is %s", fieldName, number)
		}
	}
}

func TestInvalidPrecisionFieldsAreRejected(t *testing.T) {
	for _, field := range []string{
		`"fetched_at_remainder_ns":1000`, `"last_seen_at_remainder_ns":-9223372036854775808`, `"revoked_through_remainder_ns":"1"`,
		`"revision_digits":"1e3"`, `"revision_digits":1e18`, `"revoked_revision_digits":true`,
	} {
		_, _, err := ParseLine([]byte(linePrefix+`"links":[],`+field+`}`), now)
		require.Equal(t, crawl.ReasonInvalidField, crawl.GetReason(err), field)
	}
}

// jq 1.6 prints one value for both 1767225600000000001 and 1767225600000000002. It is also the exact
// time of a midnight in nanoseconds, so it must be accepted, and only a string keeps the order.
func TestRevisionThatJQRoundsKeepsItsOrderAsDigits(t *testing.T) {
	for field, expected := range map[string]int64{
		`"revision":1767225600000000000`:          1767225600000000000,
		`"revision_digits":"1767225600000000001"`: 1767225600000000001,
		`"revision_digits":"1767225600000000002"`: 1767225600000000002,
	} {
		change, _, err := ParseLine([]byte(linePrefix+`"links":[],`+field+`}`), now)
		require.NoError(t, err)
		require.Equal(t, expected, change.Revision)
	}
}
