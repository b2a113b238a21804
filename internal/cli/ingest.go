package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http/httptrace"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/warc"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/loader"
)

const (
	defaultIngestConcurrency = 16
	// ingestRequestTimeout bounds an attempt from the end of its upload, which may take any time
	// while it progresses.
	ingestRequestTimeout = 2 * time.Minute
)

type ingestOptions struct {
	concurrency    int
	priority       api.Priority
	partition      client.Partition
	checkpointPath string
	overrides      input.Overrides
	printsAcks     bool
	isInitialLoad  bool
}

func newIngestCommand() *cobra.Command {
	options := ingestOptions{concurrency: defaultIngestConcurrency, priority: api.PriorityLive}
	var command *cobra.Command
	command, _ = newClientCommand(&cobra.Command{
		Use:   "ingest FILE...",
		Short: "Submit page changes from JSON Lines, WARC or WAT files",
		Long: `Submit the page changes in each FILE: JSON Lines, WARC or WAT, plain or compressed
with gzip or zstd, or WACZ. "-" is stdin. s3://BUCKET/KEY is an object, or a prefix
that is read like a directory.

A directory stands for the files under it that end in .jsonl, .jsonlines, .jl,
.ndjson, .warc, .wat or .wacz, or are named like part-0*.json or data_0.json, with or
without .gz or .zst. Other files are ignored and, unless hidden, named on stderr.

Exit code 0 means that every valid record is committed and none was rejected. An
invalid record is reported with its file, position and cause, the others are
ingested, and the exit code is 1. Submitting a record again has no effect, so an
ingest is always safe to repeat.

--initial-load fills an empty cluster without transactions. The cluster answers no
query and accepts no write until that is complete. If the command is interrupted,
run it again. With --partition, all N commands must run at the same time.
--concurrency then defaults to 256.

--json prints the counts of POST /v1/ingest, and:
  complete                          every valid record of every input is committed
  unreadable_files, ignored_files   files that were not read
  resumed_records, rejected_earlier records of earlier runs with this --checkpoint

Memory does not grow with the input: the soft limit is 512 MiB, or GOMEMLIMIT. A pipe's
large compressed members, ZIP files, and WARC records that wait for a request or an
original go to TMPDIR.`,
		Example: "  cutwater ingest crawl.warc.gz\n  cutwater generate --seed 1 --changes 10000 | cutwater ingest -\n" +
			"  cutwater ingest crawls/ --partition 3/16 --checkpoint load.checkpoint --priority bulk",
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return errors.New(`missing argument FILE; "-" reads stdin`)
			}
			if index := slices.Index(arguments, loader.StdinPath); index >= 0 && slices.Contains(arguments[index+1:], loader.StdinPath) {
				return errors.New(`"-" is given twice`)
			} else if index >= 0 && (!options.partition.IsWhole() || options.checkpointPath != "") {
				return errors.New("--partition and --checkpoint apply to files, not to stdin")
			} else if options.printsAcks && (index < 0 || len(arguments) > 1) {
				return errors.New(`--print-acks requires "-" as the only FILE`)
			}
			return nil
		},
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault),
	}, func(ctx context.Context, connection *connection, arguments []string) error {
		if options.isInitialLoad && !command.Flags().Changed("concurrency") {
			options.concurrency = loader.InitialLoadConcurrency
		}
		return ingestFiles(ctx, connection, arguments, command.InOrStdin(), options)
	})
	addIntegerFlag(command, &options.concurrency, 1, "concurrency", "requests in flight, each of about 1 MiB")
	addChoiceFlag(command, &options.priority, "priority", "priority of the pages, of which bulk uses only spare indexing capacity", api.PriorityLive, api.PriorityBulk)
	// The cluster stores no plan for these partitions, so client.MaxPartitionCount does not apply.
	addPartitionFlag(command, &options.partition, math.MaxInt, "ingest only share I, from 1, of N, chosen by a hash of each file's base name")
	command.Flags().StringVar(&options.checkpointPath, "checkpoint", "", "record progress in `FILE`, and resume from it")
	command.Flags().BoolVar(&options.overrides.AssumesGET, "assume-get", false, "read a WARC response whose request is missing or ambiguous as a response to a GET")
	command.Flags().BoolVar(&options.overrides.IgnoresDigests, "ignore-digests", false, "read WARC records that do not match their digests, or follow many zero bytes")
	command.Flags().BoolVar(&options.printsAcks, "print-acks", false, "print the number of leading records of stdin that are committed or rejected, as it grows")
	command.Flags().BoolVar(&options.isInitialLoad, "initial-load", false, "fill an empty cluster without transactions; it serves nothing until that is complete")
	command.MarkFlagsMutuallyExclusive("initial-load", "priority")
	command.MarkFlagsMutuallyExclusive("initial-load", "print-acks")
	return command
}

// sendIngestRequest implements loader.Config.Send.
func sendIngestRequest(ctx context.Context, connection *connection, body []byte, options ingestOptions) (response *api.IngestResponse, attemptCount int, _ error) {
	err := connection.sendLoaderRequest(ctx, func(ctx context.Context) (err error) {
		if attemptCount++; options.isInitialLoad {
			response, err = connection.gateway.ImportPages(ctx, options.partition, body)
		} else {
			response, err = connection.gateway.IngestWithPriority(ctx, body, options.priority)
		}
		if options.priority == api.PriorityBulk && hasErrorCode(err, api.CodeUnavailable) {
			return pauseError{err}
		}
		return err
	})
	return response, attemptCount, err
}

// sendLoaderRequest is sendRequest with ingestRequestTimeout for each attempt.
func (c *connection) sendLoaderRequest(ctx context.Context, attempt func(context.Context) error) error {
	return c.sendRequest(ctx, func(ctx context.Context) error {
		requestContext, cancel := withResponseTimeout(ctx, ingestRequestTimeout)
		defer cancel()
		err := attempt(requestContext)
		if err != nil && requestContext.Err() != nil {
			return fmt.Errorf("%w within %s", errRequestTimeout, ingestRequestTimeout)
		}
		return err
	})
}

func (c *connection) newLoaderGateway() loader.Gateway {
	return loader.Gateway{Client: c.gateway, Retry: c.sendLoaderRequest}
}

// withResponseTimeout returns a context that ends if timeout passes after a request has been
// written, and before the next one starts.
func withResponseTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(timeout, cancel)
	context.AfterFunc(ctx, func() { timer.Stop() })
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:      func(httptrace.GotConnInfo) { timer.Stop() },
		WroteRequest: func(httptrace.WroteRequestInfo) { timer.Reset(timeout) },
	}), cancel
}

func ingestFiles(ctx context.Context, connection *connection, arguments []string, stdin io.Reader, options ingestOptions) (err error) {
	defer runtime.KeepAlive(tuneCollector("ingest", 0))
	if isWholeProcess(ctx) {
		limitIngestMemory(options.concurrency)
	}
	var acknowledge func(recordCount int64) error
	if options.printsAcks {
		acknowledge = connection.startPrintingAcks()
	}
	load, err := loader.Open(ctx, loader.Config{
		Paths:            arguments,
		Acknowledge:      acknowledge,
		Stdin:            stdin,
		Partition:        options.partition,
		Overrides:        options.overrides,
		Concurrency:      options.concurrency,
		CheckpointPath:   options.checkpointPath,
		DefersIndexCheck: options.isInitialLoad,
		GetIndexID: func(ctx context.Context) (client.Timestamp, error) {
			return callGateway(ctx, connection, connection.gateway.GetIndexID)
		},
		Send: func(ctx context.Context, body []byte) (*api.IngestResponse, int, error) {
			return sendIngestRequest(api.WithCheckpointCreation(ctx), connection, body, options)
		},
		GetBlockListVersion: func(ctx context.Context) string {
			// An earlier release or an unavailable shard only causes files with blocked pages to be read again.
			ctx, cancel := context.WithTimeout(ctx, blockListVersionTimeout)
			defer cancel()
			if list, err := connection.gateway.GetBlockListVersion(ctx); err == nil {
				return list.Version
			}
			return ""
		},
		CheckCommits: func(ctx context.Context, checkpoint client.Token) error {
			_, err := callGateway(ctx, connection, func(ctx context.Context) (*api.IngestCheckResponse, error) {
				return connection.gateway.CheckIngestCheckpoint(ctx, checkpoint)
			})
			return err
		},
		Report: func(message string) { connection.stderr.printLine("%s", escapeText(message)) },
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, load.Close()) }()

	summary, err := runLoader(ctx, connection, load, options)
	if summary == nil {
		return err
	}
	if count := summary.SkippedByReason[warc.SkipUnresolvedRevisit]; count > 0 {
		connection.stderr.printLine("%s: these files do not determine the content of %s, "+
			"so those pages may be stale or missing; ingest them again together with the files of the earlier crawls",
			warc.SkipUnresolvedRevisit, formatCount(count, "revisit record"))
	}

	printErr := connection.printResult(summary, func(rows table) { addIngestRows(rows, summary) })
	if err != nil {
		return err
	}
	return errors.Join(describeIngestFailures(summary), printErr)
}

// blockListVersionTimeout bounds how long the shard of the block list delays the start of an ingest.
const blockListVersionTimeout = 2 * time.Second

// runLoader returns no summary if it has failed before it read any input.
func runLoader(ctx context.Context, connection *connection, load *loader.Loader, options ingestOptions) (*loader.Summary, error) {
	// A mistyped path must not close the cluster.
	if err := load.CheckPaths(); err != nil && options.isInitialLoad {
		return nil, err
	}
	if load.CountAllBytes() >= loader.MinPresplitBytes {
		presplitShards(ctx, connection, load)
	}
	if options.isInitialLoad {
		return runInitialLoad(ctx, connection, load, options)
	}
	defer connection.stderr.showProgress(func() string { return describeIngestProgress(load) })()
	summary, err := load.Run(ctx)
	if err != nil {
		return summary, fmt.Errorf("ingest is incomplete and safe to repeat: %w", explainInterruption(ctx, err))
	}
	return summary, nil
}

// presplitShards only reports a failure, since the cluster also balances itself under the load.
func presplitShards(ctx context.Context, connection *connection, load *loader.Loader) {
	defer connection.stderr.showProgress(func() string { return "splitting and placing shards" })()
	if err := loader.Presplit(ctx, connection.newLoaderGateway(), load.ReadSample); err != nil && ctx.Err() == nil {
		connection.stderr.printLine("the shards were not split in advance: %s", escapeText(err.Error()))
	}
}

func explainInterruption(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return errInterrupted
	}
	return err
}

func describeIngestProgress(load *loader.Loader) string {
	progress := load.GetProgress()
	return formatIngestProgress(progress.CommittedCount, progress.SettledBytes, progress.TotalBytes, progress.Elapsed)
}

// describeIngestFailures returns an error if a record was rejected or a file unreadable.
func describeIngestFailures(summary *loader.Summary) error {
	var failures []string
	if summary.Rejected > 0 {
		failures = append(failures, formatCount(summary.Rejected, "record")+" rejected")
	}
	if summary.RejectedEarlier > 0 {
		failures = append(failures, formatCount(summary.RejectedEarlier, "record")+" rejected in earlier runs")
	}
	if summary.UnreadableFiles > 0 {
		failures = append(failures, formatCount(summary.UnreadableFiles, "file")+" unreadable")
	}
	if len(failures) == 0 {
		return nil
	}
	return errors.New(strings.Join(failures, ", "))
}

func addIngestRows(rows table, summary *loader.Summary) {
	detail := "in " + formatDuration(time.Duration(summary.ElapsedSeconds*float64(time.Second)))
	if summary.ElapsedSeconds >= 1 {
		detail += ", " + humanize.Comma(int64(float64(summary.Committed)/summary.ElapsedSeconds)) + "/s"
	}
	if summary.Unchanged > 0 {
		detail += "; " + humanize.Comma(summary.Unchanged) + " already stored or superseded"
	}
	rows.addRow("committed", summary.Committed, detail)
	rows.addRow("skipped", summary.Skipped, formatReasonCounts(summary.SkippedByReason))
	rows.addRow("rejected", summary.Rejected, formatReasonCounts(summary.RejectedByReason))
	if summary.ResumedRecords > 0 {
		rows.addRow("resumed after", summary.ResumedRecords, "records of earlier runs")
	}
	if summary.DroppedLinks > 0 {
		rows.addRow("dropped links", summary.DroppedLinks, "not a valid http or https URL, or past a limit")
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
