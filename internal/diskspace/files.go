package diskspace

import "github.com/cockroachdb/pebble/v2/vfs"

// FileTotals sums the files under a directory, at any depth.
type FileTotals struct{ FileCount, ByteCount, largestFileBytes int64 }

// GetFileTotals returns the result of the last walk for the directory at the given path
// elements under the data directory. It does no I/O.
func (b *Budget) GetFileTotals(pathElements ...string) FileTotals {
	return (*b.totalsByPath.Load())[b.fs.PathJoin(append([]string{b.directory}, pathElements...)...)]
}

// measureDirectory returns the totals of directory, and adds those of its subdirectories to
// totalsByPath. It skips the ballast, and unreadable files, which may have been deleted concurrently.
func measureDirectory(fs vfs.FS, directory string, totalsByPath map[string]FileTotals) (totals FileTotals) {
	names, _ := fs.List(directory)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		if err != nil || name == ballastFileName {
			continue
		}
		entry := FileTotals{FileCount: 1, ByteCount: info.Size(), largestFileBytes: info.Size()}
		if info.IsDir() {
			entry = measureDirectory(fs, path, totalsByPath)
			totalsByPath[path] = entry
		}
		totals.FileCount += entry.FileCount
		totals.ByteCount += entry.ByteCount
		totals.largestFileBytes = max(totals.largestFileBytes, entry.largestFileBytes)
	}
	return totals
}
