package location

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cutwater/cutwater/internal/base/fileio"
)

// ErrLocked reports that another process holds Directory.Lock, or has published its own FileSet.
var ErrLocked = errors.New("another command is writing to this directory")

// Local is the Directory of a path.
type Local string

func (d Local) String() string { return string(d) }

func (d Local) getPath(name string) string { return filepath.Join(string(d), name) }

// GetSubdirectory implements Directory.
func (d Local) GetSubdirectory(name string) Directory { return Local(d.getPath(name)) }

// Lock implements Directory. It locks a file, since NFS and FUSE keep the lock of a directory on one machine.
// The file stays: after its removal, two processes could lock different files with its name.
func (d Local) Lock(ctx context.Context) (context.Context, func(), error) {
	if err := createDirectory(filepath.Clean(string(d))); err != nil {
		return nil, nil, err
	}
	file, err := os.OpenFile(d.getPath(lockFileName), os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o666)
	if err != nil {
		return nil, nil, err
	}
	_ = file.Chmod(0o666) // Other users who may write to the directory need its lock too.
	if err := fileio.LockFile(file); errors.Is(err, fileio.ErrLockHeld) {
		return nil, nil, errors.Join(ErrLocked, file.Close())
	} else if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return ctx, func() { _ = file.Close() }, nil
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

// ListEntries implements Directory. A symbolic link has the type and size of its target, if that exists.
func (d Local) ListEntries(context.Context) (infos []fs.FileInfo, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if entry.Name() == lockFileName {
			continue
		}
		info, err := os.Stat(d.getPath(entry.Name()))
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ELOOP) || errors.Is(err, syscall.ENOTDIR) {
			info, err = entry.Info()
		}
		if err == nil {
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

// changeFile calls change with a root, which neither a name nor a symbolic link can leave.
func (d Local) changeFile(name string, change func(root *os.Root) error) error {
	if !filepath.IsLocal(name) {
		return fmt.Errorf("the name %q is outside %s", name, d)
	}
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return err
	}
	return errors.Join(change(root), root.Close())
}

// WriteFile implements Directory. A crash can leave a file whose name ends in fileio.TemporarySuffix.
func (d Local) WriteFile(_ context.Context, name string, content io.Reader) error {
	if err := createDirectory(filepath.Clean(string(d))); err != nil {
		return err
	}
	return d.changeFile(name, func(root *os.Root) error {
		temporaryName := filepath.Join(filepath.Dir(name), "."+filepath.Base(name)+fileio.TemporarySuffix)
		if _, err := replaceFileTail(root, temporaryName, 0, content); err != nil {
			_ = root.Remove(temporaryName)
			return err
		}
		return errors.Join(root.Rename(temporaryName, name), syncParent(d.getPath(name)))
	})
}

// RemoveFile implements Directory.
func (d Local) RemoveFile(ctx context.Context, name string) (err error) {
	if name == "" {
		if entries, err := d.ListEntries(ctx); err == nil && len(entries) == 0 {
			_ = os.Remove(d.getPath(lockFileName)) // If it stays, so does the directory.
		}
		err = os.Remove(string(d))
	} else {
		err = d.changeFile(name, func(root *os.Root) error { return root.Remove(name) })
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncParent(d.getPath(name))
}

// replaceFileTail writes content in place of all from offset on, syncs it, and returns its size.
// It writes through no symbolic link at name.
func replaceFileTail(root *os.Root, name string, offset int64, content io.Reader) (byteCount int64, err error) {
	var file *os.File
	if offset > 0 {
		file, err = openExistingFile(root, name, os.O_WRONLY|os.O_APPEND, offset)
	} else if err = createSubdirectory(root, filepath.Dir(name)); err == nil {
		file, err = fileio.RecreateFile(root, name, 0o666)
	}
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

func createSubdirectory(root *os.Root, name string) error {
	if _, err := root.Stat(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(createSubdirectory(root, filepath.Dir(name)), root.MkdirAll(name, 0o777), syncParent(filepath.Join(root.Name(), name)))
}
