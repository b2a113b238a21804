package storage

import (
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/proto/pb"
)

// A manifest has the last maxFlushCount flushes and maxChangeCount changes, built or adopted. A follower
// that is further behind builds its flushes, and compares all entries of the partitions that it adopts.
const maxFlushCount, maxChangeCount = 4, 256

// publishedManifest is the stored form of a replica between two changes.
type publishedManifest struct {
	// encode returns a pb.ShardManifest. It runs only if a peer asks.
	encode  func() []byte
	changed chan struct{}
}

// GetManifest returns the encoded pb.ShardManifest of the replica, or nil once the shard is closed.
func (s *Shard) GetManifest() []byte {
	if published := s.manifest.Load(); published != nil {
		return published.encode()
	}
	return nil
}

// WatchManifest returns a channel that is closed at the next change of GetManifest, or nil once
// the shard is closed.
func (s *Shard) WatchManifest() <-chan struct{} {
	if published := s.manifest.Load(); published != nil {
		return published.changed
	}
	return nil
}

// appendRecent returns a new slice with the last maxCount of items and added.
func appendRecent[Item any](items []Item, maxCount int, added ...Item) []Item {
	items = slices.Concat(items, added)
	return items[max(len(items)-maxCount, 0):]
}

// describeFlush must precede the installation of flushed, with catalogMutex held.
func (s *Shard) describeFlush(c Checkpoint, flushed table.Runs) *pb.Flush {
	duplicates := s.Tree.GetFrozenDigest(c.Mark)
	for _, run := range flushed {
		duplicates -= run.Digest
	}
	return &pb.Flush{
		PreviousIndex: s.storedState.Load().AppliedIndex, AppliedTerm: c.State.AppliedTerm, AppliedIndex: c.State.AppliedIndex,
		Runs: EncodeRuns(lsm.Partitions{{Runs: flushed}}.BuildManifest()), DuplicateDigest: uint64(duplicates),
	}
}

// recordChanges must be called with catalogMutex held.
func (s *Shard) recordChanges(changes []compaction.Change) {
	var encoded []*pb.CompactionChange
	for _, change := range changes {
		encoded = append(encoded, &pb.CompactionChange{Lower: change.Lower, Upper: change.Upper, RemovedDigest: uint64(change.Removed), SafePoint: change.Timestamp})
	}
	s.recentChanges = appendRecent(s.recentChanges, max(maxChangeCount, len(encoded)), encoded...)
}

// publishManifest must follow each change of the stored state or the runs, with catalogMutex held.
func (s *Shard) publishManifest() {
	state, partitions := s.storedState.Load(), s.Tree.GetPartitions()
	manifest := &pb.ShardManifest{AppliedTerm: state.AppliedTerm, AppliedIndex: state.AppliedIndex, Flushes: s.recentFlushes, Changes: s.recentChanges}
	s.replaceManifest(&publishedManifest{changed: make(chan struct{}), encode: sync.OnceValue(func() []byte {
		manifest.Runs = EncodeRuns(partitions.BuildManifest())
		return pb.MustMarshal(manifest)
	})})
}

func (s *Shard) replaceManifest(next *publishedManifest) {
	if previous := s.manifest.Swap(next); previous != nil {
		close(previous.changed)
	}
}
