package input

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each test in this file builds one input from two histories that require different results.
// journal/decisions/warc-ambiguous-input.md has the arguments.

// Without a digest or an HTTP Content-Length, these bytes are also a valid file of two records.
func TestTooShortLengthThatEndsAtTerminatorInPayload(t *testing.T) {
	forged := string(formatForgedRecord())
	miscounted := formatMiscountedDownload("", "", "start", "\r\n\r\n"+strings.TrimSuffix(forged, "\r\n\r\n"))
	require.Equal(t, formatMiscountedDownload("", "", "start", "")+forged, miscounted)
	require.Equal(t, []string{"non_html", "live"}, listResponseOutcomes(readAll(t, []byte(miscounted))))
}

func TestFlippedBitInLineOfZstdFrameWithoutChecksum(t *testing.T) {
	frame := storeZstd(t, []byte(formatLine(0)))
	frame[bytes.Index(frame, []byte("com/0"))+len("com/")] ^= 1
	require.Equal(t, storeZstd(t, []byte(strings.Replace(formatLine(0), "com/0", "com/1", 1))), frame, "the intact frame of another line")
	require.Equal(t, []string{"/1"}, listPaths(readAll(t, frame)))
}

func TestOverwrittenMemberHasBytesOfCutDownload(t *testing.T) {
	assumeGET(t)
	first, last := compressGzip(t, []byte(formatWARCRecord(0))), compressGzip(t, formatForgedRecord())
	overwriteStart := func(members []byte, byteCount int) []byte {
		return slices.Concat(first, bytes.Repeat([]byte{0xFF}, byteCount), members[byteCount:])
	}
	download := storeGzip(t, formatDownload("", slices.Concat(make([]byte, 500), last)))
	damagedBytes := bytes.Index(download, last)
	forgedFile := overwriteStart(download[:damagedBytes+len(last)], damagedBytes)

	// In this file the crawler has written last, after a member of damagedBytes.
	overheadBytes := len(storeGzip(t, formatDownload("", make([]byte, 500)))) - 500
	ownMember := storeGzip(t, formatDownload("", make([]byte, damagedBytes-overheadBytes)))
	require.Equal(t, overwriteStart(slices.Concat(ownMember, last), len(ownMember)), forgedFile)

	records := readFromFileAndPipe(t, forgedFile)
	require.Equal(t, []string{"/0"}, listPaths(records))
	require.ErrorContains(t, records[1].Err, fmt.Sprint("starts at byte ", len(first)+damagedBytes))
}

func TestFlippedBitInPlainInputHasBytesOfIntactFile(t *testing.T) {
	for name, formatRecord := range map[string]func(int) string{"jsonl": formatLine, "WARC header": formatDigestedRecord} {
		damaged := []byte(formatRecord(0))
		damaged[bytes.Index(damaged, []byte("com/0"))+len("com/")] ^= 1
		require.Equal(t, formatRecord(1), string(damaged), name)
		require.Equal(t, []string{"/1"}, listPaths(readAll(t, damaged)), name)
	}
}

func TestFlippedBitInHTTPHeaderHasBytesOfEditedRecord(t *testing.T) {
	digestFields := formatBlockDigest(pageBlock) + formatPayloadDigest(pagePayload)
	damaged := []byte(formatResponse(0, digestFields, pageBlock, 0))
	damaged[bytes.Index(damaged, []byte("text/html"))+len("text/htm")] ^= 1
	require.Equal(t, formatResponse(0, digestFields, strings.Replace(pageBlock, "text/html", "text/htmm", 1), 0), string(damaged))
	require.Equal(t, []string{"deleted"}, listResponseOutcomes(readAll(t, damaged)))
}

func TestZeroedLastRecordHasBytesOfPaddedFile(t *testing.T) {
	first, last := formatDigestedRecord(0), formatDigestedRecord(1)
	damaged := []byte(first + last)
	clear(damaged[len(first):])
	require.Equal(t, first+strings.Repeat("\x00", len(last)), string(damaged))
	require.Equal(t, []string{"live"}, listResponseOutcomes(readAll(t, damaged)))
}

func TestInputWithoutPOSTRecordHasBytesOfCrawlOfGETs(t *testing.T) {
	formatCrawl := func(description string, lostIndex int) string {
		return strings.Join(slices.Delete(formatFetches(strings.Fields(description)), lostIndex, lostIndex+1), "")
	}
	// A tool has removed the requests.
	withoutRequests := formatCrawl("POST/a -/a", 0)
	require.Equal(t, formatCrawl("GET/a -/a", 0), withoutRequests)
	require.Equal(t, []string{"/a"}, listPaths(readAll(t, []byte(withoutRequests))))

	// The POST is in a file that is not given, and a GET has failed during it.
	rotated := formatCrawl("POST/a GET/a -/a", 0)
	require.Equal(t, strings.Join(formatFetches([]string{"GET/a", "-/a"}), ""), rotated)
	require.Equal(t, []string{"/a"}, listPaths(readAll(t, []byte(rotated))))
}

func TestForgeryWithCrawlersIDHasBytesOfRestartedCrawl(t *testing.T) {
	record, head := []byte(formatIdentifiedRecord(1)), []byte("start")
	formatKilledDownload := func(payload []byte, writtenBytes int) []byte {
		download := []byte(formatMiscountedDownload(warcinfoField, "", string(payload)+strings.Repeat("x", 1000-len(payload)), ""))
		return download[:bytes.Index(download, head)+writtenBytes]
	}
	forged := formatKilledDownload(slices.Concat(head, record), len(head)+len(record))
	restarted := slices.Concat(formatKilledDownload(head, len(head)), record)
	require.Equal(t, restarted, forged)
	require.ErrorContains(t, readAll(t, restarted)[0].Err, fmt.Sprint("the next record header is at offset ", len(restarted)-len(record)))
	outcomes := listResponseOutcomes(readAll(t, forged))
	require.NotContains(t, outcomes, "live")
}

// The file has Common Crawl's layout, in which one flipped bit must cost only its own member.
func TestForgeryWithCrawlersIDHasBytesOfFileWithCorruptMember(t *testing.T) {
	first, last := compressGzip(t, []byte(formatIdentifiedRecord(0))), compressGzip(t, []byte(formatIdentifiedRecord(2)))
	corrupt := storeGzip(t, []byte(formatIdentifiedRecord(1)+formatIdentifiedRecord(1)))
	corrupt[len(corrupt)/2] ^= 1
	crawled := slices.Concat(first, corrupt, last)

	// In this file a site has served last. The crawler was killed after it, and the start of the download was overwritten.
	headerBytes := bytes.Index(storeGzip(t, formatDownload(warcinfoField, slices.Concat(make([]byte, 100), last))), last) - 100
	download := storeGzip(t, formatDownload(warcinfoField, slices.Concat(make([]byte, len(corrupt)-headerBytes), last)))
	download = download[:bytes.Index(download, last)+len(last)]
	copy(download, corrupt)
	forged := slices.Concat(first, download)

	require.Equal(t, crawled, forged)
	require.Equal(t, []string{"/0", "/2"}, listPaths(readAll(t, crawled)))
}

func TestResponseToPOSTBeforeUnreadableRequestIsNotCommitted(t *testing.T) {
	truncateSecondRecord := func(description string) []byte {
		records := formatFetches(strings.Fields(description))
		return []byte(records[0] + records[1][:len("WARC/1")])
	}
	truncated := truncateSecondRecord("-/a POST/a")
	require.Equal(t, truncateSecondRecord("-/a -/b"), truncated, "a truncated crawl of GETs without requests")
	paths := listPaths(readAll(t, truncated))
	require.Empty(t, paths)
}
