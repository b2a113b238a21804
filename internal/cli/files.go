package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cutwater/cutwater/internal/fileio"
)

// lockOutputDirectory creates path, and locks it until the result is closed.
func lockOutputDirectory(path, commandName string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o777); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err == nil && !fileio.TryLock(directory) {
		return nil, errors.Join(fmt.Errorf("another %s is writing to this directory", commandName), directory.Close())
	}
	return directory, err
}

// checkFileWritable fails if path cannot be written. It leaves path as it was.
func checkFileWritable(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err == nil {
		return errors.Join(file.Close(), os.Remove(path))
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	// Closing a named pipe would end its reader's input.
	if info, err := os.Stat(path); err == nil && info.Mode()&fs.ModeNamedPipe != 0 {
		return nil
	}
	if file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644); err != nil {
		return err
	}
	return file.Close()
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
