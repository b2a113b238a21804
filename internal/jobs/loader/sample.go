package loader

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/crawl/warc"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// minFileSampleBytes is the least part of a sample that one file provides: about ten pages.
const minFileSampleBytes = 64 << 10

var errSampleComplete = errors.New("the sample of the file is complete")

// listRegularFiles returns those of all partitions.
func (l *Loader) listRegularFiles() []*inputFile {
	return slices.DeleteFunc(slices.Clone(l.allFiles), func(file *inputFile) bool { return file.info == nil })
}

// CountAllBytes returns the size of the regular files of all partitions.
func (l *Loader) CountAllBytes() int64 { return sumInputBytes(l.listRegularFiles()) }

// ReadSample returns changes of evenly spaced files of all partitions, as JSON lines of at most
// maxBytes. A file's share follows its size. It must precede Run, which reports any invalid input.
func (l *Loader) ReadSample(ctx context.Context, maxBytes int) []byte {
	files, budget := l.listRegularFiles(), input.NewBudget(0)
	parts, sampledShare := make([][]byte, len(files)), float64(maxBytes)/float64(sumInputBytes(files)+1)
	var group errgroup.Group
	group.SetLimit(maxParallelFiles)
	dueBytes := 0.0
	for index, file := range files {
		if dueBytes += sampledShare * float64(file.info.Size()); dueBytes >= minFileSampleBytes {
			partBytes := int(dueBytes)
			dueBytes = 0
			group.Go(func() error {
				parts[index] = l.readFileSample(ctx, file, budget, partBytes)
				return nil
			})
		}
	}
	_ = group.Wait()
	return slices.Concat(parts...)
}

// readFileSample reads evenly spaced parts of a local file of plain JSON Lines, which may be sorted by
// URL, and the start of any other.
func (l *Loader) readFileSample(ctx context.Context, file *inputFile, budget *input.Budget, maxBytes int) (lines []byte) {
	// The method does not matter to a sample, so no response waits for the end of the file.
	options := input.Options{
		Overrides: l.config.Overrides, Budget: budget,
		FindRequest: func(*warc.Exchange) (warc.RequestKinds, error) { return warc.RequestPage, nil },
	}
	_ = new(inputReader).visitFile(ctx, file, func(_ *inputFile, stream io.Reader) error {
		content, isSeekable := stream.(io.ReaderAt)
		if !isSeekable || !startsWithObject(content) {
			lines = appendSampleLines(ctx, nil, stream, options, maxBytes)
			return nil
		}
		partCount := maxBytes / minFileSampleBytes
		for part := range partCount {
			offset := file.info.Size() * int64(part) / int64(partCount)
			rest := bufio.NewReader(io.NewSectionReader(content, offset, 4*minFileSampleBytes))
			if _, err := rest.ReadBytes('\n'); err == nil {
				lines = appendSampleLines(ctx, lines, rest, options, maxBytes*(part+1)/partCount)
			}
		}
		return nil
	})
	return lines
}

func startsWithObject(content io.ReaderAt) bool {
	var first [1]byte
	_, err := content.ReadAt(first[:], 0)
	return err == nil && first[0] == '{'
}

// appendSampleLines appends the first changes of stream, while lines stays within maxBytes.
func appendSampleLines(ctx context.Context, lines []byte, stream io.Reader, options input.Options, maxBytes int) []byte {
	_ = input.ReadRecords(ctx, stream, options, func(record input.Record) error {
		if record.Change == nil {
			return nil
		}
		extended := jsonl.AppendLine(lines, record.Change)
		if len(extended) > maxBytes {
			return errSampleComplete
		}
		lines = extended
		return nil
	})
	return lines
}

// CheckPaths fails if a path of the partition could not be listed.
func (l *Loader) CheckPaths() error {
	var errs []error
	for _, file := range l.files {
		if file.err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", file.getName(), unwrapPathError(file.err)))
		}
	}
	return errors.Join(errs...)
}

// HashFiles identifies the partition's files by their base names, sizes, modification times and entity
// tags, and the overrides with which they are read. It returns zero if one is a stream.
func (l *Loader) HashFiles() (sum uint64) {
	for _, file := range l.allFiles {
		if !isInPartition(file.path, l.config.Partition) {
			continue
		} else if file.info == nil {
			return 0
		}
		sum += xxh3.HashString(fmt.Sprintf("%q %d %d %q %v", filepath.Base(file.path), file.info.Size(), file.info.ModTime().UnixNano(), location.GetEntityTag(file.info), l.config.Overrides))
	}
	return sum | 1
}
