package directory

import (
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// IsInMaintenance reports whether the failure domain of store is in a maintenance window.
func (t *Tracker) IsInMaintenance(store *pb.StoreRecord) bool {
	return t.getTimeSinceMaintenance(store) < 0
}

// getOutageDuration returns the part of a store's unresponsive time that follows its last maintenance
// window. So a window that is slightly too short starts no rebuild.
func (t *Tracker) getOutageDuration(store *pb.StoreRecord) time.Duration {
	return min(t.getUnresponsiveDuration(store.NodeId), max(t.getTimeSinceMaintenance(store), 0))
}

func (t *Tracker) getTimeSinceMaintenance(store *pb.StoreRecord) time.Duration {
	return t.term.Clock().Sub(t.term.State.GetMaintenanceEnd(store.ResolveFailureDomain()))
}
