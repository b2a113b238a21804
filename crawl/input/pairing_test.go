package input

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/internal/pairing"
	"github.com/cutwater/cutwater/crawl/warc"
)

const postRecord = "WARC/1.1\r\nWARC-Type: request\r\nWARC-Date: 2027-01-01T00:00:00Z\r\n" +
	"WARC-Target-URI: https://example.com/0\r\nContent-Length: 7\r\n\r\nPOST /0\r\n\r\n"

func TestResponseWaitsForItsRequestWhileReaderBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		outcomes := make(chan string, 8)
		go func() {
			reader.CloseWithError(ReadRecords(t.Context(), reader, testOptions, func(record Record) error {
				outcomes <- getOutcome(record)
				return nil
			}))
		}()
		response, request := addFields("WARC-Record-ID: <urn:a>\r\n", formatWARCRecord(0)), addFields("WARC-Concurrent-To: <urn:a>\r\n", postRecord)
		for _, step := range []struct {
			record   string
			delay    time.Duration
			expected []string
		}{
			{response, time.Hour, nil},
			{request, 0, []string{"non_get", "request"}},
			{response, time.Hour, nil},
			{request, 0, []string{"non_get", "request"}},
			{response, time.Hour, nil},
			{liveFormatters["warc"](1), reorderDelay, []string{"request", "live"}},
			{request, 0, []string{"non_get", "request"}},
			{response, time.Hour, nil},
		} {
			_, err := io.WriteString(writer, step.record)
			require.NoError(t, err)
			time.Sleep(step.delay)
			synctest.Wait()
			require.Len(t, outcomes, len(step.expected))
			for _, expected := range step.expected {
				require.Equal(t, expected, <-outcomes)
			}
		}
		require.NoError(t, writer.Close())
		require.Equal(t, "request_missing", <-outcomes)
	})
}

func TestSkippedRequestStillAppliesToItsResponse(t *testing.T) {
	options := testOptions
	options.SkipCount = 1
	var outcomes []string
	require.NoError(t, ReadRecords(t.Context(), strings.NewReader(postRecord+formatWARCRecord(0)), options, func(record Record) error {
		outcomes = append(outcomes, getOutcome(record))
		return nil
	}))
	require.Equal(t, []string{"non_get"}, outcomes)
}

func TestResponseWhoseRequestIsEvidentlyMissingIsRejected(t *testing.T) {
	getRecord := strings.Replace(postRecord, "POST ", "GET  ", 1)
	pair, namesRequest := formatWARCRecord(0)+getRecord, addFields("WARC-Concurrent-To: <urn:absent>\r\n", formatWARCRecord(1))
	distance := strings.Repeat("WARC/1.1\r\nWARC-Type: metadata\r\nContent-Length: 0\r\n\r\n\r\n\r\n", pairing.WindowRecordCount)
	for name, testCase := range map[string]struct{ text, expected string }{
		"crawler stopped before the request": {pair + formatWARCRecord(1), "live request_missing"},
		"crawler stopped inside the request": {pair + formatWARCRecord(1) + postRecord[:30], "live request_missing truncated_input"},
		"named request is absent":            {namesRequest + pair, "request_missing live"},
		"request is far before":              {postRecord + distance + formatWARCRecord(0), "non_get"},
		"request is far after":               {pair + formatWARCRecord(0) + distance + postRecord, "request_ambiguous request_ambiguous"},
		"no request records":                 {namesRequest + distance + formatWARCRecord(0), "live live"},
	} {
		for layout, file := range map[string][]byte{"plain": []byte(testCase.text), "zstd": compressZstd(t, []byte(testCase.text))} {
			outcomes := slices.DeleteFunc(listResponseOutcomes(readAll(t, file)), func(outcome string) bool { return outcome == warc.SkipMetadata })
			require.Equal(t, strings.Fields(testCase.expected), outcomes, "%s, %s", name, layout)
		}
	}
}

// readWithPauses reads a stream that blocks for an hour after each part.
func readWithPauses(t *testing.T, parts ...string) (records []Record) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		go func() {
			for _, part := range parts {
				_, _ = io.WriteString(writer, part)
				time.Sleep(time.Hour)
			}
			_ = writer.Close()
		}()
		var err error
		records, err = readStream(reader)
		require.NoError(t, err)
	})
	slices.SortFunc(records, func(left, right Record) int { return int(left.Position.RecordNumber - right.Position.RecordNumber) })
	return records
}

var fullWindow = strings.Repeat("WARC/1.1\r\nWARC-Type: warcinfo\r\nContent-Length: 0\r\n\r\n\r\n\r\n", pairing.WindowRecordCount)

func TestFirstRequestOfStreamIsLate(t *testing.T) {
	response, getRecord := formatWARCRecord(0), strings.Replace(postRecord, "POST ", "GET  ", 1)
	for name, testCase := range map[string]struct {
		parts    []string
		expected string
	}{
		"POST after a pause":          {[]string{response, postRecord}, "non_get"},
		"GET after a pause":           {[]string{response, getRecord}, "live"},
		"POST outside the window":     {[]string{response, fullWindow, postRecord}, "non_get"},
		"POST in the middle":          {[]string{response, fullWindow, postRecord, fullWindow, fullWindow}, "non_get"},
		"GET outside the window":      {[]string{response, fullWindow, getRecord}, "live"},
		"no request":                  {[]string{response, fullWindow}, "live"},
		"POST after a failed GET":     {[]string{formatWARCRecord(1), strings.Replace(getRecord, ".com/0", ".com/1", 1), getRecord, response, postRecord}, "live request_ambiguous"},
		"far POST after a failed GET": {[]string{formatWARCRecord(1), strings.Replace(getRecord, ".com/0", ".com/1", 1), getRecord, response, fullWindow, postRecord}, "live request_ambiguous"},
		"cut request":                 {[]string{response, postRecord[:40]}, "request_missing truncated_input"},
	} {
		require.Equal(t, strings.Fields(testCase.expected), listResponseOutcomes(readWithPauses(t, testCase.parts...)), name)
	}
}

func TestResponseToRejectedRequestIsRejected(t *testing.T) {
	wrongDigest := addFields("WARC-Block-Digest: md5:"+strings.Repeat("0", 32)+"\r\n", postRecord)
	wrongChecksum := compressGzip(t, []byte(postRecord))
	wrongChecksum[len(wrongChecksum)-6] ^= 1
	response, nextFetch := []byte(formatWARCRecord(0)), []byte(liveFormatters["warc"](1))
	for name, file := range map[string][]byte{
		"zstd, request first":  slices.Concat(storeZstd(t, []byte(wrongDigest)), storeZstd(t, response), storeZstd(t, nextFetch)),
		"zstd, response first": slices.Concat(storeZstd(t, response), storeZstd(t, []byte(wrongDigest)), storeZstd(t, nextFetch)),
		"gzip, request first":  slices.Concat(wrongChecksum, compressGzip(t, response), compressGzip(t, nextFetch)),
		"gzip, response first": slices.Concat(compressGzip(t, response), wrongChecksum, compressGzip(t, nextFetch)),
		"gzip, second fetch":   slices.Concat(compressGzip(t, nextFetch), wrongChecksum, compressGzip(t, response)),
	} {
		require.ElementsMatch(t, []string{"invalid_compression", "request_missing", "live"}, listResponseOutcomes(readAll(t, file)), name)
	}
}

func TestInterruptedStreamCommitsNoResponseWithoutRequest(t *testing.T) {
	for _, text := range []string{formatWARCRecord(0), formatWARCRecord(0) + fullWindow} {
		records, err := readStream(io.MultiReader(strings.NewReader(text), iotest.ErrReader(io.ErrClosedPipe)))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.Equal(t, []string{"request_missing"}, listResponseOutcomes(records))
	}
}

func TestDeferredResponsesKeepTheirOutcomes(t *testing.T) {
	var text strings.Builder
	text.WriteString(strings.Replace(formatWARCRecord(0), "Type: response", "Type: revisit", 1))
	// These responses exceed the memory of the spool.
	for index := range 300 {
		text.WriteString(strings.Replace(formatWARCRecord(index), ".com/", ".com/"+strings.Repeat("x", 4000), 1))
	}
	text.WriteString(strings.Repeat(formatWARCRecord(0), pairing.WindowRecordCount))
	options := testOptions
	options.FindRequest = func(*warc.Exchange) (warc.RequestKinds, error) { return warc.RequestPage, nil }
	fromStream := readAll(t, []byte(text.String()))
	require.NoError(t, ReadRecords(t.Context(), strings.NewReader(text.String()), options, func(expected Record) error {
		if expected.Revisit != nil {
			require.Equal(t, expected.Revisit.AppendTo(nil), fromStream[0].Revisit.AppendTo(nil))
			expected.Revisit = fromStream[0].Revisit
		}
		require.Equal(t, expected, fromStream[0])
		fromStream = fromStream[1:]
		return nil
	}))
	require.Empty(t, fromStream)

	t.Setenv("TMPDIR", t.TempDir()+"/absent")
	records, err := readStream(strings.NewReader(text.String()))
	require.ErrorIs(t, err, ErrTemporaryFile)
	require.Empty(t, records)
}

func TestWaitForEndOfStreamIsReportedOnce(t *testing.T) {
	options, waitCount := testOptions, 0
	options.OnWait = func() { waitCount++ }
	text := formatWARCRecord(0) + formatWARCRecord(1) + fullWindow
	require.NoError(t, ReadRecords(t.Context(), strings.NewReader(text), options, func(Record) error { return nil }))
	require.Equal(t, 1, waitCount)
}

// formatExchangeRecord returns a request for /0 with method, or a response if method is empty.
func formatExchangeRecord(method, date, fields string) string {
	recordType, block := "request", method+" /0 HTTP/1.1\r\n\r\n"
	if method == "" {
		recordType, block = "response", "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<html>"
	}
	return fmt.Sprintf("WARC/1.1\r\n%sWARC-Type: %s\r\nWARC-Date: 2026-01-%sZ\r\nWARC-Target-URI: https://example.com/0\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n",
		fields, recordType, date, len(block), block)
}

func listResponseOutcomes(records []Record) (outcomes []string) {
	for _, record := range records {
		if outcome := getOutcome(record); outcome != "request" && outcome != "warcinfo" {
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes
}

// formatOutcomes joins the result of listResponseOutcomes, without the prefix of the rejections.
func formatOutcomes(records []Record) string {
	return strings.ReplaceAll(strings.Join(listResponseOutcomes(records), " "), "request_", "")
}

func TestUnansweredRequestIsNotPairedWithLaterFetch(t *testing.T) {
	// A word is a method, or "-" for a response, and the day of its date.
	for description, expected := range map[string]string{
		"GET1 -2 POST2 -3 GET3":            "ambiguous ambiguous",
		"POST1 -2 GET2 -3 POST3":           "ambiguous ambiguous",
		"-1 GET1 GET2 -2 POST2 -3 GET3":    "ambiguous ambiguous ambiguous",
		"GET1 -1 GET2 -3 POST3 -4":         "ambiguous ambiguous ambiguous",
		"POST1 -2":                         "ambiguous",
		"-1 GET1 GET2 -2 POST2 -2":         "live ambiguous ambiguous",
		"-1 GET1 POST2 -2 GET2 -2 GET3 -3": "live ambiguous ambiguous live",
		"-1 GET1 GET2 -2 GET3 -3 POST4 -4": "live live live non_get",
		"-1 GET1 GET2 -3 GET3 -4":          "live live live",
	} {
		var text strings.Builder
		for word := range strings.FieldsSeq(description) {
			text.WriteString(formatExchangeRecord(strings.Trim(word[:len(word)-1], "-"), "0"+word[len(word)-1:]+"T00:00:00", ""))
		}
		require.Equal(t, expected, formatOutcomes(readAll(t, []byte(text.String()))), description)
	}
}

// formatRotatedWgetFile returns the start of a file whose first response has lost its request.
// message is the end of the HTTP header, and the body.
func formatRotatedWgetFile(message string) string {
	software, block := "software: Wget/1.21.3 (linux-gnu)\r\n", "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n"+message
	return fmt.Sprintf("WARC/1.0\r\nWARC-Type: warcinfo\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n"+
		"WARC/1.0\r\nWARC-Type: response\r\nWARC-Concurrent-To: <urn:absent>\r\nWARC-Date: 2026-01-01T00:00:00Z\r\n"+
		"WARC-Target-URI: https://example.com/0\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", len(software), software, len(block), block)
}

func TestWgetFileWhoseRequestsWereRemovedIsRead(t *testing.T) {
	text := formatRotatedWgetFile("\r\n<p>") + formatExchangeRecord("", "02T00:00:00", "")
	require.Equal(t, []string{"live", "live"}, listResponseOutcomes(readAll(t, []byte(text))))
}

func TestTailAtStartOfRotatedWgetFileIsRejected(t *testing.T) {
	for _, body := range []string{
		"gin:0}</style></head><body>", "<head><title>", "<!-- a --><p><!-- b --><html>", "<p>tail",
		"\uFEFF<!DOCTYPE html>an example in a textarea", "<?xml version='1.0'?>\n<!-- a-b -->\n<html lang=en>",
	} {
		for name, next := range map[string]string{
			"no request": "", "same URL": formatExchangeRecord("GET", "01T00:00:00", ""), "other URL": formatFetches([]string{"GET/b"})[0],
		} {
			text := formatRotatedWgetFile("\r\n"+body) + next
			require.Equal(t, []string{"request_missing"}, listResponseOutcomes(readAll(t, []byte(text))), "%s: %q", name, body)
		}
	}
}

func TestResponseAtStartOfRotatedWgetFileThatResemblesWholePage(t *testing.T) {
	previousFile := formatExchangeRecord("GET", "01T00:00:00", "WARC-Record-ID: <urn:absent>\r\n")
	for _, message := range []string{"\r\n<html>", "Content-Length: 6\r\n\r\n<html>", "Transfer-Encoding: chunked\r\n\r\n6\r\n<html>\r\n0\r\n\r\n"} {
		for _, next := range append(formatFetches([]string{"GET/b", "POST/b"}), "") {
			text := formatRotatedWgetFile(message) + next
			require.Equal(t, []string{"request_missing"}, listResponseOutcomes(readAll(t, []byte(text))), message)
			require.Equal(t, []string{"live"}, listResponseOutcomes(readAll(t, []byte(previousFile+text))), message)
			require.Equal(t, []string{"live"}, listResponseOutcomes(readWithOverrides(t, []byte(text), Overrides{AssumesGET: true})), message)
		}
	}
}

func TestOrderOfEarlierPairsDecidesNoPairing(t *testing.T) {
	// A word is a method, or "-" for a response, and a path. "=" adds the record ID, and ">" names it.
	for description, expected := range map[string]string{
		"-/a= GET/a> GET/b -/b POST/b -/b GET/c -/c POST/c -/c": "live ambiguous ambiguous ambiguous ambiguous",
		"-/a GET/a -/a POST/a -/a GET/b -/b POST/b -/b":         "missing ambiguous ambiguous ambiguous ambiguous",
		"-/a GET/a GET/b -/b HEAD/c -/c GET/c -/c":              "live live ambiguous ambiguous",
		// These streams still write responses first, and have requests without a response.
		"-/a GET/a GET/b -/b POST/b GET/c -/c POST/c": "live ambiguous ambiguous",
		"-/a GET/a -/b GET/c -/c GET/b POST/c":        "live live ambiguous",
		"-/a= GET/a> GET/b -/b= GET/b POST/b>":        "live non_get",
	} {
		var text strings.Builder
		for word := range strings.FieldsSeq(description) {
			method, suffix, _ := strings.Cut(word, "/")
			path, fields := suffix[:1], ""
			if name := map[string]string{"=": "WARC-Record-ID", ">": "WARC-Concurrent-To"}[suffix[1:]]; name != "" {
				fields = name + ": <urn:" + path + ">\r\n"
			}
			text.WriteString(strings.Replace(formatExchangeRecord(strings.Trim(method, "-"), "01T00:00:00", fields), ".com/0", ".com/"+path, 1))
		}
		require.Equal(t, expected, formatOutcomes(readAll(t, []byte(text.String()))), description)
	}
}

func TestSlowResponseKeepsItsRequestWhenWindowFills(t *testing.T) {
	const date = "01T00:00:00"
	otherPair := strings.ReplaceAll(formatExchangeRecord("GET", date, "")+formatExchangeRecord("", date, ""), ".com/0", ".com/1")
	distance := strings.Repeat("WARC/1.1\r\nWARC-Type: warcinfo\r\nContent-Length: 0\r\n\r\n\r\n\r\n", pairing.WindowRecordCount)
	for method, expected := range map[string]string{"GET": "live", "POST": "request_ambiguous"} {
		text := formatExchangeRecord(method, date, "") + otherPair + formatExchangeRecord("", "01T00:01:10", "") + distance
		require.Equal(t, []string{"live", expected}, listResponseOutcomes(readAll(t, []byte(text))), method)
	}
}

// formatFetches returns a record for each word, which is a method, or "-" for a response, and a path.
func formatFetches(words []string) (records []string) {
	for _, word := range words {
		method, path, _ := strings.Cut(word, "/")
		records = append(records, strings.Replace(formatExchangeRecord(strings.Trim(method, "-"), "01T00:00:00", ""), ".com/0", ".com/"+path, 1))
	}
	return records
}

func TestLeadingResponseIsNotPairedWithLaterFetch(t *testing.T) {
	for description, expected := range map[string]string{
		"-/a POST/a -/a GET/a -/a":                     "missing ambiguous missing",
		"-/a POST/a -/a GET/a -/a GET/b -/b":           "missing ambiguous ambiguous live",
		"-/a GET/b POST/a -/b -/a GET/c GET/a -/c -/a": "ambiguous live ambiguous live ambiguous",
		"-/a POST/a -/a -/b":                           "missing ambiguous live",
		"GET/a -/a POST/a":                             "ambiguous",
		"POST/a GET/a -/a -/a":                         "ambiguous ambiguous",
		"-/a -/a GET/a POST/a":                         "ambiguous ambiguous",
		// Each of these can also follow a file that ends in a request.
		"-/a POST/a -/a GET/a":           "ambiguous ambiguous",
		"-/a POST/a -/a GET/a -/b GET/b": "ambiguous ambiguous live",
		"POST/a -/a GET/a -/a":           "ambiguous ambiguous",
		"GET/a -/a POST/a -/a GET/b -/b": "ambiguous ambiguous live",
	} {
		records := formatFetches(strings.Fields(description))
		require.Equal(t, expected, formatOutcomes(readAll(t, []byte(strings.Join(records, "")))), description)
		require.Equal(t, expected, formatOutcomes(readWithPauses(t, records...)), description)
	}
}

// Every crawl of four fetches is written in both orders, and cut at one end.
func TestNoCutOfCrawlCommitsAnswerToRecordedPOST(t *testing.T) {
	requests := []string{"GET/a", "POST/a", "GET/b", "POST/b"}
	for crawlIndex := range 256 {
		for requestIndex := range 2 {
			words := make([]string, 8)
			for fetch := range 4 {
				request := requests[crawlIndex>>(2*fetch)&3]
				words[2*fetch+requestIndex], words[2*fetch+1-requestIndex] = request, "-"+request[len(request)-2:]
			}
			for _, cut := range [][2]int{{0, 8}, {1, 8}, {0, 7}} {
				for offset, record := range readAll(t, []byte(strings.Join(formatFetches(words[cut[0]:cut[1]]), ""))) {
					index := cut[0] + offset
					if partner := index ^ 1; index%2 == requestIndex || partner < cut[0] || partner >= cut[1] {
						continue
					} else if isGET := strings.HasPrefix(words[partner], "GET"); isGET && record.Change == nil {
						require.Contains(t, []string{"request_missing", "request_ambiguous"}, getOutcome(record))
						require.True(t, cut != [2]int{0, 8} || slices.Contains(words, "POST"+words[index][1:]), "record %d of %v", offset, words)
					} else {
						require.Equal(t, isGET, record.Change != nil, "record %d of %v", offset, words[cut[0]:cut[1]])
					}
				}
			}
		}
	}
}
