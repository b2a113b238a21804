package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/export"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/scheduler"
)

type exportResult struct {
	OutputDirectory string `json:"output_dir"`
	export.Result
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
--snapshot, and --partition 1/N, 2/N and so on. They divide the rows as they go, so a
faster one writes more, up to twice the mean. The cluster stores that division, which
is retried while the disks are full, or if 256 partitioned exports have begun since
the oldest readable snapshot.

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
		hasSelection := fileNames != nil || exportOptions.Filter != api.Filter{}
		if err != nil && hasSelection && hasErrorCode(err, api.CodeInvalidRequest) {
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

func exportFiles(
	ctx context.Context, connection *connection, outputDirectory string, options api.ExportOptions, resumes bool,
) (*exportResult, error) {
	directory, err := location.Open(ctx, outputDirectory)
	if err != nil {
		return nil, err
	}
	job := &export.Job{
		Gateway: connection.gateway, Retry: connection.sendRequest, LimitStaging: connection.limitTotalTime,
		Directory: directory, Options: options, Resumes: resumes, Notify: connection.stderr.printLine,
	}
	defer connection.showOwnJob(ctx, func() scheduler.Progress {
		progress := job.GetProgress()
		progress.Name = formatJobName("export", options.Partition)
		return progress
	})()
	result, err := job.Run(ctx)
	if errors.Is(err, location.ErrLocked) {
		return nil, errors.New(strings.Replace(err.Error(), "another command", "another export", 1))
	} else if err != nil {
		return nil, err
	}
	return &exportResult{outputDirectory, *result}, nil
}
