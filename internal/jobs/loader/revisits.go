package loader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/warc"
)

// deferRevisit passes the revisit of a page to the resolver. Unless isSettled, the record
// advances its file, and the checkpoint notes that the file has a pending revisit.
func (r *inputReader) deferRevisit(ctx context.Context, file *inputFile, record input.Record, isSettled bool) error {
	if err := r.resolver.AddRevisit(file.index, record); err != nil {
		return err
	}
	file.revisitCount++
	if isSettled {
		return nil
	}
	return r.pipeline.addProgress(ctx, file, fileProgress{RecordCount: 1, PendingRevisitCount: 1})
}

// resolveRevisits adds the outcomes of the deferred revisits. files is the whole input,
// with the files of other partitions and of earlier runs, since any may hold an original.
func (r *inputReader) resolveRevisits(ctx context.Context, files []*inputFile) error {
	if !r.resolver.HasRevisits() {
		return nil
	} else if err := r.resolver.GetError(); err != nil {
		return r.reportUnresolvedFiles(ctx, files, err)
	}
	regularFiles := slices.DeleteFunc(slices.Clone(files), func(file *inputFile) bool {
		return file.info == nil || file.err != nil
	})
	err := r.visitFiles(ctx, regularFiles, func(_ *inputFile, stream io.Reader) error {
		return r.resolver.FindOriginals(ctx, stream)
	})
	if errors.Is(err, input.ErrTemporaryFile) {
		return r.reportUnresolvedFiles(ctx, files, err)
	} else if err != nil {
		return err
	}
	unreadCause := r.describeUnreadInput(files)
	r.resolver.HasUnreadInput = unreadCause != nil
	var line []byte
	needsRetry, hasUnresolvedRevisit := make([]bool, len(files)), make([]bool, len(files))
	err = r.resolver.ReadRecords(ctx, r.budget, func(fileIndex int, record input.Record) error {
		hasUnresolvedRevisit[fileIndex] = hasUnresolvedRevisit[fileIndex] || record.Revisit != nil
		needsRetry[fileIndex] = needsRetry[fileIndex] || record.Revisit != nil || record.Err != nil
		source := recordSource{file: files[fileIndex], position: record.Position, isDeferred: true}
		if notModified := warc.NewNotModifiedRecord(record.Revisit, time.Now()); notModified != nil {
			if err := r.addRecord(ctx, source, input.Record{Change: notModified}, &line); err != nil {
				return err
			}
		}
		return r.addRecord(ctx, source, record, &line)
	})
	if errors.Is(err, input.ErrTemporaryFile) {
		return r.reportUnresolvedFiles(ctx, files, err)
	} else if err == nil && r.resolver.HasUnreadInput {
		// The revisits stay pending. The unread file may belong to another partition, which alone reports it.
		unresolvedFiles := slices.DeleteFunc(slices.Clone(files), func(file *inputFile) bool { return !hasUnresolvedRevisit[file.index] })
		return r.reportUnresolvedFiles(ctx, unresolvedFiles, unreadCause)
	}
	// A later run retries the other files, and reports again what stays unresolved.
	for _, file := range files {
		if err == nil && file.revisitCount > 0 && file.err == nil && !needsRetry[file.index] {
			err = r.pipeline.addProgress(ctx, file, fileProgress{PendingRevisitCount: -file.revisitCount})
		}
	}
	return err
}

// describeUnreadInput returns nil if all files were read. It names no file that failed only because another is unreadable.
func (r *inputReader) describeUnreadInput(files []*inputFile) (cause error) {
	for _, file := range files {
		if errors.Is(file.err, errUnreadRequests) {
			cause = file.err
		} else if file.err != nil {
			return fmt.Errorf("the original of a revisit may be in %s; run the command again once that path is readable, or omit it", file.getName())
		}
	}
	return cause
}

// reportUnresolvedFiles reports the files whose revisits are lost to cause. The load goes
// on, so that the records of other files are still committed.
func (r *inputReader) reportUnresolvedFiles(ctx context.Context, files []*inputFile, cause error) error {
	for _, file := range files {
		if file.revisitCount == 0 || file.err != nil {
			continue
		}
		if err := r.pipeline.addProblem(ctx, problem{source: recordSource{file: file}, cause: cause.Error()}); err != nil {
			return err
		}
	}
	return nil
}
