package coordinator

import (
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// An unfinished rebuild raises its generation above that of any store, so generations cannot tell
// an abandoned one from a new one. Instead each store remembers the rebuilds that have answered it.
// A group that has finished collects those from all stores, and tells each that they are superseded.

// checkRebuildIsCurrent stops the node if the store of request knows its unfinished rebuild to be superseded.
func (l *leader) checkRebuildIsCurrent(request *pb.HeartbeatRequest) error {
	if l.replica.isRebuilding() && slices.Contains(request.Barriers.GetRebuildAttempts().GetSupersededGroupIds(), l.GetClusterID()) {
		l.Fail(errSuperseded)
		return errNotLeader
	}
	return nil
}

// exchangeRebuildAttempts records reported, which may be nil, and returns what its store is to add.
// That store must have passed checkGeneration.
func (l *leader) exchangeRebuildAttempts(reported *pb.RebuildAttempts) *pb.RebuildAttempts {
	l.mutex.Lock()
	l.rebuildAttempts = l.rebuildAttempts.Merge(reported)
	known := l.rebuildAttempts
	l.mutex.Unlock()
	if l.replica.isRebuilding() {
		return &pb.RebuildAttempts{StartedGroupIds: []uint64{l.GetClusterID()}}
	} else if known == nil {
		return nil
	}
	groupIDs := slices.Concat(known.StartedGroupIds, known.SupersededGroupIds)
	return &pb.RebuildAttempts{SupersededGroupIds: slices.DeleteFunc(groupIDs, func(id uint64) bool { return id == l.GetClusterID() })}
}
