package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cutwater/cutwater/crawl/internal/tempfile"
)

// spool makes a stream a source. It retains the bytes from startOffset to endOffset:
// in memory up to maxBufferedBytes, and otherwise in an unlinked temporary file.
type spool struct {
	// stream must repeat its first error.
	stream                 io.Reader
	startOffset, endOffset int64
	// memory is empty while file is set.
	memory []byte
	file   *os.File
	// isInflated is set for a compressed ZIP entry, which can be far larger than the input. Its
	// file is limited to maxFileBytes.
	isInflated   bool
	maxFileBytes int64
}

// getMaxInflatedBytes is replaced in tests.
var getMaxInflatedBytes = tempfile.GetMaxFileBytes

// Read reads and retains the next bytes of the stream.
func (s *spool) Read(buffer []byte) (int, error) {
	byteCount, err := s.stream.Read(buffer)
	if err := s.retainBytes(buffer[:byteCount]); err != nil {
		return 0, newTemporaryFileError(err)
	}
	s.endOffset += int64(byteCount)
	return byteCount, err
}

func (s *spool) retainBytes(data []byte) (err error) {
	fileBytes := s.endOffset - s.startOffset + int64(len(data))
	if s.file == nil {
		if s.memory = append(s.memory, data...); len(s.memory) <= maxBufferedBytes {
			return nil
		}
		if s.isInflated {
			if s.maxFileBytes, err = getMaxInflatedBytes(); err != nil {
				return err
			}
		}
		if s.file, err = tempfile.Create(); err != nil {
			return err
		}
		data, s.memory = s.memory, nil
	}
	if s.isInflated && fileBytes > s.maxFileBytes {
		return fmt.Errorf("a compressed ZIP entry exceeds %d bytes, half of the free space; extract it", s.maxFileBytes)
	}
	_, err = s.file.Write(data)
	return err
}

// ReadAt reads only retained bytes.
func (s *spool) ReadAt(buffer []byte, offset int64) (int, error) {
	if s.file == nil {
		return bytes.NewReader(s.memory).ReadAt(buffer, offset-s.startOffset)
	}
	byteCount, err := s.file.ReadAt(buffer, offset-s.startOffset)
	if err != nil && !errors.Is(err, io.EOF) {
		err = newTemporaryFileError(err)
	}
	return byteCount, err
}

func (s *spool) readAt(buffer []byte, offset int64) (int, error) {
	if offset == s.endOffset {
		return s.Read(buffer)
	}
	return s.ReadAt(buffer[:min(int64(len(buffer)), s.endOffset-offset)], offset)
}

// release closes the file once the rest fits in memory, so that an endless stream of
// members does not fill the disk.
func (s *spool) release(offset int64) error {
	switch {
	case s.file == nil:
		s.memory, s.startOffset = s.memory[offset-s.startOffset:], offset
	case s.endOffset-offset <= maxBufferedBytes:
		rest := make([]byte, s.endOffset-offset)
		if _, err := s.ReadAt(rest, offset); err != nil {
			return err
		}
		s.closeFile()
		s.memory, s.startOffset = rest, offset
	}
	return nil
}

func (s *spool) readAll() (*io.SectionReader, error) {
	_, err := io.Copy(io.Discard, s)
	return io.NewSectionReader(s, 0, s.endOffset), err
}

func (s *spool) closeFile() {
	if s.file != nil {
		_ = s.file.Close()
		s.file = nil
	}
}

func newTemporaryFileError(cause error) error {
	return readError{fmt.Errorf("%w: %w", ErrTemporaryFile, cause)}
}
