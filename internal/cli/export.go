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

	var byteCount atomic.Int64
	defer connection.stderr.showProgress(func() string { return "exported " + humanize.IBytes(uint64(byteCount.Load())) })()
	result := &exportResult{OutputDirectory: outputDirectory, RowCounts: map[string]int64{}}
	var resultMutex sync.Mutex
	// A retry writes every file again, at a snapshot of its own.
	result.Snapshot, err = callGateway(ctx, connection, func(ctx context.Context) (api.Snapshot, error) {
		byteCount.Store(0)
		return connection.gateway.ExportFiles(ctx, fileNames, options, func(fileName string, stream *api.ExportStream) error {
			err := writeSyncedFile(filepath.Join(stagingDirectory, fileName), fileio.NewCountingReader(stream, &byteCount))
			resultMutex.Lock()
			defer resultMutex.Unlock()
			result.RowCounts[fileName] = stream.GetRowCount()
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return result, publishExport(stagingDirectory, directory, fileNames)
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
