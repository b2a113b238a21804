// Package tempfile creates temporary files that do not outlive their process.
package tempfile

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrStorage marks a failure of a temporary file.
var ErrStorage = errors.New("buffer input in a temporary file (TMPDIR sets the directory)")

// Create returns a file in os.TempDir that has no name, so that closing it or a crash frees it.
func Create() (*os.File, error) {
	file, err := os.CreateTemp("", "cutwater-input-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// GetMaxFileBytes returns half of the free space of os.TempDir, the limit for a new file whose
// size the input does not bound.
func GetMaxFileBytes() (int64, error) {
	usage, err := vfs.Default.GetDiskUsage(os.TempDir())
	if err != nil {
		return 0, fmt.Errorf("%s: %w", os.TempDir(), err)
	}
	return int64(usage.AvailBytes / 2), nil
}
