package storage

import (
	"sync"

	"github.com/cutwater/cutwater/proto/pb"
)

// publishedManifest is the stored form of a replica between two changes.
type publishedManifest struct {
	// encode returns a pb.ShardManifest. It runs only if a peer asks.
	encode  func() []byte
	changed chan struct{}
}

// GetManifest returns the encoded pb.ShardManifest of the replica, and a channel that is closed at
// its next change. Both are nil once the shard is closed.
func (s *Shard) GetManifest() (encoded []byte, changed <-chan struct{}) {
	if published := s.manifest.Load(); published != nil {
		return published.encode(), published.changed
	}
	return nil, nil
}

// publishManifest must follow each change of the stored state or the runs, with catalogMutex held.
func (s *Shard) publishManifest() {
	state, partitions := s.storedState.Load(), s.Tree.GetPartitions()
	s.replaceManifest(&publishedManifest{changed: make(chan struct{}), encode: sync.OnceValue(func() []byte {
		return pb.MustMarshal(&pb.ShardManifest{AppliedTerm: state.AppliedTerm, AppliedIndex: state.AppliedIndex, Runs: EncodeRuns(partitions.BuildManifest())})
	})})
}

func (s *Shard) replaceManifest(next *publishedManifest) {
	if previous := s.manifest.Swap(next); previous != nil {
		close(previous.changed)
	}
}
