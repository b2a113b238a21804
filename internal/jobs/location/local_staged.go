package location

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

func getStagedName(name string) string { return filepath.Join(StagingDirectoryName, name) }

// checksumWriter continues a CRC-32.
type checksumWriter struct{ checksum *uint32 }

func (w checksumWriter) Write(content []byte) (int, error) {
	*w.checksum = crc32.Update(*w.checksum, crc32.IEEETable, content)
	return len(content), nil
}

// AppendStaged implements Directory.
func (d Local) AppendStaged(_ context.Context, name string, staged Staged, content io.Reader) (Staged, error) {
	err := d.changeFile(name, func(root *os.Root) error {
		byteCount, err := replaceFileTail(root, getStagedName(name), staged.ByteCount, io.TeeReader(content, checksumWriter{&staged.Checksum}))
		staged.ByteCount += byteCount
		return err
	})
	return staged, err
}

// HasStaged implements Directory. It reads the file.
func (d Local) HasStaged(_ context.Context, name string, staged Staged) (isStaged bool, _ error) {
	err := d.changeFile(name, func(root *os.Root) error {
		file, err := openExistingFile(root, getStagedName(name), os.O_RDONLY, staged.ByteCount)
		if err != nil {
			return err
		}
		var checksum uint32
		_, err = io.CopyN(checksumWriter{&checksum}, file, staged.ByteCount)
		isStaged = err == nil && checksum == staged.Checksum
		return errors.Join(err, file.Close())
	})
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return isStaged, err
}

// openExistingFile fails with fs.ErrNotExist unless name is a regular file of at least minByteCount bytes.
func openExistingFile(root *os.Root, name string, flags int, minByteCount int64) (*os.File, error) {
	if info, err := root.Lstat(name); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() || info.Size() < minByteCount {
		return nil, fmt.Errorf("%s has mode %s and %d bytes, expected a regular file of at least %d: %w", name, info.Mode(), info.Size(), minByteCount, fs.ErrNotExist)
	}
	return root.OpenFile(name, flags, 0)
}

// PublishStaged implements Directory.
func (d Local) PublishStaged(_ context.Context, name string, staged Staged) error {
	return d.changeFile(name, func(root *os.Root) error {
		file, err := openExistingFile(root, getStagedName(name), os.O_WRONLY, staged.ByteCount)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Truncate(staged.ByteCount), file.Sync(), file.Close()); err != nil {
			return err
		}
		return errors.Join(root.Rename(getStagedName(name), name), syncParent(d.getPath(name)))
	})
}

// AbortStaged implements Directory. A local change cannot outlast its lock.
func (d Local) AbortStaged(context.Context, string) error { return nil }

// DiscardStaged implements Directory.
func (d Local) DiscardStaged(context.Context, []string) error {
	return os.RemoveAll(d.getPath(StagingDirectoryName))
}
