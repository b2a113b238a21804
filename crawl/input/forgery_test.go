package input

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

const (
	crawlerID     = "<urn:uuid:6f1c2a9e-3b7d-4e58-9a41-d20c5b8e7f13>"
	warcinfoField = "WARC-Warcinfo-ID: " + crawlerID + "\r\n"
	forgedIndex   = 666
)

var identifiedFormatters = map[string]func(int) string{"jsonl": formatLine, "warc": formatIdentifiedRecord}

func addFields(fields, record string) string {
	return strings.Replace(record, "\r\n", "\r\n"+fields, 1)
}

func formatIdentifiedRecord(index int) string {
	return addFields(warcinfoField, formatWARCRecord(index))
}

// formatForgedRecord has an ID of the site's own choice.
func formatForgedRecord() []byte {
	return []byte(addFields(strings.Replace(warcinfoField, "6f1c", "0000", 1), formatWARCRecord(forgedIndex)))
}

// formatDownload returns a record that is skipped as non_html.
func formatDownload(fields string, payload []byte) []byte {
	block := slices.Concat([]byte("HTTP/1.1 200 OK\r\nContent-Type: image/png\r\n\r\n"), payload)
	return fmt.Appendf(nil, "WARC/1.1\r\n%sWARC-Type: response\r\nWARC-Date: 2027-01-01T00:00:00Z\r\nWARC-Target-URI: https://site.example/\r\n"+
		"WARC-Block-Digest: sha256:%x\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", fields, sha256.Sum256(block), len(block), block)
}

func removeDigest(download []byte) []byte {
	return bytes.Replace(download, []byte("WARC-Block-Digest"), []byte("Comment"), 1)
}

func listPaths(records []Record) (paths []string) {
	for _, change := range listChanges(records) {
		paths = append(paths, strings.TrimPrefix(change.URL, "https://example.com"))
	}
	return paths
}

// storeZstd returns a frame that has data verbatim, in a raw block.
func storeZstd(tb testing.TB, data []byte) []byte {
	tb.Helper()
	const singleSegmentDescriptor, lastRawBlock = 0xA0, 1
	blockHeader := len(data)<<3 | lastRawBlock
	return slices.Concat([]byte(zstdMagic), []byte{singleSegmentDescriptor, byte(len(data)), byte(len(data) >> 8), 0, 0},
		[]byte{byte(blockHeader), byte(blockHeader >> 8), byte(blockHeader >> 16)}, data)
}

func TestCutDownloadForgesNoPage(t *testing.T) {
	assumeGET(t)
	for name, store := range map[string]func(testing.TB, []byte) []byte{"plain": compressors["plain"], "gzip": storeGzip, "zstd": storeZstd} {
		for _, fields := range []string{"", warcinfoField} {
			payload := slices.Concat(store(t, formatForgedRecord()), store(t, []byte(formatLine(forgedIndex))), store(t, formatForgedRecord()))
			first, download := store(t, []byte(addFields(fields, formatWARCRecord(0)))), store(t, formatDownload(fields, payload))
			appended := store(t, []byte(addFields(fields, formatWARCRecord(1))))
			require.Equal(t, []string{"/0", "/1"}, listPaths(readAll(t, slices.Concat(first, download, appended))), name)
			for length := len(zstdMagic) + 2; length < len(download)-len("\r\n\r\n"); length += 3 {
				require.Empty(t, listPaths(readAll(t, download[:length])), "%s, %d bytes", name, length)

				records := readFromFileAndPipe(t, slices.Concat(first, download[:length]))
				require.Equal(t, []string{"record 1 at offset 0: live", fmt.Sprintf("record 2 at offset %d: truncated_input", len(fields+formatWARCRecord(0)))},
					listOutcomes(records), "%s, %d bytes", name, length)

				records = readAll(t, slices.Concat(first, download[:length], bytes.Repeat(appended, 2+(len(download)-length)/len(appended))))
				paths := listPaths(records)
				require.NotContains(t, paths, fmt.Sprint("/", forgedIndex), "%s, %d bytes", name, length)
				if isCutInGzipHeader := name == "gzip" && !bytes.Contains(download[:length], []byte("\r\n\r\n")); fields != "" || !isCutInGzipHeader {
					require.Equal(t, fields != "", slices.Contains(paths, "/1"), "%s, %d bytes: %v", name, length, records)
				}
			}
		}
	}
}

func TestDeclaredEndInLaterPayloadForgesNoPage(t *testing.T) {
	later := formatDownload(warcinfoField, slices.Concat([]byte("\r\n\r\n"), formatForgedRecord()))
	missingBytes := bytes.Index(later, formatForgedRecord()) - len("\r\n\r\n")
	for _, payloadBytes := range []int{1000, 34 << 20} {
		withDigest := formatDownload(warcinfoField, make([]byte, payloadBytes))
		for _, download := range [][]byte{withDigest, removeDigest(withDigest)} {
			records := readAll(t, slices.Concat(download[:len(download)-len("\r\n\r\n")-missingBytes], later, []byte(formatIdentifiedRecord(1))))
			require.ErrorContains(t, records[0].Err, "is truncated")
			require.Equal(t, []string{"/1"}, listPaths(records))
		}
	}
}

func TestCutRecordOfAnyTypeForgesNoPage(t *testing.T) {
	later := formatDownload(warcinfoField, slices.Concat([]byte("\r\n\r\n"), formatForgedRecord()))
	missingBytes := bytes.Index(later, formatForgedRecord())
	for _, recordType := range []string{"metadata", "request", "revisit", "warcinfo", "conversion", "continuation"} {
		record := bytes.Replace(removeDigest(formatDownload(warcinfoField, make([]byte, 1000))), []byte("response"), []byte(recordType), 1)
		records := readWithOverrides(t, slices.Concat(record[:len(record)-missingBytes], later, []byte(formatIdentifiedRecord(1))), Overrides{AssumesGET: true})
		require.Equal(t, []string{"/1"}, listPaths(records), recordType)
		require.ErrorContains(t, records[0].Err, "is truncated", recordType)
	}
}

func TestIntactDownloadOfWARCFileCostsNoRecord(t *testing.T) {
	forged := formatForgedRecord()
	// Only a digest or compression tells the download of a cut file from a cut record.
	cutFile, next := formatDownload("", forged[:len(forged)-10]), []byte(formatWARCRecord(1))
	quotation := bytes.ReplaceAll(forged[:len(forged)-10], []byte("\r"), nil)
	for _, file := range [][]byte{
		slices.Concat(removeDigest(formatDownload("", forged)), next),
		slices.Concat(removeDigest(formatDownload("", quotation)), next),
		slices.Concat(cutFile, next),
		slices.Concat(compressGzip(t, removeDigest(cutFile)), compressGzip(t, next)),
	} {
		records := readAll(t, file)
		require.Equal(t, map[string]int{"non_html": 1, "live": 1}, countOutcomes(records))
	}
}

func TestDigestShowsTooShortLengthThatEndsInPayload(t *testing.T) {
	forged := formatForgedRecord()
	// A damaged header must not make the site's ID a known one.
	interruptedHeader := forged[:bytes.Index(forged, []byte("WARC-Type"))]
	for _, prefixBytes := range []int{0, 34 << 20} {
		for _, start := range [][]byte{nil, interruptedHeader} {
			tail := slices.Concat([]byte("\r\n\r\n"), start, forged, forged)
			download := formatDownload(warcinfoField, slices.Concat(make([]byte, prefixBytes), tail))
			blockLength := len(download) - bytes.Index(download, []byte("HTTP/")) - len("\r\n\r\n")
			download = bytes.Replace(download, fmt.Append(nil, "Length: ", blockLength), fmt.Append(nil, "Length: ", blockLength-len(tail)), 1)
			for _, compress := range []func(testing.TB, []byte) []byte{compressors["plain"], storeGzip} {
				records := readAll(t, slices.Concat(compress(t, download), compress(t, []byte(formatIdentifiedRecord(1)))))
				require.Equal(t, []string{"/1"}, listPaths(records))
				require.ErrorContains(t, records[1].Err, "does not match its WARC-Block-Digest")
			}
		}
	}
}

func TestWrongBlockDigestCostsNoRecordThatIsShownToBeOwn(t *testing.T) {
	wrongDigest := fmt.Sprintf("WARC-Block-Digest: sha256:%x\r\n", sha256.Sum256(nil))
	_, block, _ := strings.Cut(strings.TrimSuffix(formatWARCRecord(0), "\r\n\r\n"), "\r\n\r\n")
	_, payload, _ := strings.Cut(block, "\r\n\r\n")
	for _, text := range []string{
		addFields(wrongDigest, formatIdentifiedRecord(0)) + formatIdentifiedRecord(1),
		addFields(wrongDigest+fmt.Sprintf("WARC-Payload-Digest: sha256:%x\r\n", sha256.Sum256([]byte(payload))), formatWARCRecord(0)) + formatWARCRecord(1),
	} {
		require.Equal(t, []string{"/0", "/1"}, listPaths(readAll(t, compressGzip(t, []byte(text)))))
		require.Contains(t, listPaths(readAll(t, []byte(text))), "/1")
	}
}

// formatMiscountedDownload returns a record without a block digest, whose Content-Length omits tail.
func formatMiscountedDownload(fields, httpFields, head, tail string) string {
	block := "HTTP/1.1 200 OK\r\nContent-Type: image/png\r\n" + httpFields + "\r\n" + head
	return fmt.Sprintf("WARC/1.1\r\n%sWARC-Type: response\r\nWARC-Date: 2027-01-01T00:00:00Z\r\nWARC-Target-URI: https://site.example/\r\n"+
		"Content-Length: %d\r\n\r\n%s%s\r\n\r\n", fields, len(block), block, tail)
}

func formatPayloadDigest(payload string) string {
	return fmt.Sprintf("WARC-Payload-Digest: sha256:%x\r\n", sha256.Sum256([]byte(payload)))
}

func TestPayloadDigestOrHTTPLengthShowsTooShortLength(t *testing.T) {
	const head = "start"
	tail, largeHead := "\r\n\r\n"+string(formatForgedRecord())+string(formatForgedRecord()), strings.Repeat("x", 34<<20)
	formatLength := func(body string) string { return fmt.Sprintf("Content-Length: %d\r\n", len(body)) }
	for name, testCase := range map[string]struct {
		download string
		expected []string
	}{
		"payload digest":          {formatMiscountedDownload(formatPayloadDigest(head+tail), "", head, tail), []string{"/1"}},
		"digest and false length": {formatMiscountedDownload(formatPayloadDigest(head+tail+"junk"), formatLength(head), head, tail+"junk"), []string{"/1"}},
		"digest of a large block": {formatMiscountedDownload(formatPayloadDigest(largeHead+tail), "", largeHead, tail), []string{"/1"}},
		"digest of the chunks": {formatMiscountedDownload(formatPayloadDigest(head+tail), "Transfer-Encoding: chunked\r\n",
			fmt.Sprintf("%x\r\n%s", len(head+tail), head), tail+"\r\n0\r\n\r\n"), nil},
		"HTTP length":          {formatMiscountedDownload("", formatLength(head+tail), head, tail), []string{"/1"}},
		"HTTP length and text": {formatMiscountedDownload("", formatLength(head+tail+"junk"), head, tail+"junk"), nil},
	} {
		for _, compress := range []func(testing.TB, []byte) []byte{compressors["plain"], storeGzip} {
			records := readAll(t, slices.Concat(compress(t, []byte(testCase.download)), compress(t, []byte(formatWARCRecord(1)))))
			require.Equal(t, testCase.expected, listPaths(records), name)
			require.ErrorContains(t, records[1].Err, "continues after its Content-Length", name)
		}
	}
}

func TestWrongPayloadDigestOrShortBodyCostsNoLaterRecord(t *testing.T) {
	const head = "start"
	later := formatMiscountedDownload("", "", "\r\n\r\n"+string(formatForgedRecord()), "")
	// This length ends where the payload of the later download continues with a record.
	trapLength := len(head) + strings.Index(later, string(formatForgedRecord()))
	for _, download := range []string{
		formatMiscountedDownload(formatPayloadDigest("decoded"), "", head, ""),
		formatMiscountedDownload("", "Content-Length: 7\r\n", head, ""),
		formatMiscountedDownload("", "Content-Length: 100000\r\n", head, ""),
		formatMiscountedDownload("", fmt.Sprintf("Content-Length: %d\r\n", trapLength), head, ""),
	} {
		records := readFromFileAndPipe(t, []byte(download+later+formatWARCRecord(1)+download+formatWARCRecord(2)))
		require.Equal(t, []string{"/1", "/2"}, listPaths(records))
		require.Len(t, records, 5)
		require.EqualValues(t, len(download+later), records[2].Position.Offset)
	}
}

func TestRecordThatFillsMemberIsAcceptedAfterLookahead(t *testing.T) {
	// The first member has two records, so the wrong payload digest starts a lookahead.
	file := compressGzip(t, []byte(addFields(formatPayloadDigest("decoded"), formatWARCRecord(0))+formatWARCRecord(1)))
	for index := 2; index < 5; index++ {
		file = append(file, compressGzip(t, []byte(addFields(fmt.Sprintf("WARC-Block-Digest: sha256:%x\r\n", sha256.Sum256(nil)), formatWARCRecord(index))))...)
	}
	require.Equal(t, []string{"/0", "/1", "/2", "/3", "/4"}, listPaths(readFromFileAndPipe(t, file)))
}

func TestReadingResumesOnlyAtRecordWithRandomKnownID(t *testing.T) {
	for name, testCase := range map[string]struct {
		damagedFields, laterFields string
		expected                   []string
	}{
		"request of the damaged response": {"WARC-Record-ID: " + crawlerID, "WARC-Concurrent-To: " + crawlerID, []string{"/1", "/2"}},
		"ID of an earlier crawl":          {"WARC-Refers-To: " + crawlerID, "WARC-Record-ID: " + crawlerID, nil},
		"predictable ID":                  {"WARC-Warcinfo-ID: <urn:uuid:null>", "WARC-Warcinfo-ID: <urn:uuid:null>", nil},
	} {
		for _, compress := range []func(testing.TB, []byte) []byte{compressors["plain"], storeGzip} {
			damaged := compress(t, formatDownload(testCase.damagedFields+"\r\n", slices.Concat(compress(t, formatForgedRecord()), make([]byte, 100))))
			records := readFromFileAndPipe(t, slices.Concat(damaged[:len(damaged)-50],
				compress(t, []byte(addFields(testCase.laterFields+"\r\n", formatWARCRecord(1)))), compress(t, []byte(formatWARCRecord(2)))))
			require.Equal(t, testCase.expected, listPaths(records), name)
			require.ErrorContains(t, records[0].Err, "may be part of a download", name)
		}
	}
}

func formatWATRecord(index int, warcinfoID string) []byte {
	block := fmt.Sprintf(`{"Envelope":{"WARC-Header-Metadata":{"WARC-Type":"response","WARC-Date":"2027-01-01T00:00:00Z","WARC-Warcinfo-ID":%q,`+
		`"WARC-Target-URI":"https://example.com/%d"},"Payload-Metadata":{"HTTP-Response-Metadata":{"Response-Message":{"Status":"404"}}}}}`, warcinfoID, index)
	return fmt.Appendf(nil, "WARC/1.0\r\nWARC-Type: metadata\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", len(block), block)
}

func TestWATResumesAtEnvelopeWithKnownID(t *testing.T) {
	own := formatWATRecord(2, crawlerID)
	// The block of this header would extend over the next envelope, and its ID.
	enclosingHeader := fmt.Appendf(nil, "WARC/1.0\r\nWARC-Type: metadata\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", len(own)-len("\r\n\r\n"))
	corrupt := compressGzip(t, formatWATRecord(1, crawlerID))
	corrupt[10] |= 6 // The reserved block type.
	records := readFromFileAndPipe(t, slices.Concat(compressGzip(t, formatWATRecord(0, crawlerID)), corrupt,
		compressGzip(t, slices.Concat(formatWATRecord(forgedIndex, strings.Replace(crawlerID, "6f1c", "0000", 1)), enclosingHeader)),
		compressGzip(t, own), compressGzip(t, formatWATRecord(3, crawlerID))))
	require.Equal(t, []string{"/0", "/2", "/3"}, listPaths(records))
	require.ErrorContains(t, records[1].Err, "record count: 2")
}

// The members after a corrupt one can be intact up to the end of the file, and still be a site's.
func TestRejectedRestNamesItsFirstIntactRecord(t *testing.T) {
	assumeGET(t)
	forged := compressGzip(t, formatForgedRecord())
	download := storeGzip(t, formatDownload("", slices.Concat(compressGzip(t, []byte("no record")), []byte("junk"), forged, forged)))
	download[10] |= 6 // The reserved block type.
	file := slices.Concat(compressGzip(t, []byte(formatIdentifiedRecord(0))), download[:bytes.LastIndex(download, forged)+len(forged)])
	records := readFromFileAndPipe(t, file)
	require.Equal(t, []string{"/0"}, listPaths(records))
	require.ErrorContains(t, records[1].Err, fmt.Sprintf("intact gzip data with records starts at byte %d", bytes.Index(file, forged)))
}

// Only the content of the corrupt member would tell this file from the one above.
func TestRecordsWithoutSharedIDAfterCorruptMember(t *testing.T) {
	assumeGET(t)
	corrupt := compressGzip(t, []byte(formatWARCRecord(1)))
	corrupt[10] |= 6 // The reserved block type.
	head, tail := slices.Concat(compressGzip(t, []byte(formatWARCRecord(0))), corrupt), compressGzip(t, []byte(formatWARCRecord(2)))
	records := readAll(t, slices.Concat(head, tail))
	require.ErrorContains(t, records[1].Err, fmt.Sprint("starts at byte ", len(head)))
	require.Equal(t, []string{"/0"}, listPaths(records))
}

// repeatingReader never ends.
type repeatingReader struct{ data, unread []byte }

func (r *repeatingReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		r.unread = r.data
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}

func TestEndlessStreamThatCannotResumeIsRejected(t *testing.T) {
	records, err := readStream(io.MultiReader(strings.NewReader(formatIdentifiedRecord(0)+"junk\n"), &repeatingReader{data: formatForgedRecord()}))
	require.NoError(t, err)
	require.Len(t, records, 2)
	require.ErrorContains(t, records[1].Err, "the rest of the input is not read")
}

func TestLinesResumeOnlyAfterMemberOfKnownExtent(t *testing.T) {
	first, last := compressGzip(t, []byte(formatLine(0))), compressGzip(t, []byte(formatLine(1)))
	damaged := storeGzip(t, slices.Concat([]byte(`{"html":"`), compressGzip(t, []byte(formatLine(forgedIndex))), []byte("\"}\n")))
	records := readFromFileAndPipe(t, slices.Concat(first, damaged[:len(damaged)-10], last))
	require.Equal(t, []string{"/0"}, listPaths(records))
	require.ErrorContains(t, records[1].Err, "may be part of a crawled page")

	damaged[bytes.Index(damaged, []byte("html"))] ^= 1
	require.Equal(t, []string{"/0", "/1"}, listPaths(readFromFileAndPipe(t, slices.Concat(first, damaged, last))))
}

func TestPayloadIsNotReadAsJSONLines(t *testing.T) {
	download := formatDownload("", []byte(formatLine(forgedIndex)))
	headerBytes := bytes.Index(download, []byte("HTTP/"))
	for name, file := range map[string][]byte{
		"damaged version line": slices.Concat([]byte("X"), download[1:]),
		"zeroed header":        slices.Concat(make([]byte, headerBytes), download[headerBytes:]),
		"appended to lines":    slices.Concat([]byte("{}\n"), download),
	} {
		records := readFromFileAndPipe(t, file)
		require.Empty(t, listPaths(records), name)
		require.Equal(t, "unsupported_format", getOutcome(records[len(records)-1]), name)
	}
}

func TestCutWACZIsNotReadAsTheZIPFileThatItHasDownloaded(t *testing.T) {
	downloaded := writeZIP(t, zip.Store, map[string][]byte{"forged.warc": formatForgedRecord()})
	file := writeZIP(t, zip.Store, map[string][]byte{"archive/a.warc.gz": storeGzip(t, formatDownload("", downloaded)), "datapackage.json": nil})
	records := readFromFileAndPipe(t, file[:bytes.Index(file, downloaded)+len(downloaded)+2])
	require.Equal(t, []string{"line 1: unsupported_format"}, listOutcomes(records))
}

func TestEntryAfterDamagedEntryOfUnstatedSizeIsRejected(t *testing.T) {
	file := writeWACZ(t, zip.Store)
	file[bytes.Index(file, []byte("example.com/0"))] ^= 1
	records := readWithOverrides(t, file, Overrides{AssumesGET: true})
	require.Equal(t, []string{"/1"}, listPaths(records))
	require.ErrorContains(t, records[len(records)-1].Err, `in "archive/b.warc": entry is not read`)
}

func TestDigestDetectsDamageInZstdFrameWithoutChecksum(t *testing.T) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	_, block, _ := strings.Cut(strings.TrimSuffix(formatWARCRecord(0), "\r\n\r\n"), "\r\n\r\n")
	_, payload, _ := strings.Cut(block, "\r\n\r\n")
	for fieldName, content := range map[string]string{"WARC-Block-Digest": block, "WARC-Payload-Digest": payload} {
		record := addFields(fmt.Sprintf("%s: sha256:%x\r\n", fieldName, sha256.Sum256([]byte(content))), formatWARCRecord(0))
		require.Equal(t, []string{"/0"}, listPaths(readAll(t, encoder.EncodeAll([]byte(record), nil))))
		damaged := []byte(record)
		damaged[strings.Index(record, payload)+len("<a href=")] ^= 1
		records := readAll(t, slices.Concat(encoder.EncodeAll(damaged, nil), encoder.EncodeAll([]byte(formatWARCRecord(1)), nil)))
		require.Equal(t, []string{"invalid_compression", "live"}, []string{getOutcome(records[0]), getOutcome(records[1])}, fieldName)
	}
}
