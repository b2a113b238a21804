package input

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
)

// storeGzip returns a member that has data verbatim, in stored blocks.
func storeGzip(tb testing.TB, data []byte) []byte {
	tb.Helper()
	return writeGzip(tb, gzip.NoCompression, gzip.Header{}, data)
}

func writeGzip(tb testing.TB, level int, header gzip.Header, data []byte) []byte {
	tb.Helper()
	var buffer bytes.Buffer
	writer, err := gzip.NewWriterLevel(&buffer, level)
	require.NoError(tb, err)
	writer.Header = header
	_, err = writer.Write(data)
	// After a flush, a decoder returns all data before it sees the checksum.
	require.NoError(tb, errors.Join(err, writer.Flush(), writer.Close()))
	return buffer.Bytes()
}

var memberCompressors = map[string]func(testing.TB, []byte) []byte{"gzip": compressGzip, "stored": storeGzip, "zstd": compressZstd}

func formatRecords(formatRecord func(int) string, count int) (data []byte) {
	for index := range count {
		data = append(data, formatRecord(index)...)
	}
	return data
}

// newPipeReader hides the random access of a bytes.Reader.
func newPipeReader(data []byte) io.Reader { return iotest.HalfReader(bytes.NewReader(data)) }

// readFromFileAndPipe requires both ways of reading to give the same records.
func readFromFileAndPipe(t *testing.T, data []byte) []Record {
	t.Helper()
	records := readAll(t, data)
	piped, err := readStream(newPipeReader(data))
	require.NoError(t, err)
	require.Equal(t, records, piped)
	return records
}

func listChanges(records []Record) (changes []crawl.Change) {
	for _, record := range records {
		if record.Change != nil {
			changes = append(changes, *record.Change)
		}
	}
	return changes
}

// hasOnlyWrongChecksum reports whether another decoder finds the structure and length of damaged intact.
func hasOnlyWrongChecksum(t *testing.T, damaged, intact []byte) bool {
	t.Helper()
	if bytes.HasPrefix(intact, []byte(zstdMagic)) {
		decoder, err := zstd.NewReader(bytes.NewReader(damaged), zstd.WithDecoderConcurrency(1))
		require.NoError(t, err)
		defer decoder.Close()
		_, err = io.Copy(io.Discard, decoder)
		return errors.Is(err, zstd.ErrCRCMismatch) && bytes.Equal(damaged[:16], intact[:16]) // A header can state another extent.
	}
	compressed := bytes.NewReader(damaged)
	decoder, err := gzip.NewReader(compressed)
	if err != nil {
		return false
	}
	length, err := io.Copy(io.Discard, decoder)
	return errors.Is(err, gzip.ErrChecksum) && compressed.Len() == 0 && length == int64(binary.LittleEndian.Uint32(intact[len(intact)-4:]))
}

func TestDamageLosesExactlyTheRecordsOfItsMember(t *testing.T) {
	const memberCount, recordsPerMember, trialCount = 3, 10, 300
	for formatName, formatRecord := range identifiedFormatters {
		for compressionName, compress := range memberCompressors {
			t.Run(formatName+"/"+compressionName, func(t *testing.T) {
				t.Parallel()
				var members [][]byte
				for memberIndex := range memberCount {
					members = append(members, compress(t, formatRecords(func(index int) string { return formatRecord(memberIndex*recordsPerMember + index) }, recordsPerMember)))
				}
				intact := listChanges(readAll(t, slices.Concat(members...)))
				require.Len(t, intact, memberCount*recordsPerMember)
				random := rand.New(rand.NewPCG(1, 2))
				for trial := range trialCount {
					memberIndex := random.IntN(memberCount)
					damaged := bytes.Clone(members[memberIndex])
					if offset := random.IntN(len(damaged)); trial%4 == 0 {
						// The writer was killed, and appended the other members after a restart.
						damaged = damaged[:max(offset, len(zstdMagic))]
					} else {
						damaged[offset] ^= 1 << random.IntN(8)
					}
					records := readFromFileAndPipe(t, slices.Concat(slices.Replace(slices.Clone(members), memberIndex, memberIndex+1, damaged)...))
					// Some bits of a header have no meaning.
					expected := intact
					if changes := listChanges(records); len(changes) < len(records) {
						expected = slices.Delete(slices.Clone(intact), memberIndex*recordsPerMember, (memberIndex+1)*recordsPerMember)
						// An ID from before the damage or a known extent shows which members are the file's own.
						// A damaged first zstd frame yields no content, so the format is unknown.
						mustResume := memberIndex > 0 && (formatName == "warc" || hasOnlyWrongChecksum(t, damaged, members[memberIndex])) ||
							compressionName != "zstd" && len(damaged) == len(members[memberIndex]) && bytes.HasPrefix(members[memberIndex], damaged[:len(damaged)-4])
						if !mustResume && len(changes) < len(expected) {
							expected = append([]crawl.Change(nil), intact[:memberIndex*recordsPerMember]...)
							require.Regexp(t, "to the end is not read|input ends before", records[len(records)-1].Err.Error())
						}
						require.Len(t, records, len(expected)+1, "trial %d", trial)
					}
					require.Equal(t, expected, listChanges(records), "trial %d", trial)
				}
			})
		}
	}
}

func TestFlippedBitInCompressedHTTPBodyAltersNoPage(t *testing.T) {
	page := formatRecords(func(index int) string { return fmt.Sprintf("<a href=/%d>link %[1]d</a>", index) }, 10)
	for coding, compress := range map[string]func(testing.TB, []byte) []byte{"gzip": compressGzip, "x-gzip": storeGzip, "zstd": compressZstd} {
		readChanges := func(body []byte) []crawl.Change {
			block := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Encoding: %s\r\n\r\n%s", coding, body)
			return listChanges(readAll(t, fmt.Appendf(nil, "WARC/1.1\r\nWARC-Type: response\r\nWARC-Date: 2027-01-01T00:00:00Z\r\n"+
				"WARC-Target-URI: https://example.com/\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", len(block), block)))
		}
		body := compress(t, page)
		intact := readChanges(body)
		require.Len(t, intact[0].Links, 10)
		for bitIndex := range 8 * len(body) {
			damaged := bytes.Clone(body)
			damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
			require.Subset(t, intact, readChanges(damaged), "%s, bit %d", coding, bitIndex)
		}
	}
}

func TestRecordIsNotJoinedAcrossDamagedMember(t *testing.T) {
	for name, formatRecord := range map[string]func(int) string{"jsonl": formatLine, "warc": formatIdentifiedRecord, "warc without IDs": formatWARCRecord} {
		// As with bgzip, members end inside records. Each has the length of one record, so
		// that its neighbors would join to a valid one.
		recordBytes := len(formatRecord(0))
		data := formatRecords(formatRecord, 6)
		intact := listChanges(readAll(t, data))
		chunks := slices.AppendSeq([][]byte{data[:recordBytes/2]}, slices.Chunk(data[recordBytes/2:], recordBytes))
		for damagedIndex := range chunks {
			var file []byte
			for index, chunk := range chunks {
				if file = append(file, compressGzip(t, chunk)...); index == damagedIndex {
					file[len(file)-6] ^= 1
				}
			}
			expected := slices.Delete(slices.Clone(intact), max(damagedIndex-1, 0), min(damagedIndex+1, len(intact)))
			if name == "warc without IDs" {
				expected = append([]crawl.Change(nil), intact[:max(damagedIndex-1, 0)]...)
			}
			require.Equal(t, expected, listChanges(readFromFileAndPipe(t, file)), "%s, member %d", name, damagedIndex)
		}
	}
}

// formatLargeLines returns three lines that exceed maxBufferedBytes even when compressed.
func formatLargeLines() []byte {
	random, padding := rand.NewChaCha8([32]byte{}), make([]byte, maxBufferedBytes*2/5)
	return formatRecords(func(index int) string {
		_, _ = random.Read(padding)
		return fmt.Sprintf(`{"padding":"%x",%s`, padding, formatLine(index)[1:])
	}, 3)
}

func TestLargeMemberIsVerifiedBeforeItIsRead(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	for _, compress := range []func(testing.TB, []byte) []byte{storeGzip, compressZstd} {
		large, small := compress(t, formatLargeLines()), compress(t, []byte(formatLine(3)))
		require.Greater(t, len(large), maxBufferedBytes)
		damaged := bytes.Clone(large)
		damaged[len(damaged)-1000] ^= 1
		require.Equal(t, []string{"/3"}, listPaths(readFromFileAndPipe(t, slices.Concat(small, damaged))))
		if bytes.HasPrefix(large, []byte(zstdMagic)) {
			// That bit breaks the structure of the frame. Reading resumes only if its extent is known.
			damaged = bytes.Clone(large)
			damaged[len(damaged)-1] ^= 1
		}
		require.Equal(t, []string{
			"line 1: live", "line 2: live", "line 3: live", "line 4: invalid_compression", "line 5: live",
			"line 6: live", "line 7: live", "line 8: live", "line 9: truncated_input",
		}, listOutcomes(readFromFileAndPipe(t, slices.Concat(large, damaged, small, large, large[:len(large)-1]))))
	}
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestOnlyLargeMemberOfPipeNeedsTemporaryFile(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	lines := formatLargeLines()
	large := storeGzip(t, lines)
	require.Len(t, listChanges(readAll(t, large)), 3)
	records, err := readStream(newPipeReader(large))
	require.ErrorIs(t, err, ErrTemporaryFile)
	require.Empty(t, records)

	var smallMembers []byte
	for chunk := range slices.Chunk(lines, maxBufferedBytes/4) {
		smallMembers = append(smallMembers, storeGzip(t, chunk)...)
	}
	require.Len(t, listChanges(readFromFileAndPipe(t, smallMembers)), 3)
}

func TestMemberOfPipeIsHeldBackUntilItsLastByte(t *testing.T) {
	for _, compress := range memberCompressors {
		member := compress(t, formatRecords(formatLine, 3000))
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			deliveries, result := make(chan Record, 3000), make(chan error)
			go func() {
				result <- ReadRecords(t.Context(), reader, testOptions, func(record Record) error {
					deliveries <- record
					return nil
				})
			}()
			for index, chunk := range slices.Collect(slices.Chunk(member, len(member)-1)) {
				_, err := writer.Write(chunk)
				require.NoError(t, err)
				synctest.Wait()
				require.Len(t, deliveries, index*cap(deliveries))
			}
			require.NoError(t, errors.Join(writer.Close(), <-result))
		})
	}
}

func TestGzipFilesThatTheGzipCommandAcceptsAreRead(t *testing.T) {
	text := bytes.TrimSpace(formatRecords(formatLine, 2))
	expected, member, empty := readAll(t, text), compressGzip(t, text), compressGzip(t, nil)
	header := gzip.Header{Name: strings.Repeat("n", 600), Comment: strings.Repeat("c", 70_000), Extra: []byte("BC\x02\x00\x00\x00")}
	for name, file := range map[string][]byte{
		"one zero":        slices.Concat(member, []byte{0}),
		"zero padding":    slices.Concat(member, make([]byte, 100_000)),
		"empty members":   slices.Concat(empty, member, empty),
		"long header":     writeGzip(t, gzip.BestSpeed, header, text),
		"header checksum": slices.Concat([]byte(gzipMagic+"\x02\x00\x00\x00\x00\x00\xFF\x90\xC9"), member[10:]),
	} {
		require.Equal(t, expected, readFromFileAndPipe(t, file), name)
	}
}

func TestBytesThatMayHaveBeenMemberAreReported(t *testing.T) {
	member := compressGzip(t, bytes.TrimSpace([]byte(formatLine(0))))
	records := readFromFileAndPipe(t, slices.Concat(member, make([]byte, 512), member, []byte("trailing text")))
	require.Equal(t, []string{"line 1: live", "line 2: invalid_compression", "line 3: live", "line 4: invalid_compression"}, listOutcomes(records))
	require.ErrorContains(t, records[1].Err, fmt.Sprintf("gzip data from byte %d to byte %d is not read", len(member), len(member)+512))
}

func TestFileStoredInMemberWithWrongChecksumIsNotRead(t *testing.T) {
	outer := storeGzip(t, formatDownload(warcinfoField, slices.Concat([]byte("download: "), compressGzip(t, []byte(formatWARCRecord(0))))))
	outer[bytes.Index(outer, []byte("download:"))] ^= 1
	next := compressGzip(t, []byte(formatIdentifiedRecord(1)))
	require.Equal(t, listChanges(readAll(t, next)), listChanges(readFromFileAndPipe(t, slices.Concat(outer, next))))

	// Without a known ID, nothing shows that next is the crawler's own.
	outer = storeGzip(t, slices.Concat([]byte("download: "), compressGzip(t, []byte(formatWARCRecord(0)))))
	outer[bytes.Index(outer, []byte("download"))] ^= 1
	require.Equal(t, []string{"line 1: invalid_compression"}, listOutcomes(readFromFileAndPipe(t, slices.Concat(outer, next))))
}

// countingFile counts the bytes that are read with ReadAt.
type countingFile struct {
	*bytes.Reader
	byteCount int
}

func (f *countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.Reader.ReadAt(buffer, offset)
	f.byteCount += byteCount
	return byteCount, err
}

func TestSearchForIntactMemberIsLinear(t *testing.T) {
	// Each header has a name that extends to the end of the file.
	data := bytes.Repeat([]byte(gzipMagic+"\x08"), 50_000)
	file := &countingFile{Reader: bytes.NewReader(data)}
	records, err := readStream(file)
	require.NoError(t, err)
	require.Equal(t, []string{"line 1: truncated_input"}, listOutcomes(records))
	require.Less(t, file.byteCount, 2*rewindAllowanceBytes)
}

func TestConsumedBytesAddUpToInputSize(t *testing.T) {
	lines := formatLargeLines()
	for _, data := range [][]byte{lines, storeGzip(t, lines)} {
		var consumedBytes int64
		options := Options{KeepLines: true, OnConsumed: func(byteCount int64) { consumedBytes += byteCount }}
		var forwarded []byte
		require.NoError(t, ReadRecords(t.Context(), bytes.NewReader(data), options, func(record Record) error {
			forwarded = append(append(forwarded, record.Line...), '\n')
			return nil
		}))
		require.EqualValues(t, len(data), consumedBytes)
		require.True(t, bytes.Equal(lines, forwarded))
	}
}
