package migration

import (
	"errors"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// Up to v0.5.0, a recovery kept the cluster ID and the node IDs. The directories that it discarded therefore
// look like those of the cluster, and only the records of that recovery tell them apart. No release
// writes such records any more.

// StoreDirectory is what the data directory of a store says about its history.
type StoreDirectory struct {
	// NodeID and Generation are as in pb.NodeIdentity.
	NodeID, Generation uint64
	Barriers           *pb.Barriers
}

// CheckEarlierRecoveries fails if a recovery of v0.5.0 or earlier may have discarded commits of d. record
// is that of its store, and rebuild is the last finished rebuild of the coordinators. Both may be nil.
func (d StoreDirectory) CheckEarlierRecoveries(record *pb.StoreRecord, rebuild *pb.FinishedRebuild) error {
	switch limit := d.Barriers.GetTimestampLimit(); {
	case record.GetIsFenced():
		return errors.New("shards were recovered without this store, so its data is stale")
	case limit != 0 && limit < record.GetMinTimestampLimit():
		return errors.New("it precedes an accepted loss, and may have the discarded commits")
	case d.Generation < rebuild.GetGeneration() || slices.ContainsFunc(rebuild.GetCutoffs(), d.isBeyondCutoff):
		return errors.New("it precedes a rebuild of the coordinators, and may have the discarded commits")
	default:
		return nil
	}
}

// isBeyondCutoff reports whether d has not recorded the end of the rebuild of cutoff, and is not the
// directory with which its store joined that rebuild.
func (d StoreDirectory) isBeyondCutoff(cutoff *pb.HistoryCutoff) bool {
	if d.Barriers.GetFinishedRebuild().GetGeneration() >= cutoff.Generation ||
		slices.Contains(d.Barriers.GetRebuildAttempts().GetSupersededGroupIds(), cutoff.Generation) {
		return false
	}
	return d.Barriers.GetTimestampLimit() > cutoff.TimestampLimits[d.NodeID] ||
		slices.ContainsFunc(cutoff.Joins[d.NodeID].GetJoins(), func(join *pb.RebuildJoin) bool {
			return !slices.ContainsFunc(d.Barriers.GetRebuildJoins(), join.EqualVT)
		})
}
