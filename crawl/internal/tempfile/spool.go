package tempfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/s2"
)

// SpoolBufferBytes is one S2 block. An upload of a few pages stays below it, and needs no file.
const SpoolBufferBytes = 1 << 20

// Spool is an append-only byte stream: an S2-compressed temporary file, followed by a
// buffer. The zero value is empty. It is safe for concurrent use.
type Spool struct {
	mutex      sync.Mutex
	buffer     []byte
	file       *os.File
	compressor *s2.Writer
	// maxFileBytes is half of the space that was free, so that an endless stream does not
	// fill the disk.
	fileBytes, maxFileBytes int64
	// err is the first failure, after which the spool holds nothing.
	err error
}

// Append adds what appendData appends to its argument. OpenReader repeats its error.
func (s *Spool) Append(appendData func(buffer []byte) []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return s.err
	}
	if s.buffer = appendData(s.buffer); len(s.buffer) < SpoolBufferBytes {
		return nil
	}
	if err := s.flushBuffer(); err != nil {
		s.discardRecords(err)
	}
	return s.err
}

// Write is Append for an encoder.
func (s *Spool) Write(data []byte) (int, error) {
	return len(data), s.Append(func(buffer []byte) []byte { return append(buffer, data...) })
}

func (s *Spool) flushBuffer() (err error) {
	if s.file == nil {
		if err := s.createFile(); err != nil {
			return err
		}
	}
	if _, err := s.compressor.Write(s.buffer); err != nil {
		return err
	}
	s.buffer = s.buffer[:0]
	if s.fileBytes, err = s.file.Seek(0, io.SeekCurrent); s.fileBytes > s.maxFileBytes {
		return fmt.Errorf("the pages of the stream exceed %d bytes, half of the free space", s.maxFileBytes)
	}
	return err
}

func (s *Spool) createFile() (err error) {
	if s.maxFileBytes, err = GetMaxFileBytes(); err != nil {
		return err
	}
	if s.file, err = Create(); err != nil {
		return err
	}
	s.compressor = s2.NewWriter(s.file, s2.WriterConcurrency(1), s2.WriterFlushOnWrite())
	return nil
}

// OpenReader returns the content. Append must not be called after it.
func (s *Spool) OpenReader() (io.Reader, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file == nil {
		return bytes.NewReader(s.buffer), s.err
	}
	return io.MultiReader(s2.NewReader(io.NewSectionReader(s.file, 0, s.fileBytes)), bytes.NewReader(s.buffer)), nil
}

// Close frees the content.
func (s *Spool) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardRecords(os.ErrClosed)
}

func (s *Spool) discardRecords(cause error) {
	if s.file != nil {
		_ = s.file.Close() // The content is not needed.
	}
	s.buffer, s.file, s.compressor, s.err = nil, nil, nil, cause
}
