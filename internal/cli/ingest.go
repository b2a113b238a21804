package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

// ingestSummary is the outcome of an ingest, and its JSON result.
type ingestSummary struct {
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
	Complete        bool             `json:"complete"`
	CommitTimestamp client.Timestamp `json:"commit_timestamp"`
	ElapsedSeconds  float64          `json:"elapsed_seconds"`
}

type ingestOptions struct {
	concurrency    int
	priority       api.Priority
	partition      partition
	checkpointPath string
}

func newIngestCommand() *cobra.Command {
	options := ingestOptions{concurrency: defaultIngestConcurrency, priority: api.PriorityLive}
	var command *cobra.Command
	command, _ = newClientCommand(&cobra.Command{
		Use:   "ingest FILE...",
		Short: "Submit page changes from JSON Lines, WARC or WAT files",
		Long: `Submit the page changes in each FILE: JSON Lines, WARC or WAT, plain or compressed
with gzip or zstd. "-" is stdin. A directory stands for the crawl files under it.

Exit code 0 means that every valid record is committed and none was rejected. An
invalid record is reported with its file, position and cause, the others are
ingested, and the exit code is 1. Submitting a record again has no effect, so an
ingest is always safe to repeat.`,
		Example: "  cutwater ingest crawl.warc.gz\n  cutwater generate --seed 1 --changes 10000 | cutwater ingest -\n" +
			"  cutwater ingest crawls/ --partition 3/16 --checkpoint load.checkpoint --priority bulk",
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return errors.New(`missing argument FILE; "-" reads stdin`)
			}
			if index := slices.Index(arguments, stdinArgument); index >= 0 && slices.Contains(arguments[index+1:], stdinArgument) {
				return errors.New(`"-" is given twice`)
			} else if index >= 0 && (options.partition != partition{} || options.checkpointPath != "") {
				return errors.New("--partition and --checkpoint apply to files, not to stdin")
			}
			return nil
		},
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault),
	}, func(ctx context.Context, connection *connection, arguments []string) error {
		return ingestFiles(ctx, connection, arguments, command.InOrStdin(), options)
	})
	addIntegerFlag(command, &options.concurrency, 1, "concurrency", "requests in flight, each of about 1 MiB")
	addChoiceFlag(command, &options.priority, "priority", "bulk sends only as fast as pages are indexed, so that live ones stay fresh", api.PriorityLive, api.PriorityBulk)
	command.Flags().Var(parsedValue[partition]{&options.partition, "I/N", parsePartition}, "partition", "ingest only part I of N, chosen by a hash of each file's base name")
	command.Flags().StringVar(&options.checkpointPath, "checkpoint", "", "record progress in `FILE`, and resume from it")
	return command
}

// selectInputFiles returns the files of the partition. A path that cannot be listed
// belongs to every partition, since it may hide files of any.
func selectInputFiles(connection *connection, arguments []string, selected partition) (files []*inputFile, ignoredCount int64) {
	files, ignoredPaths := listInputFiles(arguments)
	for _, path := range ignoredPaths {
		connection.stderr.printLine("%s: ignored because of its extension; pass it as an argument to ingest it", escapeText(path))
	}
	return slices.DeleteFunc(files, func(file *inputFile) bool { return file.err == nil && !selected.containsPath(file.path) }), int64(len(ignoredPaths))
}

func ingestFiles(ctx context.Context, connection *connection, arguments []string, stdin io.Reader, options ingestOptions) (err error) {
	defer runtime.KeepAlive(tuneCollector("ingest"))
	if isWholeProcess(ctx) {
		limitIngestMemory()
	}
	startTime := time.Now()
	files, ignoredCount := selectInputFiles(connection, arguments, options.partition)
	var progressLog *checkpoint
	if options.checkpointPath != "" {
		readiness, readyErr := callGateway(ctx, connection, connection.gateway.GetReadiness)
		if readyErr != nil {
			return readyErr
		}
		if progressLog, err = openCheckpoint(options.checkpointPath, readiness.IndexID); err == nil {
			defer func() { err = errors.Join(err, progressLog.close()) }()
			files, err = progressLog.restoreProgress(files)
		}
		if err != nil {
			return fmt.Errorf("checkpoint %s: %w", options.checkpointPath, err)
		}
	}
	var resumed fileProgress
	for _, file := range files {
		resumed.RecordCount += file.progress.RecordCount
		resumed.RejectedCount += file.progress.RejectedCount
	}
	files = slices.DeleteFunc(files, func(file *inputFile) bool { return file.progress.IsComplete })
	pipeline := newIngestPipeline(connection, options, progressLog)
	reader := &inputReader{pipeline: pipeline, stdin: stdin, budget: input.NewBudget(0)}

	totalBytes := sumInputBytes(files)
	stopProgress := connection.stderr.showProgress(func() string {
		return formatIngestProgress(pipeline.committedCount.Load(), pipeline.settledBytes.Load(), totalBytes, time.Since(startTime))
	})
	summary, err := pipeline.run(ctx, func(ctx context.Context) error { return reader.readFiles(ctx, files) })
	stopProgress()

	summary.IgnoredFiles, summary.ResumedRecords, summary.RejectedEarlier = ignoredCount, resumed.RecordCount, resumed.RejectedCount
	summary.Complete = err == nil && summary.UnreadableFiles == 0
	summary.ElapsedSeconds = time.Since(startTime).Round(time.Millisecond).Seconds()
	printErr := connection.printResult(summary, summary.addRows)
	if err != nil {
		if ctx.Err() != nil {
			err = errInterrupted
		}
		return fmt.Errorf("ingest is incomplete and safe to repeat: %w", err)
	}
	return errors.Join(summary.describeFailures(), printErr)
}

// describeFailures returns an error if a record was rejected or a file unreadable.
func (s *ingestSummary) describeFailures() error {
	var failures []string
	if s.Rejected > 0 {
		failures = append(failures, formatCount(s.Rejected, "record")+" rejected")
	}
	if s.RejectedEarlier > 0 {
		failures = append(failures, formatCount(s.RejectedEarlier, "record")+" rejected in earlier runs")
	}
	if s.UnreadableFiles > 0 {
		failures = append(failures, formatCount(s.UnreadableFiles, "file")+" unreadable")
	}
	if len(failures) == 0 {
		return nil
	}
	return errors.New(strings.Join(failures, ", "))
}

func (s *ingestSummary) addRows(rows table) {
	detail := "in " + formatDuration(time.Duration(s.ElapsedSeconds*float64(time.Second)))
	if s.ElapsedSeconds >= 1 {
		detail += ", " + humanize.Comma(int64(float64(s.Committed)/s.ElapsedSeconds)) + "/s"
	}
	if s.Unchanged > 0 {
		detail += "; " + humanize.Comma(s.Unchanged) + " already stored or superseded"
	}
	rows.addRow("committed", s.Committed, detail)
	rows.addRow("skipped", s.Skipped, formatReasonCounts(s.SkippedByReason))
	rows.addRow("rejected", s.Rejected, formatReasonCounts(s.RejectedByReason))
	if s.ResumedRecords > 0 {
		rows.addRow("resumed after", s.ResumedRecords, "records of earlier runs")
	}
	if s.DroppedLinks > 0 {
		rows.addRow("dropped links", s.DroppedLinks, "not a valid http or https URL, or past a limit")
	}
}

func formatReasonCounts(counts map[string]int64) string {
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s: %d", reason, counts[reason]))
	}
	return strings.Join(parts, ", ")
}

// formatIngestProgress has a bar and the remaining time unless totalBytes is zero,
// which means unknown.
func formatIngestProgress(committedCount, settledBytes, totalBytes int64, elapsed time.Duration) string {
	const barWidth = 20
	progress := fmt.Sprintf("%s committed  %s/s", humanize.Comma(committedCount), humanize.Comma(int64(float64(committedCount)/elapsed.Seconds())))
	if totalBytes == 0 {
		return progress + "  " + humanize.IBytes(uint64(settledBytes)) + " read"
	}
	fraction := min(float64(settledBytes)/float64(totalBytes), 1)
	progress = fmt.Sprintf("%s %3.0f%%  %s", formatBar(fraction, barWidth), 100*fraction, progress)
	if fraction > 0 {
		progress += "  " + time.Duration(float64(elapsed)*(1-fraction)/fraction).Round(time.Second).String() + " left"
	}
	return progress
}
