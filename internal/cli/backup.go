package cli

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/backup"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

const defaultBackupParallelism = 8

// backupResult is the result of both backup and restore.
type backupResult struct {
	ID        string           `json:"id"`
	Snapshot  client.Timestamp `json:"snapshot"`
	FileCount int              `json:"files"`
	ByteCount int64            `json:"bytes"`
}

func (c *connection) printBackupResult(verb string, manifest *backup.Manifest) error {
	result := backupResult{ID: manifest.ID, Snapshot: manifest.Snapshot, FileCount: len(manifest.Files), ByteCount: manifest.CountBytes()}
	return c.printResult(result, func(rows table) {
		rows.addRow(verb, fmt.Sprintf("%s in %s", humanize.IBytes(uint64(result.ByteCount)), formatCount(result.FileCount, "file")))
		rows.addRow("backup", result.ID)
		rows.addRow("snapshot", formatTimestamp(result.Snapshot))
	})
}

func newBackupCommand() *cobra.Command {
	var outputDirectory string
	parallelism := defaultBackupParallelism
	command, _ := newClientCommand(&cobra.Command{
		Use:   "backup --output-dir D",
		Short: "Copy all tables at one snapshot to a directory",
		Long: `Copy all tables at one snapshot, with their observers and pending notifications.
The command works under load. D must be empty, or hold a backup that was interrupted.`,
		Args: requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		manifest, err := writeBackup(ctx, connection, outputDirectory, parallelism)
		if err != nil {
			return fmt.Errorf("back up to %s: %w", outputDirectory, err)
		}
		return connection.printBackupResult("wrote", manifest)
	})
	addDirectoryFlag(command, &outputDirectory, "output-dir", "where to write the backup; created if missing")
	addIntegerFlag(command, &parallelism, 1, "parallelism", "shards to read at once")
	return command
}

// backupRun is one backup in progress.
type backupRun struct {
	connection  *connection
	writer      *backup.Writer
	parallelism int
	// since is the snapshot of the first pass.
	since     client.Timestamp
	byteCount atomic.Int64
}

func writeBackup(ctx context.Context, connection *connection, outputDirectory string, parallelism int) (*backup.Manifest, error) {
	directory, err := lockOutputDirectory(outputDirectory, "backup")
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	run := &backupRun{connection: connection, parallelism: parallelism}
	if run.writer, err = backup.NewWriter(directory); err != nil {
		return nil, err
	}
	defer connection.stderr.showProgress(func() string { return "wrote " + humanize.IBytes(uint64(run.byteCount.Load())) })()

	first, err := callGateway(ctx, connection, connection.gateway.BeginBackup)
	if err != nil {
		return nil, err
	}
	run.since = first.Snapshot
	if err := run.copyRanges(ctx, "notifications", first.Cursors, 0); err != nil {
		return nil, err
	}
	second, err := callGateway(ctx, connection, connection.gateway.BeginBackup)
	if err != nil {
		return nil, err
	}
	if err := run.copyRanges(ctx, "rows", second.Cursors, second.Snapshot); err != nil {
		return nil, err
	}
	// The chunks lack the notifications of an observer that was removed meanwhile.
	last, err := callGateway(ctx, connection, connection.gateway.BeginBackup)
	if err != nil {
		return nil, err
	}
	// The first pass has the notifications of a backfill only if that had written them
	// all. A restore starts any other again, and its oracle starts above the snapshot.
	for index, observer := range last.Observers {
		if observer.BackfillTimestamp != 0 && !slices.Contains(first.Observers, observer) {
			last.Observers[index].IsBackfilling, last.Observers[index].BackfillTimestamp = true, min(observer.BackfillTimestamp, second.Snapshot)
		}
	}
	return run.writer.Finish(second.Snapshot, second.SchemaVersion, last.Observers)
}

// copyRanges writes one pass, as a file for each range.
func (r *backupRun) copyRanges(ctx context.Context, namePrefix string, cursors []string, snapshot client.Timestamp) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.parallelism)
	for index, cursor := range cursors {
		group.Go(func() error {
			return r.writer.WriteFile(fmt.Sprintf("%s-%06d", namePrefix, index), r.readChunks(ctx, cursor, snapshot))
		})
	}
	return group.Wait()
}

// readChunks yields the chunks of a range that are not empty. A failed request is
// repeated alone.
func (r *backupRun) readChunks(ctx context.Context, cursor string, snapshot client.Timestamp) iter.Seq2[[]byte, error] {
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
func (r *backupRun) requestChunk(ctx context.Context, cursor string, snapshot client.Timestamp) func() (api.BackupChunk, error) {
	if cursor == api.BackupEnd {
		return nil
	}
	awaitChunk := sync.OnceValues(func() (api.BackupChunk, error) {
		return r.connection.gateway.ReadBackupChunk(ctx, cursor, r.since, snapshot)
	})
	go func() { _, _ = awaitChunk() }()
	return awaitChunk
}
