package fileio

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// TemporarySuffix ends the name of the file that an interrupted ReplaceFile leaves.
const TemporarySuffix = ".tmp"

// ReplaceFile durably sets the content of path. After a crash the file has all of the old
// or all of the new content.
func ReplaceFile(path string, content []byte) error { return ReplaceFileWithMode(path, content, 0o666) }

// ReplaceFileWithMode is ReplaceFile for a file that has mode, less the umask, from its creation.
func ReplaceFileWithMode(path string, content []byte, mode fs.FileMode) error {
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	temporaryName := "." + filepath.Base(path) + TemporarySuffix
	file, err := RecreateFile(root, temporaryName, mode)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := root.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(root.Rename(temporaryName, filepath.Base(path)), directory.Sync(), directory.Close())
}

// RecreateFile opens a new file for writing. It removes an existing one, and so changes no target of a link.
func RecreateFile(root *os.Root, name string, mode fs.FileMode) (*os.File, error) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	if file, err := root.OpenFile(name, flags, mode); !errors.Is(err, fs.ErrExist) {
		return file, err
	}
	if err := root.Remove(name); err != nil {
		return nil, err
	}
	return root.OpenFile(name, flags, mode)
}

// SyncParents makes the name of directory durable, and those of its ancestors below root. It stops
// at a parent that this user may not read, in which the user has then created nothing.
func SyncParents(directory, root string) error {
	for directory != root && directory != filepath.Dir(directory) {
		directory = filepath.Dir(directory)
		parent, err := os.Open(directory)
		if errors.Is(err, fs.ErrPermission) {
			return nil
		} else if err != nil {
			return err
		}
		if err := errors.Join(parent.Sync(), parent.Close()); err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}
