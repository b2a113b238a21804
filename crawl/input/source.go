package input

import (
	"errors"
	"io"

	"github.com/cutwater/cutwater/crawl/internal/tempfile"
)

// maxBufferedBytes is how much of a member is held in memory until it is verified,
// both compressed and decompressed. Nearly every WARC record is smaller.
const maxBufferedBytes = 4 << 20

// ErrTemporaryFile marks a failure of the file that holds back part of a stream. It is
// no fault of the input.
var ErrTemporaryFile = tempfile.ErrStorage

// source is input that can be read more than once.
type source interface {
	// readAt is io.Reader.Read at offset: it may return fewer bytes than fit. offset
	// is not past the bytes that were read so far.
	readAt(buffer []byte, offset int64) (int, error)
	// release declares that the bytes before offset are not read again.
	release(offset int64) error
	// readAll returns the whole input, of which nothing must have been released.
	readAll() (*io.SectionReader, error)
}

// readError is a failure to read the input, as opposed to a fault in its content. It
// has no Unwrap method, so that no decoder takes its cause for the end of the data.
type readError struct{ cause error }

func (e readError) Error() string { return e.cause.Error() }

func isReadError(err error) bool {
	_, ok := errors.AsType[readError](err)
	return ok
}

func markReadError(err error) error {
	if err == nil || err == io.EOF || isReadError(err) { //nolint:errorlint // A wrapped EOF is a failure.
		return err
	}
	return readError{err}
}

// findUnreadSection returns the rest of reader if it has random access, and otherwise nil.
func findUnreadSection(reader io.Reader) (*io.SectionReader, error) {
	file, ok := reader.(interface {
		io.ReaderAt
		io.Seeker
	})
	if !ok {
		return nil, nil
	}
	start, startErr := file.Seek(0, io.SeekCurrent)
	end, endErr := file.Seek(0, io.SeekEnd)
	if startErr != nil || endErr != nil || end <= start {
		// The file is a pipe or a device.
		return nil, nil
	}
	_, err := file.Seek(start, io.SeekStart)
	return io.NewSectionReader(file, start, end-start), err
}

// fileSource is a source that has random access by itself.
type fileSource struct {
	file *io.SectionReader
	// beforeRead can fail a read.
	beforeRead func() error
	onRelease  func(offset int64)
}

func (s fileSource) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	if err = s.beforeRead(); err == nil {
		byteCount, err = s.file.ReadAt(buffer, offset)
	}
	return byteCount, markReadError(err)
}

func (s fileSource) readAt(buffer []byte, offset int64) (int, error) { return s.ReadAt(buffer, offset) }

func (s fileSource) release(offset int64) error {
	s.onRelease(offset)
	return nil
}

func (s fileSource) readAll() (*io.SectionReader, error) {
	return io.NewSectionReader(s, 0, s.file.Size()), nil
}
