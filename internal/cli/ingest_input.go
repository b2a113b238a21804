package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/jsonl"
)

const (
	stdinArgument    = "-"
	inputBufferBytes = 256 << 10
)

// crawlFileExtensions selects the files of a directory. Each may be followed by
// .gz or .zst. The content, not the name, decides how a file is parsed.
var crawlFileExtensions = []string{".jsonl", ".ndjson", ".warc", ".wat"}

// inputFile is one file to ingest, or a path that could not be listed.
type inputFile struct {
	path string
	// size is -1 for a stream.
	size int64
	err  error
}

// listInputFiles expands the directories in arguments, in lexical order.
func listInputFiles(arguments []string) (files []inputFile, ignoredPaths []string) {
	for _, argument := range arguments {
		if info, err := os.Stat(argument); argument == stdinArgument || err != nil || !info.IsDir() {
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
				files = append(files, inputFile{path: path, err: err})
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
			files = append(files, inputFile{path: argument, err: err})
		}
	}
	return files, ignoredPaths
}

func describeInputFile(path string) inputFile {
	if path == stdinArgument {
		return inputFile{path: path, size: -1}
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return inputFile{path: path, err: err}
	case !info.Mode().IsRegular():
		return inputFile{path: path, size: -1}
	}
	return inputFile{path: path, size: info.Size()}
}

func isCrawlFileName(name string) bool {
	name = strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(name), ".gz"), ".zst")
	return slices.Contains(crawlFileExtensions, filepath.Ext(name))
}

// sumInputBytes returns the total size of files, or zero if one is a stream.
func sumInputBytes(files []inputFile) (totalBytes int64) {
	for _, file := range files {
		if file.size < 0 {
			return 0
		}
		totalBytes += file.size
	}
	return totalBytes
}

// inputReader adds the records of files to a pipeline.
type inputReader struct {
	pipeline *ingestPipeline
	stdin    io.Reader
}

// readFiles fails only when ctx ends. It reports an unreadable file to the
// pipeline and continues with the next.
func (r *inputReader) readFiles(ctx context.Context, files []inputFile) error {
	for _, file := range files {
		name, err := file.path, file.err
		if name == stdinArgument {
			name = "stdin"
			err = r.readStream(ctx, name, r.stdin)
		} else if err == nil {
			err = r.readFile(ctx, name)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil {
			if pathError, ok := errors.AsType[*fs.PathError](err); ok {
				err = pathError.Err
			}
			if err := r.pipeline.addProblem(ctx, problem{source: recordSource{fileName: name}, cause: err.Error()}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *inputReader) readFile(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return r.readStream(ctx, path, file)
}

func (r *inputReader) readStream(ctx context.Context, name string, stream io.Reader) error {
	buffered := bufio.NewReaderSize(countingReader{stream, &r.pipeline.readBytes}, inputBufferBytes)
	head, err := buffered.Peek(1)
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return err
	case head[0] == '{':
		return r.forwardLines(ctx, name, buffered)
	}
	return r.convertRecords(ctx, name, buffered)
}

// forwardLines adds plain JSON Lines as they are, so that only the gateway parses them.
func (r *inputReader) forwardLines(ctx context.Context, name string, stream io.Reader) error {
	lines := jsonl.NewLineReader(stream)
	for {
		line, err := lines.ReadLine()
		source := recordSource{fileName: name, position: input.Position{Line: lines.GetLineNumber()}}
		if err == nil && !bytes.HasPrefix(line, []byte("{")) {
			// The gateway detects the format from the first bytes of a request, which
			// this line could become.
			_, _, err = jsonl.ParseLine(line, time.Now())
		}
		_, isRejection := errors.AsType[*crawl.RejectionError](err)
		switch {
		case err == nil:
			err = r.pipeline.addLine(ctx, source, line, 0)
		case isRejection:
			err = r.pipeline.addProblem(ctx, problem{source: source, reason: crawl.GetReason(err), cause: err.Error()})
		case errors.Is(err, io.EOF):
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// convertRecords parses any supported format on all cores and adds its changes as JSON Lines.
func (r *inputReader) convertRecords(ctx context.Context, name string, stream io.Reader) error {
	var line []byte
	return input.ReadRecords(ctx, stream, input.Options{}, func(record input.Record) error {
		source := recordSource{fileName: name, position: record.Position}
		switch {
		case record.Err != nil:
			return r.pipeline.addProblem(ctx, problem{source: source, reason: crawl.GetReason(record.Err), cause: record.Err.Error()})
		case record.Change == nil:
			return r.pipeline.addSkip(ctx, record.SkipReason)
		}
		line = jsonl.AppendLine(line[:0], record.Change)
		return r.pipeline.addLine(ctx, source, line[:len(line)-1], record.LinkStats.CountDropped())
	})
}
