package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/client"
)

// The values of ChangeOptions.Views, which are named after the export files.
const (
	FeedInlinks      = "inlinks"
	FeedInlinkCounts = "inlink_counts"
	FeedClusters     = "clusters"
	FeedDomains      = "domains"
	FeedPages        = "pages"
	FeedLinkFeatures = "link_features"
	FeedDomainLinks  = "domain_links"
	// FeedReferringDomains is that field of the domains, which changes in other transactions than the rest.
	FeedReferringDomains = "referring_domains"
)

// The types of the lines of a change feed. docs/guides/change-feed.md has their fields.
const (
	EventBegin       = "begin"
	EventCheckpoint  = "checkpoint"
	EventLinkAdded   = "link_added"
	EventLinkChanged = "link_changed"
	EventLinkRemoved = "link_removed"
	EventCount       = "count"
	EventCluster     = "cluster"
	EventDomain      = "domain"
	EventPage        = "page"

	EventFeatures         = "features"
	EventDomainLink       = "domain_link"
	EventReferringDomains = "referring_domains"
)

// The default and the limits of ChangeOptions.Interval.
const (
	DefaultChangeInterval = time.Second
	MinChangeInterval     = 100 * time.Millisecond
	MaxChangeInterval     = time.Minute
)

// UntilNow is the value of parameter until that ends a feed at a new timestamp.
const UntilNow = "now"

const (
	changeBufferBytes = 256 << 10
	// maxEventBytes holds the largest page, if JSON escapes every byte of it.
	maxEventBytes = 128 << 20
)

// ListFeedViews returns the names of all views that a feed can follow.
func ListFeedViews() []string {
	return []string{FeedInlinks, FeedInlinkCounts, FeedClusters, FeedDomains, FeedPages, FeedLinkFeatures, FeedDomainLinks, FeedReferringDomains}
}

// ChangeOptions selects a change feed.
type ChangeOptions struct {
	// Since is a checkpoint or the snapshot of an export. Zero means now.
	Since client.Token
	// FeedName selects the checkpoint of a named feed, unless Since is set.
	FeedName string
	// IndexID refuses any other index, unless it is zero.
	IndexID client.Timestamp
	// Until or IsUntilNow ends the feed after one batch.
	Until      client.Token
	IsUntilNow bool
	// For SinceTime or UntilTime the gateway chooses a token, unless Since or Until is set.
	SinceTime, UntilTime time.Time
	// Views is empty for the first four of ListFeedViews, as far as the filter applies to them.
	Views []string
	// Domain or URLPrefix filters links and counts by their target.
	Domain, URLPrefix string
	// Partition selects rows by a hash of their target, URL, domain or content hash.
	Partition client.Partition
	// HasTotals adds the new totals to the deltas of counts and domains.
	HasTotals bool
	// Interval is the time between batches. Zero means DefaultChangeInterval.
	Interval time.Duration
}

// HasEnd reports whether the feed ends after one batch.
func (o *ChangeOptions) HasEnd() bool {
	return !o.Until.IsZero() || !o.UntilTime.IsZero() || o.IsUntilNow
}

func (o *ChangeOptions) encodeQuery() url.Values {
	query := Filter{o.Domain, o.URLPrefix}.encodeQuery(url.Values{})
	if views := strings.Join(o.Views, ","); views != "" {
		query.Set("views", views)
	}
	if !o.Partition.IsWhole() {
		query.Set("partition", o.Partition.String())
	}
	if o.IsUntilNow {
		query.Set("until", UntilNow)
	}
	if o.FeedName != "" && o.Since.IsZero() {
		query.Set("feed", o.FeedName)
	}
	setFeedPosition(query, "since", o.Since, o.SinceTime)
	setFeedPosition(query, "until", o.Until, o.UntilTime)
	setTimestamp(query, ParameterIndexID, o.IndexID)
	if o.HasTotals {
		query.Set("totals", "true")
	}
	if o.Interval != 0 {
		query.Set("interval", o.Interval.String())
	}
	return query
}

func setFeedPosition(query url.Values, name string, token client.Token, position time.Time) {
	if setToken(query, name, token); token.IsZero() && !position.IsZero() {
		query.Set(name+"_time", position.Format(time.RFC3339Nano))
	}
}

// ConvertedCheckpoint is the token of a checkpoint from a release without tokens.
type ConvertedCheckpoint struct {
	Checkpoint client.Token     `json:"checkpoint"`
	IndexID    client.Timestamp `json:"index_id"`
}

// ConvertCheckpoint fails with CodeSnapshotTooOld unless the gateway serves the index indexID, and that has checkpoint.
func (c *Client) ConvertCheckpoint(ctx context.Context, checkpoint, indexID client.Timestamp) (*ConvertedCheckpoint, error) {
	query := url.Values{ParameterCheckpoint: {checkpoint.String()}, ParameterIndexID: {indexID.String()}}
	return call[ConvertedCheckpoint](ctx, c, http.MethodPost, "/v1/convert-checkpoint", query, nil)
}

// Watcher delivers each line of a change feed once, over any number of connections.
// It is not safe for concurrent use.
type Watcher struct {
	client *Client
	// options.Since is the last checkpoint, and options.IndexID its index.
	options ChangeOptions
	// batchEnd is zero between batches. Inside one, delivered describes its lines so far.
	batchEnd  client.Token
	delivered lineDigest
	isDone    bool
}

type lineDigest struct {
	lineCount int64
	checksum  uint64
}

// addLine multiplies the checksum, so that it depends on the order of the lines.
func (d *lineDigest) addLine(line []byte) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	d.lineCount, d.checksum = d.lineCount+1, d.checksum*oddMultiplier+xxh3.Hash(line)
}

// NewWatcher returns a Watcher that has not connected yet.
func (c *Client) NewWatcher(options ChangeOptions) *Watcher {
	return &Watcher{client: c, options: options}
}

// GetCheckpoint returns the end of the last batch that was delivered whole, or else the start of the feed.
func (w *Watcher) GetCheckpoint() client.Token { return w.options.Since }

// ReadLines calls visit with each line, newline included, which is valid until visit
// returns. It returns nil at the end of a feed that has one. After an error for which
// IsRetryable holds, call it again: it continues with the next line.
func (w *Watcher) ReadLines(ctx context.Context, visit func(line []byte, isCheckpoint bool) error) error {
	for !w.isDone {
		if err := w.readResponse(ctx, visit); err != nil {
			return err
		}
	}
	return nil
}

// readResponse requests an interrupted batch again, and skips the lines that it has delivered.
func (w *Watcher) readResponse(ctx context.Context, visit func([]byte, bool) error) error {
	options, skipCount := w.options, w.delivered.lineCount
	options.Until = cmp.Or(w.batchEnd, options.Until)
	response, err := w.client.sendRequest(ctx, http.MethodGet, "/v1/changes", options.encodeQuery(), nil)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(make([]byte, changeBufferBytes), maxEventBytes)
	lines.Split(splitWholeLine)
	var skipped lineDigest
	for lines.Scan() {
		line := lines.Bytes()
		if bytes.HasPrefix(line, []byte(errorLinePrefix)) {
			return decodeErrorLine(line, func(err error) error { return w.newProtocolError("%v", err) })
		}
		isCheckpoint := bytes.HasPrefix(line, []byte(`{"type":"`+EventCheckpoint+`"`))
		if skipped.lineCount < skipCount {
			if skipped.addLine(line); isCheckpoint || (skipped.lineCount == skipCount && skipped != w.delivered) {
				return w.newProtocolError("the repeated batch since %s differs from its first %d lines", options.Since, skipCount)
			}
			continue
		}
		if err := w.deliverLine(line, isCheckpoint, visit); err != nil || (isCheckpoint && options.HasEnd()) {
			return err
		}
	}
	return w.client.wrapConnectionError(ctx, fmt.Errorf("the change feed ended: %w", cmp.Or(lines.Err(), io.ErrUnexpectedEOF)))
}

func (w *Watcher) deliverLine(line []byte, isCheckpoint bool, visit func([]byte, bool) error) error {
	if w.batchEnd.IsZero() {
		var begin struct {
			Since, Until client.Token
			IndexID      client.Timestamp `json:"index_id"`
		}
		if json.Unmarshal(line, &begin) != nil || begin.Until.IsZero() {
			return w.newProtocolError("expected the start of a batch, got %.200q", line)
		}
		w.options.Since, w.options.IndexID, w.batchEnd = begin.Since, begin.IndexID, begin.Until
	}
	if err := visit(line, isCheckpoint); err != nil {
		return err
	}
	if w.delivered.addLine(line); isCheckpoint {
		w.options.Since, w.batchEnd, w.delivered, w.isDone = w.batchEnd, client.Token{}, lineDigest{}, w.options.HasEnd()
	}
	return nil
}

func (w *Watcher) newProtocolError(format string, arguments ...any) error {
	return &Error{StatusCode: http.StatusOK, Code: CodeInternal, Message: "change feed of " + w.client.endpoint + ": " + fmt.Sprintf(format, arguments...)}
}

// splitWholeLine is a bufio.SplitFunc that drops a last line without a newline.
func splitWholeLine(data []byte, _ bool) (advance int, line []byte, err error) {
	if length := bytes.IndexByte(data, '\n') + 1; length > 0 {
		return length, data[:length], nil
	}
	return 0, nil, nil
}
