package export

import (
	"bytes"
	"context"
	"io"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/scheduler"
)

// transferOptions run one segment of a file at a time, since each is appended to the last. A response that
// stalls, as from a paused gateway behind a load balancer, is requested again.
var transferOptions = scheduler.Options{Parallelism: 1, MinStallTimeout: time.Minute}

// transferFiles stages all incomplete files concurrently.
func (j *Job) transferFiles(ctx context.Context) error {
	current := j.checkpoint.Load()
	group, ctx := errgroup.WithContext(api.WithIndexID(ctx, current.Plan.IndexID))
	for index, file := range current.Files {
		if !file.IsComplete {
			transfer := &fileTransfer{Job: j, plan: current.Plan, index: index, file: file}
			group.Go(func() error { return transfer.stageFile(ctx) })
		}
	}
	return group.Wait()
}

// fileTransfer stages the file with index in plan.
type fileTransfer struct {
	*Job
	plan  *api.ExportPlan
	index int
	file  stagedFile
}

func (t *fileTransfer) saveFile(ctx context.Context) error {
	return t.updateCheckpoint(ctx, func(next *checkpoint) { next.Files[t.index] = t.file })
}

func (t *fileTransfer) stageFile(ctx context.Context) (err error) {
	if t.file.Name == "" {
		if t.file.Staged, err = t.fileSet.BeginFile(ctx, t.plan.Files[t.index].Name); err != nil {
			return err
		}
		if err := t.saveFile(ctx); err != nil {
			return err
		}
	}
	runAttempt := func(attemptContext context.Context, segment api.Segment, reportProgress func()) error {
		return t.transferSegment(ctx, attemptContext, segment, reportProgress)
	}
	if err := scheduler.Run(ctx, transferOptions, t.listSegments(ctx), runAttempt); err != nil {
		return err
	}
	if len(t.file.Footers) > 1 {
		footer, err := joinFooters(t.file.Footers)
		if err == nil {
			t.file.Staged, err = t.fileSet.AppendFile(ctx, t.file.Staged, bytes.NewReader(footer))
		}
		if err != nil {
			return err
		}
	}
	t.file.Footers, t.file.IsComplete = nil, true
	return t.saveFile(ctx)
}

// listSegments yields the segments that follow the staged ones. A partition claims each when it is due.
func (t *fileTransfer) listSegments(ctx context.Context) iter.Seq2[api.Segment, error] {
	return func(yield func(api.Segment, error) bool) {
		for index := t.file.SegmentCount; ; index++ {
			segment, err := t.findSegment(ctx, index)
			if err != nil {
				yield(api.Segment{}, err)
			}
			if err != nil || segment == nil || !yield(*segment, nil) {
				return
			}
		}
	}
}

// findSegment returns nil if index is past the last segment.
func (t *fileTransfer) findSegment(ctx context.Context, index int) (segment *api.Segment, err error) {
	if planned := t.plan.Files[t.index].Segments; t.Options.Partition.IsWhole() {
		if index < len(planned) {
			segment = &planned[index]
		}
		return segment, nil
	}
	err = t.Retry(ctx, func(ctx context.Context) (err error) {
		segment, err = t.Gateway.ClaimSegment(ctx, t.file.Name, index, t.Options)
		return err
	})
	return segment, err
}

// transferSegment appends segment to the staged file. A failed request is repeated alone: behind a load
// balancer with a stopped gateway, five in a row may never succeed. The end of attemptContext interrupts only
// the gateway's response, since an interrupted upload could arrive after its replacement.
func (t *fileTransfer) transferSegment(
	ctx, attemptContext context.Context, segment api.Segment, reportProgress func(),
) error {
	attemptCount := 0
	err := t.Retry(attemptContext, func(requestContext context.Context) error {
		if attemptCount++; attemptCount > 1 {
			t.hasRetried.Store(true)
		}
		reportProgress()
		stream, err := t.Gateway.OpenSegment(requestContext, t.file.Name, segment, t.plan.Token, t.Options.Filter)
		if err != nil {
			return err
		}
		defer stream.Close()
		reader := &segmentReader{stream: stream, job: t.Job, reportProgress: reportProgress}
		next := t.file
		if next.Staged, err = t.fileSet.AppendFile(ctx, t.file.Staged, reader); err != nil {
			return err
		}
		if t.Options.Format == api.FormatParquet {
			footer, err := cutFooter(reader.tail)
			if err != nil {
				return err
			}
			next.Footers = append(slices.Clip(next.Footers), segmentFooter{t.file.ByteCount, footer})
		}
		next.SegmentCount++
		next.RowCount, next.StoredBytes = next.RowCount+stream.GetRowCount(), next.StoredBytes+segment.ByteCount
		t.file = next
		return nil
	})
	if err != nil {
		t.hasRetried.CompareAndSwap(false, attemptContext.Err() != nil)
		return err
	}
	return t.saveFile(ctx)
}

// segmentReader counts the bytes of a segment, and keeps the end of one in Parquet.
type segmentReader struct {
	stream         io.Reader
	job            *Job
	reportProgress func()
	tail           []byte
}

func (r *segmentReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.stream.Read(buffer)
	r.job.receivedBytes.Add(int64(byteCount))
	r.reportProgress()
	if r.job.Options.Format == api.FormatParquet {
		if r.tail = append(r.tail, buffer[:byteCount]...); len(r.tail) > 2*maxFooterBytes {
			r.tail = slices.Delete(r.tail, 0, len(r.tail)-maxFooterBytes)
		}
	}
	return byteCount, err
}
