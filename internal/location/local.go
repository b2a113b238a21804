package location

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cutwater/cutwater/internal/fileio"
)

// ErrLocked reports that another process holds Directory.Lock.
var ErrLocked = errors.New("another command is writing to this directory")

// Local is the Directory of a path.
type Local string

func (d Local) String() string { return string(d) }

func (d Local) getPath(name string) string { return filepath.Join(string(d), name) }

// GetSubdirectory implements Directory.
func (d Local) GetSubdirectory(name string) Directory { return Local(d.getPath(name)) }

// Lock implements Directory.
func (d Local) Lock(ctx context.Context) (context.Context, func(), error) {
	if err := createDirectory(filepath.Clean(string(d))); err != nil {
		return nil, nil, err
	}
	directory, err := os.Open(string(d))
	if err != nil {
		return nil, nil, err
	}
	if !fileio.TryLock(directory) {
		return nil, nil, errors.Join(ErrLocked, directory.Close())
	}
	return ctx, func() { _ = directory.Close() }, nil
}

// createDirectory is a durable os.MkdirAll.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(path, 0o777)
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(path, 0o777), syncParent(path))
}

func syncParent(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// resolvePath returns an absolute path without symbolic links.
func resolvePath(path string) (string, error) {
	if !filepath.IsAbs(path) {
		// filepath.Abs would apply ".." to the name of a symbolic link in $PWD.
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + string(filepath.Separator) + path
	}
	return filepath.EvalSymlinks(path)
}

// ListEntries implements Directory. It follows no symbolic link.
func (d Local) ListEntries(context.Context) (infos []fs.FileInfo, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			infos = append(infos, info)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return infos, err
}

// OpenFile implements Directory.
func (d Local) OpenFile(_ context.Context, name string) (File, error) {
	return os.Open(d.getPath(name))
}

// WriteFile implements Directory. A crash can leave a file whose name ends in fileio.TemporarySuffix.
func (d Local) WriteFile(_ context.Context, name string, content io.Reader) error {
	path := d.getPath(name)
	temporaryPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+fileio.TemporarySuffix)
	if _, err := replaceFileTail(temporaryPath, 0, content); err != nil {
		_ = os.Remove(temporaryPath)
		return err
	}
	return errors.Join(os.Rename(temporaryPath, path), syncParent(path))
}

// RemoveFile implements Directory.
func (d Local) RemoveFile(_ context.Context, name string) error {
	if err := os.Remove(d.getPath(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncParent(d.getPath(name))
}

func (d Local) getStagedPath(name string) string {
	return filepath.Join(string(d), StagingDirectoryName, name)
}

// AppendStaged implements Directory.
func (d Local) AppendStaged(_ context.Context, name string, staged Staged, content io.Reader) (Staged, error) {
	byteCount, err := replaceFileTail(d.getStagedPath(name), staged.ByteCount, content)
	return Staged{ByteCount: staged.ByteCount + byteCount}, err
}

// replaceFileTail writes content in place of all from offset on, syncs it, and returns its size.
func replaceFileTail(path string, offset int64, content io.Reader) (byteCount int64, err error) {
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return 0, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return 0, err
	}
	if err = file.Truncate(offset); err == nil {
		byteCount, err = io.Copy(file, content)
	}
	if err == nil {
		err = file.Sync()
	}
	return byteCount, errors.Join(err, file.Close())
}

// HasStaged implements Directory.
func (d Local) HasStaged(_ context.Context, name string, staged Staged) (bool, error) {
	info, err := os.Stat(d.getStagedPath(name))
	return err == nil && info.Size() >= staged.ByteCount, nil
}

// PublishStaged implements Directory.
func (d Local) PublishStaged(_ context.Context, name string, _ Staged) error {
	return errors.Join(os.Rename(d.getStagedPath(name), d.getPath(name)), syncParent(d.getPath(name)))
}

// DiscardStaged implements Directory.
func (d Local) DiscardStaged(context.Context, []string) error {
	return os.RemoveAll(d.getPath(StagingDirectoryName))
}
