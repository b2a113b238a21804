package input

import (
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
