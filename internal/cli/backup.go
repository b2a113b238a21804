package cli

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/scheduler"
)

const (
	defaultBackupParallelism = 8
	// snapshotRenewalSeconds is well below the minute for which a request pins its snapshots.
	snapshotRenewalSeconds = 15
)

var errObserverReplaced = errors.New("an observer was removed and registered again without a backfill, so the backup may lack its notifications")

// backupResult is the result of both backup and restore.
type backupResult struct {
	ID        string             `json:"id"`
	Snapshot  api.BackupSnapshot `json:"snapshot"`
	FileCount int                `json:"files"`
	ByteCount int64              `json:"bytes"`
	Partition client.Partition   `json:"partition,omitzero"`
	// BaseID is set for an increment, and PinName, a named feed, with --retain-changes.
	BaseID  string `json:"base_id,omitempty"`
	PinName string `json:"pin,omitempty"`
	// IncrementCount is that of a restored chain.
	IncrementCount int `json:"increments,omitempty"`
	// PendingPartitions have yet to be restored before the cluster serves.
	PendingPartitions []client.Partition `json:"pending_partitions,omitempty"`
}

func newBackupResult(manifest *backup.Manifest) backupResult {
	return backupResult{ID: manifest.ID, Snapshot: manifest.Snapshot, FileCount: len(manifest.Files), ByteCount: manifest.CountBytes(), Partition: manifest.Partition, BaseID: manifest.Base.ID}
}

func (r backupResult) addRows(rows table, verb string) {
	rows.addRow(verb, fmt.Sprintf("%s in %s", humanize.IBytes(uint64(r.ByteCount)), formatCount(r.FileCount, "file")))
	rows.addRow("backup", r.ID)
	rows.addRow("snapshot", formatWithTime(r.Snapshot, r.Snapshot.Timestamp()))
	if r.BaseID != "" {
		rows.addRow("base", r.BaseID)
	}
	if r.PinName != "" {
		rows.addRow("pin", r.PinName)
	}
	if r.IncrementCount > 0 {
		rows.addRow("chain", "a full backup and "+formatCount(r.IncrementCount, "increment"))
	}
	if !r.Partition.IsWhole() {
		rows.addRow("partition", r.Partition.String())
	}
	if len(r.PendingPartitions) > 0 {
		rows.addRow("pending", fmt.Sprintf("the cluster serves once the partitions %v are restored too", r.PendingPartitions))
	}
}

func newBackupCommand() *cobra.Command {
	var outputDirectory string
	run := &backupRun{parallelism: defaultBackupParallelism}
	command, _ := newClientCommand(&cobra.Command{
		Use:   "backup --output-dir D [--base PREVIOUS]",
		Short: "Copy all tables at one snapshot to a directory or to S3",
		Long: `Copy all tables at one snapshot, with their observers and pending notifications.
The command works under load. D must be empty, or hold a backup that was interrupted.
It is a directory or s3://BUCKET/PREFIX.

With --base, D gets only the changes since PREVIOUS. That must have been taken with
--retain-changes, or within the cluster's --gc-retention.

To use N machines, run one command on each, with its own D and gateway, the same new
--min-snapshot, and --partition 1/N, 2/N and so on. The backup is all N directories.`,
		Example: `  cutwater backup --output-dir backups/0 --retain-changes 24h
  cutwater backup --output-dir backups/1 --base backups/0`,
		Args: requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		if !run.share.Partition.IsWhole() && run.share.Minimum.IsZero() {
			return newUsageError("--partition %s requires the same --min-snapshot in all partitions, such as the snapshot of 'cutwater wait --json'", run.share.Partition)
		}
		if run.retention != 0 && run.retention < time.Second {
			return newUsageError("--retain-changes is %s, expected at least 1s", run.retention)
		}
		if run.retention != 0 && run.share.Partition.Count > maxPinnedPartitionCount {
			return newUsageError("--retain-changes takes at most %d partitions, but --partition is %s", maxPinnedPartitionCount, run.share.Partition)
		}
		run.connection = connection
		manifest, err := run.writeBackup(ctx, outputDirectory)
		if err != nil {
			return fmt.Errorf("back up to %s: %w", outputDirectory, err)
		}
		result := newBackupResult(manifest)
		result.PinName = getPinName(manifest)
		return connection.printResult(result, func(rows table) { result.addRows(rows, "wrote") })
	})
	addLocationFlag(command, &outputDirectory, "output-dir", "where to write the backup; created if missing")
	addNonEmptyFlag(command, &run.baseLocation, "base", locationValueName, "write only the changes since this backup")
	command.Flags().BoolVar(&run.acceptsUnprotectedBase, "accept-unprotected-base", false, "continue if --base is not writable, although a prune of another directory can then remove it")
	addDurationFlag(command, &run.retention, "retain-changes", "keep this backup usable as a --base for this long (default: as the base did)")
	addIntegerFlag(command, &run.parallelism, 1, "parallelism", "ranges to read concurrently")
	addPartitionFlag(command, &run.share.Partition, client.MaxPartitionCount, "write only share I, from 1, of N; requires --min-snapshot")
	addTokenFlag(command, &run.share.Minimum, "min-snapshot", "read at this snapshot or a later one, which all partitions with this value share")
	command.Flags().BoolVar(&run.resumes, "resume", false, "continue the interrupted backup in D, at its snapshot, if there is one")
	command.AddCommand(newBackupMergeCommand(), newBackupPruneCommand())
	return command
}

// backupRun is one backup in progress.
type backupRun struct {
	connection   *connection
	share        api.BackupShare
	parallelism  int
	resumes      bool
	retention    time.Duration
	baseLocation string
	// acceptsUnprotectedBase lets an increment continue after backup.ErrBaseUnprotected.
	acceptsUnprotectedBase bool

	// These are set in an increment.
	base          *backup.Manifest
	baseDirectory location.Directory
	baseReference backup.BaseReference

	writer *backup.Writer
	// isPlanned is set once the snapshot of the second pass is fixed.
	isPlanned bool
	// since is the snapshot of the first pass.
	since     client.Token
	byteCount atomic.Int64
	// lastRenewalTime is that of renewSnapshotPin, in Unix seconds.
	lastRenewalTime atomic.Int64
	// These count the ranges of the current pass.
	rangeCount, completeRangeCount atomic.Int64
}

func (r *backupRun) writeBackup(ctx context.Context, outputDirectory string) (*backup.Manifest, error) {
	if r.baseLocation != "" {
		if err := r.openBase(ctx); err != nil {
			return nil, fmt.Errorf("--base %s: %w", r.baseLocation, err)
		}
	}
	ctx, directory, unlock, err := lockOutputDirectory(ctx, outputDirectory, "backup")
	if err != nil {
		return nil, err
	}
	defer unlock()
	if r.base != nil {
		r.baseReference.ID = r.base.ID
		if r.baseReference.Location, err = location.FormatReference(directory, r.baseDirectory); err != nil {
			return nil, err
		}
	}
	defer r.connection.showOwnJob(ctx, func() scheduler.Progress {
		fraction := float64(r.completeRangeCount.Load()) / float64(max(r.rangeCount.Load(), 1))
		return newByteProgress(formatJobName("backup", r.share.Partition), "copying", fraction, r.byteCount.Load())
	})()
	// A partition cannot choose a new snapshot, so starting over would gain it nothing.
	if r.resumes || !r.share.Partition.IsWhole() {
		manifest, err := r.resumeBackup(ctx, directory)
		if hasErrorCode(err, api.CodeSnapshotTooOld) && (r.share.Partition.IsWhole() || !r.isPlanned) {
			r.connection.stderr.printLine("the snapshot of the interrupted backup is no longer readable; starting over")
		} else if errors.Is(err, errObserverReplaced) && r.share.Partition.IsWhole() {
			r.connection.stderr.printLine("%v; starting over", errObserverReplaced)
		} else if errors.Is(err, backup.ErrUnusableJournal) {
			r.connection.stderr.printLine("%v; starting over", err)
		} else if manifest != nil || err != nil {
			return manifest, err
		}
	}
	if r.writer, err = backup.NewWriter(ctx, directory); err != nil {
		return nil, err
	}
	if err := r.attachBase(ctx); err != nil {
		return nil, err
	}
	checkpoint, err := r.runFirstPass(ctx)
	if err != nil {
		return nil, err
	}
	return r.runSecondPass(ctx, checkpoint)
}

// resumeBackup returns nil unless directory has an interrupted backup of this index and share.
func (r *backupRun) resumeBackup(ctx context.Context, directory location.Directory) (*backup.Manifest, error) {
	writer, checkpoint, err := backup.ResumeWriter(ctx, directory)
	if err != nil || checkpoint == nil || checkpoint.Share != r.share {
		return nil, err
	}
	if indexID, err := callGateway(ctx, r.connection, r.connection.gateway.GetIndexID); err != nil || indexID != checkpoint.Plan.IndexID {
		return nil, err
	}
	r.writer, checkpoint.Base = writer, r.baseReference
	if err := r.attachBase(ctx); err != nil {
		return nil, err
	}
	return r.runSecondPass(ctx, checkpoint)
}

// runFirstPass copies the notifications of all rows in partition 1/N, and nothing in the others.
func (r *backupRun) runFirstPass(ctx context.Context) (*backup.Checkpoint, error) {
	checkpoint := &backup.Checkpoint{Base: r.baseReference, Share: r.share}
	if r.share.Partition.Index > 0 {
		return checkpoint, nil
	}
	first, err := callGateway(ctx, r.connection, r.connection.gateway.BeginBackup)
	if err != nil {
		return nil, err
	}
	r.since, ctx = first.Snapshot, api.WithIndexID(ctx, first.IndexID)
	if err := r.copyRanges(ctx, "notifications", first.Cursors, client.Token{}); err != nil {
		return nil, err
	}
	second, err := callGateway(ctx, r.connection, r.connection.gateway.BeginBackup)
	if err != nil {
		return nil, err
	}
	// The cluster stores these snapshots for all partitions, and then accepts no others from a rerun.
	checkpoint.Plan, checkpoint.FirstObservers = api.BackupPlan{Since: first.Snapshot, Snapshot: second.Snapshot, IndexID: first.IndexID}, first.Observers
	return checkpoint, r.writer.SaveCheckpoint(ctx, checkpoint)
}

// planSecondPass waits for partition 1/N in the other partitions. It saves the checkpoint.
func (r *backupRun) planSecondPass(ctx context.Context, checkpoint *backup.Checkpoint) error {
	if !checkpoint.IsPlanned() {
		plan, err := callGateway(api.WithIndexID(ctx, checkpoint.Plan.IndexID), r.connection, func(ctx context.Context) (*api.BackupPlan, error) {
			return r.connection.gateway.PlanBackup(ctx, r.share, checkpoint.Plan.Since, checkpoint.Plan.Snapshot)
		})
		if err != nil {
			return err
		}
		if checkpoint.ID, checkpoint.Plan = cryptorand.Text(), *plan; !r.share.Partition.IsWhole() {
			checkpoint.ID = fmt.Sprintf("%s-%s", plan.IndexID, plan.Snapshot.Timestamp())
		}
	}
	r.isPlanned = true
	return r.writer.SaveCheckpoint(ctx, checkpoint)
}

func (r *backupRun) runSecondPass(ctx context.Context, checkpoint *backup.Checkpoint) (*backup.Manifest, error) {
	if err := r.planSecondPass(ctx, checkpoint); err != nil {
		return nil, err
	}
	defer r.writer.SaveProgress(ctx)
	plan := &checkpoint.Plan
	cursors := make([]string, len(plan.Segments))
	for index, segment := range plan.Segments {
		cursors[index] = segment.Range
	}
	r.since, ctx = plan.Since, api.WithIndexID(ctx, plan.IndexID)
	if err := r.copyRanges(ctx, backup.RowFilePrefix, cursors, plan.Snapshot); err != nil {
		return nil, err
	}
	// The chunks lack the notifications of an observer that was removed meanwhile.
	last, err := callGateway(ctx, r.connection, r.connection.gateway.BeginBackup)
	if err != nil {
		return nil, err
	}
	if last.LastRemovalTimestamp > plan.Since.Timestamp() {
		return nil, fmt.Errorf("%w; start a new backup, with a new --min-snapshot if it has one", errObserverReplaced)
	}
	// The first pass has the notifications of a backfill only if that had written them
	// all. A restore starts any other again, and its oracle starts above the snapshot.
	for index, observer := range last.Observers {
		last.Observers[index].RegistrationTimestamp = min(observer.RegistrationTimestamp, plan.Snapshot.Timestamp())
		if observer.BackfillTimestamp != 0 && !slices.Contains(checkpoint.FirstObservers, observer) {
			last.Observers[index].IsBackfilling, last.Observers[index].BackfillTimestamp = true, min(observer.BackfillTimestamp, plan.Snapshot.Timestamp())
		}
	}
	return r.finishBackup(ctx, r.buildManifest(checkpoint, last.Observers))
}

// copyRanges writes what is missing of one pass, as a file for each range.
func (r *backupRun) copyRanges(ctx context.Context, namePrefix string, cursors []string, snapshot client.Token) error {
	r.lastRenewalTime.Store(time.Now().Unix())
	r.rangeCount.Store(int64(len(cursors)))
	r.completeRangeCount.Store(0)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.parallelism)
	// Neighboring ranges are on one store.
	for _, index := range rand.Perm(len(cursors)) {
		group.Go(func() error {
			defer r.completeRangeCount.Add(1)
			baseName := fmt.Sprintf("%s-%06d", namePrefix, index)
			if hasFile, err := r.writer.HasFile(ctx, baseName); err != nil {
				return err
			} else if hasFile {
				r.renewSnapshotPin(ctx, cursors[index], snapshot)
				return nil
			}
			return r.writer.WriteFile(ctx, baseName, backup.Range(cursors[index]), r.readChunks(ctx, cursors[index], snapshot))
		})
	}
	return group.Wait()
}

// renewSnapshotPin keeps the snapshot readable while a resumed backup only reads its own files.
func (r *backupRun) renewSnapshotPin(ctx context.Context, cursor string, snapshot client.Token) {
	if last, now := r.lastRenewalTime.Load(), time.Now().Unix(); now-last >= snapshotRenewalSeconds && r.lastRenewalTime.CompareAndSwap(last, now) {
		// The next request that needs the snapshot reports a failure.
		if chunk, err := r.requestChunk(ctx, cursor, snapshot)(); err == nil {
			_, _ = chunk.ReadContent()
		}
	}
}

// readChunks yields the chunks of a range that are not empty. A failed request is
// repeated alone.
func (r *backupRun) readChunks(ctx context.Context, cursor string, snapshot client.Token) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// prefetched returns the chunk at cursor, unless it is nil.
		var prefetched func() (api.BackupChunk, error)
		for cursor != api.BackupEnd {
			content, err := callGateway(ctx, r.connection, func(context.Context) ([]byte, error) {
				awaitChunk := prefetched
				if prefetched = nil; awaitChunk == nil {
					awaitChunk = r.requestChunk(ctx, cursor, snapshot)
				}
				chunk, err := awaitChunk()
				if err != nil {
					return nil, err
				}
				// The store reads the next chunk while the gateway compresses this one.
				awaitNext := r.requestChunk(ctx, chunk.NextCursor, snapshot)
				content, err := chunk.ReadContent()
				// After a split, a repeated request may end at another cursor.
				if err == nil {
					cursor, prefetched = chunk.NextCursor, awaitNext
				}
				return content, err
			})
			if err != nil {
				yield(nil, err)
				return
			}
			if r.byteCount.Add(int64(len(content))); len(content) > 0 && !yield(content, nil) {
				return
			}
		}
	}
}

// requestChunk starts a request, and returns a function that waits for it, or nil at the
// end of the range.
func (r *backupRun) requestChunk(ctx context.Context, cursor string, snapshot client.Token) func() (api.BackupChunk, error) {
	if cursor == api.BackupEnd {
		return nil
	}
	awaitChunk := sync.OnceValues(func() (api.BackupChunk, error) {
		return r.connection.gateway.ReadBackupChunk(ctx, cursor, r.share.Base, r.since, snapshot)
	})
	go func() { _, _ = awaitChunk() }()
	return awaitChunk
}
