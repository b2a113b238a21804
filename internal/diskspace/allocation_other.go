//go:build !unix

package diskspace

import "io/fs"

func getAllocatedBytes(fs.FileInfo) (byteCount int64, isKnown bool) { return 0, false }
