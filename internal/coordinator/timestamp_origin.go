package coordinator

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// If all directories of a cluster return to one consistent copy, no node has evidence of the lost
// commits, but a client that holds a timestamp of them has. The replicated state therefore lists
// the oracle's epochs, which rolls back with the data. Each term chooses its counters and the
// tags of its checkpoints at random, so the timestamps of a lost term or of another cluster differ
// from this history's, whatever the clocks say. Within the term of the copy, an ordinary timestamp
// is bounded by the ceiling, and a checkpoint exactly, since each is committed.

// maxEpochCount bounds the list. Timestamps that precede a full list are not checked.
const maxEpochCount = 4096

// maxComputedCheckpointCount bounds pb.CoordinatorState.ComputedCheckpoints. It allows for 100 new
// ones a second during the default retention period.
const maxComputedCheckpointCount = 1 << 16

// epochList is ordered by StartTimestamp.
type epochList []*pb.OracleEpoch

// findIndex returns the index of the epoch that has timestamp, or -1 if it precedes all.
func (e epochList) findIndex(timestamp uint64) int {
	return sort.Search(len(e), func(index int) bool { return e[index].StartTimestamp > timestamp }) - 1
}

// mayHaveAllocated also holds for the timestamps of releases that recorded no epochs.
func (e epochList) mayHaveAllocated(timestamp uint64) bool {
	index := e.findIndex(timestamp)
	if index+1 < len(e) && timestamp > e[index+1].PreviousCeiling {
		return false
	}
	return index < 0 || e[index].MayAllocate(timestamp)
}

// findGapCheckpoint returns the checkpoint that replaces a computed timestamp in the gap before an
// epoch with MayFollowRollback, or zero outside such a gap. A consumer may hold the computed value
// from a lost history, so that is never recorded. The replacement is the next timestamp with the tag
// of the epoch after the gap, which no lost history has returned.
func (e epochList) findGapCheckpoint(timestamp uint64, tag uint16) uint64 {
	index := e.findIndex(timestamp) + 1
	if index == len(e) || !e[index].MayFollowRollback || timestamp <= e[index].PreviousCeiling {
		return 0
	}
	if checkpoint := pb.GetNextTaggedTimestamp(timestamp, tag^uint16(e[index].TagMask)); checkpoint < e[index].StartTimestamp {
		return checkpoint
	}
	return 0
}

// isForeign reports whether timestamp is evidently not of this history. tag is that of the request
// for a checkpoint.
func (e epochList) isForeign(timestamp uint64, tag uint16) bool {
	index := e.findIndex(timestamp)
	switch actualTag, isTagged := pb.GetTimestampTag(timestamp); {
	case index < 0 && len(e) == maxEpochCount, pb.IsMillisecondBoundary(timestamp), e.findGapCheckpoint(timestamp, tag) == timestamp:
		return false
	case isTagged && index >= 0:
		return timestamp > e[index].LastCheckpoint || actualTag != tag^uint16(e[index].TagMask)
	case isTagged:
		return actualTag != tag || !e.mayHaveAllocated(timestamp)
	default:
		return !pb.IsNearAllocation(timestamp, e.mayHaveAllocated)
	}
}

// applyOracleEpoch must precede the ceiling of the same command. epoch may be nil, or known.
func (r *replica) applyOracleEpoch(epoch *pb.OracleEpoch) {
	epochs := r.state.OracleEpochs
	if epoch == nil || (len(epochs) > 0 && epoch.StartTimestamp <= epochs[len(epochs)-1].StartTimestamp) {
		return
	}
	epoch.PreviousCeiling = r.state.TimestampCeiling
	r.state.OracleEpochs = append(epochs[max(0, len(epochs)+1-maxEpochCount):], epoch)
}

// applyCheckpoint does nothing for a timestamp of zero.
func (r *replica) applyCheckpoint(timestamp uint64) {
	epochs := epochList(r.state.OracleEpochs)
	if index := epochs.findIndex(timestamp); index >= 0 {
		epochs[index].LastCheckpoint = max(epochs[index].LastCheckpoint, timestamp)
	}
}

// applyComputedCheckpoint does nothing for a timestamp of zero.
func (r *replica) applyComputedCheckpoint(timestamp uint64) {
	if list := r.state.ComputedCheckpoints; timestamp != 0 {
		r.state.ComputedCheckpoints = append(list[max(0, len(list)+1-maxComputedCheckpointCount):], timestamp)
	}
}

// isForeign is epochList.isForeign, except for the checkpoints that clients have computed.
func (r *replica) isForeign(timestamp uint64, tag uint16) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return epochList(r.state.OracleEpochs).isForeign(timestamp, tag) && !slices.Contains(r.state.ComputedCheckpoints, timestamp)
}

func (r *replica) findGapCheckpoint(timestamp uint64, tag uint16) uint64 {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return epochList(r.state.OracleEpochs).findGapCheckpoint(timestamp, tag)
}

// CreateCheckpoint implements pb.CoordinatorServer.
func (c *coordinator) CreateCheckpoint(ctx context.Context, request *pb.CreateCheckpointRequest) (*pb.CreateCheckpointResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	now, err := l.oracle.allocate(1)
	if err != nil {
		return nil, err
	}
	if request.Timestamp != 0 {
		if checkpoint := l.replica.findGapCheckpoint(request.Timestamp, uint16(request.Tag)); checkpoint != 0 {
			return &pb.CreateCheckpointResponse{Timestamp: checkpoint}, nil
		}
		if l.replica.isForeign(request.Timestamp, uint16(request.Tag)) {
			err = l.propose(&pb.CoordinatorCommand{ComputedCheckpoint: request.Timestamp}, nil)
		}
		return &pb.CreateCheckpointResponse{Timestamp: request.Timestamp}, err
	}
	// The proposal below fails if this epoch is already that of a later term.
	timestamp := pb.GetNextTaggedTimestamp(now, uint16(request.Tag^l.getHistory().Epoch.TagMask))
	// Without this delay, frequent calls would advance the oracle faster than its clock.
	if err := rpc.Sleep(ctx, time.Millisecond); err != nil {
		return nil, err
	}
	if err := l.oracle.allocateAbove(timestamp); err != nil {
		return nil, err
	}
	return &pb.CreateCheckpointResponse{Timestamp: timestamp}, l.propose(&pb.CoordinatorCommand{Checkpoint: timestamp}, nil)
}

// CheckTimestamp implements pb.CoordinatorServer.
func (c *coordinator) CheckTimestamp(_ context.Context, request *pb.CheckTimestampRequest) (*pb.CheckTimestampResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	// That confirms the leadership, and closes the epoch of the previous term.
	if _, err := l.oracle.allocate(1); err != nil {
		return nil, err
	}
	return &pb.CheckTimestampResponse{IsForeign: l.replica.isForeign(request.Timestamp, uint16(request.Tag))}, nil
}
