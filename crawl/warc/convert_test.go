package warc

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
)

func convertToChange(t *testing.T, text string) *crawl.Change {
	t.Helper()
	descriptions, changes := convertStream(strings.NewReader(text))
	require.NotNil(t, changes[0], descriptions)
	return changes[0]
}

func TestStatuses(t *testing.T) {
	for expected, statuses := range map[string][]int{
		pageResult:      {200, 203},
		"redirect /new": {301, 302, 303, 307, 308},
		"deleted":       {404, 410},
		"not modified":  {304},
		SkipOtherStatus: {201, 202, 204, 205, 206, 226, 300, 305, 400, 451},
	} {
		for _, status := range statuses {
			block := fmt.Sprintf("HTTP/1.1 %d\r\nContent-Type: text/html\r\nLocation: /new\r\n\r\n%s", status, pageBody)
			require.Equal(t, expected, convertText(formatRecord(pageFields, block)), status)
		}
	}
}

func TestDeletionReasons(t *testing.T) {
	for status, expected := range map[int]string{200: "non_html", 203: "non_html", 404: "gone", 410: "gone"} {
		block := fmt.Sprintf("HTTP/1.1 %d\r\nContent-Type: application/pdf\r\n\r\n%%PDF", status)
		require.Equal(t, expected, convertToChange(t, formatRecord(pageFields, block)).GetDeletionReasonName(), status)
	}
}

func TestContentTypes(t *testing.T) {
	for expected, contentTypes := range map[string][]string{
		"live /x|К|[]": {
			"text/html\r\nContent-Type: text/html; charset=windows-1251", "text/html; charset=windows-1251\r\nContent-Type: text/html",
			"text/html; charset=windows-1251, */*", "text/html, charset=windows-1251",
		},
		"live /x|Ê|[]": {"text/plain; charset=windows-1251\r\nContent-Type: text/html", "unknown/unknown", "html"},
		"deleted":      {"application/pdf", "text/html, text/plain", "application/json", "application/rss+xml", "application/zip"},
		SkipNonHTML: {
			"image/svg+xml", "video/mp4", "audio/ogg", "font/woff2", "application/x-font-ttf", "application/font-woff",
			"text/css", "text/javascript; charset=utf-8", "application/x-javascript", "application/vnd.apple.mpegURL",
		},
	} {
		for _, contentType := range contentTypes {
			block := "HTTP/1.1 200 OK\r\nContent-Type: " + contentType + "\r\n\r\n<a href=/x>\xCA</a>"
			require.Equal(t, expected, convertText(formatRecord(pageFields, block)), contentType)
		}
	}
}

func TestIncompleteFetches(t *testing.T) {
	const chunked, gzipped = "Transfer-Encoding: chunked\r\n\r\n", "Content-Encoding: gzip\r\n\r\n"
	compressed := compressBody(t, "gzip", pageBody)
	for _, testCase := range []struct{ warcFields, block, expected string }{
		{"WARC-Truncated: time\r\n", htmlHeader + "\r\n" + pageBody, SkipIncomplete},
		{"WARC-Truncated: disconnect\r\n", "HTTP/1.1 404 Not Found\r\n\r\n", SkipIncomplete},
		{"WARC-Truncated: length\r\n", htmlHeader + "\r\n", SkipIncomplete},
		{"", htmlHeader, SkipIncomplete},
		{"", "HTTP/1.1 301 Moved\r\nLocation: /ne", SkipIncomplete},
		{"", htmlHeader + "Content-Length: 17\r\n\r\n" + pageBody, SkipIncomplete},
		{"", htmlHeader + "Content-Length: 99\r\n" + gzipped, SkipIncomplete},
		{"", htmlHeader + "Content-Length: 99\r\n" + gzipped + compressed[:20], SkipIncomplete},
		{"", "HTTP/1.1 200 OK\r\nContent-Type: application/pdf\r\nContent-Length: 99\r\n\r\n%PDF", SkipIncomplete},
		{"", htmlHeader + chunked, SkipIncomplete},
		{"", htmlHeader + chunked + "10\r\n" + pageBody + "\r\n", SkipIncomplete},
		{"", htmlHeader + gzipped, SkipIncomplete},
		{"", htmlHeader + "Content-Length: 99\r\nContent-Encoding: UTF-8\r\n\r\n" + pageBody, SkipIncomplete},
		{"", htmlHeader + "Content-Length: 16\r\nContent-Range: bytes 83-98/99\r\n\r\n" + pageBody, SkipIncomplete},
		{"", htmlHeader + "Content-Range: bytes 0-15/99\r\n\r\n" + pageBody, SkipIncomplete},

		{"", htmlHeader + "Content-Range: bytes 0-15/16\r\n\r\n" + pageBody, pageResult},
		{"", htmlHeader + "Content-Length: 99\r\n" + chunked + "10\r\n" + pageBody + "\r\n0\r\n", pageResult},
		{"", htmlHeader + "Content-Length: 99\r\n" + gzipped + pageBody, pageResult},
		{"", htmlHeader + "Content-Length: 99\r\nX-Crawler-" + gzipped + pageBody, pageResult},
		{"", htmlHeader + "Content-Length: 24\r\n\r\n" + pageBody + "</html>", pageResult},
		{"", "HTTP/1.1 301 Moved\r\nContent-Length: 244\r\nLocation: /new\r\n\r\n", "redirect /new"},
		{"", htmlHeader + gzipped + compressed[:len(compressed)-8], pageResult},
		{"", htmlHeader + gzipped + compressed[:len(compressed)-3], pageResult},
		{"", htmlHeader + gzipped + compressed[:len(compressed)-8] + "CRC!", crawl.ReasonInvalidBody},
		{"WARC-Truncated: length\r\n", htmlHeader + gzipped + compressed[:len(compressed)-8] + "CRC!size", crawl.ReasonInvalidBody},
	} {
		require.Equal(t, testCase.expected, convertText(formatRecord(pageFields+testCase.warcFields, testCase.block)), "%q", testCase)
	}
}

func TestPageCutAtSizeLimitIsTruncatedAndInNoCluster(t *testing.T) {
	for _, framing := range []string{"Content-Length: 99\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\nff\r\n"} {
		change := convertToChange(t, formatRecord(pageFields+"WARC-Truncated: length\r\n", htmlHeader+framing+pageBody))
		require.True(t, change.Truncated)
		require.Empty(t, change.ContentHash)
		require.Len(t, change.Links, 1)
	}
}

func TestRefreshAndSelfRedirects(t *testing.T) {
	const meta = `<meta http-equiv=refresh content="0; url=/meta">`
	const selfMeta = `<meta http-equiv=refresh content="0; url=/a/%62">`
	const fragmentMeta = `<meta http-equiv=refresh content="0; url=b#top">`
	for block, expected := range map[string]string{
		htmlHeader + "\r\n" + meta + pageBody:                          "redirect /meta",
		htmlHeader + "Refresh: 0; url=/header\r\n\r\n" + meta:          "redirect /header",
		htmlHeader + "Refresh: 3; url=/header\r\n\r\n" + pageBody:      pageResult,
		htmlHeader + "Refresh: 0; url=b\r\n\r\n" + pageBody:            pageResult,
		htmlHeader + "\r\n" + selfMeta + pageBody:                      pageResult,
		htmlHeader + "\r\n" + selfMeta + strings.Repeat("text ", 40):   "live",
		htmlHeader + "\r\n" + selfMeta + "Moved <a href=b>here</a>":    SkipSelfRedirect,
		htmlHeader + "\r\n" + fragmentMeta + "<img src=photo.png>":     "live",
		"HTTP/1.1 301\r\nLocation: https://EXAMPLE.com./a/%62\r\n\r\n": SkipSelfRedirect,
	} {
		require.Equal(t, expected, convertText(formatRecord(pageFields, block)), block)
	}
}

func TestResourceRecords(t *testing.T) {
	for fields, expected := range map[string]string{
		"Content-Type: text/html":                               pageResult,
		"Content-Type: text/html\r\nWARC-Target-URI: urn:dom:a": SkipResource,
		"Content-Type: text/plain":                              SkipResource,
	} {
		require.Equal(t, expected, convertText(formatRecord("WARC-Type: resource\r\n"+fields+"\r\n"+pageFields, pageBody)), fields)
	}
}

func TestDatePrecisions(t *testing.T) {
	for date, expected := range map[string]string{
		"2026": "2026-01-01T00:00:00Z", "2026-03": "2026-03-01T00:00:00Z", "2026-03-04": "2026-03-04T00:00:00Z",
		"2026-03-04T05:06+01:00": "2026-03-04T04:06:00Z", "2026-03-04T05:06:07.123456789Z": "2026-03-04T05:06:07.123456789Z",
	} {
		change := convertToChange(t, formatRecord("WARC-Date: "+date+"\r\n"+pageFields, htmlHeader+"\r\n"))
		require.Equal(t, expected, change.FetchedAt.Format(time.RFC3339Nano))
	}
}

func TestWATFollowsTheRulesOfWARC(t *testing.T) {
	const links, gzipped = `"Links":[{"path":"A@/href","url":"/к?к"}]`, `,"Content-Encoding":"gzip"`
	formatPage := func(httpFields, metadata string) string {
		return formatWAT("response", `"Response-Message":{"Status":"200"},"Entity-Length":"50","Entity-Digest":"sha1:BODY",`+
			`"Headers":{"Content-Type":"text/html"`+httpFields+`},"HTML-Metadata":{`+metadata+`}`)
	}
	for _, testCase := range []struct{ httpFields, metadata, expected string }{
		{`,"Content-Type":"text/html;charset=windows-1251"`, links, "live /%D0%BA?%EA||[]"},
		{"", `"Head":{"Metas":[{"charset":"koi8-r"}]},` + links, "live /%D0%BA?%CB||[]"},
		{"", `"Head":{"Metas":[{"http-equiv":"content-type","content":"text/html; charset=koi8-r"}]},` + links, "live /%D0%BA?%CB||[]"},
		{"", `"Head":{"Metas":[{"http-equiv":"refresh","content":"0;url=/new"}]},` + links, "redirect /new"},
		{`,"Refresh":"0;url=/new"`, links, "redirect /new"},
		{`,"Content-Length":"51"`, links, SkipIncomplete},
		{`,"Transfer-Encoding":"chunked"`, "", "live"},
		{gzipped + `,"Refresh":"0;url=/new"`, "", "redirect /new"},
		{gzipped, "", SkipUnparsedWATPage},
		{gzipped, `"Head":{"Title":"decoded by the crawler"}`, "live"},
	} {
		require.Equal(t, testCase.expected, convertText(formatPage(testCase.httpFields, testCase.metadata)), testCase)
	}
	page := formatPage("", "")
	require.Equal(t, "sha1:BODY", convertToChange(t, page).ContentHash)
	require.Empty(t, convertToChange(t, strings.Replace(page, `"50"`, `"00"`, 1)).ContentHash)
}

func TestEveryMemberOfGzipBodyIsRead(t *testing.T) {
	const field, bothLinks = "Content-Encoding: gzip", pageResult + " /y|Y|[]"
	first, second := compressBody(t, "gzip", pageBody), compressBody(t, "gzip", "<a href=/y>Y</a>")
	for name, testCase := range map[string]struct{ httpFields, body, expected string }{
		"two members":          {field, first + second, bothLinks},
		"empty first member":   {field, compressBody(t, "gzip", "") + first, pageResult},
		"text after the last":  {field, first + second + "junk", bothLinks},
		"last has no trailer":  {field, first + second[:len(second)-8], bothLinks},
		"cut in second header": {field, first + second[:1], crawl.ReasonInvalidBody},
		"wrong magic byte 0":   {field, first + "\x1E" + second[1:], crawl.ReasonInvalidBody},
		"wrong magic byte 1":   {field, first + "\x1F\x0B" + second[2:], crawl.ReasonInvalidBody},
		"cut in second member": {field, first + second[:15], crawl.ReasonInvalidBody},
		"cut between members":  {fmt.Sprintf("%s\r\nContent-Length: %d", field, len(first+second)), first, SkipIncomplete},
	} {
		require.Equal(t, testCase.expected, convertText(formatEncodedPage("", testCase.httpFields, testCase.body)), name)
	}
}

func TestXHTMLWithoutContentTypeIsSniffed(t *testing.T) {
	const start = "HTTP/1.1 200 OK\r\n\r\n<?xml version=\"1.0\"?>\n"
	for root, expected := range map[string]string{
		"<!DOCTYPE html PUBLIC>": pageResult, "<!-- c --><html xmlns=x>": pageResult, "<rss><html>": "deleted",
	} {
		require.Equal(t, expected, convertText(formatRecord(pageFields, start+root+pageBody)), root)
	}
}
