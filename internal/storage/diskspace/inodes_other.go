//go:build !linux && !darwin

package diskspace

import "github.com/cockroachdb/pebble/v2/vfs"

func countFreeInodes(vfs.FS, string) (freeCount int64, isLimited bool) { return 0, false }
