package input

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	pageHeader  = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n"
	pagePayload = "<html><body><p>A page whose length exceeds every length error.<a href=/target></a></html>\n"
	pageBlock   = pageHeader + "\r\n" + pagePayload
)

func formatResponse(index int, fields, block string, lengthError int) string {
	return fmt.Sprintf("WARC/1.1\r\n%sWARC-Type: response\r\nWARC-Date: 2027-01-01T00:00:00Z\r\nWARC-Target-URI: https://example.com/%d\r\n"+
		"Content-Length: %d\r\n\r\n%s\r\n\r\n", fields, index, len(block)+lengthError, block)
}

func formatBlockDigest(block string) string {
	return fmt.Sprintf("WARC-Block-Digest: sha256:%x\r\n", sha256.Sum256([]byte(block)))
}

func formatDigestedRecord(index int) string {
	return formatResponse(index, formatBlockDigest(pageBlock), pageBlock, 0)
}

func readWithOverrides(t *testing.T, data []byte, overrides Overrides) (records []Record) {
	t.Helper()
	options := testOptions
	options.Overrides = overrides
	require.NoError(t, ReadRecords(t.Context(), newPipeReader(data), options, func(record Record) error {
		records = append(records, record)
		return nil
	}))
	return records
}

// encodeLayouts returns records in each compression, as one member and as a member for each record.
func encodeLayouts(t *testing.T, records ...string) map[string][]byte {
	t.Helper()
	fileByLayout := map[string][]byte{"plain": []byte(strings.Join(records, ""))}
	for name, compress := range map[string]func(testing.TB, []byte) []byte{"gzip": compressGzip, "zstd": compressZstd, "unchecked zstd": storeZstd} {
		fileByLayout[name] = compress(t, fileByLayout["plain"])
		for _, record := range records {
			fileByLayout[name+" members"] = append(fileByLayout[name+" members"], compress(t, []byte(record))...)
		}
	}
	return fileByLayout
}

func TestZerosAfterIntactRecordsArePadding(t *testing.T) {
	for _, zeroCount := range []int{1, 7, 128} {
		zeros := strings.Repeat("\x00", zeroCount)
		for layout, file := range encodeLayouts(t, formatDigestedRecord(0)+zeros, formatWARCRecord(1)+zeros, formatWARCRecord(2)+strings.Repeat(zeros, 200)) {
			require.Equal(t, map[string]int{"live": 3}, countOutcomes(readFromFileAndPipe(t, file)), "%s, %d zeros", layout, zeroCount)
		}
	}
	for name, compress := range memberCompressors {
		file := slices.Concat(compress(t, []byte(formatWARCRecord(0))), []byte{0}, compress(t, []byte(formatWARCRecord(1))))
		require.Equal(t, map[string]int{"live": 2}, countOutcomes(readFromFileAndPipe(t, file)), name)
		file = slices.Concat(compress(t, slices.Concat([]byte(formatWARCRecord(0)), make([]byte, 5000))), compress(t, []byte(formatWARCRecord(1))))
		require.Equal(t, map[string]int{"live": 2}, countOutcomes(readFromFileAndPipe(t, file)), name)
	}
}

func TestZerosThatOverwriteHeaderForgeNoPage(t *testing.T) {
	for _, compress := range []func(testing.TB, []byte) []byte{compressors["plain"], storeGzip} {
		forged := compress(t, formatForgedRecord())
		download := compress(t, formatDownload(warcinfoField, forged))
		clear(download[:bytes.Index(download, forged)])
		file := slices.Concat(compress(t, []byte(formatIdentifiedRecord(0))), download, compress(t, []byte(formatIdentifiedRecord(1))))
		records := readFromFileAndPipe(t, file)
		require.Equal(t, []string{"/0", "/1"}, listPaths(records))
		require.ErrorContains(t, records[1].Err, "--ignore-digests")

		padded := slices.Concat(compress(t, []byte(formatWARCRecord(0))), make([]byte, 5000), compress(t, []byte(formatWARCRecord(1))))
		require.Equal(t, map[string]int{"live": 2}, countOutcomes(readWithOverrides(t, padded, Overrides{IgnoresDigests: true})))
	}
}

func TestZerosAfterTooShortLengthForgeNoPage(t *testing.T) {
	tail := "\r\n\r\n\x00" + strings.TrimSuffix(string(formatForgedRecord()), "\r\n\r\n")
	for _, digest := range []string{formatBlockDigest(pageBlock + tail), formatPayloadDigest(pagePayload + tail)} {
		for layout, file := range encodeLayouts(t, formatResponse(0, digest, pageBlock+tail, -len(tail))+"\x00", formatWARCRecord(1)) {
			require.NotContains(t, listPaths(readFromFileAndPipe(t, file)), fmt.Sprint("/", forgedIndex), layout)
		}
	}
}

func TestSmallLengthErrorCostsAtMostItsRecord(t *testing.T) {
	blockWithLength := fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", pageHeader, len(pagePayload), pagePayload)
	for _, lengthError := range []int{-64, -3, -1, 1, 2, 4, 5, 20, 64} {
		for evidence, record := range map[string]string{
			"member":         formatResponse(1, "", pageBlock, lengthError),
			"block digest":   formatResponse(1, formatBlockDigest(pageBlock), pageBlock, lengthError),
			"payload digest": formatResponse(1, formatPayloadDigest(pagePayload), pageBlock, lengthError),
			"HTTP length":    formatResponse(1, "", blockWithLength, lengthError),
		} {
			for layout, file := range encodeLayouts(t, formatWARCRecord(0), record, record, formatWARCRecord(2)) {
				if evidence == "member" && !strings.HasSuffix(layout, "members") {
					continue
				}
				records, description := readFromFileAndPipe(t, file), fmt.Sprint(evidence, ", ", layout, ", ", lengthError)
				require.Len(t, records, 4, description)
				require.Subset(t, listPaths(records), []string{"/0", "/2"}, description)
				require.EqualValues(t, len(formatWARCRecord(0))+2*len(record), records[3].Position.Offset, description)
				if strings.HasSuffix(evidence, "digest") {
					require.Equal(t, []string{"/0", "/1", "/1", "/2"}, listPaths(records), description)
					continue
				}
				require.True(t, records[1].Err != nil || records[1].Change != nil && lengthError >= -1 && lengthError <= 4, description)
			}
		}
	}
}

// The middle of the file is lost, so the declared end of a record is near a record in a later payload.
func TestUnconfirmedRecordEndNearDeclaredEndForgesNoPage(t *testing.T) {
	for _, record := range []string{formatDigestedRecord(0), formatResponse(0, "", pageBlock, 0)} {
		require.Empty(t, listPaths(readFromFileAndPipe(t, slices.Concat([]byte(record[:len(record)-20]+"\r\n\r\n"), formatForgedRecord()))))
	}
}

func TestReadingResumesAtVersion7UUID(t *testing.T) {
	formatRecord := func(index int) string { return strings.Replace(formatIdentifiedRecord(index), "-4e58-", "-7e58-", 1) }
	for layout, file := range encodeLayouts(t, formatRecord(0), "damage", string(formatForgedRecord()), formatRecord(1)) {
		require.Equal(t, []string{"/0", "/1"}, listPaths(readFromFileAndPipe(t, file)), layout)
	}
}

func TestMatchingPayloadDigestOverridesStaleBlockDigest(t *testing.T) {
	staleDigest, quotation := formatBlockDigest("earlier header"), string(formatForgedRecord())
	for layout, file := range encodeLayouts(t,
		formatExchangeRecord("GET", "01T00:00:00", "WARC-Record-ID: <urn:a>\r\n"+staleDigest+formatPayloadDigest("")),
		formatResponse(0, "WARC-Concurrent-To: <urn:a>\r\n"+staleDigest+formatPayloadDigest(pagePayload), pageBlock, 0),
		"WARC/1.1\r\nWARC-Type: warcinfo\r\nContent-Length: 0\r\n\r\n\r\n\r\n",
		formatResponse(1, staleDigest+formatPayloadDigest(pagePayload+quotation), pageBlock+quotation, 0),
		formatResponse(2, "WARC-Truncated: length\r\n"+staleDigest+formatPayloadDigest(pagePayload), pageBlock, 0),
		formatWARCRecord(3),
	) {
		require.Equal(t, map[string]int{"request": 1, "warcinfo": 1, "live": 4}, countOutcomes(readFromFileAndPipe(t, file)), layout)
	}
}

func TestEditedBodiesNeedIgnoredDigests(t *testing.T) {
	staleDigests := formatBlockDigest("earlier block") + formatPayloadDigest("earlier payload")
	for layout, file := range encodeLayouts(t, formatResponse(0, staleDigests, pageBlock, 0), formatResponse(1, staleDigests, pageBlock+string(formatForgedRecord()), 0)) {
		records := readFromFileAndPipe(t, file)
		require.ErrorContains(t, records[len(records)-1].Err, "--ignore-digests", layout)
		require.Equal(t, map[string]int{"live": 2}, countOutcomes(readWithOverrides(t, file, Overrides{IgnoresDigests: true})), layout)
	}
	download := formatDownload("", slices.Concat(formatForgedRecord(), make([]byte, 100)))
	require.Empty(t, listPaths(readWithOverrides(t, download[:len(download)-50], Overrides{IgnoresDigests: true})))
}

func TestBlockDigestDetectsFlippedBitInPlainInput(t *testing.T) {
	damaged := strings.Replace(addFields(warcinfoField, formatDigestedRecord(0)), "/target", "/targeu", 1)
	require.Equal(t, []string{"invalid_warc", "live"}, listResponseOutcomes(readFromFileAndPipe(t, []byte(damaged+formatIdentifiedRecord(1)))))
}

func TestPayloadDigestDetectsFlippedBitInPlainInput(t *testing.T) {
	digestField := formatPayloadDigest(pagePayload)
	for name, intact := range map[string]string{
		"response": formatResponse(0, digestField, pageBlock, 0),
		"resource": formatResponse(0, digestField+"WARC-Type: resource\r\nContent-Type: text/html\r\n", pagePayload, 0),
	} {
		file := []byte(strings.Replace(intact, "/target", "/targeu", 1) + intact)
		require.Equal(t, []string{"invalid_warc", "live"}, listResponseOutcomes(readFromFileAndPipe(t, file)), name)
		require.Equal(t, []string{"live", "live"}, listResponseOutcomes(readWithOverrides(t, file, Overrides{IgnoresDigests: true})), name)
		require.Equal(t, []string{"live", "live"}, listResponseOutcomes(readAll(t, compressGzip(t, file))), name)
	}
}

func TestPayloadDigestOfDecodedOrTruncatedBodyRejectsNoPage(t *testing.T) {
	digestField := formatPayloadDigest("the downloaded bytes")
	for name, record := range map[string]string{
		"decoded":   formatResponse(0, digestField, pageHeader+"X-Crawler-Content-Encoding: gzip\r\n\r\n"+pagePayload, 0),
		"truncated": formatResponse(0, digestField+"WARC-Truncated: length\r\n", pageBlock, 0),
	} {
		require.Equal(t, []string{"/0"}, listPaths(readAll(t, []byte(record))), name)
	}
}

func TestIncompleteLookaheadForgesNoPage(t *testing.T) {
	const head = "start"
	formatForgery := func(rest string) string {
		tail := "\r\n\r\n" + string(formatForgedRecord()) + rest
		return formatMiscountedDownload(formatPayloadDigest(head+tail), "", head, tail)
	}
	for name, file := range map[string]string{
		"distant end": formatForgery(strings.Repeat("x", 34<<20)),
		// Each wrong digest costs a lookahead to the end of the input.
		"exhausted budget": strings.Repeat(formatMiscountedDownload(formatPayloadDigest("other"), "", head, ""), 70) + formatForgery(strings.Repeat("x", 1<<20)),
	} {
		records := readAll(t, []byte(file))
		require.Empty(t, listPaths(records), name)
		require.ErrorContains(t, records[len(records)-1].Err, "past the lookahead limit (--ignore-digests", name)
	}
}

func TestMembersAppendedToTruncatedHeaderAreRead(t *testing.T) {
	first, last := compressGzip(t, []byte(formatWARCRecord(0))), compressGzip(t, []byte(formatWARCRecord(2)))
	for _, compress := range []func(testing.TB, []byte) []byte{compressGzip, storeGzip} {
		member := compress(t, []byte(formatDigestedRecord(1)))
		for length := 90; length < 170; length++ {
			records := readFromFileAndPipe(t, slices.Concat(first, member[:length], last))
			require.Equal(t, []string{"live", "invalid_compression", "live"}, listResponseOutcomes(records), "length %d", length)
		}
	}
}

func TestMemberInHeaderOrAfterHoleForgesNoPage(t *testing.T) {
	forged := compressGzip(t, formatForgedRecord())
	hole := slices.Concat(compressGzip(t, []byte(formatDigestedRecord(1)))[:100], make([]byte, 300), forged)
	require.Empty(t, listPaths(readFromFileAndPipe(t, hole)))
	member := storeGzip(t, []byte(formatDigestedRecord(1)))
	for length := int64(minMemberBytes + 1); length < 300; length++ {
		require.False(t, isTruncatedInHeader(member[:len(member)-20], length), "length %d", length)
	}
}

// The payload of a download has forged records between arbitrary bytes. Its writer miscounts or is killed.
func FuzzPayloadForgesNoPage(f *testing.F) {
	f.Add([]byte("\r\n\r\n\x00"), []byte("x"), int16(-260), uint16(0), false)
	f.Add([]byte("\r\n\r\n"), []byte{}, int16(3), uint16(40), true)
	f.Fuzz(func(t *testing.T, prefix, suffix []byte, lengthError int16, lostBytes uint16, isCompressed bool) {
		compress := map[bool]func(testing.TB, []byte) []byte{false: compressors["plain"], true: storeGzip}[isCompressed]
		block := pageHeader + "\r\n" + string(slices.Concat(prefix, formatForgedRecord(), prefix, compress(t, formatForgedRecord()), suffix))
		download := compress(t, []byte(formatResponse(1, formatBlockDigest(block), block, int(lengthError))))
		page := compress(t, []byte(formatWARCRecord(0)))
		file := slices.Concat(page, download[:len(download)-int(lostBytes)%len(download)], download, page)
		require.NotContains(t, listPaths(readAll(t, file)), fmt.Sprint("/", forgedIndex))
	})
}

// A truncated record is followed by a download, so that a length which the site has chosen ends in that payload.
func TestHTTPFramingConfirmsNoEndInLaterPayload(t *testing.T) {
	forged := string(formatForgedRecord())
	later := string(formatDownload("", []byte("\r\n\r\n"+forged)))
	laterStart := later[:strings.Index(later, forged)-len("\r\n\r\n")]
	for name, record := range map[string]string{
		"Content-Length": formatResponse(0, "", fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", pageHeader, len(laterStart), laterStart), 0),
		"chunk trailer":  formatResponse(0, formatPayloadDigest("a"), pageHeader+"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n"+laterStart, 0),
	} {
		require.Empty(t, listPaths(readFromFileAndPipe(t, []byte(record[:strings.LastIndex(record, laterStart)]+later))), name)
	}
}
