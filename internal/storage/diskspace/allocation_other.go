//go:build !unix

package diskspace

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func getAllocatedBytes(fs.FileInfo) (byteCount int64, isKnown bool) { return 0, false }

func truncateFile(vfs.File, int64) error { return errors.ErrUnsupported }
