package loader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/revisit"
	"github.com/cutwater/cutwater/internal/api"
)

// Config describes one load.
type Config struct {
	// Paths are files, directories or StdinPath.
	Paths []string
	Stdin io.Reader
	// Partition selects among the files of Paths.
	Partition client.Partition
	// Overrides accept ambiguous WARC input.
	Overrides input.Overrides
	// Concurrency is the number of requests in flight. It must be positive.
	Concurrency int
	// CheckpointPath is empty if no progress is recorded.
	CheckpointPath string
	// DefersIndexCheck has Run, and not Open, fail with an OtherIndexError. The end of an initial load
	// changes the index ID, and a command that repeats only that end reads no file.
	DefersIndexCheck bool
	// GetIndexID identifies the index that Send writes to. Only a checkpoint needs it.
	GetIndexID func(context.Context) (client.Timestamp, error)
	// GetBlockListVersion, unless nil, returns api.BlockListVersion.Version, or "" if that is unknown.
	GetBlockListVersion func(context.Context) string
	// CheckCommits fails unless the index has the records of the response whose
	// api.IngestResponse.Checkpoint is the argument.
	CheckCommits func(context.Context, client.Token) error
	// Send commits one request body, with retries. Calls are concurrent. If attemptCount
	// is 1, body is reused after the call.
	Send func(ctx context.Context, body []byte) (response *api.IngestResponse, attemptCount int, err error)
	// Report receives an unescaped message for each rejected record, for each unreadable or ignored
	// file, and for a stream whose responses wait for its end. Calls are sequential.
	Report func(message string)
	// Acknowledge, unless nil, receives the number of leading records that are committed, skipped or
	// rejected, each time that it grows. Paths must be one file or stream. Calls are sequential.
	Acknowledge func(recordCount int64) error
}

// Summary is the outcome of an ingest, and its JSON result.
type Summary struct {
	// Committed counts the valid page changes; Unchanged, those that needed no write.
	Committed        int64            `json:"committed"`
	Unchanged        int64            `json:"unchanged"`
	Skipped          int64            `json:"skipped"`
	Rejected         int64            `json:"rejected"`
	DroppedLinks     int64            `json:"dropped_links"`
	SkippedByReason  map[string]int64 `json:"skipped_by_reason"`
	RejectedByReason map[string]int64 `json:"rejected_by_reason"`
	// UnreadableFiles counts the inputs that could not be read to their end.
	UnreadableFiles int64 `json:"unreadable_files"`
	// IgnoredFiles counts the entries of directories whose names are not those of crawl files.
	IgnoredFiles int64 `json:"ignored_files"`
	// ResumedRecords counts the records that the checkpoint showed to be settled, and
	// RejectedEarlier the rejected ones among them. The other fields leave them out.
	ResumedRecords  int64 `json:"resumed_records"`
	RejectedEarlier int64 `json:"rejected_earlier"`
	// Complete reports that every valid record of every input is committed.
	Complete        bool         `json:"complete"`
	CommitTimestamp client.Token `json:"commit_timestamp"`
	ElapsedSeconds  float64      `json:"elapsed_seconds"`
}

// Progress is the state of a running load.
type Progress struct {
	CommittedCount int64
	// SettledBytes is the input whose records are committed, skipped or rejected.
	// TotalBytes is zero if an input is a stream.
	SettledBytes, TotalBytes int64
	Elapsed                  time.Duration
}

// Loader is one load. Only GetProgress may be called concurrently with other methods.
type Loader struct {
	config    Config
	startTime time.Time
	// allFiles has the files of every partition.
	allFiles []*inputFile
	// files are those that earlier runs have not completed.
	files                    []*inputFile
	totalBytes, ignoredCount int64
	resumed                  fileProgress
	// resumedCheckpoint covers the commits of resumed.
	resumedCheckpoint client.Token
	// checkpoint may be nil.
	checkpoint *checkpoint
	pipeline   *pipeline
	// indexID is that of the checkpoint, or zero.
	indexID client.Timestamp
	// deferredError is for Config.DefersIndexCheck.
	deferredError error
}

// Open lists the input files, and loads and locks the checkpoint.
func Open(ctx context.Context, config Config) (*Loader, error) {
	l := &Loader{config: config, startTime: time.Now()}
	l.selectFiles(ctx)
	if config.CheckpointPath != "" {
		err := l.resumeFromCheckpoint(ctx)
		if _, isOtherIndex := errors.AsType[*OtherIndexError](err); isOtherIndex && config.DefersIndexCheck {
			l.deferredError = err
		} else if err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	l.totalBytes, l.pipeline = sumInputBytes(l.files), newPipeline(config, l.checkpoint)
	l.pipeline.indexID.Store(uint64(l.indexID))
	if l.checkpoint != nil {
		l.pipeline.clusterCheckpoint, l.resumedCheckpoint = l.checkpoint.clusterCheckpoint, l.checkpoint.clusterCheckpoint
	}
	return l, nil
}

// selectFiles lists the files of the partition. A path that cannot be listed belongs
// to every partition, since it may hide files of any.
func (l *Loader) selectFiles(ctx context.Context) {
	files, ignoredPaths := listInputFiles(ctx, l.config.Paths)
	for _, path := range ignoredPaths {
		l.config.Report(path + ": ignored because of its extension; pass it as an argument to ingest it")
	}
	l.ignoredCount = int64(len(ignoredPaths))
	for index, file := range files {
		file.index = index
	}
	l.allFiles = slices.Clone(files)
	l.files = slices.DeleteFunc(files, func(file *inputFile) bool { return file.err == nil && !isInPartition(file.path, l.config.Partition) })
	for _, file := range l.allFiles {
		if file.info == nil && file.err == nil && !isInPartition(file.path, l.config.Partition) {
			file.err, file.listingError = errStreamOfOtherPartition, errStreamOfOtherPartition
		}
	}
}

func (l *Loader) resumeFromCheckpoint(ctx context.Context) (err error) {
	if l.indexID, err = l.config.GetIndexID(ctx); err != nil {
		return err
	}
	var blockListVersion string
	if l.config.GetBlockListVersion != nil {
		blockListVersion = l.config.GetBlockListVersion(ctx)
	}
	if l.checkpoint, err = openCheckpoint(l.config.CheckpointPath, l.indexID, blockListVersion); err == nil {
		l.files, err = l.checkpoint.restoreProgress(l.files, l.config.Overrides.IgnoresDigests)
	}
	if err == nil && !l.checkpoint.clusterCheckpoint.IsZero() {
		err = l.config.CheckCommits(ctx, l.checkpoint.clusterCheckpoint)
	}
	if err != nil {
		return fmt.Errorf("checkpoint %s: %w", l.config.CheckpointPath, err)
	}
	for _, file := range l.files {
		l.resumed.addProgress(file.progress)
	}
	l.files = slices.DeleteFunc(l.files, func(file *inputFile) bool { return file.progress.IsComplete && file.progress.PendingRevisitCount == 0 })
	return nil
}

// Run sends the records of all files. It fails if a request or the checkpoint does, or
// if ctx ends; invalid input is only counted. The summary is valid in every case.
func (l *Loader) Run(ctx context.Context) (*Summary, error) {
	reader := &inputReader{
		pipeline: l.pipeline, stdin: l.config.Stdin, budget: input.NewBudget(0), allFiles: l.allFiles,
		overrides: l.config.Overrides, resolver: revisit.NewResolver(l.config.Overrides),
	}
	summary, err := l.pipeline.run(ctx, func(ctx context.Context) error {
		if l.deferredError != nil {
			return l.deferredError
		}
		return reader.readFiles(ctx, l.files)
	})
	summary.IgnoredFiles, summary.ResumedRecords, summary.RejectedEarlier = l.ignoredCount, l.resumed.RecordCount, l.resumed.RejectedCount
	if l.resumed.RecordCount > 0 {
		// The token must cover the records of the earlier runs too.
		summary.CommitTimestamp = client.SelectLaterToken(summary.CommitTimestamp, l.resumedCheckpoint)
	}
	summary.Complete = err == nil && summary.UnreadableFiles == 0
	summary.ElapsedSeconds = time.Since(l.startTime).Round(time.Millisecond).Seconds()
	return summary, err
}

// GetClusterCheckpoint must follow Run. It returns a token that covers all records that were sent, or zero.
func (l *Loader) GetClusterCheckpoint() client.Token { return l.pipeline.clusterCheckpoint }

// GetProgress returns how far Run is.
func (l *Loader) GetProgress() Progress {
	return Progress{l.pipeline.committedCount.Load(), l.pipeline.settledBytes.Load(), l.totalBytes, time.Since(l.startTime)}
}

// Close saves and unlocks the checkpoint.
func (l *Loader) Close() error {
	if l.checkpoint == nil {
		return nil
	}
	return l.checkpoint.close()
}
