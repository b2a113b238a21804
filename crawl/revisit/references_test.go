package revisit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	weakTagField      = "WARC-Etag: W/\"1\"\r\n"
	secondDigestField = "WARC-Payload-Digest: sha1:ZZZZZZZZZZZZZZZZZZZZZZZZZZZZZZZZ\r\n"
	taggedHeader      = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nETag: W/\"1\"\r\n\r\n"
	nofollowHeader    = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nETag: W/\"1\"\r\nX-Robots-Tag: nofollow\r\n\r\n"
	confirmedPage     = "live /old/ 01-09 /old/link"
)

// formatDayFields returns the ID, date and URL of the fetch on day.
func formatDayFields(day int) string {
	return fmt.Sprintf("WARC-Record-ID: <urn:%d>\r\nWARC-Date: 2020-01-%02[1]dT00:00:00Z\r\n%s", day, sameURLField)
}

func formatIDReference(day int) string { return fmt.Sprintf("WARC-Refers-To: <urn:%d>\r\n", day) }

func formatDateReference(day int) string {
	return fmt.Sprintf("WARC-Refers-To-Date: 2020-01-%02dT00:00:00Z\r\n", day)
}

func formatLinkedRequest(day int, method string) string {
	fields := fmt.Sprintf("WARC-Type: request\r\nWARC-Concurrent-To: <urn:%d>\r\n%s", day, sameURLField)
	return formatRecord(fields, method+" /old/ HTTP/1.1\r\n\r\n")
}

// formatFetch returns a response with pageBody on day, and its request.
func formatFetch(day int, method, header string) string {
	return formatOriginal(formatDayFields(day), header+pageBody) + formatLinkedRequest(day, method)
}

// formatDayRevisit returns a revisit on day, and its GET.
func formatDayRevisit(day int, fields, block string) string {
	return formatRevisit(formatDayFields(day)+fields, block) + formatLinkedRequest(day, "GET")
}

// requireOutcomeWithoutHeader checks a 304 and a revisit without an HTTP header, which are on day 9 and
// have fields, among records in both orders.
func requireOutcomeWithoutHeader(t *testing.T, expected, fields string, records ...string) {
	t.Helper()
	revisits := []string{formatDayRevisit(9, notModifiedField+fields, notModified), formatDayRevisit(9, fields, "")}
	for _, revisit := range revisits {
		for range 2 {
			require.Equal(t, expected, readRevisitOutcome(t, revisit, records...), revisit)
			slices.Reverse(records)
		}
	}
}

// The input may lack a later fetch with the same validator or payload, and other links or directives.
func TestRevisitWithoutHeaderTakesNoFetchThatItDoesNotName(t *testing.T) {
	for _, fields := range []string{
		"", formatIDReference(2), formatDateReference(2),
		"WARC-Refers-To-Date: 2020-01-01T00:00:01Z\r\n", "WARC-Refers-To-Date: invalid\r\n",
	} {
		for _, matchingField := range []string{weakTagField, digestField} {
			requireOutcomeWithoutHeader(t, unresolved, fields+matchingField, formatFetch(1, "GET", taggedHeader))
		}
	}
}

func TestRevisitWithoutHeaderTakesOnlyNamedResponseToGET(t *testing.T) {
	older := formatFetch(1, "GET", nofollowHeader)
	withoutRequest := formatOriginal(formatDayFields(2)+"WARC-Concurrent-To: <urn:absent>\r\n", taggedHeader+pageBody)
	for name, testCase := range map[string]struct{ named, expected string }{
		"GET":            {formatFetch(2, "GET", taggedHeader), confirmedPage},
		"own directives": {formatFetch(2, "GET", nofollowHeader), confirmedPage + " nofollow"},
		"POST":           {formatFetch(2, "POST", taggedHeader), unresolved},
		"HEAD":           {formatFetch(2, "HEAD", taggedHeader), unresolved},
		"unknown method": {withoutRequest, unresolved},
		"revisit":        {formatDayRevisit(2, digestField, taggedHeader), unresolved},
		"304":            {formatDayRevisit(2, formatIDReference(1), notModified), unresolved},
	} {
		t.Run(name, func(t *testing.T) {
			for _, reference := range []string{formatIDReference(2), formatDateReference(2)} {
				requireOutcomeWithoutHeader(t, testCase.expected, reference, older, testCase.named)
				requireOutcomeWithoutHeader(t, testCase.expected, reference+digestField, older, testCase.named)
			}
		})
	}
}

func TestRevisitTakesNoNamedResponseThatContradictsIt(t *testing.T) {
	original := formatFetch(1, "GET", taggedHeader)
	requireOutcomeWithoutHeader(t, unresolved, formatIDReference(1)+secondDigestField, original)
	for entityTag, expected := range map[string]string{`"other"`: unresolved, `"1"`: confirmedPage} {
		revisit := formatDayRevisit(9, formatIDReference(1)+"WARC-Etag: "+entityTag+"\r\n", notModified)
		require.Equal(t, expected, readRevisitOutcome(t, revisit, original), entityTag)
	}
	for _, header := range []string{"HTTP/1.1 404\r\n\r\n", "HTTP/1.1 200\r\nContent-Length: 99\r\n\r\n"} {
		revisit := formatDayRevisit(9, formatIDReference(1), notModified)
		require.Equal(t, unresolved, readRevisitOutcome(t, revisit, formatFetch(1, "GET", header)), header)
	}
}

// A crawler that deduplicates names the record with the body, and not the latest fetch.
func TestRevisitTakesNoHeaderThatLaterFetchReplaced(t *testing.T) {
	named, reference := formatFetch(1, "GET", nofollowHeader), formatIDReference(1)
	restored := formatFetch(10, "GET", nofollowHeader)
	for _, later := range []string{formatDayRevisit(2, digestField, taggedHeader), formatFetch(2, "GET", taggedHeader)} {
		requireOutcomeWithoutHeader(t, unresolved, reference, named, later)
		requireOutcomeWithoutHeader(t, unresolved, reference, named, later, restored)
	}
	deletion := formatFetch(2, "GET", "HTTP/1.1 404\r\n\r\n")
	requireOutcomeWithoutHeader(t, confirmedPage+" nofollow", reference, named, deletion, restored)
}

func TestDateOfTwoFetchesNamesNeither(t *testing.T) {
	original := formatFetch(1, "GET", taggedHeader)
	other := strings.NewReplacer("urn:1", "urn:other", digestField, secondDigestField, "=link", "=text").Replace(original)
	requireOutcomeWithoutHeader(t, unresolved, formatDateReference(1), original, other)
	requireOutcomeWithoutHeader(t, confirmedPage, formatDateReference(1)+digestField, original, other)
	requireOutcomeWithoutHeader(t, confirmedPage, formatDateReference(1), original, original)
}

func TestRevisitWithOwnHeaderTakesBodyOfAnyRecordWithItsDigest(t *testing.T) {
	for _, reference := range []string{"", formatIDReference(2), formatDateReference(2)} {
		revisit := formatDayRevisit(9, reference+digestField, htmlHeader)
		require.Equal(t, confirmedPage, readRevisitOutcome(t, revisit, formatFetch(1, "POST", nofollowHeader)), reference)
	}
}
