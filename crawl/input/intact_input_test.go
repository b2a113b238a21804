package input

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
)

func TestPairingOfIntactFilesWithoutLinks(t *testing.T) {
	formatFetch := func(method, requestTime, responseTime string) string {
		return formatExchangeRecord(method, requestTime, "") + formatExchangeRecord("", responseTime, "")
	}
	const warcinfo = "WARC/1.1\r\nWARC-Type: warcinfo\r\nContent-Length: 0\r\n\r\n\r\n\r\n"
	const metadata, namesMetadata = "WARC/1.1\r\nWARC-Type: metadata\r\nWARC-Record-ID: <urn:m>\r\nContent-Length: 0\r\n\r\n\r\n\r\n", "WARC-Concurrent-To: <urn:m>\r\n"
	const time = "01T10:00:00"
	get, post, response := formatExchangeRecord("GET", time, ""), formatExchangeRecord("POST", time, ""), formatExchangeRecord("", time, "")
	head, laterResponse := formatExchangeRecord("HEAD", time, ""), formatExchangeRecord("", "31T00:00:00", "")
	withPath := func(record, path string) string { return strings.Replace(record, ".com/0", ".com/"+path, 1) }
	var spanningFetches string
	for hourIndex := range 12 {
		spanningFetches += formatFetch("GET", fmt.Sprintf("01T%02d:%d9:59", hourIndex/6, hourIndex%6), fmt.Sprintf("01T%02d:%d0:00", (hourIndex+1)/6, (hourIndex+1)%6))
	}
	for name, testCase := range map[string]struct{ file, expected string }{
		"a fetch spans an interval boundary":    {formatFetch("GET", "01T09:59:59", time) + formatFetch("GET", "01T10:15:00", "01T10:15:00"), "live live"},
		"each fetch spans an interval boundary": {spanningFetches, strings.Repeat("live ", 12)},
		"answered HEAD of an earlier crawl":     {formatFetch("HEAD", "01T08:00:00", "01T08:00:00") + warcinfo + response, "non_get live"},
		"answered HEAD of a concurrent crawl":   {formatFetch("HEAD", "01T09:59:00", "01T09:59:00") + warcinfo + response, "non_get live"},
		"unanswered HEAD of an earlier month":   {head + warcinfo + laterResponse, "request_ambiguous"},
		"slow POST before a rotation":           {post + warcinfo + formatExchangeRecord("", "01T11:00:00", ""), "request_ambiguous"},
		"response names later metadata":         {get + formatExchangeRecord("", time, namesMetadata) + metadata, "live metadata"},
		"response names earlier metadata":       {metadata + get + formatExchangeRecord("", time, namesMetadata), "metadata live"},
		"response to POST names metadata":       {post + formatExchangeRecord("", time, namesMetadata) + metadata, "non_get metadata"},
		"POST is not escaped":                   {withPath(post, "café") + withPath(response, "caf%C3%A9"), "non_get"},
		"POST has a reserved character":         {withPath(post, "a|b#top") + withPath(response, "a%7Cb"), "non_get"},
	} {
		require.Equal(t, strings.Fields(testCase.expected), listResponseOutcomes(readFromFileAndPipe(t, []byte(testCase.file))), name)
	}
}

func TestResponseAndRequestThatNameThirdRecordArePaired(t *testing.T) {
	const namesThird, date = "WARC-Concurrent-To: <urn:third>\r\n", "01T10:00:00"
	for _, recordType := range []string{"warcinfo", "metadata", "resource", "conversion", "absent"} {
		third := "WARC/1.1\r\nWARC-Type: " + recordType +
			"\r\nWARC-Record-ID: <urn:third>\r\nContent-Length: 0\r\n\r\n\r\n\r\n"
		if recordType == "absent" {
			third = ""
		}
		for method, expected := range map[string]string{"GET": "live", "POST": "non_get"} {
			request, response := formatExchangeRecord(method, date, namesThird), formatExchangeRecord("", date, namesThird)
			for _, file := range []string{third + request + response, response + request + third} {
				require.Contains(t, listResponseOutcomes(readFromFileAndPipe(t, []byte(file))), expected, file)
			}
		}
	}
}

func TestRecordWithWrongLengthIsReadIfDigestShowsItsEnd(t *testing.T) {
	for _, block := range []string{pageBlock, pageBlock + "\r\n", pageBlock + "\r\n\r\n"} {
		_, payload, _ := strings.Cut(block, "\r\n\r\n")
		for _, fields := range []string{formatBlockDigest(block), formatPayloadDigest(payload)} {
			expected := listChanges(readAll(t, formatRecords(func(index int) string { return formatResponse(index, fields, block, 0) }, 3)))
			for _, lengthError := range []int{-9, -4, -3, -2, -1, 1, 2, 3, 4, 5, 9, 64, 300} {
				var records []string
				for index := range 3 {
					records = append(records, formatResponse(index, fields, block, lengthError))
				}
				for layout, file := range encodeLayouts(t, records...) {
					read := readAll(t, file)
					require.Equal(t, []string{"live", "live", "live"}, listResponseOutcomes(read), "%s, length error %d, block %q, %s", layout, lengthError, block, fields)
					require.Equal(t, expected, listChanges(read))
				}
			}
		}
	}
}

func TestLengthAboveRecordLimitLosesNoRecordIfDigestShowsItsEnd(t *testing.T) {
	// The second file continues past the limit.
	for _, paddingBytes := range []int{0, crawl.MaxRecordBytes + 2<<20} {
		file := formatResponse(0, formatBlockDigest(pageBlock), pageBlock, 90_000_000) + formatDigestedRecord(1) + strings.Repeat("\x00", paddingBytes)
		require.Equal(t, []string{"live", "live"}, listResponseOutcomes(readAll(t, []byte(file))), paddingBytes)
	}
}

func TestCorruptMemberInsideRecordHidesNoRecordPastItsDeclaredLength(t *testing.T) {
	const memberBytes = 10_000
	large := formatResponse(1, warcinfoField, pageBlock+strings.Repeat("a", 3*memberBytes), 0)
	var file []byte
	for index, content := range slices.Collect(slices.Chunk([]byte(formatResponse(0, warcinfoField, pageBlock, 0)+large+formatResponse(2, warcinfoField, pageBlock, 0)), memberBytes)) {
		file = append(file, compressGzip(t, content)...)
		if index == 1 {
			file[len(file)-8]++ // The first byte of the member's CRC-32.
		}
	}
	require.Equal(t, []string{"live", "invalid_compression", "live"}, listResponseOutcomes(readAll(t, file)))
}
