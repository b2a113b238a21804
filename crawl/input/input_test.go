package input

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
)

var testOptions = Options{Parallelism: 4, Now: func() time.Time { return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC) }}

func formatLine(index int) string {
	return fmt.Sprintf(`{"url":"https://example.com/%d","fetched_at":"2027-01-01T00:00:00Z","links":["/é"]}`+"\n", index)
}

func formatWARCRecord(index int) string {
	const block = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<a href=/é>"
	return fmt.Sprintf("WARC/1.1\r\nWARC-Type: response\r\nWARC-Date: 2027-01-01T00:00:00Z\r\n"+
		"WARC-Target-URI: https://example.com/%d\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", index, len(block), block)
}

func compressGzip(tb testing.TB, data []byte) []byte {
	tb.Helper()
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write(data)
	require.NoError(tb, errors.Join(err, writer.Close()))
	return buffer.Bytes()
}

func compressZstd(tb testing.TB, data []byte) []byte {
	tb.Helper()
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(tb, err)
	return encoder.EncodeAll(data, nil)
}

var compressors = map[string]func(testing.TB, []byte) []byte{
	"plain": func(_ testing.TB, data []byte) []byte { return data },
	"gzip":  compressGzip,
	"zstd":  compressZstd,
}

var formatters = map[string]func(int) string{"jsonl": formatLine, "warc": formatWARCRecord}

func readStream(reader io.Reader) (records []Record, err error) {
	err = ReadRecords(context.Background(), reader, testOptions, func(record Record) error {
		records = append(records, record)
		return nil
	})
	return records, err
}

// assumeGET is for a test of framing whose file has one response before its damage, which may hide a POST.
func assumeGET(t *testing.T) {
	testOptions.AssumesGET = true
	t.Cleanup(func() { testOptions.AssumesGET = false })
}

func readAll(t *testing.T, data []byte) []Record {
	t.Helper()
	records, err := readStream(bytes.NewReader(data))
	require.NoError(t, err)
	return records
}

func getOutcome(record Record) string {
	switch {
	case record.Err != nil:
		return crawl.GetReason(record.Err)
	case record.Change != nil:
		return []string{"", "deleted", "redirect", "live"}[record.Change.Kind]
	}
	return record.SkipReason
}

func listOutcomes(records []Record) (outcomes []string) {
	for _, record := range records {
		outcomes = append(outcomes, record.Position.String()+": "+getOutcome(record))
	}
	return outcomes
}

// runForEachFormat runs test with a function that encodes the given pages as one
// compressed member or frame.
func runForEachFormat(t *testing.T, test func(t *testing.T, encodePages func(firstIndex, count int) []byte)) {
	t.Helper()
	runForFormatters(t, formatters, test)
}

func runForFormatters(t *testing.T, formatterByName map[string]func(int) string, test func(t *testing.T, encodePages func(firstIndex, count int) []byte)) {
	t.Helper()
	for formatName, formatRecord := range formatterByName {
		for compressionName, compress := range compressors {
			t.Run(formatName+"/"+compressionName, func(t *testing.T) {
				test(t, func(firstIndex, count int) []byte {
					var data []byte
					for index := range count {
						data = append(data, formatRecord(firstIndex+index)...)
					}
					return compress(t, data)
				})
			})
		}
	}
}

func TestRecordsArriveInInputOrder(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, encodePages func(int, int) []byte) {
		records := readAll(t, slices.Concat(encodePages(0, 3000), encodePages(3000, 3000)))
		require.Len(t, records, 6000)
		for index, record := range records {
			require.Equal(t, int64(index+1), record.Position.Line+record.Position.RecordNumber)
			require.Equal(t, fmt.Sprint("https://example.com/", index), record.Change.URL)
			require.Equal(t, []crawl.Link{{URL: "https://example.com/%C3%A9"}}, record.Change.Links)
		}
	})
}

// liveFormatters write pages that depend on nothing that follows them.
var liveFormatters = map[string]func(int) string{"jsonl": formatLine, "warc": func(index int) string {
	request := strings.NewReplacer("POST ", "GET  ", ".com/0", fmt.Sprint(".com/", index)).Replace(postRecord)
	return addFields(fmt.Sprintf("WARC-Record-ID: <urn:%d>\r\n", index), request) +
		addFields(fmt.Sprintf("WARC-Concurrent-To: <urn:%d>\r\n", index), formatWARCRecord(index))
}}

func TestRecordsArriveWhileReaderBlocks(t *testing.T) {
	runForFormatters(t, liveFormatters, func(t *testing.T, encodePages func(int, int) []byte) {
		chunks := [][]byte{encodePages(0, 1), encodePages(1, 1), encodePages(2, 1)}
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			deliveries, result := make(chan Record, len(chunks)), make(chan error)
			go func() {
				result <- ReadRecords(t.Context(), reader, testOptions, func(record Record) error {
					if record.Change != nil {
						deliveries <- record
					}
					return nil
				})
			}()
			for index, chunk := range chunks {
				_, err := writer.Write(chunk)
				require.NoError(t, err)
				synctest.Wait()
				require.Len(t, deliveries, index+1)
			}
			require.NoError(t, writer.Close())
			require.NoError(t, <-result)
		})
	})
}

func TestReaderErrorIsReturnedAfterCompleteRecords(t *testing.T) {
	runForFormatters(t, liveFormatters, func(t *testing.T, encodePages func(int, int) []byte) {
		// An HTTP body that is cut off fails with io.ErrUnexpectedEOF.
		for _, expectedError := range []error{errors.New("disk failed"), io.ErrUnexpectedEOF} {
			data := slices.Concat(encodePages(0, 2), encodePages(2, 1)[:20])
			records, err := readStream(io.MultiReader(bytes.NewReader(data), iotest.ErrReader(expectedError)))
			require.ErrorIs(t, err, expectedError)
			require.Equal(t, []string{"live", "live"}, listResponseOutcomes(records))
		}
	})
}

func TestCutInputYieldsNoPartialPage(t *testing.T) {
	assumeGET(t)
	runForEachFormat(t, func(t *testing.T, encodePages func(int, int) []byte) {
		first, second := encodePages(0, 1), encodePages(1, 1)
		intact := readAll(t, slices.Concat(first, second))
		for length := 1; length < len(second); length++ {
			records := readAll(t, slices.Concat(first, second[:length]))
			require.Equal(t, intact[0], records[0])
			require.Greater(t, len(records), 1, "length %d", length)
			if records[1].Err == nil {
				require.Equal(t, intact[1], records[1], "length %d", length)
			} else {
				require.Equal(t, intact[1].Position, records[1].Position, "length %d", length)
			}
		}
	})
}

func TestCorruptCompressionIsRejected(t *testing.T) {
	second := compressGzip(t, []byte(formatWARCRecord(1)))
	second[len(second)-6] ^= 1 // The checksum.
	records := readAll(t, slices.Concat(compressGzip(t, []byte(formatWARCRecord(0))), second))
	require.Equal(t, []string{"record 1 at offset 0: live", "record 2 at offset 186: invalid_compression"}, listOutcomes(records))
}

func TestBadLinesLoseNoValidLine(t *testing.T) {
	bomb := strings.Repeat("x", crawl.MaxLineBytes+100) + "\n"
	data := compressZstd(t, []byte(formatLine(0)+"{\n\n"+bomb+formatLine(1)))
	require.Equal(t, []string{"line 1: live", "line 2: invalid_json", "line 4: record_too_large", "line 5: live"},
		listOutcomes(readAll(t, data)))
}

func TestSavingConventionsGiveSameRecords(t *testing.T) {
	text := formatLine(0) + formatLine(1)
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	expected := readAll(t, []byte(text))
	for _, variant := range []string{
		"\uFEFF" + text, strings.ReplaceAll(text, "\n", "\r\n"), strings.TrimSpace(text), text + "\n \n", utf16Text,
		strings.ReplaceAll(text, "2027-01-01T00:00:00Z", "2026-12-31T19:00:00.000-05:00"),
	} {
		records, err := readStream(iotest.OneByteReader(strings.NewReader(variant)))
		require.NoError(t, err)
		require.Equal(t, expected, records, "%q", variant)
	}
	require.Empty(t, readAll(t, nil))
	require.Empty(t, readAll(t, compressGzip(t, nil)))
}

func TestZstdWithEmbeddedDictionary(t *testing.T) {
	var samples [][]byte
	for index := range 100 {
		samples = append(samples, []byte(formatWARCRecord(index)))
	}
	dictionary, err := zstd.BuildDict(zstd.BuildDictOptions{ID: 1, Contents: samples, History: samples[0], Offsets: [3]int{1, 4, 8}})
	require.NoError(t, err)
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderDict(dictionary))
	require.NoError(t, err)
	for _, frame := range [][]byte{dictionary, compressZstd(t, dictionary)} {
		data := append(binary.LittleEndian.AppendUint32([]byte(zstdDictionaryMagic), uint32(len(frame))), frame...)
		require.Equal(t, readAll(t, samples[1]), readAll(t, encoder.EncodeAll(samples[1], data)))
	}
}

func TestLargeResultsKeepOrder(t *testing.T) {
	var links, text strings.Builder
	for index := range 200 {
		fmt.Fprintf(&links, `,"%d"`, index)
	}
	for index := range 40 {
		fmt.Fprintf(&text, `{"url":"https://example.com/%04000d/","fetched_at":"2027-01-01T00:00:00Z","links":[%s]}`+"\n", index, links.String()[1:])
	}
	records := readAll(t, []byte(text.String()))
	require.Len(t, records, 40)
	for index, record := range records {
		require.Equal(t, int64(index+1), record.Position.Line)
		require.Len(t, record.Change.Links, 200)
	}
}

// synctest.Test also fails if a goroutine is left blocked.
func TestSlowHandlerBoundsReadingAndItsErrorStopsAllGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := strings.NewReader(strings.Repeat(formatLine(0), 50_000))
		expectedError, callCount := errors.New("store failed"), 0
		err := ReadRecords(t.Context(), reader, testOptions, func(Record) error {
			callCount++
			synctest.Wait()
			return expectedError
		})
		require.ErrorIs(t, err, expectedError)
		synctest.Wait()
		require.Equal(t, 1, callCount)
		require.Less(t, reader.Size()-int64(reader.Len()), int64(1<<20))
	})
}

func TestFailedCallReturnsItsPartOfTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, expectedErr := Options{Budget: NewBudget(2)}, errors.New("disk is full")
		err := ReadRecords(t.Context(), strings.NewReader(strings.Repeat(formatLine(0), 50_000)), options, func(Record) error {
			synctest.Wait() // The queue of batches is full.
			return expectedErr
		})
		require.ErrorIs(t, err, expectedErr)
		synctest.Wait()
		require.True(t, options.Budget.inFlightBytes.TryAcquire(maxInFlightBytes))
		require.True(t, options.Budget.parserSlots.TryAcquire(2))
	})
}

func TestCancellationDoesNotWaitForReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- ReadRecords(ctx, reader, testOptions, nil) }()
		synctest.Wait()
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		require.NoError(t, writer.Close())
	})
}

func TestUnsupportedFormatIsOneRejection(t *testing.T) {
	tarHeader := "crawl.warc" + strings.Repeat("\x00", tarMagicOffset-len("crawl.warc")) + "ustar\x00"
	for head, expectedName := range map[string]string{
		"BZh91AY&SY": "bzip2", "\xFD7zXZ\x00": "xz", "PK\x03\x04": "ZIP", tarHeader: "tar", "PAR1": "Parquet",
	} {
		content := []byte(head + "\n\xFF\n\xFF\n")
		for _, records := range [][]Record{readAll(t, content), readAll(t, compressZstd(t, content))} {
			require.Equal(t, []string{"line 1: unsupported_format"}, listOutcomes(records))
			require.ErrorContains(t, records[0].Err, expectedName)
		}
	}
	require.ErrorContains(t, readAll(t, compressZstd(t, compressZstd(t, []byte("{}"))))[0].Err, "compressed twice")
}

func TestZstdWindowPastTheLimitIsNamed(t *testing.T) {
	// The window descriptor 0xA8 declares 2 GiB.
	records := readAll(t, []byte(zstdMagic+"\x00\xA8\x01\x00\x00"))
	require.Len(t, records, 1)
	require.ErrorContains(t, records[0].Err, "zstd window exceeds the limit")
}

func FuzzReadRecords(f *testing.F) {
	for _, formatRecord := range formatters {
		for _, compress := range compressors {
			f.Add(compress(f, []byte(formatRecord(0)+formatRecord(1))))
		}
	}
	f.Add(writeWACZ(f, zip.Store))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, record := range readAll(t, data) {
			require.NotContains(t, []string{"", crawl.ReasonUnknown}, getOutcome(record))
			if record.Change != nil {
				parsed, _, err := jsonl.ParseLine(jsonl.AppendLine(nil, record.Change), testOptions.Now())
				require.NoError(t, err)
				require.Equal(t, *record.Change, parsed)
			}
		}
	})
}

func BenchmarkReadOneLine(b *testing.B) {
	line := formatLine(0)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := readStream(strings.NewReader(line)); err != nil {
			b.Fatal(err)
		}
	}
}
