package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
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
	// Complete reports that every valid record of every input is committed.
	Complete        bool             `json:"complete"`
	CommitTimestamp client.Timestamp `json:"commit_timestamp"`
	ElapsedSeconds  float64          `json:"elapsed_seconds"`
}

func newIngestCommand() *cobra.Command {
	concurrency := defaultIngestConcurrency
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
		Example: "  cutwater ingest crawl.warc.gz\n  cutwater generate --seed 1 --changes 10000 | cutwater ingest -",
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return errors.New(`missing argument FILE; "-" reads stdin`)
			}
			return nil
		},
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault),
	}, func(ctx context.Context, connection *connection, arguments []string) error {
		return ingestFiles(ctx, connection, arguments, command.InOrStdin(), concurrency)
	})
	addIntegerFlag(command, &concurrency, 1, "concurrency", "requests in flight, each of about 1 MiB")
	return command
}

func ingestFiles(ctx context.Context, connection *connection, arguments []string, stdin io.Reader, concurrency int) error {
	startTime := time.Now()
	files, ignoredPaths := listInputFiles(arguments)
	for _, path := range ignoredPaths {
		connection.stderr.printLine("%s: ignored because of its extension; pass it as an argument to ingest it", escapeText(path))
	}
	pipeline := newIngestPipeline(connection, concurrency)
	reader := &inputReader{pipeline: pipeline, stdin: stdin}

	totalBytes := sumInputBytes(files)
	stopProgress := connection.stderr.showProgress(func() string {
		return formatIngestProgress(pipeline.committedCount.Load(), pipeline.settledBytes.Load(), totalBytes, time.Since(startTime))
	})
	summary, err := pipeline.run(ctx, func(ctx context.Context) error { return reader.readFiles(ctx, files) })
	stopProgress()

	summary.IgnoredFiles = int64(len(ignoredPaths))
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
