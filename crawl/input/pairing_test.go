package input

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/warc"
	"github.com/cutwater/cutwater/test/knownbug"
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
		for _, step := range []struct {
			record   string
			delay    time.Duration
			expected []string
		}{
			{formatWARCRecord(0), firstRequestTimeout / 2, nil},
			{postRecord, 0, []string{"non_get", "request"}},
			{formatWARCRecord(0), requestTimeout / 2, nil},
			{postRecord, 0, []string{"non_get", "request"}},
			{formatWARCRecord(0), requestTimeout, []string{"request_missing"}},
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

func TestResponseWhoseRequestIsEvidentlyMissingIsSkipped(t *testing.T) {
	getRecord := strings.Replace(postRecord, "POST ", "GET  ", 1)
	pair, namesRequest := formatWARCRecord(0)+getRecord, addFields("WARC-Concurrent-To: <urn:absent>\r\n", formatWARCRecord(1))
	distance := strings.Repeat("WARC/1.1\r\nWARC-Type: metadata\r\nContent-Length: 0\r\n\r\n\r\n\r\n", warc.PairingWindowRecords)
	for name, testCase := range map[string]struct {
		text     string
		expected []string
	}{
		"crawler stopped before the request": {pair + formatWARCRecord(1), []string{"/0"}},
		"crawler stopped inside the request": {pair + formatWARCRecord(1) + postRecord[:30], []string{"/0"}},
		"named request is absent":            {namesRequest + pair, []string{"/0"}},
		"request is far before":              {postRecord + distance + formatWARCRecord(0), nil},
		"request is far after":               {pair + formatWARCRecord(0) + distance + postRecord, []string{"/0"}},
		"no request records":                 {namesRequest + distance + formatWARCRecord(0), []string{"/1", "/0"}},
	} {
		records := readAll(t, []byte(testCase.text))
		require.Equal(t, testCase.expected, listPaths(records), name)
		require.Equal(t, name != "no request records", countOutcomes(records)[warc.SkipMissingRequest] == 1, name)
	}
}

func TestFirstRequestOfStreamIsLate(t *testing.T) {
	var records []Record
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		go func() {
			_, err := io.WriteString(writer, formatWARCRecord(0))
			if time.Sleep(3 * firstRequestTimeout); err == nil {
				_, err = io.WriteString(writer, postRecord)
			}
			writer.CloseWithError(err)
		}()
		var err error
		records, err = readStream(reader)
		require.NoError(t, err)
	})
	require.ErrorIs(t, records[1].Err, errLateRequest)
	knownbug.ExpectFailure(t, "first-request-of-stream-is-late", func(t require.TestingT) {
		require.Empty(t, listPaths(records))
	})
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

func TestUnansweredRequestIsNotPairedWithLaterFetch(t *testing.T) {
	// A word is a method, or "-" for a response, and the day of its date.
	for description, expected := range map[string]string{
		"GET1 -2 POST2 -3 GET3":            "non_get live",
		"POST1 -2 GET2 -3 POST3":           "live non_get",
		"-1 GET1 GET2 -2 POST2 -3 GET3":    "live non_get live",
		"GET1 -1 GET2 -3 POST3 -4":         "live live non_get",
		"POST1 -2":                         "non_get",
		"-1 GET1 GET2 -2 POST2 -2":         "live non_get request_missing",
		"-1 GET1 POST2 -2 GET2 -2 GET3 -3": "live non_get live live",
		"-1 GET1 GET2 -2 GET3 -3 POST4 -4": "live live live non_get",
		"-1 GET1 GET2 -3 GET3 -4":          "live live request_missing",
	} {
		var text strings.Builder
		for word := range strings.FieldsSeq(description) {
			text.WriteString(formatExchangeRecord(strings.Trim(word[:len(word)-1], "-"), "0"+word[len(word)-1:]+"T00:00:00", ""))
		}
		require.Equal(t, strings.Fields(expected), listResponseOutcomes(readAll(t, []byte(text.String()))), description)
	}
}

func TestUnansweredRequestDoesNotHideRequestInAnotherFile(t *testing.T) {
	const date = "01T00:00:00"
	text := formatExchangeRecord("", date, "WARC-Record-ID: <urn:a>\r\n") + formatExchangeRecord("GET", date, "WARC-Concurrent-To: <urn:a>\r\n") +
		formatExchangeRecord("GET", date, "WARC-Concurrent-To: <urn:absent>\r\n") + formatExchangeRecord("", date, "WARC-Record-ID: <urn:b>\r\n")
	options := testOptions
	options.FindRequest = func(*warc.Exchange) (warc.RequestKind, error) { return warc.RequestNonGET, nil }
	var records []Record
	require.NoError(t, ReadRecords(t.Context(), strings.NewReader(text), options, func(record Record) error {
		records = append(records, record)
		return nil
	}))
	require.Equal(t, []string{"live", "non_get"}, listResponseOutcomes(records))
}

func TestPageAtStartOfRotatedWgetFileIsRead(t *testing.T) {
	response := formatExchangeRecord("", "01T00:00:00", "WARC-Concurrent-To: <urn:absent>\r\n")
	for name, testCase := range map[string]struct{ software, response, nextMethod, expected string }{
		"GET crawl":        {"Wget/1.21.3 (linux-gnu)", response, "GET", "live"},
		"POST crawl":       {"Wget/1.21.3 (linux-gnu)", response, "POST", "request_missing"},
		"answer to a HEAD": {"Wget/1.21.3 (linux-gnu)", strings.Replace(response, "\r\n\r\n<html>", "      \r\n\r\n", 1), "GET", "request_missing"},
		"scriptable fork":  {"Wget/1.21.3-at.20231213.03 (linux-gnu)", response, "GET", "request_missing"},
	} {
		block := "software: " + testCase.software + "\r\n"
		text := fmt.Sprintf("WARC/1.0\r\nWARC-Type: warcinfo\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", len(block), block) +
			testCase.response + formatExchangeRecord(testCase.nextMethod, "02T00:00:00", "")
		require.Equal(t, []string{testCase.expected}, listResponseOutcomes(readAll(t, []byte(text))), name)
	}
}

func TestOrderOfPairsFollowsTheStream(t *testing.T) {
	// A word is a method, or "-" for a response, and a path. "=" adds the record ID, and ">" names it.
	for description, expected := range map[string]string{
		"-/a= GET/a> GET/b -/b POST/b -/b GET/c -/c POST/c -/c": "live live non_get live non_get",
		"-/a GET/a -/a POST/a -/a GET/b -/b POST/b -/b":         "live non_get non_get live non_get",
		"-/a GET/a GET/b -/b HEAD/c -/c GET/c -/c":              "live live non_get live",
		// These streams still write responses first, and have requests without a response.
		"-/a GET/a GET/b -/b POST/b GET/c -/c POST/c": "live non_get non_get",
		"-/a GET/a -/b GET/c -/c GET/b POST/c":        "live live non_get",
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
		require.Equal(t, strings.Fields(expected), listResponseOutcomes(readAll(t, []byte(text.String()))), description)
	}
}

func TestSlowResponseKeepsItsRequestWhenWindowFills(t *testing.T) {
	const date = "01T00:00:00"
	otherPair := strings.ReplaceAll(formatExchangeRecord("GET", date, "")+formatExchangeRecord("", date, ""), ".com/0", ".com/1")
	distance := strings.Repeat("WARC/1.1\r\nWARC-Type: warcinfo\r\nContent-Length: 0\r\n\r\n\r\n\r\n", warc.PairingWindowRecords)
	for method, expected := range map[string]string{"GET": "live", "POST": "non_get"} {
		text := formatExchangeRecord(method, date, "") + otherPair + formatExchangeRecord("", "01T00:01:10", "") + distance
		require.Equal(t, []string{"live", expected}, listResponseOutcomes(readAll(t, []byte(text))), method)
	}
}

func TestLeadingResponseIsNotPairedWithLaterFetch(t *testing.T) {
	// The request of the first response is in the previous file.
	var text strings.Builder
	for _, method := range []string{"", "POST", "", "GET", ""} {
		text.WriteString(formatExchangeRecord(method, "01T00:00:00", ""))
	}
	outcomes := listResponseOutcomes(readAll(t, []byte(text.String())))
	require.Len(t, outcomes, 3)
	knownbug.ExpectFailure(t, "leading-response-shifts-pairs", func(t require.TestingT) {
		require.Equal(t, []string{"non_get", "live"}, outcomes[1:])
	})
}
