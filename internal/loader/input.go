package loader

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/internal/fileio"
)

const (
	inputBufferBytes = 256 << 10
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
			if pathError, ok := errors.AsType[*fs.PathError](err); ok {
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

func (r *inputReader) readStream(ctx context.Context, file *inputFile, stream io.Reader) error {
	buffered := bufio.NewReaderSize(fileio.NewCountingReader(stream, &r.pipeline.readBytes), inputBufferBytes)
	head, err := buffered.Peek(1)
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return err
	case head[0] == '{':
		return r.forwardLines(ctx, file, buffered)
	}
	return r.convertRecords(ctx, file, buffered)
}

// forwardLines adds plain JSON Lines as they are, so that only the gateway parses them.
func (r *inputReader) forwardLines(ctx context.Context, file *inputFile, stream io.Reader) error {
	lines := jsonl.NewLineReader(stream)
	for skipCount := file.resumedRecordCount; ; skipCount-- {
		line, err := lines.ReadLine()
		source := recordSource{file: file, position: input.Position{Line: lines.GetLineNumber()}}
		if err == nil && !bytes.HasPrefix(line, []byte("{")) {
			// The gateway detects the format from the first bytes of a request, which
			// this line could become.
			_, _, err = jsonl.ParseLine(line, time.Now())
		}
		_, isRejection := errors.AsType[*crawl.RejectionError](err)
		switch {
		case skipCount > 0 && (err == nil || isRejection):
			err = ctx.Err()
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
func (r *inputReader) convertRecords(ctx context.Context, file *inputFile, stream io.Reader) error {
	var line []byte
	return input.ReadRecords(ctx, stream, input.Options{Budget: r.budget, SkipCount: file.resumedRecordCount}, func(record input.Record) error {
		source := recordSource{file: file, position: record.Position}
		switch {
		case record.Err != nil:
			return r.pipeline.addProblem(ctx, problem{source: source, reason: crawl.GetReason(record.Err), cause: record.Err.Error()})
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
