package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/changefeed"
	"github.com/cutwater/cutwater/internal/gateway/export"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	// maxClusterDelay is how long the stores and the gateway may delay a batch, beyond the
	// time that it covers, before its pin ends.
	maxClusterDelay = time.Minute
	// pinOverlap is the time for a pin that is requested in the background to replace another.
	pinOverlap = time.Second
	// bridgeTimeout bounds the request for the pin that outlasts a feed.
	bridgeTimeout = 5 * time.Second
	// maxTimestampOffset exceeds the difference between a new timestamp and a right clock.
	maxTimestampOffset = 2 * time.Second
)

// changeStream is one response of the change feed. It shares nothing with other
// streams, and the stores know nothing of it between two reads.
type changeStream struct {
	*streamService
	options api.ChangeOptions
	query   linkindex.ChangeQuery
	output  *streamWriter
	// memoryShare is that of the request's token in readMemory.
	memoryShare tokenShare

	// indexID is that of the first batch. In a later history, checkpoint is not readable.
	indexID client.Timestamp
	// checkpoint is where the next batch starts.
	checkpoint client.Token
	// clockOffset is how far the last fresh snapshot was ahead of the gateway's clock.
	clockOffset time.Duration
	// releasePin ends the pin of checkpoint.
	releasePin func()
	// writeBudget is how much longer the consumer may keep the batch waiting before the pin ends.
	writeBudget time.Duration
}

func (s *streamService) handleChanges(ctx context.Context, incoming *request) (any, error) {
	options, err := s.getChangeOptions(ctx, incoming)
	if err != nil {
		return nil, err
	}
	stream := &changeStream{
		streamService: s, options: options, output: incoming.newStreamWriter(api.FormatJSONLines),
		query: buildChangeQuery(options), releasePin: func() {},
	}
	stream.memoryShare = s.readMemory.getShare(incoming)
	defer func() { stream.releasePin() }()
	if err := stream.query.Validate(); err != nil {
		return nil, newInvalidRequestError("parameters views, domain and url_prefix: %v", err)
	}
	// The stream has no end that a stopping gateway could wait for.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.running, func() { cancel(errShuttingDown) })()

	until, err := stream.openFirstBatch(ctx)
	if err != nil {
		return nil, stream.explainError(err)
	}
	if stream.checkpoint.Timestamp() > until.Timestamp() {
		return nil, newInvalidRequestError("parameter since is %s, which is above the end of the first batch, %s", stream.checkpoint, until.Token())
	}
	stream.indexID = s.index.GetCreationTimestamp()
	incoming.writer.Header().Set("Content-Type", "application/jsonl")
	if err := stream.sendBatches(ctx, until); err != nil {
		failure := classifyError(ctx, stream.explainError(err))
		stream.bridgeInterruption(ctx)
		if ctx.Err() == nil {
			s.logger.Warn("change feed failed", "checkpoint", stream.checkpoint, "error", err)
		}
		if !stream.output.hasWritten {
			return nil, failure
		}
		stream.output.abortStream(failure)
	}
	return nil, nil
}

// sendBatches sends the batch that ends at until, and further ones unless the request has an end.
func (c *changeStream) sendBatches(ctx context.Context, until *client.Snapshot) error {
	for {
		nextBatchTime := time.Now().Add(c.options.Interval)
		err := c.sendBatch(ctx, until)
		if err != nil {
			return err
		}
		if c.options.HasEnd() {
			c.keepCheckpoint(until.Timestamp())
			return nil
		}
		if err := c.pinCheckpoint(ctx, until.Token()); err != nil {
			return err
		}
		if err := rpc.Sleep(ctx, time.Until(nextBatchTime)); err != nil {
			return err
		}
		if until, err = c.openBatchEnd(ctx); err != nil {
			return err
		}
	}
}

// openFirstBatch pins the start of the first batch, and returns its end.
func (c *changeStream) openFirstBatch(ctx context.Context) (*client.Snapshot, error) {
	// The pin comes first, since the checkpoint can take longer than a short GC retention.
	start := cmp.Or(c.options.Since, c.options.Until)
	isStartGiven := !start.IsZero()
	if !isStartGiven {
		current, err := c.cluster.NewSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		start = current.Token()
	}
	if err := c.pinCheckpoint(ctx, start); err != nil {
		return nil, err
	}
	until, err := c.openFirstBatchEnd(ctx)
	if err != nil || isStartGiven {
		return until, err
	}
	return until, c.pinCheckpoint(ctx, until.Token())
}

func (c *changeStream) openFirstBatchEnd(ctx context.Context) (*client.Snapshot, error) {
	if c.options.Until.IsZero() {
		return c.openBatchEnd(ctx)
	}
	snapshot, err := c.cluster.OpenSnapshot(ctx, c.options.Until)
	if err != nil {
		return nil, err
	}
	return snapshot, c.cluster.CommitCheckpoint(ctx, snapshot)
}

func (c *changeStream) openBatchEnd(ctx context.Context) (*client.Snapshot, error) {
	snapshot, err := c.cluster.NewCheckpointOfRanges(ctx, c.query.ListRanges()...)
	if err == nil {
		c.clockOffset = time.Until(snapshot.Timestamp().Time())
	}
	return snapshot, err
}

func (c *changeStream) sendBatch(ctx context.Context, until *client.Snapshot) error {
	// A feed that needs longer for a batch than the cluster did is not catching up, and
	// must not keep garbage collection waiting.
	c.writeBudget = until.Timestamp().Time().Sub(c.checkpoint.Timestamp().Time())
	// After a backward step of the oracle's clock, timestamps advance slowly and do not measure that time.
	if c.clockOffset.Abs() > maxTimestampOffset {
		c.writeBudget = max(c.writeBudget, maxClusterDelay)
	}
	defer time.AfterFunc(c.writeBudget+maxClusterDelay, c.releasePin).Stop()
	// The reads check until. A timeline that has that snapshot also has each earlier one that is valid now.
	if err := c.cluster.CheckToken(ctx, c.checkpoint); err != nil {
		return err
	}
	if !c.output.hasWritten {
		if err := c.checkFirstView(ctx, until); err != nil {
			return err
		}
	}
	format := changefeed.Format{HasTotals: c.options.HasTotals}
	if _, err := fmt.Fprintf(c, `{"type":%q,"since":"%s","until":"%s","index_id":"%s"}`+"\n", api.EventBegin, c.checkpoint, until.Token(), c.indexID); err != nil {
		return err
	}
	var eventCount int64
	err := c.feedMemory.SendBatch(ctx, c.memoryShare, c, func(output io.Writer, reservePage linkindex.PageReserver) (err error) {
		eventCount, err = changefeed.WriteEvents(ctx, output, reservePage, func(ctx context.Context) iter.Seq2[linkindex.ChangePart, error] {
			return c.index.SplitChanges(ctx, until, c.checkpoint.Timestamp(), c.query)
		}, format)
		return err
	})
	if err == nil {
		_, err = fmt.Fprintf(c, `{"type":%q,"checkpoint":"%s","index_id":"%s","events":%d}`+"\n", api.EventCheckpoint, until.Token(), c.indexID, eventCount)
	}
	return err
}

// checkFirstView is export.CheckRange for the export file that has the name of the first view.
func (c *changeStream) checkFirstView(ctx context.Context, until *client.Snapshot) error {
	if err := c.index.CheckChanges(ctx, until, c.checkpoint.Timestamp(), c.query); err != nil {
		return err
	}
	view := c.options.Views[0]
	if view == api.FeedReferringDomains {
		// This view has no file, and its table is in other shards than that of the domains.
		query := linkindex.ChangeQuery{Views: linkindex.ReferrerCountChanges, Domain: c.query.Domain}
		return export.CheckRange(ctx, until, query.ListRanges()[0])
	}
	file := export.FindFile(view + "." + string(api.FormatJSONLines))
	rows, err := file.GetRange(linkindex.Filter{Domain: c.query.Domain, URLPrefix: c.query.URLPrefix})
	if err != nil {
		return err
	}
	return export.CheckRange(ctx, until, rows)
}

// bridgeInterruption keeps the checkpoint for a consumer that resumes on any gateway, even if
// this one exits. A consumer that has used up its budget gets no more time.
func (c *changeStream) bridgeInterruption(ctx context.Context) {
	if c.writeBudget <= 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bridgeTimeout)
	defer cancel()
	// Without the pin, the checkpoint is still readable for the retention period.
	_ = c.cluster.PinSnapshotWithTTL(ctx, c.checkpoint.Timestamp())
}

// Write sends content, and charges the time that this takes to writeBudget.
func (c *changeStream) Write(content []byte) (int, error) {
	defer func(startTime time.Time) { c.writeBudget -= time.Since(startTime) }(time.Now())
	defer time.AfterFunc(c.writeBudget, c.releasePin).Stop()
	return c.output.Write(content)
}

// keepCheckpoint pins the end of the last batch for the rest of writeBudget, so that a consumer
// can catch up in steps from any distance.
func (c *changeStream) keepCheckpoint(timestamp client.Timestamp) {
	c.cursorPins.extendPin(timestamp, min(c.writeBudget, cursorPinTimeout))
	c.releaseAfter(min(c.writeBudget, pinOverlap), c.releasePin)
	c.releasePin = func() {}
}

// pinCheckpoint moves the checkpoint and its pin to token.
func (c *changeStream) pinCheckpoint(ctx context.Context, token client.Token) error {
	c.checkpoint = token
	snapshot, err := c.cluster.OpenSnapshot(ctx, token)
	if err != nil {
		return err
	}
	release, err := snapshot.Pin(ctx)
	if err != nil {
		return err
	}
	c.releasePin()
	c.checkpoint, c.releasePin = snapshot.Token(), release
	return nil
}

func (c *changeStream) explainError(err error) error {
	if errors.Is(err, client.ErrTimelineMismatch) {
		return newError(api.CodeSnapshotTooOld, "the batch since %s: %v; %s", c.checkpoint, err, untilAdvice)
	}
	if errors.Is(err, linkindex.ErrPartitionChanged) {
		return newError(api.CodeSnapshotTooOld, "the batch since %s: %v; stop the consumers of all partitions, %s", c.checkpoint, err, feedAdvice)
	}
	if !errors.Is(err, client.ErrSnapshotTooOld) {
		return fmt.Errorf("change feed: %w", err)
	}
	return newError(api.CodeSnapshotTooOld,
		"the changes since %s (%s) are past the retention period, which --gc-retention sets; %s",
		c.checkpoint, c.checkpoint.Timestamp().Time().UTC().Format(time.RFC3339), feedAdvice)
}
