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

// localFileSet holds the lock of its directory, and no local change outlasts that.
type localFileSet struct {
	Local
	unlock func()
}

// OpenFileSet implements Directory.
func (d Local) OpenFileSet(ctx context.Context) (FileSet, error) {
	_, unlock, err := d.Lock(ctx)
	return localFileSet{d, unlock}, err
}

func (d localFileSet) GetGeneration() string { return "" }

func (d localFileSet) CheckCurrent(context.Context) error { return nil }

func (d localFileSet) Close() { d.unlock() }

func (d localFileSet) BeginFile(_ context.Context, name string) (Staged, error) {
	return Staged{Name: name}, nil
}

func (d localFileSet) WriteCheckpoint(ctx context.Context, content []byte) error {
	return WriteBytes(ctx, d.Local, CheckpointName, content)
}

func getStagedName(name string) string { return filepath.Join(StagingDirectoryName, name) }

// checksumWriter continues a CRC-32.
type checksumWriter struct{ checksum *uint32 }

func (w checksumWriter) Write(content []byte) (int, error) {
	*w.checksum = crc32.Update(*w.checksum, crc32.IEEETable, content)
	return len(content), nil
}

func (d localFileSet) AppendFile(_ context.Context, staged Staged, content io.Reader) (Staged, error) {
	content = io.TeeReader(content, checksumWriter{&staged.Checksum})
	err := d.changeFile(staged.Name, func(root *os.Root) error {
		byteCount, err := replaceFileTail(root, getStagedName(staged.Name), staged.ByteCount, content)
		staged.ByteCount += byteCount
		return err
	})
	return staged, err
}

// HasFile reads the file.
func (d localFileSet) HasFile(_ context.Context, staged Staged) (isStaged bool, _ error) {
	err := d.changeFile(staged.Name, func(root *os.Root) error {
		file, err := openExistingFile(root, getStagedName(staged.Name), os.O_RDONLY, staged.ByteCount)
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
		return nil, fmt.Errorf("%s has mode %s and %d bytes, expected a regular file of at least %d: %w",
			name, info.Mode(), info.Size(), minByteCount, fs.ErrNotExist)
	}
	return root.OpenFile(name, flags, 0)
}

// Publish removes the earlier files first, so a crash leaves some missing, but never those of two sets.
func (d localFileSet) Publish(ctx context.Context, record Staged, files []Staged, names []string) error {
	if err := d.publishFile(record); err != nil {
		return err
	}
	for _, name := range names {
		if err := d.RemoveFile(ctx, name); err != nil {
			return err
		}
	}
	for _, file := range files {
		if err := d.publishFile(file); err != nil {
			return err
		}
	}
	return nil
}

func (d localFileSet) publishFile(staged Staged) error {
	name := staged.Name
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

func (d localFileSet) Discard(context.Context, []Staged) error {
	return errors.Join(os.RemoveAll(d.getPath(StagingDirectoryName)), syncParent(d.getPath(StagingDirectoryName)))
}
