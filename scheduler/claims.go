package scheduler

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/scheduler/internal/policy"
)

// Claim asks for one task of a partition.
type Claim struct {
	// Row stores the claims of all partitions, in the scheduler's table. The caller chooses it, and
	// deletes its cells once no partition can run.
	Row string
	// TaskCount is equal in all partitions.
	TaskCount int
	Partition client.Partition
	// Index is the number of tasks that this run of the partition has already received.
	Index int
}

// ErrInvalidClaim reports a Claim whose Index skips a task.
var ErrInvalidClaim = errors.New("invalid claim")

// GetHomeTasks returns the tasks [start, end) that partition has if none takes any from another. A partition
// that never calls ClaimTask may run those instead, since it loses none.
func GetHomeTasks(partition client.Partition, taskCount int) (start, end int) {
	share := policy.NewShare(partition.Index, partition.GetCount(), taskCount)
	return share.Start, share.End
}

// ClaimTask returns the index of a task, unless the partition has received all of its own. The partitions
// together get each task exactly once, and a faster one gets more. The answer to a claim never changes,
// so claims may be repeated, delayed or sent by several runs of one partition.
func (s *Scheduler) ClaimTask(ctx context.Context, claim Claim) (taskIndex int, exists bool, _ error) {
	key := client.Key{Table: s.table, Row: claim.Row, Column: strconv.Itoa(claim.Partition.Index)}
	var share policy.Share
	_, err := s.cluster.UpdateWithOptions(ctx, stateWriteOptions, func(transaction client.ReadWriter) error {
		share = policy.NewShare(claim.Partition.Index, claim.Partition.GetCount(), claim.TaskCount)
		if _, err := readValue(ctx, transaction, key, &share); err != nil {
			return err
		}
		switch count := share.CountClaims(); {
		case claim.Index < 0 || claim.Index > count:
			return fmt.Errorf("%w: the index is %d, expected 0 to %d", ErrInvalidClaim, claim.Index, count)
		case claim.Index < count || share.IsSealed:
			return nil
		case !share.ClaimHome():
			if err := s.takeOrSeal(ctx, transaction, claim, &share); err != nil {
				return err
			}
		}
		return writeValue(transaction, key, share)
	})
	if position, exists := share.GetClaim(claim.Index); err == nil && exists {
		return policy.GetClaimedTask(position, claim.Partition.GetCount(), claim.TaskCount), true, nil
	}
	return 0, false, err
}

// takeOrSeal writes the share that loses a task, and so conflicts with every other claim of that task.
func (s *Scheduler) takeOrSeal(
	ctx context.Context, transaction client.ReadWriter, claim Claim, share *policy.Share,
) error {
	rows := client.Range{Table: s.table, Start: claim.Row, End: claim.Row + "\x00"}
	cells, started, err := scanValues[policy.Share](ctx, transaction, rows)
	if err != nil {
		return err
	}
	if index := share.TakeOrSeal(started, claim.Partition.GetCount(), claim.TaskCount); index >= 0 {
		return writeValue(transaction, cells[index].Key, started[index])
	}
	return nil
}
