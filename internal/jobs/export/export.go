// Package export writes the views and pages of one snapshot to a directory or an S3 prefix.
//
// Each file is staged as a series of segments, which are the tasks of the scheduler. A checkpoint lists
// the complete ones, so that another run can continue. Once all files are complete, they replace those of
// the earlier export as one location.FileSet.
package export

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/scheduler"
)

const (
	// minResumableDuration is the work from which a failed export keeps its staged files.
	minResumableDuration = time.Minute
	// cleanupTimeout bounds the deletion of the staged files after a failure.
	cleanupTimeout = 10 * time.Second
)

// Job is one run of an export, or of one of its partitions.
type Job struct {
	Gateway *api.Client
	// Retry repeats a request to Gateway until it succeeds or fails permanently.
	Retry     func(ctx context.Context, attempt func(context.Context) error) error
	Directory location.Directory
	Options   api.ExportOptions
	// Resumes continues the interrupted export in Directory, if it has one with equal Options.
	Resumes bool
	// LimitStaging returns the context of all that precedes the publication.
	LimitStaging func(context.Context) (context.Context, context.CancelFunc)
	// Notify receives a message for the user.
	Notify func(format string, arguments ...any)

	fileSet       location.FileSet
	receivedBytes atomic.Int64
	hasRetried    atomic.Bool
	isPublishing  atomic.Bool
	// checkpointMutex orders the writes of checkpoint, which only updateCheckpoint replaces.
	checkpointMutex sync.Mutex
	checkpoint      atomic.Pointer[checkpoint]
}

// Result describes a complete export.
type Result struct {
	RowCounts map[string]int64 `json:"rows"`
	api.Snapshot
	api.RankingStatus
}

// Run returns once the directory has the files of this export, and no other with their format. It fails
// with location.ErrLocked if another export is writing to it. It may be called once.
func (j *Job) Run(ctx context.Context) (_ *Result, err error) {
	if _, _, err := listOwnedFiles(ctx, j.Directory, j.Options, false); err != nil {
		return nil, err
	}
	if j.fileSet, err = j.Directory.OpenFileSet(ctx); err != nil {
		return nil, err
	}
	defer j.fileSet.Close()
	j.checkpoint.Store(&checkpoint{})
	startTime := time.Now()
	if err = j.stageFiles(ctx); err == nil {
		err = j.publishFiles(ctx)
	}
	switch {
	case err == nil:
		return j.buildResult(), nil
	case errors.Is(err, location.ErrLocked):
		// The other export may be continuing the same staged files.
	case j.Resumes || j.isPublishing.Load() || time.Since(startTime) >= minResumableDuration:
		j.Notify("to continue this export, run the command again with --resume")
	default:
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		_ = j.fileSet.Discard(ctx, j.checkpoint.Load().listStagedFiles()) // The next export discards what remains.
	}
	return nil, err
}

func (j *Job) stageFiles(ctx context.Context) (err error) {
	ctx, cancel := j.LimitStaging(ctx)
	defer cancel()
	isResumed := false
	if j.Resumes {
		if isResumed, err = j.loadCheckpoint(ctx); err != nil {
			return err
		}
	}
	for ; ; isResumed = false {
		if !isResumed {
			if err := j.planFiles(ctx); err != nil {
				return err
			}
		}
		err := j.transferFiles(ctx)
		// The pin of the snapshot can end during a failure. The export then starts again at a new one.
		hasFailedBefore := j.hasRetried.Swap(false) || isResumed
		refusal, isRefused := errors.AsType[*api.Error](err)
		if !hasFailedBefore || !j.Options.Exact.IsZero() || !isRefused || refusal.Code != api.CodeSnapshotTooOld {
			return err
		}
	}
}

// publishFiles replaces the earlier export by the staged files, and deletes the checkpoint.
func (j *Job) publishFiles(ctx context.Context) error {
	j.isPublishing.Store(true)
	stopPinRenewal := j.startPinRenewal(ctx)
	defer stopPinRenewal()
	files, generation := j.checkpoint.Load().listStagedFiles(), j.fileSet.GetGeneration()
	content, err := j.buildRecord(ctx, files)
	if err != nil {
		return err
	}
	record, err := j.fileSet.BeginFile(ctx, RecordName)
	if err == nil {
		record, err = j.fileSet.AppendFile(ctx, record, bytes.NewReader(content))
	}
	if err == nil {
		err = j.fileSet.Publish(ctx, record, files, j.Options.Format.ListFiles())
	}
	if err != nil {
		return err
	}
	// With a checkpoint that is still valid, --resume would publish this snapshot again.
	err = j.fileSet.Discard(context.WithoutCancel(ctx), append(files, record))
	if err != nil && j.fileSet.GetGeneration() == generation {
		return err
	}
	stopPinRenewal()
	// The gateway keeps the snapshot for as long again as the export has taken until this request.
	if err := j.renewPin(ctx); err != nil && ctx.Err() == nil {
		j.Notify("the export is complete, but a change feed may be unable to start at its snapshot: %v", err)
	}
	return nil
}

func (j *Job) buildResult() *Result {
	final := j.checkpoint.Load()
	result := &Result{map[string]int64{}, final.Plan.Snapshot, final.Plan.RankingStatus}
	for index, file := range final.Plan.Files {
		result.RowCounts[file.Name] = final.Files[index].RowCount
	}
	return result
}

// GetProgress may be called at any time. The result has no Name.
func (j *Job) GetProgress() scheduler.Progress {
	current := j.checkpoint.Load()
	if current == nil || current.Plan == nil {
		return scheduler.Progress{Phase: "planning"}
	} else if j.isPublishing.Load() {
		return scheduler.Progress{Phase: "publishing"}
	}
	var completeBytes, totalBytes int64
	for index, file := range current.Files {
		var plannedBytes int64
		for _, segment := range current.Plan.Files[index].Segments {
			plannedBytes += segment.ByteCount
		}
		// A partition may get more or fewer segments than it has planned.
		if file.IsComplete || plannedBytes < file.StoredBytes {
			plannedBytes = file.StoredBytes
		}
		completeBytes, totalBytes = completeBytes+file.StoredBytes, totalBytes+plannedBytes
	}
	// Rows that are only in a store's memory have no size, so the estimate stays below 1.
	fraction := float64(completeBytes) / float64(totalBytes+1)
	return scheduler.Progress{Phase: "copying", Fraction: fraction, Count: j.receivedBytes.Load(), Unit: "bytes"}
}
