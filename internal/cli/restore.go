package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/backup"
)

func newRestoreCommand() *cobra.Command {
	var inputDirectory string
	var acceptsInconsistency bool
	parallelism := defaultBackupParallelism
	command, _ := newClientCommand(&cobra.Command{
		Use:   "restore --input-dir D",
		Short: "Load a backup into an empty cluster",
		Long: `Decode and check all of a backup, and then load it into a running, empty cluster
of any size. The cluster answers no query and accepts no write until the restore
is complete. If the command is interrupted, run it again.`,
		Args: requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		reader, err := backup.Open(inputDirectory)
		if err == nil {
			err = (&restoreRun{connection: connection, reader: reader, parallelism: parallelism, acceptsInconsistency: acceptsInconsistency}).restoreBackup(ctx)
		}
		if err != nil {
			return fmt.Errorf("restore from %s: %w", inputDirectory, err)
		}
		return connection.printBackupResult("restored", reader.Manifest)
	})
	addDirectoryFlag(command, &inputDirectory, "input-dir", "the directory of the backup")
	addIntegerFlag(command, &parallelism, 1, "parallelism", "chunks to load at once")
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

func (r *restoreRun) restoreBackup(ctx context.Context) error {
	gateway, manifest := r.connection.gateway, r.reader.Manifest
	if err := r.checkBackup(ctx); err != nil {
		return err
	}
	err := r.connection.sendRequest(ctx, func(ctx context.Context) error {
		return gateway.BeginRestore(ctx, manifest.ID, manifest.Snapshot, manifest.SchemaVersion)
	})
	if err != nil {
		return err
	}
	if err = r.splitShards(ctx); err == nil {
		err = r.importChunks(ctx)
	}
	if err == nil {
		err = r.connection.sendRequest(ctx, func(ctx context.Context) error { return gateway.FinishRestore(ctx, manifest.ID, manifest.Observers) })
	}
	if err != nil {
		r.connection.stderr.printLine("the restore is incomplete, and the cluster will not serve until it is run again")
	}
	return err
}

func (r *restoreRun) checkBackup(ctx context.Context) error {
	var byteCount atomic.Int64
	defer r.showProgress("checked", &byteCount)()
	err := r.reader.CheckContent(ctx, r.parallelism, &byteCount)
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

// showProgress shows byteCount, labelled with verb, as a part of the backup's size.
func (r *restoreRun) showProgress(verb string, byteCount *atomic.Int64) (stop func()) {
	totalSize := humanize.IBytes(uint64(r.reader.CountBytes()))
	return r.connection.stderr.showProgress(func() string {
		return fmt.Sprintf("%s %s of %s", verb, humanize.IBytes(uint64(byteCount.Load())), totalSize)
	})
}

func (r *restoreRun) importChunk(ctx context.Context, chunk []byte, startsShard bool) error {
	return r.connection.sendRequest(ctx, func(ctx context.Context) error {
		return r.connection.gateway.ImportBackupChunk(ctx, r.reader.ID, chunk, startsShard)
	})
}

// splitShards gives each file of several chunks a shard. Shards spread over the stores
// fastest while they are nearly empty.
func (r *restoreRun) splitShards(ctx context.Context) error {
	defer r.connection.stderr.showElapsed("splitting shards")()
	return r.visitFiles(ctx, func(ctx context.Context, file backup.File) error {
		if file.ChunkCount > 1 {
			for chunk, err := range r.reader.ReadChunks(file) {
				if err != nil {
					return err
				}
				return r.importChunk(ctx, chunk, true)
			}
		}
		return nil
	})
}

func (r *restoreRun) visitFiles(ctx context.Context, visit func(context.Context, backup.File) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.parallelism)
	for _, file := range r.reader.Files {
		group.Go(func() error { return visit(ctx, file) })
	}
	return group.Wait()
}

// importChunks imports every chunk, r.parallelism at a time, and verifies the checksum
// of every file again.
func (r *restoreRun) importChunks(ctx context.Context) error {
	var byteCount atomic.Int64
	defer r.showProgress("restored", &byteCount)()
	imports, ctx := errgroup.WithContext(ctx)
	imports.SetLimit(r.parallelism)
	err := r.visitFiles(ctx, func(fileContext context.Context, file backup.File) error {
		for chunk, err := range r.reader.ReadChunks(file) {
			if err := cmp.Or(err, context.Cause(fileContext)); err != nil {
				return err
			}
			imports.Go(func() error {
				defer byteCount.Add(int64(len(chunk)))
				return r.importChunk(ctx, chunk, false)
			})
		}
		return nil
	})
	return cmp.Or(imports.Wait(), err)
}
