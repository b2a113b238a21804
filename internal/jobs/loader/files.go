package loader

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// StdinPath stands for Config.Stdin in Config.Paths.
const StdinPath = "-"

// crawlFileExtensions selects the files of a directory. Each may be followed by
// .gz or .zst. The content, not the name, decides how a file is parsed.
var crawlFileExtensions = []string{".jsonl", ".jsonlines", ".jl", ".ndjson", ".warc", ".wat", ".wacz"}

// partFilePattern matches the JSON Lines files of a directory that Spark or DuckDB wrote.
var partFilePattern = regexp.MustCompile(`^(part-|data_)\d.*\.json$`)

// inputFile is one file to ingest, or a path that could not be listed.
type inputFile struct {
	path string
	// index is that among the files of all partitions.
	index int
	// info is nil for a stream, and for a path that could not be listed.
	info fs.FileInfo
	// object is nil for a local file.
	object *location.Object
	// err is why the file could not be listed or read.
	err error
	// listingError is the err of a path that could not be listed, and so may hide files.
	// Unlike err, it does not change while files are read.
	listingError error

	// version is set only with a checkpoint.
	version fileVersion
	// isModified reports that the file was read in another version.
	isModified atomic.Bool
	// hasUnknownMethod reports a rejected response that a later run may commit, given a new file or AssumesGET.
	hasUnknownMethod atomic.Bool
	// isReordered reports that a record of a stream has overtaken another.
	isReordered atomic.Bool
	// requests is nil unless the file is a stream that this run reads.
	requests *streamRequests
	// isPostponed is set from errPostponed until the second pass, which omits the first deliveredCount records.
	isPostponed    bool
	deliveredCount int64
	// resumedRecordCount is the number of leading records that earlier runs have settled.
	resumedRecordCount int64
	// hasPendingRevisits reports that earlier runs left revisits among them unresolved.
	hasPendingRevisits bool
	// revisitCount is the number of revisits that this run has deferred.
	revisitCount int64
	// progress belongs to the goroutine that settles batches.
	progress fileProgress
}

func (f *inputFile) getName() string {
	if f.path == StdinPath {
		return "stdin"
	}
	return f.path
}

// listInputFiles expands the directories in arguments, in lexical order.
func listInputFiles(ctx context.Context, arguments []string) (files []*inputFile, ignoredPaths []string) {
	for _, argument := range arguments {
		if location.IsURL(argument) {
			objects, ignoredURLs := listInputObjects(ctx, argument)
			files, ignoredPaths = append(files, objects...), append(ignoredPaths, ignoredURLs...)
			continue
		}
		if info, err := os.Stat(argument); argument == StdinPath || err != nil || !info.IsDir() {
			files = append(files, describeInputFile(argument))
			continue
		}
		earlierCount := len(files)
		// The separator makes WalkDir follow a root that is a symbolic link.
		root := argument + string(filepath.Separator)
		// The callback records every error and returns none.
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				files = append(files, newUnlistedFile(path, err))
			case path != root && strings.HasPrefix(entry.Name(), "."):
				if entry.IsDir() {
					return fs.SkipDir
				}
			case entry.IsDir():
			case isCrawlFileName(entry.Name()):
				files = append(files, describeInputFile(path))
			default:
				ignoredPaths = append(ignoredPaths, path)
			}
			return nil
		})
		if len(files) == earlierCount {
			err := fmt.Errorf("the directory has no file that ends in %s, with or without .gz or .zst", strings.Join(crawlFileExtensions, ", "))
			files = append(files, newUnlistedFile(argument, err))
		}
	}
	return files, ignoredPaths
}

func describeInputFile(path string) *inputFile {
	if path == StdinPath {
		return &inputFile{path: path}
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return newUnlistedFile(path, err)
	case !info.Mode().IsRegular():
		return &inputFile{path: path}
	}
	return &inputFile{path: path, info: info}
}

// newUnlistedFile also describes an absent path or an empty directory, whose files may be on an unmounted volume.
func newUnlistedFile(path string, err error) *inputFile {
	return &inputFile{path: path, err: err, listingError: err}
}

func isCrawlFileName(name string) bool {
	name = strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(name), ".gz"), ".zst")
	return slices.Contains(crawlFileExtensions, filepath.Ext(name)) || partFilePattern.MatchString(name)
}

// sumInputBytes returns the total size of files, or zero if one is a stream.
func sumInputBytes(files []*inputFile) (totalBytes int64) {
	for _, file := range files {
		if file.info != nil {
			totalBytes += file.info.Size()
		} else if file.err == nil {
			return 0
		}
	}
	return totalBytes
}

// isInPartition depends on the base name alone, so that machines agree whatever their
// mount points and whichever other files they see.
func isInPartition(path string, partition client.Partition) bool {
	return xxh3.HashString(filepath.Base(path))%uint64(partition.GetCount()) == uint64(partition.Index)
}
