package snapshot

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// droppedRuns are those of a replica that had missed a split, and that a snapshot has shrunk. The
// snapshots of the rows from start to end follow, and reuse their files.
type droppedRuns struct {
	runs       lsm.Partitions
	start, end []byte
	dropTime   time.Time
}

// droppedRunList retains its runs.
type droppedRunList struct {
	mutex sync.Mutex
	items []droppedRuns
}

// installSnapshot is Target.InstallSnapshot, but keeps the files of the rows that the replica loses.
func (r *Receiver) installSnapshot(id raftlog.ID, checkpoint *pb.Checkpoint, runs lsm.Partitions) error {
	shard := checkpoint.State.Shard
	previous := r.Target.FindLocalShard(shard.Start)
	if previous.GetId() != shard.Id || bytes.Compare(previous.End, shard.End) <= 0 {
		return r.Target.InstallSnapshot(id, checkpoint, runs)
	}
	dropped := droppedRuns{runs: r.Engine.Catalog.RetainRuns(shard.Id), start: slices.Clone(shard.End), end: previous.End}
	if err := r.Target.InstallSnapshot(id, checkpoint, runs); err != nil {
		dropped.runs.Release()
		return err
	}
	r.dropped.mutex.Lock()
	defer r.dropped.mutex.Unlock()
	dropped.dropTime = time.Now()
	r.dropped.items = append(r.dropped.items, dropped)
	return nil
}

// releaseDroppedRuns releases those whose rows have local replicas again, or that are older than lifetime.
func (r *Receiver) releaseDroppedRuns(lifetime time.Duration) {
	r.dropped.mutex.Lock()
	defer r.dropped.mutex.Unlock()
	r.dropped.items = slices.DeleteFunc(r.dropped.items, func(dropped droppedRuns) bool {
		isUnused := time.Since(dropped.dropTime) >= lifetime || r.hasAllRows(dropped.start, dropped.end)
		if isUnused {
			dropped.runs.Release()
		}
		return isUnused
	})
}

func (r *Receiver) hasAllRows(start, end []byte) bool {
	for bytes.Compare(start, end) < 0 {
		shard := r.Target.FindLocalShard(start)
		if bytes.Compare(shard.GetEnd(), start) <= 0 {
			return false
		}
		start = shard.End
	}
	return true
}
