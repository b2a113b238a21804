package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/fileio"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

// stagingDirectoryName is the subdirectory of the output directory that holds the
// files until all of them are complete.
const stagingDirectoryName = ".cutwater-export"

type exportResult struct {
	OutputDirectory string           `json:"output_dir"`
	RowCounts       map[string]int64 `json:"rows"`
	api.Snapshot
}

func newExportCommand() *cobra.Command {
	var outputDirectory string
	var readOptions api.ReadOptions
	format := api.FormatJSONLines
	command, options := newClientCommand(&cobra.Command{
		Use:   "export --output-dir D",
		Short: "Write the views and the pages at one snapshot as JSON Lines or Parquet",
		Long: `Write inlink_counts.jsonl, inlinks.jsonl, clusters.jsonl, domains.jsonl and
pages.jsonl at one snapshot, or with --format parquet the same five as .parquet
files. They appear in D, replacing those of an earlier export in that format, only
after all five are complete.`,
		Args: requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		result, err := exportFiles(ctx, connection, outputDirectory, format.ListFiles(), readOptions)
		if err != nil {
			return fmt.Errorf("export to %s: %w", outputDirectory, err)
		}
		return connection.printResult(result, func(rows table) {
			for _, fileName := range format.ListFiles() {
				rows.addRow(filepath.Join(outputDirectory, fileName), formatCount(result.RowCounts[fileName], "row"))
			}
			rows.addRow("snapshot", result.Timestamp)
		})
	})
	addDirectoryFlag(command, &outputDirectory, "output-dir", "where to write the files; created if missing")
	addChoiceFlag(command, &format, "format", "format of the files", api.FormatJSONLines, api.FormatParquet)
	options.addTimeoutFlag(command, 0)
	addSnapshotFlags(command, &readOptions)
	return command
}

func exportFiles(ctx context.Context, connection *connection, outputDirectory string, fileNames []string, options api.ReadOptions) (*exportResult, error) {
	directory, err := lockOutputDirectory(outputDirectory, "export")
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	stagingDirectory := filepath.Join(outputDirectory, stagingDirectoryName)
	if err := os.MkdirAll(stagingDirectory, 0o777); err != nil {
		return nil, err
	}
	defer os.RemoveAll(stagingDirectory)

	run := &exportRun{connection: connection, stagingDirectory: stagingDirectory, fileNames: fileNames, options: options, byteCounts: make([]atomic.Int64, len(fileNames))}
	defer connection.stderr.showProgress(run.formatProgress)()
	ctx, cancel := connection.limitTotalTime(ctx)
	defer cancel()
	result, err := run.writeFiles(ctx)
	// The pin of the snapshot ends with a failed request. If it is lost, start over at a new one.
	for hasErrorCode(err, api.CodeSnapshotTooOld) && options.Exact == 0 && run.hasRetried.Swap(false) {
		result, err = run.writeFiles(ctx)
	}
	if err != nil {
		return nil, err
	}
	result.OutputDirectory = outputDirectory
	return result, publishExport(stagingDirectory, directory, fileNames)
}

// exportRun is one export in progress.
type exportRun struct {
	connection       *connection
	stagingDirectory string
	fileNames        []string
	options          api.ReadOptions
	// byteCounts has the progress of each of fileNames.
	byteCounts []atomic.Int64
	hasRetried atomic.Bool
}

func (r *exportRun) formatProgress() string {
	var byteCount int64
	for index := range r.byteCounts {
		byteCount += r.byteCounts[index].Load()
	}
	return "exported " + humanize.IBytes(uint64(byteCount))
}

// writeFiles stages all files concurrently, at the snapshot of the first one's first
// response. A failed request is repeated alone: behind a load balancer with a stopped
// gateway, five in a row may never succeed.
func (r *exportRun) writeFiles(ctx context.Context) (*exportResult, error) {
	result, hasSnapshot := &exportResult{RowCounts: map[string]int64{}}, make(chan struct{})
	openFile := func(ctx context.Context, index int) (*api.ExportStream, error) {
		if index == 0 && result.Timestamp == 0 {
			stream, err := r.connection.gateway.OpenExport(ctx, r.fileNames[index], r.options)
			if err == nil {
				result.Snapshot = stream.Snapshot
				close(hasSnapshot)
			}
			return stream, err
		}
		select {
		case <-hasSnapshot:
			return r.connection.gateway.OpenExport(ctx, r.fileNames[index], api.ReadOptions{Exact: result.Timestamp})
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	var resultMutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for index, fileName := range r.fileNames {
		group.Go(func() error {
			attemptCount := 0
			return r.connection.sendRequest(ctx, func(ctx context.Context) error {
				if attemptCount++; attemptCount > 1 {
					r.hasRetried.Store(true)
				}
				r.byteCounts[index].Store(0)
				stream, err := openFile(ctx, index)
				if err != nil {
					return err
				}
				defer stream.Close()
				err = writeSyncedFile(filepath.Join(r.stagingDirectory, fileName), fileio.NewCountingReader(stream, &r.byteCounts[index]))
				resultMutex.Lock()
				defer resultMutex.Unlock()
				result.RowCounts[fileName] = stream.GetRowCount()
				return err
			})
		})
	}
	return result, group.Wait()
}

// publishExport moves the staged files into directory. It removes the earlier
// export first, so a crash leaves files missing but never a mix of two snapshots.
func publishExport(stagingDirectory string, directory *os.File, fileNames []string) error {
	for _, fileName := range fileNames {
		if err := os.Remove(filepath.Join(directory.Name(), fileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := directory.Sync(); err != nil {
		return err
	}
	for _, fileName := range fileNames {
		if err := os.Rename(filepath.Join(stagingDirectory, fileName), filepath.Join(directory.Name(), fileName)); err != nil {
			return err
		}
	}
	return directory.Sync()
}
