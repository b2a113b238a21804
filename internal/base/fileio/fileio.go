// Package fileio has the file operations that several commands share.
package fileio

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
)

// ErrLockHeld reports that another open file has the lock.
var ErrLockHeld = errors.New("another process has locked the file")

// LockFile locks file until it is closed, without waiting. It fails on a filesystem that cannot lock.
func LockFile(file *os.File) error {
	switch err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
	case errors.Is(err, syscall.EWOULDBLOCK):
		return ErrLockHeld
	case err != nil:
		return fmt.Errorf("cannot exclude a second writer of %s; use a filesystem that supports flock: %w", file.Name(), err)
	default:
		return nil
	}
}

// NewCountingReader returns a reader that adds the number of bytes that it reads from
// reader to byteCount.
func NewCountingReader(reader io.Reader, byteCount *atomic.Int64) io.Reader {
	return countingReader{reader, byteCount}
}

type countingReader struct {
	reader    io.Reader
	byteCount *atomic.Int64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	readCount, err := r.reader.Read(buffer)
	r.byteCount.Add(int64(readCount))
	return readCount, err
}
