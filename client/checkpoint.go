package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// checkpointLockTimeout is how long a checkpoint of some ranges waits for the transactions of all rows.
// It exceeds the time in which the locks of a dead client expire, and that of a shard's failover.
const checkpointLockTimeout = 4 * time.Second

// shardCheckpointTimeout is how long the checkpoint of a range then waits for the other rows of its shards.
const shardCheckpointTimeout = 500 * time.Millisecond

// NewCheckpoint is NewSnapshot followed by CommitCheckpoint, for a program that stores the
// snapshot's Token. Its reads check that token, like those of OpenSnapshot.
func (c *Client) NewCheckpoint(ctx context.Context) (*Snapshot, error) {
	return c.newCheckpoint(ctx, func(token Token) Token { return token })
}

// NewCheckpointOfRanges is NewCheckpoint with Token.LimitToRanges, and so needs no other shard.
func (c *Client) NewCheckpointOfRanges(ctx context.Context, ranges ...Range) (*Snapshot, error) {
	return c.newCheckpoint(ctx, func(token Token) Token { return token.LimitToRanges(ranges...) })
}

func (c *Client) newCheckpoint(ctx context.Context, limitToken func(Token) Token) (*Snapshot, error) {
	for {
		snapshot, err := c.NewSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		snapshot.token = limitToken(snapshot.token)
		snapshot.checkedToken = snapshot.token
		if err := c.CommitCheckpoint(ctx, snapshot); snapshot.token.timelineID == c.router.GetTimeline().ID {
			return snapshot, err
		}
	}
}

// CommitCheckpoint makes the Token of snapshot, and all earlier ones of its timeline, valid after a
// reboot of all coordinators, unless their directories are copies from before the call.
//
// It waits until every transaction that can commit at or below the snapshot is decided, and fails
// with ErrUnavailable if a shard is. For a token from LimitToRanges it waits only some seconds for
// the other rows. The checkpoint may then cover only the tokens with a limit within those ranges.
func (c *Client) CommitCheckpoint(ctx context.Context, snapshot *Snapshot) error {
	timeline, err := c.checkAllocated(ctx, snapshot.Timestamp())
	if err != nil {
		return err
	}
	if state := timeline.state; snapshot.token.timelineID == state.ID && uint64(snapshot.Timestamp()) > state.SnapshotCheckpoint.Load() {
		request := &pb.Timeline{Id: state.ID[:]}
		if err := c.addDecidedCheckpoints(ctx, snapshot.token, request); err != nil {
			return fmt.Errorf("wait for the transactions that can commit at or below checkpoint %s: %w", snapshot.Timestamp(), err)
		}
		if err := c.raiseCheckpoints(ctx, request); status.Code(err) == codes.FailedPrecondition {
			return fmt.Errorf("%w, or has an undecided transaction, and %s", ErrUnavailable, status.Convert(err).Message())
		} else if err != nil {
			return err
		}
		state.SnapshotCheckpoint.Raise(request.SnapshotCheckpoint)
	}
	return c.CheckToken(ctx, snapshot.token)
}

// addDecidedCheckpoints sets the checkpoint of all rows in request, or else those of the ranges of token.
func (c *Client) addDecidedCheckpoints(ctx context.Context, token Token, request *pb.Timeline) (err error) {
	allRows, allRowsContext := &pb.RangeCheckpoint{End: rowcodec.MaxRow, Timestamp: uint64(token.timestamp)}, ctx
	isLimited := token.ranges != nil
	if isLimited {
		var cancel context.CancelFunc
		allRowsContext, cancel = context.WithTimeout(ctx, checkpointLockTimeout)
		defer cancel()
	}
	if err := c.waitForDecisions(allRowsContext, allRows, nil); err == nil || !isLimited {
		request.SnapshotCheckpoint = allRows.Timestamp
		return err
	}
	request.RangeCheckpoints, err = token.listRangeCheckpoints()
	for index := 0; index < len(request.RangeCheckpoints) && err == nil; index++ {
		request.RangeCheckpoints[index], err = c.waitForDecisionsInShards(ctx, request.RangeCheckpoints[index])
	}
	return err
}

// waitForDecisionsInShards is waitForDecisions, and returns checkpoint extended to the nearest locked rows or else the
// bounds of its shards, so that filters share checkpoints. It returns checkpoint itself if those rows stay undecided.
func (c *Client) waitForDecisionsInShards(ctx context.Context, checkpoint *pb.RangeCheckpoint) (*pb.RangeCheckpoint, error) {
	start, end := []byte(nil), rowcodec.MaxRow
	err := c.waitForDecisions(ctx, checkpoint, func(response *pb.Response) {
		if row := response.GetRead().GetPreviousLockedRow(); len(row) > 0 {
			start = rowcodec.GetGreatestRow(start, rowcodec.GetSuccessor(bytes.Clone(row)))
		}
		if row := response.GetRead().GetNextLockedRow(); len(row) > 0 {
			end = rowcodec.GetLesserRow(end, bytes.Clone(row))
		}
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, shardCheckpointTimeout)
	defer cancel()
	if shards, err := c.router.ListShards(ctx, checkpoint.Start, checkpoint.End); err == nil && len(shards) > 0 {
		// The locked rows are only a hint, since the shards may have changed.
		extended := extendCheckpoint(checkpoint, rowcodec.GetGreatestRow(start, shards[0].Start), rowcodec.GetLesserRow(end, shards[len(shards)-1].End))
		if extended.CoversCheckpoint(checkpoint) && c.waitForDecisions(ctx, extended, nil) == nil {
			return extended, nil
		}
	}
	return checkpoint, nil
}

// waitForDecisions returns once no row of checkpoint has a lock that can commit at or below it. handleResponse may be nil.
func (c *Client) waitForDecisions(ctx context.Context, checkpoint *pb.RangeCheckpoint, handleResponse func(*pb.Response)) error {
	// The interval is empty, so this scan of changes only waits.
	read := &pb.ReadRequest{SinceTimestamp: checkpoint.Timestamp, Timestamp: checkpoint.Timestamp}
	return convertError(c.router.CallSpan(ctx, checkpoint.Start, checkpoint.End, &pb.Request{Body: &pb.Request_Read{Read: read}}, handleResponse))
}

// listRangeCheckpoints requires a token with a limit.
func (t Token) listRangeCheckpoints() (checkpoints []*pb.RangeCheckpoint, _ error) {
	for _, rows := range *t.ranges {
		start, end, err := rows.getSpan()
		if err != nil {
			return nil, err
		}
		checkpoints = append(checkpoints, &pb.RangeCheckpoint{Start: start, End: end, Timestamp: uint64(t.timestamp)})
	}
	return checkpoints, nil
}

// hasRangeCheckpoints reports whether t has a limit, and the range checkpoints of ancestor cover it.
func (t Token) hasRangeCheckpoints(ancestor *pb.Timeline) bool {
	if t.ranges == nil || !slices.ContainsFunc(ancestor.GetRangeCheckpoints(), func(stored *pb.RangeCheckpoint) bool { return uint64(t.timestamp) <= stored.Timestamp }) {
		return false
	}
	checkpoints, err := t.listRangeCheckpoints()
	return err == nil && !slices.ContainsFunc(checkpoints, func(expected *pb.RangeCheckpoint) bool { return !ancestor.HasRangeCheckpoint(expected) })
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
	return Token{timestamp: now, timelineID: timeline.state.ID, kind: commitToken}, nil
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
