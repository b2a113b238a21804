package replica

import (
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/proto/pb"
)

// applyClusterVersion starts a new epoch, so each command is applied under the version for which its
// leader has evaluated it, at the same log index on all replicas.
func (a *applier) applyClusterVersion(version uint32, entry *multiraft.Entry) error {
	if err := a.set.RaiseClusterVersion(version); err != nil || version <= a.state.ClusterVersion {
		return err
	}
	if a.isMerging() {
		entry.Result = pb.ErrPending
		return nil
	}
	a.state.ClusterVersion = version
	a.advanceEpoch()
	return a.changeEpoch(nil)
}
