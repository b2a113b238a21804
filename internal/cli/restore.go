package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/scheduler"
)

// defaultRestoreParallelism lets a shard build each file from several chunks.
const defaultRestoreParallelism = 32

func newRestoreCommand() *cobra.Command {
	var source backupSource
	var acceptsInconsistency bool
	var partition client.Partition
	parallelism := defaultRestoreParallelism
	command, _ := newClientCommand(&cobra.Command{
		Use:   "restore --input-dir D",
		Short: "Load a backup into an empty cluster",
		Long: `Decode and check all of a backup, and then load it into a running, empty cluster
of any size. The cluster answers no query and accepts no write until the restore
is complete. If the command is interrupted, run it again, and it continues.
D is a directory or s3://BUCKET/PREFIX. An increment is restored with all its bases.

To use N machines, run one command on each: with one of the N directories of a
partitioned backup, or with a whole backup and --partition 1/N, 2/N and so on.`,
		Args: requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		reader, err := source.openBackup(ctx)
		if err == nil {
			err = reader.SelectPartition(partition)
		}
		var pendingPartitions []client.Partition
		if err == nil {
			pendingPartitions, err = (&restoreRun{connection: connection, reader: reader, parallelism: parallelism, acceptsInconsistency: acceptsInconsistency}).restoreBackup(ctx)
		}
		if err != nil {
			return fmt.Errorf("restore from %s: %w", source.location, err)
		}
		result := newBackupResult(reader.Manifest)
		result.IncrementCount, result.PendingPartitions = reader.CountBackups()-1, pendingPartitions
		return connection.printResult(result, func(rows table) { result.addRows(rows, "restored") })
	})
	addLocationFlag(command, &source.location, "input-dir", "the directory of the backup")
	source.addBaseFlag(command)
	addIntegerFlag(command, &parallelism, 1, "parallelism", "chunks to load concurrently")
	addPartitionFlag(command, &partition, client.MaxPartitionCount, "load only share I, from 1, of N of a whole backup")
	command.Flags().BoolVar(&acceptsInconsistency, "accept-inconsistent", false, "restore a backup whose views and pages disagree")
	return command
}

// restoreRun is one restore in progress.
type restoreRun struct {
	connection           *connection
	reader               *backup.Reader
	parallelism          int
	acceptsInconsistency bool
}

// restoreBackup returns the other partitions that have yet to be restored.
func (r *restoreRun) restoreBackup(ctx context.Context) (pending []client.Partition, err error) {
	summary, err := r.checkBackup(ctx)
	if err != nil {
		return nil, err
	}
	progress, err := r.beginRestore(ctx)
	if err != nil {
		return nil, err
	}
	for {
		attemptContext := api.WithImportAttempt(ctx, progress.Attempt)
		if pending, err = r.restorePartition(attemptContext, progress, summary); !hasErrorCode(err, api.CodeSnapshotTooOld) {
			break
		}
		r.connection.stderr.printLine("the cluster has restarted, and may have been rolled back; continuing from its receipts")
		if progress, err = r.getProgress(attemptContext); err != nil {
			break
		}
	}
	if err != nil {
		r.connection.stderr.printLine("the restore is incomplete, and the cluster will not serve until it is run again")
	}
	return pending, err
}

// restorePartition fails with api.CodeSnapshotTooOld if a timeline has begun since progress was read.
func (r *restoreRun) restorePartition(ctx context.Context, progress *api.RestoreProgress, summary backup.Summary) (pending []client.Partition, err error) {
	if len(progress.Receipts) == 0 {
		return nil, checkRestoreEnded(progress)
	}
	if err = r.splitShards(ctx, progress.StoreCount); err == nil {
		err = r.importFiles(ctx, progress.Receipts)
	}
	if err == nil {
		err = r.notifyPendingPages(ctx, summary.PendingPageRows)
	}
	if chunk := r.reader.BuildIDChunk(); err == nil && chunk != nil {
		err = r.importChunk(ctx, chunk, false)
	}
	if err != nil {
		return nil, err
	}
	return r.finishRestore(ctx, summary)
}

func (r *restoreRun) checkBackup(ctx context.Context) (backup.Summary, error) {
	var byteCount atomic.Int64
	defer r.showProgress("checking", &byteCount, r.reader.CountCheckedBytes())()
	summary, err := r.reader.CheckContent(ctx, r.parallelism, &byteCount)
	return summary, r.explainInconsistency(err)
}

// explainInconsistency returns any other error unchanged.
func (r *restoreRun) explainInconsistency(err error) error {
	switch {
	case !errors.Is(err, backup.ErrInconsistent):
		return err
	case r.acceptsInconsistency:
		r.connection.stderr.printLine("%s; run 'cutwater verify --repair' after the restore", escapeText(err.Error()))
		return nil
	default:
		return fmt.Errorf("%w\nIt has lost chunks, or its source failed 'cutwater verify'. Take another if you can.\n"+
			"Otherwise restore it with --accept-inconsistent, run 'cutwater verify --repair', and ingest the missing pages again", err)
	}
}

// showProgress shows byteCount, labelled with verb, as a part of totalBytes.
// showProgress sends no report for the cluster's status, since the shards are closed during a restore.
func (r *restoreRun) showProgress(phase string, byteCount *atomic.Int64, totalBytes int64) (stop func()) {
	estimate := newEstimator(func() scheduler.Progress {
		count := min(byteCount.Load(), totalBytes)
		return newByteProgress("restore", phase, float64(count)/float64(max(totalBytes, 1)), count)
	})
	return r.connection.stderr.showProgress(func() string { return formatJobProgress(estimate()) })
}

func (r *restoreRun) importChunk(ctx context.Context, chunk []byte, startsShard bool) error {
	return r.connection.sendRequest(ctx, func(ctx context.Context) error {
		return r.connection.gateway.ImportBackupChunk(ctx, r.reader.ID, chunk, startsShard)
	})
}

// notificationsPerChunk keeps a chunk of the longest rows at about the size of a backup's own.
const notificationsPerChunk = 512

// notifyPendingPages makes sure that the pages get indexed, whatever partition 1 has.
func (r *restoreRun) notifyPendingPages(ctx context.Context, pageRows [][]byte) error {
	for rows := range slices.Chunk(pageRows, notificationsPerChunk) {
		if err := r.importChunk(ctx, r.reader.BuildNotificationChunk(rows), false); err != nil {
			return err
		}
	}
	return nil
}

// restoreShardsPerStore is about what placement arrives at by itself.
const restoreShardsPerStore = 3

// splitShards cuts the files into this partition's share of the cluster's shards, which
// spread over the stores fastest while they are nearly empty.
func (r *restoreRun) splitShards(ctx context.Context, storeCount int) error {
	defer r.connection.stderr.showElapsed("splitting shards")()
	var firstFiles []backup.File
	for _, files := range r.reader.GroupFiles(restoreShardsPerStore*storeCount/r.reader.Partition.GetCount() + 1) {
		if index := slices.IndexFunc(files, func(file backup.File) bool { return file.ChunkCount > 1 }); index >= 0 {
			firstFiles = append(firstFiles, files[index])
		}
	}
	return r.visitFiles(ctx, firstFiles, func(ctx context.Context, file backup.File) error {
		for chunk, err := range r.reader.ReadChunks(ctx, file) {
			if err != nil {
				return err
			}
			return r.importChunk(ctx, chunk, true)
		}
		return nil
	})
}

func (r *restoreRun) visitFiles(ctx context.Context, files []backup.File, visit func(context.Context, backup.File) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.parallelism)
	// Neighboring files go to one shard.
	for _, index := range rand.Perm(len(files)) {
		group.Go(func() error { return visit(ctx, files[index]) })
	}
	return group.Wait()
}

// importFiles imports the files without a receipt, r.parallelism chunks at a time, and
// verifies their checksums again.
func (r *restoreRun) importFiles(ctx context.Context, receipts map[string]string) error {
	var byteCount atomic.Int64
	defer r.showProgress("restoring", &byteCount, r.reader.CountBytes())()
	chunkSlots := semaphore.NewWeighted(int64(r.parallelism))
	return r.visitFiles(ctx, r.reader.Files, func(ctx context.Context, file backup.File) error {
		if _, isImported := receipts[r.getFileReceiptName(file)]; isImported {
			byteCount.Add(file.ByteCount)
			return nil
		}
		imports, importContext := errgroup.WithContext(ctx)
		for chunk, err := range r.reader.ReadChunks(ctx, file) {
			if err == nil {
				err = chunkSlots.Acquire(importContext, 1)
			}
			if err != nil {
				return cmp.Or(imports.Wait(), err)
			}
			imports.Go(func() error {
				defer chunkSlots.Release(1)
				defer byteCount.Add(int64(len(chunk)))
				return r.importChunk(importContext, chunk, false)
			})
		}
		if err := imports.Wait(); err != nil {
			return err
		}
		return r.addReceipt(ctx, r.getFileReceiptName(file), "")
	})
}
