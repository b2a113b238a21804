package fileio

import (
	"errors"
	"os"
	"path/filepath"
)

// TemporarySuffix ends the name of the file that an interrupted ReplaceFile leaves.
const TemporarySuffix = ".tmp"

// ReplaceFile durably sets the content of path. After a crash the file has all of the old
// or all of the new content.
func ReplaceFile(path string, content []byte) error {
	temporaryPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+TemporarySuffix)
	file, err := os.Create(temporaryPath)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(temporaryPath, path), directory.Sync(), directory.Close())
}
