package diskspace

import "github.com/cockroachdb/pebble/v2/vfs"

// These subdirectories of a data directory have all large files of a node. Any other file counts
// as that of another program.
const (
	LogDirectoryName    = "log"
	EngineDirectoryName = "data"
)

// FileTotals sums the files under a directory, at any depth.
type FileTotals struct{ FileCount, ByteCount, largestFileBytes int64 }

// GetFileTotals returns the result of the last walk for the directory at the given path
// elements under the data directory. It does no I/O.
func (b *Budget) GetFileTotals(pathElements ...string) FileTotals {
	return (*b.totalsByPath.Load())[b.fs.PathJoin(append([]string{b.directory}, pathElements...)...)]
}

// measureEntries returns the totals of names in directory, and adds those of all subdirectories to
// totalsByPath. It skips unreadable files, which may have been deleted concurrently.
func measureEntries(fs vfs.FS, directory string, names []string, totalsByPath map[string]FileTotals) (totals FileTotals) {
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		if err != nil {
			continue
		}
		entry := FileTotals{FileCount: 1, ByteCount: info.Size(), largestFileBytes: info.Size()}
		if info.IsDir() {
			childNames, _ := fs.List(path)
			entry = measureEntries(fs, path, childNames, totalsByPath)
			totalsByPath[path] = entry
		}
		totals.FileCount += entry.FileCount
		totals.ByteCount += entry.ByteCount
		totals.largestFileBytes = max(totals.largestFileBytes, entry.largestFileBytes)
	}
	return totals
}
