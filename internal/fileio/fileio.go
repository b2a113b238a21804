// Package fileio has the file operations that several commands share.
package fileio

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
	"syscall"
)

// TryLock locks file until it is closed. It returns false only if another holder
// has the lock, since some filesystems cannot lock.
func TryLock(file *os.File) bool {
	return !errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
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
