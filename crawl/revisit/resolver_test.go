package revisit

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/internal/tempfile"
)

const (
	htmlHeader  = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"
	notModified = "HTTP/1.1 304 Not Modified\r\n\r\n"
	pageBody    = "<a href=link>text</a>"

	digestField      = "WARC-Payload-Digest: sha1:4Q5ICHUZN5DDOS5FLHCX4XVLGIPR7WRG\r\n"
	otherDigestField = "WARC-Payload-Digest: sha1:3I42H3S6NNFQ2MSVX7XZKYAYSCX5QBYJ\r\n"
	notModifiedField = "WARC-Profile: http://netpreserve.org/warc/1.0/revisit/server-not-modified\r\n"
	sameURLField     = "WARC-Target-URI: https://example.com/old/\r\n"
	referenceFields  = "WARC-Refers-To-Target-URI: https://example.com/old/\r\nWARC-Refers-To-Date: 2020-01-01T00:00:00Z\r\n"

	watStatus = `"Response-Message":{"Status":"200"}`

	resolvedPage = "live /new/ 01-03 /new/link"
	unresolved   = "revisit_unresolved"
)

// Of repeated fields the first counts, so fields overrides the defaults in these functions.
func formatRecord(fields, block string) string {
	return fmt.Sprintf("WARC/1.1\r\n%sContent-Length: %d\r\n\r\n%s\r\n\r\n", fields, len(block), block)
}

func formatOriginal(fields, block string) string {
	return formatRecord(fields+"WARC-Type: response\r\nWARC-Date: 2020-01-01T00:00:00.5Z\r\n"+sameURLField+digestField, block)
}

func formatRevisit(fields, block string) string {
	return formatRecord(fields+"WARC-Type: revisit\r\nWARC-Date: 2020-01-03T00:00:00Z\r\nWARC-Target-URI: https://example.com/new/\r\n", block)
}

func formatWAT(recordType, path, day, metadata string) string {
	return formatRecord("WARC-Type: metadata\r\nContent-Type: application/json\r\n", fmt.Sprintf(`{"Envelope":{"WARC-Header-Metadata":`+
		`{"WARC-Type":%q,"WARC-Target-URI":"https://example.com%s","WARC-Date":"2020-01-%s","WARC-Payload-Digest":"sha1:X"},`+
		`"Payload-Metadata":{"HTTP-Response-Metadata":{%s}}}}`, recordType, path, day, metadata))
}

// readOutcomes compresses text, since a checksum lets records with different payloads share digestField.
func readOutcomes(t *testing.T, text string) (map[int64]string, error) {
	t.Helper()
	return readFileOutcomes(t, compressMembers(t, text))
}

// readFileOutcomes returns a description of each record of content, by its position.
func readFileOutcomes(t *testing.T, content string) (map[int64]string, error) {
	t.Helper()
	outcomes := map[int64]string{}
	return outcomes, ReadStream(t.Context(), strings.NewReader(content), nil, input.Overrides{}, func(record input.Record) error {
		require.NotContains(t, outcomes, record.Position.RecordNumber)
		outcomes[record.Position.RecordNumber] = formatOutcome(record)
		if strings.HasPrefix(crawl.GetReason(record.Err), "request_") {
			return nil
		}
		return record.Err
	})
}

func formatOutcome(record input.Record) string {
	outcome := record.SkipReason
	if record.Err != nil {
		return crawl.GetReason(record.Err)
	}
	if change := record.Change; change != nil {
		outcome = []string{"", "deleted ", "redirect ", "live ", "not modified "}[change.Kind] + change.URL + change.FetchedAt.Format(" 01-02 ") + change.RedirectTo
		for _, link := range change.Links {
			outcome += strings.Join(append([]string{link.URL}, link.Rel.ListNames()...), " ")
		}
		if change.Truncated {
			outcome += " truncated"
		}
	}
	return strings.ReplaceAll(outcome, "https://example.com", "")
}

func TestRevisitsResolveInEitherOrder(t *testing.T) {
	addField := func(field string) string { return strings.Replace(htmlHeader, "\r\n", "\r\n"+field+"\r\n", 1) }
	page := formatOriginal("WARC-Record-ID: <urn:page>\r\n", addField(`ETag: "1"`)+pageBody)
	redirect := formatOriginal(otherDigestField, "HTTP/1.1 302 Found\r\nLocation: /login\r\n\r\n")
	byDigest := formatRevisit(digestField, htmlHeader)

	for name, testCase := range map[string]struct {
		revisit  string
		others   []string
		expected string
	}{
		"record ID, as wget writes":  {formatRevisit("WARC-Refers-To: <urn:page>\r\nWARC-Truncated: length\r\n", addField("Content-Length: 99")), []string{page}, resolvedPage},
		"digest":                     {byDigest, []string{page}, resolvedPage},
		"digest in base 16":          {formatRevisit("WARC-Payload-Digest: SHA-1:e43a811e996f46374ba559c57e5eab321f1fda26\r\n", htmlHeader), []string{page}, resolvedPage},
		"URL and second":             {formatRevisit(referenceFields, htmlHeader), []string{page, redirect}, resolvedPage},
		"no HTTP header":             {formatRevisit(referenceFields, ""), []string{page}, resolvedPage},
		"own robots header":          {formatRevisit(digestField, addField("X-Robots-Tag: nofollow")), []string{page}, resolvedPage + " nofollow"},
		"compressed original":        {byDigest, []string{formatOriginal("", addField("Content-Encoding: gzip")+compressMembers(t, pageBody))}, resolvedPage},
		"original with status 404":   {byDigest, []string{formatOriginal("", "HTTP/1.1 404\r\n\r\n"+pageBody)}, resolvedPage},
		"resource original":          {byDigest, []string{formatOriginal("WARC-Type: resource\r\nContent-Type: text/html\r\n", pageBody)}, resolvedPage},
		"truncated original":         {byDigest, []string{formatOriginal("WARC-Truncated: length\r\n", htmlHeader+pageBody)}, resolvedPage + " truncated"},
		"aborted original":           {byDigest, []string{formatOriginal("WARC-Truncated: time\r\n", htmlHeader+pageBody)}, "incomplete_fetch"},
		"original in the spool file": {byDigest, []string{formatOriginal("", htmlHeader+pageBody+strings.Repeat(" ", tempfile.SpoolBufferBytes)), redirect}, resolvedPage},
		"no original":                {byDigest, []string{redirect}, unresolved},
		"other record of the second": {formatRevisit(referenceFields+digestField, htmlHeader), []string{redirect}, unresolved},
		"404":                        {formatRevisit(digestField, "HTTP/1.1 404\r\nContent-Length: 9\r\n\r\n"), []string{page}, "deleted /new/ 01-03 "},
		"301":                        {formatRevisit(otherDigestField, "HTTP/1.1 301\r\nLocation: /moved\r\n\r\n"), []string{redirect}, "redirect /new/ 01-03 /moved"},
		"image":                      {formatRevisit("", "HTTP/1.1 200\r\nContent-Type: image/gif\r\n\r\n"), nil, "non_html"},
		"no HTTP header, of a 404": {
			formatRevisit(sameURLField+referenceFields, ""), []string{formatOriginal("", "HTTP/1.1 404\r\n\r\nno")},
			"deleted /old/ 01-03 ",
		},
		"304": {
			formatRevisit(notModifiedField+sameURLField+otherDigestField+referenceFields, notModified),
			[]string{page, redirect}, "live /old/ 01-03 /old/link",
		},
		"POST": {
			formatRevisit("WARC-Record-ID: <urn:post>\r\n"+digestField, htmlHeader),
			[]string{page, formatRecord("WARC-Type: request\r\nWARC-Concurrent-To: <urn:post>\r\n", "POST /new/ HTTP/1.1\r\n\r\n")}, "non_get",
		},
		"WAT": {formatWAT("revisit", "/new/", "03", watStatus), []string{
			formatWAT("response", "/old/", "01", `"Response-Message":{"Status":"200"},"HTML-Metadata":{"Links":[{"path":"A@/href","url":"link"}]}`),
		}, resolvedPage},
	} {
		records := append([]string{testCase.revisit}, testCase.others...)
		for _, recordNumber := range []int{1, len(records)} {
			outcomes, err := readOutcomes(t, strings.Join(records, ""))
			require.NoError(t, err, name)
			require.Len(t, outcomes, len(records), name)
			require.Equal(t, testCase.expected, outcomes[int64(recordNumber)], name)
			slices.Reverse(records)
		}
	}
}

// readRevisitOutcome returns the outcome of revisit, which is the first record, among others.
func readRevisitOutcome(t *testing.T, revisit string, others ...string) string {
	t.Helper()
	outcomes, err := readOutcomes(t, revisit+strings.Join(others, ""))
	require.NoError(t, err)
	return outcomes[1]
}

func TestDigestOfEmptyBodyIdentifiesNoOriginal(t *testing.T) {
	for _, status := range []string{"200\r\nContent-Type: text/html", "302\r\nLocation: /login", "404", "503"} {
		empty := formatOriginal(otherDigestField, "HTTP/1.1 "+status+"\r\n\r\n")
		for _, revisit := range []string{
			formatRevisit(notModifiedField+sameURLField+otherDigestField, ""),
			formatRevisit(sameURLField+otherDigestField, ""),
			formatRevisit(otherDigestField, notModified),
		} {
			require.Equal(t, unresolved, readRevisitOutcome(t, revisit, empty), status)
		}
	}
}

func TestRevisitOfCutFetchIsIncomplete(t *testing.T) {
	const start = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n"
	// The crawler has found the bytes that it got in a complete response.
	for _, testCase := range []struct{ fields, body, expected string }{
		{"Content-Length: 500", "", "incomplete_fetch"},
		{"Content-Encoding: gzip", "", "incomplete_fetch"},
		{"Content-Length: 0", "", "live /new/ 01-03 "},
		{"Content-Encoding: gzip\r\nContent-Length: 500", pageBody, resolvedPage},
	} {
		original := formatOriginal("", fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", start, len(testCase.body), testCase.body))
		require.Equal(t, testCase.expected, readRevisitOutcome(t, formatRevisit(digestField, start+testCase.fields+"\r\n\r\n"), original), testCase)
	}
}

func TestRevisitOfCutFetchWithChunkedOriginalIsIncomplete(t *testing.T) {
	const start = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n"
	original := formatOriginal("", start+"Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n")
	for fields, expected := range map[string]string{
		"Content-Length: 5": "incomplete_fetch", "Content-Length: 500": "incomplete_fetch",
		"Transfer-Encoding: chunked": "incomplete_fetch", "Content-Length: 0": "live /new/ 01-03 ",
	} {
		require.Equal(t, expected, readRevisitOutcome(t, formatRevisit(digestField, start+fields+"\r\n\r\n"), original), fields)
	}
}

func TestOtherSiteCannotChangePageThroughItsRevisit(t *testing.T) {
	const otherSite = "WARC-Target-URI: https://other.example/\r\n"
	for header, expected := range map[string]string{
		htmlHeader:             resolvedPage,
		"HTTP/1.1 404\r\n\r\n": unresolved,
		"HTTP/1.1 200\r\nContent-Type: application/pdf\r\n\r\n":                                     unresolved,
		"HTTP/1.1 200\r\nContent-Type: text/html\r\nRefresh: 0; url=https://other.example/\r\n\r\n": unresolved,
	} {
		original := formatOriginal("WARC-Record-ID: <urn:1>\r\n"+otherSite, header+pageBody)
		require.Equal(t, expected, readRevisitOutcome(t, formatRevisit(formatIDReference(1), ""), original), header)
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(pageBody + strings.Repeat(" ", 1000)))
	require.NoError(t, errors.Join(err, writer.Close()))
	revisit := formatRevisit(digestField, "HTTP/1.1 200\r\nContent-Type: text/html\r\nContent-Encoding: gzip\r\n\r\n")
	require.Equal(t, resolvedPage, readRevisitOutcome(t, revisit, formatOriginal(otherSite, htmlHeader+compressed.String())))
}

const ambiguousURLField = "WARC-Target-URI: https://example.com/x/%2e%2e/old/\r\n"

func TestResponseWithAmbiguousPathIsOriginalOfOtherURL(t *testing.T) {
	original := formatOriginal("WARC-Record-ID: <urn:page>\r\n"+ambiguousURLField, htmlHeader+pageBody)
	for _, records := range []string{
		formatRevisit("WARC-Refers-To: <urn:page>\r\n", htmlHeader) + original,
		formatRevisit(digestField, htmlHeader) + original,
		formatRevisit("WARC-Refers-To: <urn:page>\r\n", "") + original,
		formatRevisit("WARC-Refers-To-Target-URI: https://example.com/x/%2e%2e/old/\r\n"+referenceFields, htmlHeader) + original,
		formatWAT("revisit", "/new/", "03", watStatus) +
			formatWAT("response", "/%2e/old/", "01", `"Response-Message":{"Status":"200"},"HTML-Metadata":{"Links":[{"path":"A@/href","url":"link"}]}`),
	} {
		outcomes, err := readOutcomes(t, records)
		require.NoError(t, err)
		require.Equal(t, map[int64]string{1: resolvedPage, 2: "ambiguous_url"}, outcomes, records)
	}
}

func TestScriptResponseWithAmbiguousPathIsNoOriginalWithoutDigest(t *testing.T) {
	original := formatOriginal("WARC-Record-ID: <urn:page>\r\n"+ambiguousURLField, htmlHeader+pageBody)
	request := formatRecord("WARC-Type: request\r\nWARC-Concurrent-To: <urn:page>\r\n", "GET / HTTP/1.1\r\nHX-Request: true\r\n\r\n")
	require.Equal(t, unresolved, readRevisitOutcome(t, formatRevisit("WARC-Refers-To: <urn:page>\r\n", htmlHeader), original, request))
}

func TestRecordWithAmbiguousPathIsNoCaptureOfNormalizedURL(t *testing.T) {
	const header = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nETag: 1\r\n\r\n"
	plain := formatOriginal("", header+pageBody)
	ambiguous := formatOriginal("WARC-Record-ID: <urn:ambiguous>\r\nWARC-Date: 2020-01-01T00:00:00.9Z\r\n"+ambiguousURLField, header+"<a href=other>")
	for _, revisit := range []string{
		formatRevisit(sameURLField+notModifiedField+referenceFields, notModified),
		formatRevisit(sameURLField+notModifiedField+referenceFields+"WARC-Refers-To: <urn:ambiguous>\r\n", notModified),
		formatRevisit(sameURLField+referenceFields, ""),
	} {
		require.Equal(t, unresolved, readRevisitOutcome(t, revisit, ambiguous), revisit)
		require.Equal(t, "live /old/ 01-03 /old/link", readRevisitOutcome(t, revisit, plain, ambiguous), revisit)
	}
	for _, record := range []string{
		formatRevisit(ambiguousURLField+digestField, htmlHeader),
		formatRevisit(ambiguousURLField+notModifiedField+"WARC-Etag: 1\r\n", notModified),
		formatOriginal(ambiguousURLField, notModified),
	} {
		require.Equal(t, "ambiguous_url", readRevisitOutcome(t, record, plain, ambiguous), record)
	}
}

func TestRevisitOfPageThatEndsInsideQuotedRecord(t *testing.T) {
	block := htmlHeader + pageBody + "WARC/1.1\r\n" + sameURLField + "Content-Length: 99\r\n\r\n"
	original := formatOriginal(fmt.Sprintf("WARC-Block-Digest: sha256:%x\r\n", sha256.Sum256([]byte(block))), block)
	outcomes, err := readOutcomes(t, strings.Repeat(formatRevisit(digestField, htmlHeader), 2)+original)
	require.NoError(t, err)
	require.Equal(t, []string{resolvedPage, resolvedPage}, []string{outcomes[1], outcomes[2]})
}

func TestStreamKeepsTextOfAnyTypeForRevisits(t *testing.T) {
	for block, expected := range map[string]string{
		"application/octet-stream\r\n\r\n" + pageBody: resolvedPage,
		"image/png\r\n\r\n" + pageBody:                resolvedPage,
		"image/gif\r\n\r\nGIF89a\x00" + pageBody:      "non_html",
	} {
		require.Equal(t, expected, readRevisitOutcome(t, formatRevisit(digestField, htmlHeader), formatOriginal("", "HTTP/1.1 200 OK\r\nContent-Type: "+block)), block)
	}
}

func TestRequestOfScriptInvalidatesResolvedRevisit(t *testing.T) {
	revisit := formatRevisit("WARC-Record-ID: <urn:revisit>\r\n"+sameURLField+referenceFields, "")
	for _, field := range []string{"X-Requested-With: XMLHttpRequest", "Sec-Fetch-Mode: cors"} {
		request := formatRecord("WARC-Type: request\r\nWARC-Concurrent-To: <urn:revisit>\r\n", "GET /new/ HTTP/1.1\r\n"+field+"\r\n\r\n")
		for block, expected := range map[string]string{
			"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n{}": "non_html",
			htmlHeader + pageBody: "script_request",
		} {
			require.Equal(t, expected, readRevisitOutcome(t, revisit, request, formatOriginal("", block)), field)
		}
	}
}

func TestOnlyRevisitsNeedTheTemporaryDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "absent")
	t.Setenv("TMPDIR", directory)
	page, revisit := formatOriginal("", htmlHeader+strings.Repeat(" ", tempfile.SpoolBufferBytes)), formatRevisit(digestField, htmlHeader)
	_, err := readOutcomes(t, page)
	require.NoError(t, err)
	_, err = readOutcomes(t, page+revisit)
	require.ErrorIs(t, err, input.ErrTemporaryFile)

	require.NoError(t, os.Mkdir(directory, 0o700))
	_, err = readOutcomes(t, page+revisit)
	require.NoError(t, err)
	require.NoError(t, os.Remove(directory), "no file remains")
}

func TestCorruptRecordIsNoOriginal(t *testing.T) {
	original := formatOriginal(fmt.Sprintf("WARC-Block-Digest: sha256:%x\r\n", sha256.Sum256([]byte(htmlHeader+pageBody))), htmlHeader+pageBody)
	for body, expectedCount := range map[string]int{pageBody: 2, strings.Replace(pageBody, "link", "linj", 1): 0} {
		text, changeCount := formatRevisit(digestField, htmlHeader)+strings.Replace(original, pageBody, body, 1), 0
		require.NoError(t, ReadStream(t.Context(), strings.NewReader(text), nil, input.Overrides{}, func(record input.Record) error {
			if record.Change != nil {
				changeCount++
			}
			return nil
		}))
		require.Equal(t, expectedCount, changeCount, body)
	}
}
