package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// minResumableDuration is the work from which a failed export leaves its staging directory.
const minResumableDuration = time.Minute

const exportCleanupTimeout = 10 * time.Second

type exportResult struct {
	OutputDirectory string           `json:"output_dir"`
	RowCounts       map[string]int64 `json:"rows"`
	api.Snapshot
	api.RankingStatus
}

func newExportCommand() *cobra.Command {
	var outputDirectory string
	var resumes bool
	var fileNames []string
	exportOptions := api.ExportOptions{Format: api.FormatJSONLines}
	command, options := newClientCommand(&cobra.Command{
		Use:   "export --output-dir D",
		Short: "Write the views and the pages at one snapshot as JSON Lines or Parquet",
		Long: `Write inlink_counts.jsonl, inlinks.jsonl, clusters.jsonl, domains.jsonl,
pages.jsonl, link_features.jsonl and domain_links.jsonl at one snapshot, or with
--format parquet the same as .parquet files. They appear in D only after all are
complete, and replace all files of an earlier export in that format. The command fails
if another file has one of those names. D is a directory or s3://BUCKET/PREFIX.

To use N machines, run one command on each, with its own D and gateway, the same
--snapshot, and --partition 1/N, 2/N and so on. The first one stores the boundaries in
the cluster. That is retried while the disks are full, or if 256 partitioned exports
have begun since the oldest readable snapshot.

--resume works within --gc-retention of the start, or for as long after the last
request as the snapshot was old then, and at least a minute.`,
		Args: requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		if !exportOptions.Partition.IsWhole() && exportOptions.Exact.IsZero() {
			return newUsageError("--partition %s requires the same --snapshot in all partitions, such as that of 'cutwater wait --json'", exportOptions.Partition)
		}
		if exportOptions.Files = strings.Join(fileNames, ","); fileNames != nil && exportOptions.Files == "" {
			return newUsageError("--files is empty, expected names such as link_features,domains")
		}
		result, err := exportFiles(ctx, connection, outputDirectory, exportOptions, resumes)
		if err != nil && fileNames != nil && hasErrorCode(err, api.CodeInvalidRequest) {
			return convertInvalidRequest(err)
		} else if err != nil {
			return fmt.Errorf("export to %s: %w", outputDirectory, err)
		}
		if result.State == api.RankingFilling {
			connection.stderr.printLine("the export omits the ranking views, which are still being filled")
		}
		return connection.printResult(result, func(rows table) {
			for _, fileName := range exportOptions.Format.ListFiles() {
				if rowCount, isWritten := result.RowCounts[fileName]; isWritten {
					rows.addRow(strings.TrimRight(outputDirectory, "/")+"/"+fileName, formatCount(rowCount, "row"))
				}
			}
			rows.addRow("snapshot", result.Token)
		})
	})
	addLocationFlag(command, &outputDirectory, "output-dir", "where to write the files; created if missing")
	addChoiceFlag(command, &exportOptions.Format, "format", "format of the files", api.FormatJSONLines, api.FormatParquet)
	command.Flags().StringSliceVar(&fileNames, "files", nil, "`names` of the files to write, with commas between them (default all)")
	options.addTimeoutFlag(command, 0)
	addSnapshotFlags(command, &exportOptions.ReadOptions)
	addFilterFlags(command, &exportOptions.Filter.Domain, &exportOptions.Filter.URLPrefix)
	command.MarkFlagsMutuallyExclusive("domain", "url-prefix")
	addPartitionFlag(command, &exportOptions.Partition, client.MaxPartitionCount, "write only share I, from 1, of N; requires --snapshot")
	command.Flags().BoolVar(&resumes, "resume", false, "continue the interrupted export in D, at its snapshot, if there is one")
	return command
}

func exportFiles(ctx context.Context, connection *connection, outputDirectory string, options api.ExportOptions, resumes bool) (*exportResult, error) {
	ctx, directory, unlock, err := lockOutputDirectory(ctx, outputDirectory, "export")
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, _, err := listOwnedFiles(ctx, directory, options, false); err != nil {
		return nil, err
	}
	run := &exportRun{connection: connection, directory: directory, options: options}
	startTime := time.Now()
	err = stageExport(ctx, run, resumes)
	isStaged := err == nil
	stopPinRenewal := func() {}
	if isStaged {
		stopPinRenewal = run.startPinRenewal(ctx)
		defer stopPinRenewal()
		err = publishExport(ctx, connection.stderr, directory, &run.checkpoint)
	}
	if errors.Is(context.Cause(ctx), location.ErrLocked) {
		return nil, context.Cause(ctx)
	} else if err != nil && (resumes || isStaged || time.Since(startTime) >= minResumableDuration) {
		connection.stderr.printLine("to continue this export, run the command again with --resume")
		return nil, err
	}
	cleanupContext := ctx
	if err != nil || ctx.Err() != nil {
		var cancel context.CancelFunc
		cleanupContext, cancel = context.WithTimeout(context.WithoutCancel(ctx), exportCleanupTimeout)
		defer cancel()
	}
	_ = directory.DiscardStaged(cleanupContext, options.Format.ListFiles()) // The next export discards what remains.
	if err != nil {
		return nil, err
	}
	stopPinRenewal()
	// The gateway keeps the snapshot for as long again as the export has taken until this request.
	if err := run.renewPin(ctx); err != nil && ctx.Err() == nil {
		connection.stderr.printLine("the export is complete, but a change feed may be unable to start at its snapshot: %v", err)
	}
	plan := run.checkpoint.Plan
	result := &exportResult{OutputDirectory: outputDirectory, RowCounts: map[string]int64{}, Snapshot: plan.Snapshot, RankingStatus: plan.RankingStatus}
	for index, file := range plan.Files {
		result.RowCounts[file.Name] = run.checkpoint.Files[index].RowCount
	}
	return result, nil
}

func stageExport(ctx context.Context, run *exportRun, resumes bool) (err error) {
	defer run.connection.stderr.showProgress(run.formatProgress)()
	ctx, cancel := run.connection.limitTotalTime(ctx)
	defer cancel()
	isResumed := false
	if resumes {
		if isResumed, err = run.loadCheckpoint(ctx); err != nil {
			return err
		}
	}
	for ; ; isResumed = false {
		if !isResumed {
			if err := run.planFiles(ctx); err != nil {
				return err
			}
		}
		// The pin of the snapshot can end during a failure. Then start over at a new one.
		err := run.writeFiles(ctx)
		if hasFailedBefore := run.hasRetried.Swap(false) || isResumed; !hasFailedBefore || !run.options.Exact.IsZero() || !hasErrorCode(err, api.CodeSnapshotTooOld) {
			return err
		}
	}
}

// publishExport moves the staged files into directory, and deletes the checkpoint. It removes the earlier
// export first, so a crash leaves files missing but never a mix of two snapshots.
func publishExport(ctx context.Context, stderr *console, directory location.Directory, checkpoint *exportCheckpoint) error {
	if err := recordExport(ctx, stderr, directory, checkpoint); err != nil {
		return err
	}
	for _, fileName := range checkpoint.Options.Format.ListFiles() {
		// A delayed request of an interrupted export could add a file that this one does not replace.
		if !slices.ContainsFunc(checkpoint.Plan.Files, func(file api.PlannedFile) bool { return file.Name == fileName }) {
			if err := directory.AbortStaged(ctx, fileName); err != nil {
				return err
			}
		}
	}
	for _, fileName := range checkpoint.Options.Format.ListFiles() {
		if err := directory.RemoveFile(ctx, fileName); err != nil {
			return err
		}
	}
	for index, file := range checkpoint.Plan.Files {
		if err := directory.PublishStaged(ctx, file.Name, checkpoint.Files[index].Staged); err != nil {
			return err
		}
	}
	// A signal must not leave the checkpoint, with which --resume would publish this snapshot again.
	return directory.RemoveFile(context.WithoutCancel(ctx), exportCheckpointName)
}
