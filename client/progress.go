package client

import (
	"context"
	"math"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// BlockedRow is a notified row whose observer has failed, and will be retried.
type BlockedRow struct {
	Row   string `json:"row"`
	Cause string `json:"cause"`
	// Quarantined is true after repeated failures that the row itself caused.
	Quarantined bool `json:"quarantined"`
	// Timestamp is that of the oldest change that is waiting.
	Timestamp Timestamp `json:"timestamp"`
	// UntriedTimestamp, unless zero, is that of the oldest change that no failed run has seen.
	UntriedTimestamp Timestamp `json:"-"`
}

// IsQuarantinedThrough reports whether r is quarantined, and has no untried change at or below through.
func (r BlockedRow) IsQuarantinedThrough(through Timestamp) bool {
	return r.Quarantined && (r.UntriedTimestamp == 0 || r.UntriedTimestamp > through)
}

// Progress is how far an observer has come.
type Progress struct {
	// Processed is a timestamp up to which every change has been processed by a
	// transaction that committed before GetProgress returned.
	Processed Timestamp
	// ProcessedExceptQuarantined is Processed without regard to the changes of quarantined rows that have failed.
	ProcessedExceptQuarantined Timestamp
	// Stable is a timestamp up to which every change has been notified, and so is
	// accounted for in the other fields.
	Stable Timestamp
	// Backlog counts the notified rows, apart from BlockedRows.
	Backlog int
	// BlockedRows has the oldest such rows of each shard.
	BlockedRows []BlockedRow
	// BlockedCount counts all blocked rows, and QuarantinedCount the quarantined ones.
	BlockedCount, QuarantinedCount int
	// IsBackfilling reports that cells from before the registration are unprocessed.
	// Processed is then zero.
	IsBackfilling bool
	// IsSpilled reports that further notified rows are on disk. The counts omit them.
	IsSpilled bool
}

// GetProgress asks every shard of the observed table.
func (c *Client) GetProgress(ctx context.Context, subscription Subscription) (Progress, error) {
	start, end, err := subscription.getSpan()
	if err != nil {
		return Progress{}, err
	}
	return c.getSpanProgress(ctx, subscription, start, end)
}

// GetRowProgress is GetProgress for the changes of one row. It asks only that row's shard.
func (c *Client) GetRowProgress(ctx context.Context, subscription Subscription, row string) (Progress, error) {
	if _, _, err := subscription.getSpan(); err != nil {
		return Progress{}, err
	}
	start := rowcodec.EncodeRowKey(subscription.Table, row)
	return c.getSpanProgress(ctx, subscription, start, rowcodec.GetSuccessor(start))
}

func (c *Client) getSpanProgress(ctx context.Context, subscription Subscription, start, end []byte) (Progress, error) {
	progress := Progress{Processed: math.MaxUint64, ProcessedExceptQuarantined: math.MaxUint64, Stable: math.MaxUint64}
	err := c.visitProgress(ctx, start, end, &pb.ProgressRequest{Observer: subscription.Observer, ExpectsBackfill: subscription.IsBackfilling}, func(shard *pb.ProgressResponse) {
		progress.Processed = min(progress.Processed, Timestamp(shard.ProcessedTimestamp))
		progress.ProcessedExceptQuarantined = min(progress.ProcessedExceptQuarantined, Timestamp(shard.ProcessedExceptQuarantined))
		progress.Stable = min(progress.Stable, Timestamp(shard.StableTimestamp))
		progress.IsBackfilling = progress.IsBackfilling || shard.IsBackfilling
		progress.IsSpilled = progress.IsSpilled || shard.IsSpilled
		progress.Backlog += int(shard.Backlog)
		progress.BlockedCount += int(shard.BlockedCount)
		progress.QuarantinedCount += int(shard.QuarantinedCount)
		for _, row := range shard.BlockedRows {
			progress.BlockedRows = append(progress.BlockedRows, BlockedRow{decodeKey(row.Row, nil).Row, row.Cause, row.IsQuarantined, Timestamp(row.Timestamp), Timestamp(row.UntriedTimestamp)})
		}
	})
	if err != nil {
		return Progress{}, err
	}
	return progress, nil
}

// GetStableTimestamp returns the least stable timestamp of all shards: nothing
// more can commit at or below it. No later View of this client is below it.
func (c *Client) GetStableTimestamp(ctx context.Context) (Timestamp, error) {
	stable, initialTimeline := Timestamp(math.MaxUint64), c.router.GetTimeline()
	err := c.visitProgress(ctx, nil, rowcodec.MaxRow, &pb.ProgressRequest{}, func(shard *pb.ProgressResponse) { stable = min(stable, Timestamp(shard.StableTimestamp)) })
	if err != nil {
		return 0, err
	}
	timeline, bound := c.router.GetTimeline(), uint64(stable)
	if timeline != initialTimeline {
		bound = timeline.InheritTimestamp(initialTimeline, bound)
	}
	timeline.StableTimestamp.Raise(bound)
	return stable, nil
}

func (c *Client) visitProgress(ctx context.Context, start, end []byte, progress *pb.ProgressRequest, visit func(*pb.ProgressResponse)) error {
	request := &pb.Request{Body: &pb.Request_Progress{Progress: progress}}
	return convertError(c.router.CallSpan(ctx, start, end, request, func(response *pb.Response) { visit(response.Progress) }))
}
