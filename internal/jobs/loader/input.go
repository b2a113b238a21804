package loader

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/crawl/revisit"
)

const (
	// A file is decompressed on one core, which keeps about coresPerFile cores parsing.
	coresPerFile = 3
	// maxParallelFiles bounds the memory of the records that are being read.
	maxParallelFiles = 8
)

// inputReader adds the records of files to a pipeline.
type inputReader struct {
	pipeline  *pipeline
	stdin     io.Reader
	budget    *input.Budget
	overrides input.Overrides
	resolver  *revisit.Resolver
	// allFiles has the files of every partition and of earlier runs.
	allFiles     []*inputFile
	indexAllOnce sync.Once
	// indexAllError is the result of indexAllOnce.
	indexAllError error
	// streams are the pipes among the files of this run.
	streams              []*inputFile
	streamWaitReportOnce sync.Once
}

// readFiles adds the records of files, and then their revisits, whose originals may be in
// any of r.allFiles.
func (r *inputReader) readFiles(ctx context.Context, files []*inputFile) error {
	defer r.resolver.Close()
	var otherFiles []*inputFile
	for _, file := range files {
		if file.info == nil && file.err == nil {
			file.requests, r.streams = &streamRequests{done: make(chan struct{})}, append(r.streams, file)
		} else {
			otherFiles = append(otherFiles, file)
		}
	}
	readFile := func(file *inputFile, stream io.Reader) error {
		err := r.readStream(ctx, file, stream)
		if file.isPostponed = errors.Is(err, errPostponed); file.isPostponed {
			return nil
		} else if err != nil {
			return err
		}
		return r.pipeline.addProgress(ctx, file, fileProgress{IsComplete: true})
	}
	var group errgroup.Group
	group.Go(func() error { return r.visitFiles(ctx, r.streams, readFile) })
	group.Go(func() error {
		err := r.visitFiles(ctx, otherFiles, readFile)
		postponedFiles := slices.DeleteFunc(otherFiles, func(file *inputFile) bool { return !file.isPostponed })
		if err != nil || len(postponedFiles) == 0 {
			return err
		} else if err := r.waitForStreamRequests(ctx); err != nil {
			return err
		}
		return r.visitFiles(ctx, postponedFiles, readFile)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return r.resolveRevisits(ctx, r.allFiles)
}

// visitFiles reads several files at once, and fails only when ctx ends. It reports an
// unreadable file to the pipeline and continues with the others.
func (r *inputReader) visitFiles(ctx context.Context, files []*inputFile, read func(*inputFile, io.Reader) error) error {
	var streams, regularFiles errgroup.Group
	regularFiles.SetLimit(min((runtime.GOMAXPROCS(0)+coresPerFile-1)/coresPerFile, maxParallelFiles))
	// A stream may never end, so each is read from the start, outside the limit.
	for _, group := range []*errgroup.Group{&streams, &regularFiles} {
		for _, file := range files {
			if isStream := file.info == nil; isStream != (group == &streams) || ctx.Err() != nil {
				continue
			}
			group.Go(func() error {
				err := r.visitFile(ctx, file, read)
				file.completeRequests(err)
				if err == nil || ctx.Err() != nil {
					return context.Cause(ctx)
				}
				file.err = err
				return r.pipeline.addProblem(ctx, problem{source: recordSource{file: file}, cause: unwrapPathError(err).Error()})
			})
		}
	}
	return cmp.Or(regularFiles.Wait(), streams.Wait(), context.Cause(ctx))
}

// unwrapPathError removes the path of an input file from err, since its report starts with that.
func unwrapPathError(err error) error {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok && !errors.Is(err, input.ErrTemporaryFile) {
		return pathError.Err
	}
	return err
}

func (r *inputReader) visitFile(ctx context.Context, file *inputFile, read func(*inputFile, io.Reader) error) error {
	if file.err != nil {
		return file.err
	} else if file.path == StdinPath {
		return read(file, r.stdin)
	}
	stream, err := file.openContent(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	if file.isPostponed {
		file.isPostponed = false
		if info, err := stream.Stat(); err != nil || !file.hasVersion(info) {
			return cmp.Or(err, errPostponedFileModified)
		}
	}
	if file.version == (fileVersion{}) {
		return read(file, stream)
	}
	content, err := openVersionedFile(stream, file)
	if err == nil {
		err = read(file, content)
	}
	if err == nil && file.isModified.Load() {
		return errFileModified
	}
	return err
}

// readStream adds JSON lines as they are, so that only the gateway parses them. It
// parses other records on all cores, and adds their changes as JSON lines.
func (r *inputReader) readStream(ctx context.Context, file *inputFile, stream io.Reader) error {
	options := input.Options{
		Overrides: r.overrides, Budget: r.budget, SkipCount: file.resumedRecordCount, KeepLines: true,
		OnConsumed: func(byteCount int64) { r.pipeline.readBytes.Add(byteCount) },
	}
	if file.info == nil {
		r.resolver.RetainStream(&options)
		if len(r.allFiles) > 1 {
			options.SharedRequests = &input.SharedRequests{
				Index: r.resolver.GetRequestIndex(), OnComplete: func() { file.completeRequests(nil) }, FindRequest: r.newRequestFinder(ctx, file),
			}
		}
		options.OnWait = func() {
			r.pipeline.reportMessage(file.getName() + ": WARC responses that are not linked to a request wait for the end of the input; " +
				"to commit them while it runs, write a request record for each, and link the two with WARC-Concurrent-To")
		}
	} else {
		options.FindRequest = r.newRequestFinder(ctx, file)
	}
	// The settled records are read again if some of them are pending revisits.
	var settledCount int64
	if file.hasPendingRevisits {
		settledCount, options.SkipCount = options.SkipCount, 0
	}
	var line []byte
	var recordCount int64
	return input.ReadRecords(ctx, stream, options, func(record input.Record) error {
		settledCount--
		if recordCount++; recordCount <= file.deliveredCount {
			return nil
		}
		if file.deliveredCount++; record.Position.RecordNumber > recordCount {
			file.isReordered.Store(true)
		}
		if hasUnknownMethod(record) {
			file.hasUnknownMethod.Store(true)
		}
		if isSettled := settledCount >= 0; record.Revisit != nil {
			return r.deferRevisit(ctx, file, record, isSettled)
		} else if isSettled {
			return nil
		}
		return r.addRecord(ctx, recordSource{file: file, position: record.Position}, record, &line)
	})
}

// addRecord adds the outcome of one record. line is a buffer that it reuses.
func (r *inputReader) addRecord(ctx context.Context, source recordSource, record input.Record, line *[]byte) error {
	switch {
	case record.Err != nil:
		return r.pipeline.addProblem(ctx, problem{source: source, reason: crawl.GetReason(record.Err), cause: record.Err.Error()})
	case record.Line != nil:
		return r.pipeline.addLine(ctx, source, record.Line, 0)
	case record.Change == nil:
		return r.pipeline.addSkip(ctx, source, record.SkipReason)
	}
	*line = jsonl.AppendLine((*line)[:0], record.Change)
	text := (*line)[:len(*line)-1]
	if len(text) > crawl.MaxRecordBytes {
		// Escapes and resolved URLs can make the line longer than its record.
		return r.pipeline.addSeparateRequest(ctx, source, record.AppendOriginal(nil))
	}
	return r.pipeline.addLine(ctx, source, text, record.LinkStats.CountDropped())
}
