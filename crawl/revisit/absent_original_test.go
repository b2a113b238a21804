package revisit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
)

// readOutcomeBesideOlderFetch resolves a 304 with fields against one fetch of 2020-01-01 that has its weak ETag.
func readOutcomeBesideOlderFetch(t *testing.T, fields string) string {
	t.Helper()
	olderFetch := formatOriginal("", "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nETag: W/\"1\"\r\n\r\n"+pageBody)
	return readRevisitOutcome(t, formatRevisit(sameURLField+notModifiedField+"WARC-Etag: W/\"1\"\r\n"+fields, notModified), olderFetch)
}

// Failure: the older content is committed at the revisit's date, and a rerun with the original only ties with it.
func TestRevisitTakesNoFetchBeforeDateOfItsOriginal(t *testing.T) {
	for date, expected := range map[string]string{
		"2020-01-02T00:00:00Z":   unresolved,
		"2020-01-01T00:00:01Z":   unresolved,
		"2020-01-01T00:00:00.9Z": "live /old/ 01-03 /old/link",
		"2019-12-31T23:59:59Z":   "live /old/ 01-03 /old/link",
		"invalid":                "live /old/ 01-03 /old/link",
	} {
		require.Equal(t, expected, readOutcomeBesideOlderFetch(t, "WARC-Refers-To: <urn:absent>\r\nWARC-Refers-To-Date: "+date+"\r\n"), date)
	}
}

func TestUndatedRevisitTakesNoOtherFetchWhileItsOriginalIsAbsent(t *testing.T) {
	outcome := readOutcomeBesideOlderFetch(t, "WARC-Refers-To: <urn:absent>\r\n")
	knownbug.ExpectFailure(t, "undated-revisit-takes-older-fetch", func(t require.TestingT) { require.Equal(t, unresolved, outcome) })
}

// The revisit names a 304 of 2020-01-02, which confirms the fetch of 2020-01-01.
func TestRevisitFollowsEarlierRevisitToItsOriginal(t *testing.T) {
	const fields = sameURLField + notModifiedField + "WARC-Etag: W/\"1\"\r\n"
	original := formatOriginal("WARC-Record-ID: <urn:original>\r\n", "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nETag: W/\"1\"\r\n\r\n"+pageBody)
	earlier := formatRevisit(fields+"WARC-Record-ID: <urn:earlier>\r\nWARC-Date: 2020-01-02T00:00:00Z\r\nWARC-Refers-To: <urn:original>\r\n", notModified)
	require.Equal(t, "live /old/ 01-02 /old/link", readRevisitOutcome(t, earlier, original))
	outcome := readRevisitOutcome(t, formatRevisit(fields+"WARC-Refers-To: <urn:earlier>\r\nWARC-Refers-To-Date: 2020-01-02T00:00:00Z\r\n", notModified), earlier, original)
	knownbug.ExpectFailure(t, "chained-revisit-stays-unresolved", func(t require.TestingT) { require.Equal(t, "live /old/ 01-03 /old/link", outcome) })
}
