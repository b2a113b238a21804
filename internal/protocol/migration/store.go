package migration

import (
	"github.com/cutwater/cutwater/proto/pb"
)

// UpgradeBarriers returns the barriers that must replace stored, or nil. Up to data directory
// version 4, a store kept no timestamp limit. By that limit a rebuild of the coordinators tells a
// drained or unused store, for which hasRunBefore holds, from an empty one, which may have run under
// an unfinished rebuild.
func UpgradeBarriers(stored *pb.Barriers, hasRunBefore bool) *pb.Barriers {
	if stored.TimestampLimit != 0 || !hasRunBefore {
		return nil
	}
	upgraded := stored.CloneVT()
	upgraded.TimestampLimit = 1
	return upgraded
}
