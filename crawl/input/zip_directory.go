package input

import (
	"archive/zip"
	"io"
	"math"

	"github.com/cutwater/cutwater/crawl"
)

// maxZIPDirectoryBytes allows over 100,000 entries. Package zip holds the whole directory in memory,
// at up to five times its size, and a nested archive can compress it several hundred times.
const maxZIPDirectoryBytes = 16 << 20

var errLargeZIPDirectory = crawl.NewRejection(crawl.ReasonUnsupportedFormat,
	"input is a ZIP archive whose directory exceeds the limit of %d bytes; extract its files", maxZIPDirectoryBytes)

// openArchive is zip.NewReader, but fails with errLargeZIPDirectory. It counts what is read, since
// package zip reads past the size and the entry count that the archive states.
func openArchive(file *io.SectionReader) (*zip.Reader, error) {
	limited := &limitedReaderAt{reader: file, remainingBytes: maxZIPDirectoryBytes}
	archive, err := zip.NewReader(limited, file.Size())
	// The entries are read through limited too.
	limited.remainingBytes = math.MaxInt64
	return archive, err
}

type limitedReaderAt struct {
	reader         io.ReaderAt
	remainingBytes int64
}

func (r *limitedReaderAt) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.remainingBytes <= 0 {
		return 0, errLargeZIPDirectory
	}
	byteCount, err := r.reader.ReadAt(buffer, offset)
	r.remainingBytes -= int64(byteCount)
	return byteCount, err
}
