package snapshot

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// droppedRuns are those of a replica that had missed a split, and that a snapshot has shrunk. The
// snapshots of the rows from start to end follow, and reuse their files.
type droppedRuns struct {
	*storage.RetainedFiles
	// dropTime is the start of the process for those of an earlier one.
	dropTime time.Time
}

// droppedRunList retains their files.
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
	retained, err := r.Engine.RetainFiles(shard.Id, slices.Clone(shard.End), previous.End)
	if err != nil {
		return r.Engine.CheckError(err)
	}
	if err := r.Target.InstallSnapshot(id, checkpoint, runs); err != nil {
		_ = r.Engine.CheckError(r.Engine.ReleaseFiles(retained))
		return err
	}
	r.dropped.addFiles(retained)
	return nil
}

func (l *droppedRunList) addFiles(added ...*storage.RetainedFiles) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, retained := range added {
		l.items = append(l.items, droppedRuns{retained, time.Now()})
	}
}

// releaseDroppedRuns releases those whose rows have local replicas again, or that are older than lifetime.
func (r *Receiver) releaseDroppedRuns(lifetime time.Duration) {
	var unused []*storage.RetainedFiles
	r.dropped.mutex.Lock()
	r.dropped.items = slices.DeleteFunc(r.dropped.items, func(dropped droppedRuns) bool {
		isUnused := time.Since(dropped.dropTime) >= lifetime || r.hasAllRows(dropped.Start, dropped.End)
		if isUnused {
			unused = append(unused, dropped.RetainedFiles)
		}
		return isUnused
	})
	r.dropped.mutex.Unlock()
	for _, retained := range unused {
		_ = r.Engine.CheckError(r.Engine.ReleaseFiles(retained))
	}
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
