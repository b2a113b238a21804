package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/crawl/warc"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/loader"
)

// inputIDFormat has loader.Loader.HashFiles, and the numbers of rejected records and of unresolved revisits.
const inputIDFormat = "%016x-%d-%d"

// runInitialLoad is loader.Loader.Run for ingest --initial-load. The summary is nil if nothing was read.
func runInitialLoad(ctx context.Context, connection *connection, files *loader.Loader, options ingestOptions) (summary *loader.Summary, _ error) {
	load := &loader.InitialLoad{Gateway: connection.newLoaderGateway(), Partition: options.partition, Concurrency: options.concurrency, GetInputCheckpoint: files.GetClusterCheckpoint}
	load.SendInput = func(ctx context.Context) (_ string, err error) {
		if summary, err = files.Run(ctx); err == nil && summary.UnreadableFiles > 0 {
			err = fmt.Errorf("%s unreadable; repair or omit that input", formatCount(summary.UnreadableFiles, "file"))
		}
		summary.Complete = false
		return fmt.Sprintf(inputIDFormat, files.HashFiles(), summary.Rejected+summary.RejectedEarlier,
			summary.SkippedByReason[warc.SkipUnresolvedRevisit]), err
	}
	defer connection.stderr.showProgress(func() string { return cmp.Or(load.DescribeProgress(), describeIngestProgress(files)) })()
	status, err := load.Run(ctx)
	switch {
	case hasErrorCode(err, api.CodeRestoreRefused):
		return summary, fmt.Errorf("%w\n--initial-load is only for an empty cluster, with the same number of partitions in each command", err)
	case hasErrorCode(err, api.CodeUnauthorized), hasErrorCode(err, api.CodeForbidden), summary == nil && hasErrorCode(err, api.CodeInvalidRequest):
		return summary, err
	case err != nil:
		return summary, fmt.Errorf("the initial load is incomplete, and the cluster will not serve until this command is run again: %w", explainInterruption(ctx, err))
	case summary == nil:
		summary, err = summarizeEarlierInput(status.InputID, files.HashFiles())
	}
	summary.Complete, summary.CommitTimestamp = err == nil, status.CommitTimestamp
	summary.ElapsedSeconds = files.GetProgress().Elapsed.Round(time.Millisecond).Seconds()
	return summary, err
}

// summarizeEarlierInput fails unless the earlier run, which has ended the input with inputID, had the same files.
func summarizeEarlierInput(inputID string, fileHash uint64) (*loader.Summary, error) {
	summary := &loader.Summary{SkippedByReason: map[string]int64{}, RejectedByReason: map[string]int64{}}
	var earlierHash uint64
	_, err := fmt.Sscanf(inputID, inputIDFormat, &earlierHash, &summary.RejectedEarlier, &summary.Skipped)
	if err != nil || earlierHash != fileHash || fileHash == 0 {
		return summary, errors.New("the initial load is complete with the input of an earlier run, which was a stream or had other files, file versions or flags; " +
			"this input was not read, so ingest it without --initial-load unless it is the same")
	}
	if summary.Skipped > 0 {
		summary.SkippedByReason[warc.SkipUnresolvedRevisit] = summary.Skipped
	}
	return summary, nil
}
