package client

import (
	"context"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// checkpointLockTimeout bounds the wait of a checkpoint for undecided transactions. It exceeds the
// time in which the locks of a dead client expire, and that of a shard's failover.
const checkpointLockTimeout = 4 * time.Second

// NewCheckpoint is NewSnapshot followed by CommitCheckpoint, for a program that stores the
// snapshot's Token. Its reads check that token, like those of OpenSnapshot.
func (c *Client) NewCheckpoint(ctx context.Context) (*Snapshot, error) {
	for {
		snapshot, err := c.NewSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		snapshot.checkedToken = snapshot.token
		if err := c.CommitCheckpoint(ctx, snapshot); snapshot.token.timelineID == c.router.GetTimeline().ID {
			return snapshot, err
		}
	}
}

// CommitCheckpoint makes the Token of snapshot, and all earlier ones of its timeline, valid after a
// reboot of all coordinators, unless their directories are copies from before the call.
//
// That requires every transaction that can commit at or below the snapshot to be decided. If a
// shard is unavailable or holds such a lock for seconds, the call returns nil, and the token is
// covered by the next checkpoint of any client instead.
func (c *Client) CommitCheckpoint(ctx context.Context, snapshot *Snapshot) error {
	timestamp := uint64(snapshot.Timestamp())
	timeline, err := c.checkAllocated(ctx, snapshot.Timestamp())
	if err != nil {
		return err
	}
	if snapshot.token.timelineID == timeline.state.ID && timestamp > timeline.state.SnapshotCheckpoint.Load() {
		if c.waitForDecisions(ctx, timestamp) != nil {
			timestamp = 0
		}
		if err := c.raiseCheckpoints(ctx, &pb.Timeline{Id: timeline.state.ID[:], SnapshotCheckpoint: timestamp}); err != nil {
			return err
		}
		timeline.state.SnapshotCheckpoint.Raise(timestamp)
	}
	return c.CheckToken(ctx, snapshot.token)
}

// waitForDecisions returns once no shard has a lock that can commit at or below timestamp.
func (c *Client) waitForDecisions(ctx context.Context, timestamp uint64) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointLockTimeout)
	defer cancel()
	// The interval is empty, so this scan of changes only waits.
	read := &pb.ReadRequest{SinceTimestamp: timestamp, Timestamp: timestamp}
	return c.router.CallSpan(ctx, nil, rowcodec.MaxRow, &pb.Request{Body: &pb.Request_Read{Read: read}}, nil)
}

// raiseCheckpoints has no effect if the timeline of request has ended, which the client then knows.
func (c *Client) raiseCheckpoints(ctx context.Context, request *pb.Timeline) error {
	_, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.RaiseCheckpoints, request)
	if err == nil {
		_, err = c.AllocateTimestamp(ctx)
	}
	return err
}

// CheckpointCommits returns a token that CheckToken accepts for as long as the cluster has every
// commit that was acknowledged in timeline before the call, also after a reboot of all
// coordinators. It waits for no shard, and fails with ErrTimelineMismatch if timeline has ended.
func (c *Client) CheckpointCommits(ctx context.Context, timeline Timeline) (Token, error) {
	now, err := c.AllocateTimestamp(ctx)
	if err == nil {
		err = c.raiseCheckpoints(ctx, &pb.Timeline{Id: timeline.state.ID[:], CommitCheckpoint: uint64(now)})
	}
	if err != nil {
		return Token{}, err
	}
	if c.GetTimeline() != timeline {
		return Token{}, fmt.Errorf("%w: timeline %s has ended", ErrTimelineMismatch, timeline.state.ID)
	}
	return Token{now, timeline.state.ID, commitToken}, nil
}

// ConvertCheckpoint returns the token of a checkpoint from a release without tokens. indexID is the
// link index's GetCreationTimestamp, which the caller has compared with the one that it stored.
func (c *Client) ConvertCheckpoint(ctx context.Context, checkpoint, indexID Timestamp) (Token, error) {
	if _, err := c.AllocateTimestamp(ctx); err != nil {
		return Token{}, err
	}
	token := c.GetTimeline().NewToken(checkpoint)
	request := &pb.CheckLegacyCheckpointRequest{Timestamp: uint64(checkpoint), IndexId: uint64(indexID)}
	response, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.CheckLegacyCheckpoint, request)
	if err != nil {
		return Token{}, err
	}
	if !response.IsValid || checkpoint < max(indexID, c.GetHistoryStart()) {
		return Token{}, fmt.Errorf("%w: %s is not a checkpoint that an earlier release returned for index %s, or a rollback of the data directories has lost it",
			ErrTimelineMismatch, checkpoint, indexID)
	}
	snapshot, err := c.OpenSnapshot(ctx, token)
	if err != nil {
		return Token{}, err
	}
	return token, c.CommitCheckpoint(ctx, snapshot)
}
