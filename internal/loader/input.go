package loader

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/jsonl"
)

const (
	// A file is decompressed on one core, which keeps about coresPerFile cores parsing.
	coresPerFile = 3
	// maxParallelFiles bounds the memory of the records that are being read.
	maxParallelFiles = 8
)

// inputReader adds the records of files to a pipeline.
type inputReader struct {
	pipeline *pipeline
	stdin    io.Reader
	budget   *input.Budget
}

// readFiles reads several files at once, and fails only when ctx ends. It reports an
// unreadable file to the pipeline and continues with the others.
func (r *inputReader) readFiles(ctx context.Context, files []*inputFile) error {
	var group errgroup.Group
	group.SetLimit(min((runtime.GOMAXPROCS(0)+coresPerFile-1)/coresPerFile, maxParallelFiles))
	for index := 0; index < len(files) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			file := files[index]
			err := r.readFile(ctx, file)
			if ctx.Err() != nil {
				return nil
			} else if err == nil {
				return r.pipeline.addEndOfFile(ctx, file)
			}
			if pathError, ok := errors.AsType[*fs.PathError](err); ok && !errors.Is(err, input.ErrTemporaryFile) {
				err = pathError.Err
			}
			return r.pipeline.addProblem(ctx, problem{source: recordSource{file: file}, cause: err.Error()})
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

func (r *inputReader) readFile(ctx context.Context, file *inputFile) error {
	if file.err != nil {
		return file.err
	} else if file.path == StdinPath {
		return r.readStream(ctx, file, r.stdin)
	}
	stream, err := os.Open(file.path)
	if err != nil {
		return err
	}
	defer stream.Close()
	return r.readStream(ctx, file, stream)
}

// readStream adds JSON lines as they are, so that only the gateway parses them. It
// parses other records on all cores, and adds their changes as JSON lines.
func (r *inputReader) readStream(ctx context.Context, file *inputFile, stream io.Reader) error {
	options := input.Options{
		Budget: r.budget, SkipCount: file.resumedRecordCount, KeepLines: true,
		OnConsumed: func(byteCount int64) { r.pipeline.readBytes.Add(byteCount) },
	}
	var line []byte
	return input.ReadRecords(ctx, stream, options, func(record input.Record) error {
		source := recordSource{file: file, position: record.Position}
		switch {
		case record.Err != nil:
			return r.pipeline.addProblem(ctx, problem{source: source, reason: crawl.GetReason(record.Err), cause: record.Err.Error()})
		case record.Line != nil:
			return r.pipeline.addLine(ctx, source, record.Line, 0)
		case record.Change == nil:
			return r.pipeline.addSkip(ctx, file, record.SkipReason)
		}
		line = jsonl.AppendLine(line[:0], record.Change)
		if len(line)-1 > crawl.MaxRecordBytes {
			// Escapes and resolved URLs can make the line longer than its record.
			return r.pipeline.addSeparateRequest(ctx, source, record.AppendOriginal(nil))
		}
		return r.pipeline.addLine(ctx, source, line[:len(line)-1], record.LinkStats.CountDropped())
	})
}
