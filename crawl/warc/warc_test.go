package warc

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
)

const (
	pageFields = "WARC-Type: response\r\nWARC-Target-URI: https://example.com/a/b\r\nWARC-Date: 2026-01-02T03:04:05Z\r\n"
	htmlHeader = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n"
	pageBody   = "<a href=/x>X</a>"
	pageResult = "live /x|X|[]"
	// warcinfoField shows that a record after damage is the crawler's own.
	warcinfoField = "WARC-Warcinfo-ID: <urn:uuid:6f1c2a9e-3b7d-4e58-9a41-d20c5b8e7f13>\r\n"
)

var now = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func formatRecord(fields, block string) string {
	return fmt.Sprintf("WARC/1.0\r\n%sContent-Length: %d\r\n\r\n%s\r\n\r\n", fields, len(block), block)
}

func describeResult(result Result, err error) string {
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF) && crawl.GetReason(err) == crawl.ReasonUnknown:
		return "cut"
	case err != nil:
		return crawl.GetReason(err)
	case result.Change == nil:
		return result.SkipReason
	}
	text := []string{"", "deleted", "redirect ", "live", "not modified"}[result.Change.Kind] + result.Change.RedirectTo
	for _, link := range result.Change.Links {
		text += fmt.Sprintf(" %s|%s|%v", link.URL, link.Anchor, link.Rel.ListNames())
	}
	return strings.ReplaceAll(text, "https://example.com", "")
}

func convertStream(stream io.Reader) (descriptions []string, changes []*crawl.Change) {
	reader, converter := NewReader(stream), NewConverter()
	for {
		record, err := reader.ReadRecord()
		if errors.Is(err, io.EOF) {
			return descriptions, changes
		} else if errors.Is(err, ErrCannotResume) {
			return append(descriptions, "cannot resume"), changes
		}
		var result Result
		if err == nil {
			result, err = converter.ConvertRecord(record, now)
		}
		descriptions, changes = append(descriptions, describeResult(result, err)), append(changes, result.Change)
	}
}

func convertText(text string) string {
	descriptions, _ := convertStream(strings.NewReader(text))
	return strings.Join(descriptions, "; ")
}

func TestResponses(t *testing.T) {
	for _, testCase := range [][2]string{
		{htmlHeader + "Content-Length: 3\r\n\r\n" + pageBody, pageResult},
		{"HTTP/1.1 100 Continue\r\n\r\nHTTP/2 203\nno colon\ncontent-type:\n TEXT/HTML;charset=utf-8\n\n" + pageBody, pageResult},
		{"HTTP/1.1 200 OK\r\n\r\n<html>" + pageBody, pageResult},
		{htmlHeader + "X-Robots-Tag: noindex\r\nX-Robots-Tag: nofollow\r\n\r\n" + pageBody, "live /x|X|[nofollow]"},
		{htmlHeader + "X-Robots-Tag: otherbot: nofollow\r\n\r\n" + pageBody, pageResult},
		{htmlHeader + "\r\n", "live"},
		{"HTTP/1.1 302 Found\r\nContent-Type: text/html\r\nLocation: ../caf\xE9#f\r\n\r\n" + pageBody, "redirect /caf%E9"},
		{"HTTP/1.1 302 Found\r\n\r\n", SkipRedirectTarget},
		{"HTTP/1.1 302 Found\r\nLocation: app://open\r\n\r\n", SkipRedirectTarget},
		{"HTTP/1.1 404 Not Found\r\nContent-Type: text/html\r\n\r\n" + pageBody, "deleted"},
		{"HTTP/1.1 410 Gone\r\n", "deleted"},
		{"HTTP/1.1 304 Not Modified\r\n\r\n", "not modified"},
		{"HTTP/1.1 403 Forbidden\r\n\r\n", SkipOtherStatus},
		{"HTTP/1.1 429 Too Many Requests\r\n\r\n", SkipRateLimited},
		{"HTTP/1.1 503 Unavailable\r\n\r\n", SkipServerError},
		{"HTTP/1.1 200 OK\r\nContent-Type: text/plain\r\n\r\n" + pageBody, "deleted"},
		{"HTTP/1.1 200 OK\r\n\r\n%PDF-1.4", "deleted"},
		{pageBody, crawl.ReasonInvalidHTTP},
	} {
		require.Equal(t, testCase[1], convertText(formatRecord(pageFields, testCase[0])), testCase[0])
	}
}

func TestRecordFields(t *testing.T) {
	// Of repeated fields the first counts, so each case overrides pageFields.
	for _, testCase := range [][2]string{
		{"WARC-Type: request", SkipRequest},
		{"WARC-Type: revisit", SkipUnresolvedRevisit},
		{"WARC-Type: resource", SkipResource},
		{"WARC-Type: conversion", SkipOtherType},
		{"WARC-Type:", crawl.ReasonInvalidWARC},
		{"WARC-Target-URI: dns:example.com", SkipNonHTTP},
		{"WARC-Target-URI: urn:pageinfo:https://example.com/", SkipNonHTTP},
		{"warc-target-uri: <https://example.com/>", pageResult},
		{"WARC-Target-URI: https://a..example.com/", crawl.ReasonInvalidURL},
		{"WARC-Target-URI:", crawl.ReasonMissingField},
		{"WARC-Segment-Number: 1", SkipSegmented},
		{"WARC-Target-URI: https://example.com/x/%2e%2e/about", SkipAmbiguousURL},
		{"WARC-Target-URI: <http://example.com/x/.%2E>", SkipAmbiguousURL},
		{"WARC-Target-URI: https://example.com/%2E./about", SkipAmbiguousURL},
		{"WARC-Target-URI: https://example.com/%2e?query", SkipAmbiguousURL},
		{`WARC-Target-URI: https://example.com/docs\page`, SkipAmbiguousURL},
		{"WARC-Target-URI: https://example.com/a%2e/%2e%2e%2e/%2ehtaccess/../b", pageResult},
		{`WARC-Target-URI: https://example.com/?path=/%2e%2e/a\b`, pageResult},
		{"WARC-Date: 2026-01-02T03:04:05.123456Z", pageResult},
		{"WARC-Date: 5088968-11-06T12:31:23Z", crawl.ReasonInvalidTime},
		{"WARC-Date: 2027-02-01T00:00:00Z", crawl.ReasonFutureTime},
	} {
		require.Equal(t, testCase[1], convertText(formatRecord(testCase[0]+"\r\n"+pageFields, htmlHeader+"\r\n"+pageBody)), testCase[0])
	}
}

func TestPageBeatsRedirectOfSameSecondAndDeletionHasNoHash(t *testing.T) {
	_, changes := convertStream(strings.NewReader(formatRecord(pageFields, htmlHeader+"\r\n") +
		formatRecord(pageFields, "HTTP/1.1 302 Found\r\nLocation: /x\r\n\r\n") +
		formatRecord(pageFields, "HTTP/1.1 404 Not Found\r\nContent-Type: text/html\r\n\r\nNot found")))
	require.Positive(t, crawl.CompareVersions(changes[0], changes[1]))
	require.Equal(t, &crawl.Change{
		URL: "https://example.com/a/b", FetchedAt: time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC), Kind: crawl.KindDeleted,
	}, changes[2])
}

func compressBody(tb testing.TB, format, body string) string {
	tb.Helper()
	var buffer bytes.Buffer
	var writer io.WriteCloser
	var err error
	switch format {
	case "gzip":
		writer, err = gzip.NewWriterLevel(&buffer, gzip.BestSpeed)
	case "deflate":
		writer, err = zlib.NewWriterLevel(&buffer, zlib.BestSpeed)
	case "raw":
		writer, err = flate.NewWriter(&buffer, flate.BestSpeed)
	case "br":
		writer = brotli.NewWriterLevel(&buffer, 1)
	default:
		writer, err = zstd.NewWriter(&buffer, zstd.WithEncoderLevel(zstd.SpeedFastest))
	}
	require.NoError(tb, err)
	_, err = io.WriteString(writer, body)
	require.NoError(tb, errors.Join(err, writer.Close()))
	return buffer.String()
}

func formatEncodedPage(warcFields, httpFields, body string) string {
	return formatRecord(pageFields+warcFields, htmlHeader+httpFields+"\r\n\r\n"+body)
}

func TestContentCodings(t *testing.T) {
	var longBody strings.Builder
	longBody.WriteString(pageBody)
	for index := range 60_000 {
		fmt.Fprint(&longBody, index, " ")
	}
	for _, coding := range []string{"gzip", "deflate", "br", "zstd"} {
		t.Run(coding, func(t *testing.T) {
			field, compressed := "Content-Encoding: "+coding, compressBody(t, coding, longBody.String())
			chunked := fmt.Sprintf("3;x=y\r\n%s\r\n%X\r\n%s\r\n0\r\n\r\n", compressed[:3], len(compressed)-3, compressed[3:])
			prefix := compressed[:len(compressed)*3/4]
			require.Equal(t, pageResult, convertText(formatEncodedPage("", field, compressed)))
			require.Equal(t, pageResult, convertText(formatEncodedPage("", field, compressBody(t, coding, pageBody))))
			require.Equal(t, pageResult, convertText(formatEncodedPage("", field+"\r\nTransfer-Encoding: chunked", chunked)))
			require.Equal(t, pageResult, convertText(formatEncodedPage("", field+"\r\nTransfer-Encoding: chunked", compressed)))
			require.Equal(t, pageResult, convertText(formatEncodedPage("", field, pageBody)), "the header is stale")
			require.Equal(t, crawl.ReasonInvalidBody, convertText(formatEncodedPage("", field, prefix)))
			require.Equal(t, pageResult, convertText(formatEncodedPage("WARC-Truncated: length\r\n", field, prefix)))

			bomb := compressBody(t, coding, strings.Repeat(" ", crawl.MaxRecordBytes+1))
			require.Equal(t, crawl.ReasonRecordTooLarge, convertText(formatEncodedPage("", field, bomb)))
		})
	}
	for _, testCase := range [][3]string{
		{"Content-Encoding: deflate", compressBody(t, "raw", pageBody), pageResult},
		{"Content-Encoding: gzip", compressBody(t, "gzip", pageBody) + "junk", pageResult},
		{"Content-Encoding: gzip", compressBody(t, "gzip", strings.Repeat(" ", 2*largeBodyBytes)+pageBody), pageResult},
		{"Content-Encoding: zstd, gzip", compressBody(t, "gzip", compressBody(t, "zstd", pageBody)), pageResult},
		{"Content-Encoding: utf-8", pageBody, pageResult},
		{"Content-Encoding: compress", "\x1F\x9D\x01", crawl.ReasonInvalidBody},
		{"Transfer-Encoding: chunked", "ff\r\n" + pageBody, SkipIncomplete},
		{"Transfer-Encoding: chunked", "2\r\n" + pageBody, crawl.ReasonInvalidBody},
	} {
		require.Equal(t, testCase[2], convertText(formatEncodedPage("", testCase[0], testCase[1])), testCase[0])
	}
}

func TestOversizedRecords(t *testing.T) {
	body := strings.Repeat("a", maxBlockBytes)
	text := formatRecord(pageFields, "HTTP/1.1 200 OK\r\nContent-Type: video/mp4\r\n\r\n"+body) +
		formatRecord(pageFields, htmlHeader+"\r\n"+body) +
		formatRecord(pageFields, htmlHeader+"\r\n"+body[:crawl.MaxRecordBytes+1]) +
		formatRecord(warcinfoField+pageFields+"X: "+body[:maxHeaderBytes]+"\r\n", "") +
		formatRecord(warcinfoField+pageFields, htmlHeader+"\r\n"+pageBody)
	require.Equal(t, "non_html; record_too_large; record_too_large; invalid_warc; "+pageResult, convertText(text))
}

func TestDamagedFraming(t *testing.T) {
	const block = htmlHeader + "\r\n" + pageBody
	intact := formatRecord(warcinfoField+pageFields, block)
	withLength := func(length any) string {
		return strings.Replace(intact, fmt.Sprint("Length: ", len(block)), fmt.Sprint("Length: ", length), 1)
	}
	for name, testCase := range map[string][2]string{
		"short length":      {withLength(len(block) - 2), "invalid_warc"},
		"long length":       {withLength(len(block) + 50), "invalid_warc"},
		"negative length":   {withLength(-1), "invalid_warc"},
		"cut block":         {intact[:len(intact)-10], "invalid_warc"},
		"cut header":        {"WARC/1.0\r\nWARC-Type: response\r\n", "invalid_warc"},
		"cut header line":   {"WARC/1.0\r\nWARC-Type: response\r\nWARC-Da", "invalid_warc"},
		"cut header value":  {"WARC/1.0\r\nWARC-Target-URI: https://example.org/cu", "invalid_warc"},
		"version in URL":    {strings.Replace(intact, "/a/b", "/WARC/1.0", 1), pageResult},
		"text lines":        {"junk\nmore junk", "invalid_warc"},
		"text before line":  {"junk", "invalid_warc"},
		"many zeros":        {strings.Repeat("\x00", 16<<10-3), "invalid_warc"},
		"short terminator":  {strings.TrimSuffix(intact, "\r\n"), pageResult},
		"long terminator":   {intact + "\r\n\n", pageResult},
		"length with CRLFs": {withLength(len(block) + 4), pageResult},
	} {
		text := intact + testCase[0] + intact + intact
		expected := []string{pageResult, testCase[1], pageResult, pageResult}
		for _, stream := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			descriptions, _ := convertStream(stream)
			require.Equal(t, expected, descriptions, name)
		}
		if testCase[1] != pageResult {
			descriptions, _ := convertStream(strings.NewReader(strings.ReplaceAll(text, "6f1c2a9e-3b7d-4e58", "6f1c2a9e-3b7d-1e58")))
			require.Equal(t, []string{pageResult, testCase[1], "cannot resume"}, descriptions, "%s, without a random ID", name)
		}
		reader := NewReader(strings.NewReader(text))
		for range 3 {
			_, _ = reader.ReadRecord()
		}
		recordNumber, offset := reader.GetPosition()
		require.Equal(t, [2]int64{3, int64(len(intact) + len(testCase[0]))}, [2]int64{recordNumber, offset}, name)
	}
	require.Equal(t, pageResult+"; cut", convertText(intact+intact[:len(intact)-5]))
	require.Equal(t, pageResult, convertText(formatRecord(pageFields, block+"<!--\r\n\r\nWARC/1.0\r\n-->")))
}

// Without a digest, the records within a declared length may be the content of a truncated download.
func TestRecordsWithinDeclaredLengthAreReadOnlyAfterDigestMatch(t *testing.T) {
	const block = htmlHeader + "\r\n" + pageBody
	intact := formatRecord(warcinfoField+pageFields, block)
	for digestField, expected := range map[string][]string{
		"": {pageResult, "invalid_warc"},
		fmt.Sprintf("WARC-Block-Digest: sha256:%x\r\n", sha256.Sum256([]byte(block))): {pageResult, pageResult, pageResult, pageResult},
	} {
		damaged := strings.Replace(formatRecord(digestField+warcinfoField+pageFields, block), fmt.Sprint("Length: ", len(block)), "Length: 100000", 1)
		descriptions, _ := convertStream(strings.NewReader(intact + damaged + intact + intact))
		require.Equal(t, expected, descriptions)
	}
}

func formatWAT(recordType, response string) string {
	return formatRecord("WARC-Type: metadata\r\nWARC-Date: 2026-06-01T00:00:00Z\r\nContent-Type: application/json\r\n",
		`{"Envelope":{"WARC-Header-Metadata":{"WARC-Type":"`+recordType+`","WARC-Date":"2026-01-02T03:04:05Z",`+
			`"WARC-Target-URI":"https://example.com/a/b"},"Payload-Metadata":{"HTTP-Response-Metadata":{`+response+`}}}}`)
}

const watPageResponse = `"Response-Message":{"Status":"200"},"Headers":{"content-type":"text/html"},"HTML-Metadata":{` +
	`"Head":{"Base":"/d/"},"Links":[{"path":"A@/href","url":"q?a=1&amp;b=2&copy=3&notit;","text":" A &gt;\n B","rel":"ugc"},` +
	`{"path":"IMG@/src","url":"/i"},{"path":"AREA@/href","url":"/m","alt":"Map"}]}`

func TestWAT(t *testing.T) {
	const status200, oneLink = `"Response-Message":{"Status":"200"},`, `"Links":[{"path":"A@/href","url":"/x"}]`
	const selfRefresh = `"Head":{"Metas":[{"http-equiv":"refresh","content":"0; url=b"}]}`
	const fragmentRefresh = `"Head":{"Metas":[{"http-equiv":"refresh","content":"0; url=#top"}]}`
	for _, testCase := range [][3]string{
		{"response", watPageResponse, "live /d/q?a=1&b=2&copy=3&notit;|A > B|[ugc] /m|Map|[]"},
		{"request", "", SkipRequest},
		{"response", status200 + `"HTML-Metadata":{` + selfRefresh + `,` + oneLink + `}`, "live /x||[]"},
		{"response", status200 + `"HTML-Metadata":{` + selfRefresh + `}`, SkipSelfRedirect},
		{"response", status200 + `"HTML-Metadata":{` + fragmentRefresh + `}`, "live"},
		{"response", status200 + `"HTML-Metadata":{"Head":{"Metas":[{"name":"robots","content":"none"}]},` + oneLink + `}`, "live /x||[nofollow]"},
		{"response", status200 + `"Headers":{"x-robots-tag":["noindex","nofollow"]},"HTML-Metadata":{` + oneLink + `}`, "live /x||[nofollow]"},
		{"response", status200 + `"HTML-Metadata":{}`, "live"},
		{"response", status200 + `"Headers":{"Content-Type":"text/html"}`, SkipUnparsedWATPage},
		{"response", status200 + `"Headers":{"Content-Type":"image/png"}`, SkipNonHTML},
		{"response", `"Response-Message":{"Status":301},"Headers":{"Location":"/x"},"HTML-Metadata":{` + oneLink + `}`, "redirect /x"},
		{"response", `"Response-Message":{"Status":"404"}`, "deleted"},
		{"response", "", crawl.ReasonInvalidHTTP},
		{"response", status200, crawl.ReasonInvalidJSON},
		{"response", status200 + `"HTML-Metadata":{"Links":7}`, crawl.ReasonInvalidJSON},
	} {
		require.Equal(t, testCase[2], convertText(formatWAT(testCase[0], testCase[1])), testCase[1])
	}
	_, changes := convertStream(strings.NewReader(formatWAT("response", watPageResponse)))
	require.Equal(t, time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC), changes[0].FetchedAt)
	require.Equal(t, SkipMetadata, convertText(formatRecord("WARC-Type: metadata\r\nContent-Type: application/json\r\n", `{"other":1}`)))
}

// The result must not depend on how the stream is cut into reads.
func FuzzReadRecord(f *testing.F) {
	f.Add(formatRecord(pageFields, htmlHeader+"\r\n"+pageBody) + "junk" + formatRecord("WARC-Type: request\r\n", "x"))
	f.Fuzz(func(t *testing.T, text string) {
		descriptions, _ := convertStream(iotest.OneByteReader(strings.NewReader(text)))
		require.Equal(t, convertText(text), strings.Join(descriptions, "; "))
		require.NotContains(t, descriptions, crawl.ReasonUnknown)
	})
}

// Any block in an intact frame yields exactly one outcome.
func FuzzConvertRecord(f *testing.F) {
	f.Add(htmlHeader + "Transfer-Encoding: chunked\r\n\r\n10\r\n" + pageBody + "\r\n0\r\n\r\n")
	f.Add(htmlHeader + "Content-Encoding: br\r\n\r\n" + compressBody(f, "br", pageBody))
	f.Add(watPageResponse)
	f.Fuzz(func(t *testing.T, block string) {
		descriptions, _ := convertStream(strings.NewReader(formatRecord(pageFields, block) + formatWAT("response", block)))
		require.Len(t, descriptions, 2)
		require.NotContains(t, descriptions, crawl.ReasonUnknown)
		require.NotContains(t, descriptions, "")
	})
}

// In text, unlike in an attribute, HTML decodes a reference without a semicolon.
func TestWATReferencesAreDecodedOnce(t *testing.T) {
	page := formatWAT("response", `"Response-Message":{"Status":"200"},"HTML-Metadata":{"Links":[{"path":"A@/href","url":"/q?a&amp;b","text":"&lt; ?id=1&currency=EUR&section=2"}]}`)
	const undecoded, decoded = "live /q?a&amp;b|&lt; ?id=1&currency=EUR&section=2|[]", "live /q?a&b|< ?id=1¤cy=EUR§ion=2|[]"
	for software, expected := range map[string]string{
		"ia-web-commons.1.1.10-SNAPSHOT-20240513074037": undecoded, "ia-web-commons.1.0-SNAPSHOT-20150415075912": decoded, "another generator": decoded,
	} {
		reader := NewReader(strings.NewReader(formatRecord("WARC-Type: warcinfo\r\n", "Software-Info: "+software+"\r\n") + page))
		_, err := reader.ReadRecord()
		require.NoError(t, err)
		record, err := reader.ReadRecord()
		require.NoError(t, err)
		require.Equal(t, expected, convertText(string(record.AppendTo(nil))), software)
	}
}

func formatCompressedResponse(digestedBody, storedBody string) string {
	return formatRecord(fmt.Sprintf("WARC-Payload-Digest: sha256:%x\r\n", sha256.Sum256([]byte(digestedBody)))+pageFields, htmlHeader+"Content-Encoding: gzip\r\n\r\n"+storedBody)
}

// readFunc is an io.Reader.
type readFunc func([]byte) (int, error)

func (f readFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestRecordWithDigestOfDecodedBodyNeedsNoLaterInput(t *testing.T) {
	openPipe := readFunc(func([]byte) (int, error) {
		t.Error("the reader waited for input after the record")
		return 0, io.EOF
	})
	_, err := NewReader(io.MultiReader(strings.NewReader(formatCompressedResponse("decoded", "stored")), openPipe)).ReadRecord()
	require.NoError(t, err)
}

// A site can choose a compressed body that starts with its own decoded content.
func TestDigestOfDecodedBodyConfirmsNoEarlierEnd(t *testing.T) {
	descriptions, _ := convertStream(strings.NewReader(formatCompressedResponse("start", "start"+terminator+formatRecord(pageFields, htmlHeader+"\r\n"+pageBody))))
	require.Equal(t, []string{"invalid_warc", "cannot resume"}, descriptions)
}
