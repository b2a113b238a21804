package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrTimelineMismatch is the ErrSnapshotTooOld of a Token that the current timeline rejects.
var ErrTimelineMismatch = fmt.Errorf("%w", ErrSnapshotTooOld)

// allocationCheckTimeout is how long CheckToken waits for the oracle before it asks the shards, and then for those.
const allocationCheckTimeout = time.Second

// Timeline is a period in which a cluster has lost no commit. A new one begins with each history,
// and can once most coordinators have rebooted, since their data directories may be old copies.
// A failover begins none. The Timelines of one client are comparable.
type Timeline struct{ state *routing.Timeline }

// GetTimeline returns the timeline of the client's last timestamp. It sends no request.
func (c *Client) GetTimeline() Timeline { return Timeline{c.router.GetTimeline()} }

// ConfirmTimeline is GetTimeline, but as recent as the client's last read too. It sends a request
// only if a store has reported another timeline.
func (c *Client) ConfirmTimeline(ctx context.Context) (Timeline, error) {
	state, err := c.router.ConfirmTimeline(ctx)
	return Timeline{state}, err
}

// StartTimestamp returns a timestamp that precedes all those that were allocated in t.
func (t Timeline) StartTimestamp() Timestamp { return Timestamp(t.state.StartTimestamp) }

// NewToken returns the token of a timestamp from a call, such as Update. t must be the result of
// ConfirmTimeline from before that call.
func (t Timeline) NewToken(timestamp Timestamp) Token {
	if timestamp == 0 {
		return Token{}
	}
	return Token{timestamp: timestamp, timelineID: t.state.ID}
}

func (t Timeline) acceptsToken(token Token) bool {
	if token.timelineID == t.state.ID {
		return true
	}
	ancestor := t.state.FindAncestor(token.timelineID)
	if token.kind == commitToken {
		return uint64(token.timestamp) <= ancestor.GetCommitCheckpoint()
	}
	return uint64(token.timestamp) <= ancestor.GetSnapshotCheckpoint() || token.hasRangeCheckpoints(ancestor)
}

// CheckToken fails with ErrTimelineMismatch unless token is of the timeline of the client's last
// timestamp or read, or is covered by a checkpoint that this timeline has inherited. It fails
// with ErrFutureTimestamp if the oracle has not allocated the token's timestamp.
func (c *Client) CheckToken(ctx context.Context, token Token) error {
	if err := checkToken(ctx, c.router, token); err != nil {
		return err
	}
	if uint64(token.timestamp) <= c.router.GetLastTimestamp() {
		return nil
	}
	oracleContext, cancel := context.WithTimeout(ctx, allocationCheckTimeout)
	defer cancel()
	_, err := c.checkAllocated(oracleContext, token.timestamp)
	if err != nil && !errors.Is(err, ErrFutureTimestamp) {
		c.recordStableTimestamps(ctx)
		_, err = c.checkAllocated(ctx, token.timestamp)
	}
	// The allocation may have revealed a later timeline.
	return cmp.Or(checkToken(ctx, c.router, token), err)
}

// recordStableTimestamps learns from the shards that answer in time which timestamps are allocated,
// so that a query with a token needs no coordinator.
func (c *Client) recordStableTimestamps(ctx context.Context) {
	timeline := c.GetTimeline()
	_, _ = joinPoll(ctx, &c.polls, "allocated "+timeline.state.ID.String(), func(ctx context.Context) (greatest uint64, _ error) {
		progressContext, cancel := context.WithTimeout(ctx, allocationCheckTimeout)
		defer cancel()
		_ = c.visitProgress(progressContext, nil, rowcodec.MaxRow, &pb.ProgressRequest{}, func(shard *pb.ProgressResponse) {
			greatest = max(greatest, shard.StableTimestamp, shard.LastTimestamp)
		})
		if current, err := c.ConfirmTimeline(ctx); err == nil && current == timeline {
			timeline.state.LastTimestamp.Raise(greatest)
		}
		return greatest, nil
	})
}

func checkToken(ctx context.Context, router *routing.Router, token Token) error {
	if token.IsZero() {
		return nil
	}
	if state, err := router.ConfirmTimeline(ctx); err != nil || (Timeline{state}).acceptsToken(token) {
		return err
	}
	// The token may be of a later timeline, which only a new timestamp reveals.
	if _, err := router.AllocateTimestamp(ctx); err != nil || (Timeline{router.GetTimeline()}).acceptsToken(token) {
		return err
	}
	return fmt.Errorf("%w: token %s is of another cluster, or precedes a restore, a recovery or a reboot of most coordinators that may have lost its commits",
		ErrTimelineMismatch, token)
}
