package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/gateway/changefeed"
	"github.com/cutwater/cutwater/internal/gateway/export"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	restartAdvice = "export the views again, and watch from the snapshot of that export"
	sinceAdvice   = "if since is the until of an earlier request, pass the checkpoint that its batch has returned; if that is the same value, " + restartAdvice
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
	*service
	options api.ChangeOptions
	query   linkindex.ChangeQuery
	output  *streamWriter

	// indexID is that of the first batch. In a later history, checkpoint is not readable.
	indexID client.Timestamp
	// checkpoint is where the next batch starts.
	checkpoint client.Timestamp
	// clockOffset is how far the last fresh snapshot was ahead of the gateway's clock.
	clockOffset time.Duration
	// releasePin ends the pin of checkpoint.
	releasePin func()
	// writeBudget is how much longer the consumer may keep the batch waiting before the pin ends.
	writeBudget time.Duration
}

func (s *service) handleChanges(ctx context.Context, incoming *request) (any, error) {
	options, err := s.getChangeOptions(ctx, incoming)
	if err != nil {
		return nil, err
	}
	if err := s.checkFeedCheckpoint(ctx, "parameter since", options.Since, sinceAdvice); err != nil {
		return nil, err
	}
	stream := &changeStream{service: s, options: options, output: &streamWriter{writer: incoming.writer}, query: buildChangeQuery(options), releasePin: func() {}}
	defer func() { stream.releasePin() }()
	if err := stream.query.Validate(); err != nil {
		return nil, newInvalidRequestError("parameters views, domain and url_prefix: %v", err)
	}
	// The stream has no end that a stopping gateway could wait for.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.running, func() { cancel(errShuttingDown) })()

	until, err := stream.openFirstBatchEnd(ctx)
	if err == nil {
		err = stream.pinCheckpoint(ctx, cmp.Or(options.Since, until.Timestamp()))
	}
	if err != nil {
		return nil, stream.explainError(err)
	}
	if stream.checkpoint > until.Timestamp() {
		return nil, newInvalidRequestError("parameter since is %s, which is above the end of the first batch, %s", stream.checkpoint, until.Timestamp())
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
		if err := c.pinCheckpoint(ctx, until.Timestamp()); err != nil {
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

// openFirstBatchEnd accepts any past parameter until, since parameter since has identified the index.
// A consumer that catches up in steps computes it, and passes the batch's checkpoint as the next since.
func (c *changeStream) openFirstBatchEnd(ctx context.Context) (*client.Snapshot, error) {
	if c.options.Until == 0 {
		return c.selectSnapshot(ctx, api.ReadOptions{}, c.openBatchEnd)
	}
	return c.cluster.NewCheckpointAt(ctx, c.options.Until, computeIndexTag(c.index.GetCreationTimestamp()))
}

func (c *changeStream) openBatchEnd(ctx context.Context) (*client.Snapshot, error) {
	snapshot, err := c.openTaggedSnapshot(ctx)
	if err == nil {
		c.clockOffset = time.Until(snapshot.Timestamp().Time())
	}
	return snapshot, err
}

func (c *changeStream) sendBatch(ctx context.Context, until *client.Snapshot) error {
	// A feed that needs longer for a batch than the cluster did is not catching up, and
	// must not keep garbage collection waiting.
	c.writeBudget = until.Timestamp().Time().Sub(c.checkpoint.Time())
	// After a backward step of the oracle's clock, timestamps advance slowly and do not measure that time.
	if c.clockOffset.Abs() > maxTimestampOffset {
		c.writeBudget = max(c.writeBudget, maxClusterDelay)
	}
	defer time.AfterFunc(c.writeBudget+maxClusterDelay, c.releasePin).Stop()
	if !c.output.hasWritten {
		if err := c.checkFirstView(ctx, until); err != nil {
			return err
		}
	}
	if _, err := fmt.Fprintf(c, `{"type":%q,"since":"%s","until":"%s","index_id":"%s"}`+"\n", api.EventBegin, c.checkpoint, until.Timestamp(), c.indexID); err != nil {
		return err
	}
	var eventCount int64
	err := c.feedMemory.SendBatch(ctx, c, func(output io.Writer) (err error) {
		eventCount, err = changefeed.WriteEvents(ctx, output, func(ctx context.Context) iter.Seq2[linkindex.ChangePart, error] {
			return c.index.SplitChanges(ctx, until, c.checkpoint, c.query)
		}, c.options.HasTotals)
		return err
	})
	if err == nil {
		err = c.checkBatchOrigin(ctx, until.Timestamp())
	}
	if err == nil {
		_, err = fmt.Fprintf(c, `{"type":%q,"checkpoint":"%s","index_id":"%s","events":%d}`+"\n", api.EventCheckpoint, until.Timestamp(), c.indexID, eventCount)
	}
	return err
}

// checkBatchOrigin refuses a batch if a rollback has lost either of its ends. The calls that created
// until and read the batch are retried, so they may have continued on the restored directories.
func (c *changeStream) checkBatchOrigin(ctx context.Context, until client.Timestamp) error {
	// The new timestamp updates the client's epoch.
	if _, err := c.cluster.AllocateTimestamp(ctx); err != nil {
		return err
	}
	if err := c.checkFeedCheckpoint(ctx, "the end of the batch", until, restartAdvice); err != nil {
		return err
	}
	return c.checkFeedCheckpoint(ctx, "the start of the batch", c.checkpoint, restartAdvice)
}

// checkFirstView is export.CheckRange for the export file that has the name of the first view.
func (c *changeStream) checkFirstView(ctx context.Context, until *client.Snapshot) error {
	file := export.FindFile(c.options.Views[0] + "." + string(api.FormatJSONLines))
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
	_ = c.cluster.PinBriefly(ctx, c.checkpoint)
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

// pinCheckpoint moves the checkpoint and its pin to timestamp.
func (c *changeStream) pinCheckpoint(ctx context.Context, timestamp client.Timestamp) error {
	c.checkpoint = timestamp
	release, err := pinTimestamp(ctx, c.cluster, timestamp)
	if err != nil {
		return err
	}
	c.releasePin()
	c.releasePin = release
	return nil
}

func (c *changeStream) explainError(err error) error {
	if !errors.Is(err, client.ErrSnapshotTooOld) {
		return fmt.Errorf("change feed: %w", err)
	}
	return newError(api.CodeSnapshotTooOld,
		"the changes since %s (%s) are past the retention period, which --gc-retention sets; %s",
		c.checkpoint, c.checkpoint.Time().UTC().Format(time.RFC3339), restartAdvice)
}

func (s *service) getChangeOptions(ctx context.Context, incoming *request) (options api.ChangeOptions, err error) {
	parameters := incoming.parameters
	if options.Since, err = incoming.getTimestamp("since"); err != nil {
		return options, err
	}
	if options.IsUntilNow = parameters.Get("until") == api.UntilNow; !options.IsUntilNow {
		if options.Until, err = incoming.getTimestamp("until"); err != nil {
			return options, err
		}
	}
	switch {
	case parameters.Has("since") && options.Since == 0:
		return options, newInvalidRequestError("parameter since is 0, expected a checkpoint or the snapshot of an export")
	case parameters.Has("until") && !options.IsUntilNow && (options.Until == 0 || options.Since == 0):
		return options, newInvalidRequestError("parameter until is %s, expected now, or a timestamp at or above parameter since", options.Until)
	}
	if options.HasTotals, err = incoming.getBool("totals"); err != nil {
		return options, err
	}
	options.Interval = api.DefaultChangeInterval
	if text := parameters.Get("interval"); parameters.Has("interval") {
		if options.Interval, err = time.ParseDuration(text); err != nil || options.Interval < api.MinChangeInterval || options.Interval > api.MaxChangeInterval {
			return options, newInvalidRequestError("parameter interval is %.100q, expected a duration from %s to %s", text, api.MinChangeInterval, api.MaxChangeInterval)
		}
	}
	return options, s.parseChangeFilter(ctx, incoming, &options)
}

// parseChangeFilter sets the views, the partition, and the normalized domain or URL prefix.
func (s *service) parseChangeFilter(ctx context.Context, incoming *request, options *api.ChangeOptions) (err error) {
	parameters := incoming.parameters
	options.Views = []string{api.FeedInlinks, api.FeedInlinkCounts, api.FeedClusters, api.FeedDomains}
	filter, filterErr := s.getFilter(ctx, incoming)
	options.Domain, options.URLPrefix = filter.Domain, filter.URLPrefix
	options.Partition, err = incoming.getPartition()
	switch err := cmp.Or(filterErr, err); {
	case err != nil:
		return err
	case filter.URLPrefix != "":
		options.Views = []string{api.FeedInlinks, api.FeedInlinkCounts}
	case filter.Domain != "":
		options.Views = []string{api.FeedInlinks, api.FeedInlinkCounts, api.FeedDomains}
	}
	if parameters.Has("views") {
		options.Views = strings.Split(parameters.Get("views"), ",")
	}
	for _, view := range options.Views {
		if !slices.Contains(api.ListFeedViews(), view) {
			return newInvalidRequestError("parameter views has %.100q, expected any of: %s", view, strings.Join(api.ListFeedViews(), ", "))
		}
	}
	return nil
}

var changeViewByName = map[string]linkindex.ChangeViews{
	api.FeedInlinks:      linkindex.LinkChanges,
	api.FeedInlinkCounts: linkindex.CountChanges,
	api.FeedClusters:     linkindex.ClusterChanges,
	api.FeedDomains:      linkindex.DomainChanges,
	api.FeedPages:        linkindex.PageChanges,
}

func buildChangeQuery(options api.ChangeOptions) linkindex.ChangeQuery {
	query := linkindex.ChangeQuery{Domain: options.Domain, URLPrefix: options.URLPrefix, Partition: options.Partition, ReadsTotals: options.HasTotals}
	for _, name := range options.Views {
		query.Views |= changeViewByName[name]
	}
	return query
}
