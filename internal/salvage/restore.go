package salvage

import (
	"context"
	"fmt"

	"github.com/cutwater/cutwater/proto/pb"
)

// checkNoRestoreIsIncomplete refuses a cluster that would serve part of a backup. A restore
// starts a history at its timestamp once it has imported every chunk.
func (s *survey) checkNoRestoreIsIncomplete(ctx context.Context) error {
	for _, r := range s.replicas {
		restore := r.State.Restore
		if restore.GetPhase() != pb.RestoreState_IMPORTING || restore.Timestamp <= s.router.GetHistoryStart() {
			continue
		}
		// The response carries the start of the current history.
		if _, err := s.router.AllocateTimestamp(ctx); err != nil {
			return err
		}
		if restore.Timestamp > s.router.GetHistoryStart() {
			return fmt.Errorf("the cluster lost a quorum during the restore of backup %q, and has no other data; "+
				"restore it again into empty data directories; nothing was changed", restore.BackupId)
		}
	}
	return nil
}
