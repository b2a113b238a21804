package salvage

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// checkNoRestoreIsIncomplete refuses a cluster that would serve part of a backup. A restore
// starts a history at its timestamp once it has imported every chunk, and then opens the shards.
func (s *survey) checkNoRestoreIsIncomplete(ctx context.Context) error {
	// Unlike a timestamp, the status is available while the coordinators are being rebuilt.
	cluster, err := routing.CallCoordinator(ctx, s.router, pb.CoordinatorClient.GetStatus, &pb.Empty{})
	if err != nil {
		return fmt.Errorf("read the cluster's status: %w", err)
	}
	for _, r := range s.replicas {
		restore := r.State.Restore
		if restore.GetPhase() != pb.RestoreState_IMPORTING {
			continue
		}
		if s.staysImporting(r.State.Shard.Start) || !s.hasImportedAllChunks(restore, cluster.ImportedRestoreTimestamp) {
			return fmt.Errorf("the cluster lost a quorum during the %s, and has no other data; "+
				"run that again with empty data directories", pb.DescribeImport(restore.BackupId))
		}
	}
	return nil
}

// hasImportedAllChunks needs the coordinators' record of restore, which a rebuild loses,
// or a replica that has finished it.
func (s *survey) hasImportedAllChunks(restore *pb.RestoreState, importedTimestamp uint64) bool {
	return importedTimestamp == restore.Timestamp || slices.ContainsFunc(s.replicas, func(r *replica) bool {
		return r.State.Restore.GetPhase() == pb.RestoreState_FINISHED && r.State.Restore.BackupId == restore.BackupId
	})
}

// staysImporting reports whether no replica of row has ended the restore, and the recovery
// does not replace its shard. In the recovery's history, nothing could open that shard.
func (s *survey) staysImporting(row []byte) bool {
	isRecovered := slices.ContainsFunc(s.pieces, func(p *piece) bool { return bytes.Compare(p.start, row) <= 0 && bytes.Compare(row, p.end) < 0 })
	return !isRecovered && !slices.ContainsFunc(s.replicas, func(r *replica) bool {
		return r.State.Shard.ContainsRow(row) && r.State.Restore.GetPhase() != pb.RestoreState_IMPORTING
	})
}
