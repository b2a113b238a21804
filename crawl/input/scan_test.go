package input

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/warc"
)

// failOnceReaderAt fails the call that decrements remainingCalls to zero.
type failOnceReaderAt struct {
	content        *bytes.Reader
	remainingCalls atomic.Int64
}

func (r *failOnceReaderAt) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.remainingCalls.Add(-1) == 0 {
		return 0, errors.New("injected read error")
	}
	return r.content.ReadAt(buffer, offset)
}

// ScanWARC ignores invalid input, so a read error that is classified as such would hide records.
func TestScanFailsOrVisitsAllRecordsAfterReadError(t *testing.T) {
	const recordCount = 3000
	plain := []byte(strings.Repeat("WARC/1.1\r\nWARC-Type: request\r\nContent-Length: 3\r\n\r\nGET\r\n\r\n", recordCount))
	var compressed bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&compressed, gzip.NoCompression)
	_, err := compressor.Write(plain)
	require.NoError(t, errors.Join(err, compressor.Close()))
	buildArchive := func(method uint16, content []byte) []byte {
		var archive bytes.Buffer
		writer := zip.NewWriter(&archive)
		entry, err := writer.CreateHeader(&zip.FileHeader{Name: "archive/crawl.warc", Method: method})
		require.NoError(t, err)
		_, err = entry.Write(content)
		require.NoError(t, errors.Join(err, writer.Close()))
		return archive.Bytes()
	}
	for name, content := range map[string][]byte{
		"plain": plain, "gzip": compressed.Bytes(),
		"stored ZIP": buildArchive(zip.Store, plain), "deflated ZIP": buildArchive(zip.Deflate, plain), "gzip in ZIP": buildArchive(zip.Store, compressed.Bytes()),
	} {
		reader := &failOnceReaderAt{}
		for callNumber := int64(1); reader.remainingCalls.Load() <= 0; callNumber++ {
			reader = &failOnceReaderAt{content: bytes.NewReader(content)}
			reader.remainingCalls.Store(callNumber)
			visitCount := 0
			err := ScanWARC(t.Context(), io.NewSectionReader(reader, 0, int64(len(content))), Options{}, func(*warc.Record) error {
				visitCount++
				return nil
			})
			require.True(t, err != nil || visitCount == recordCount, "%s: call %d failed, and %d records were visited without an error", name, callNumber, visitCount)
			require.True(t, err == nil || reader.remainingCalls.Load() <= 0, "%s: %v", name, err)
		}
	}
}
