package leader

import (
	"bytes"
	"math"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// admitDuringRestore rejects every request but those that are known not to depend on partly
// restored rows or registrations.
func admitDuringRestore(c Call, state *pb.ShardState) error {
	if !replica.IsRestoring(state) {
		return nil
	}
	switch body := c.Body.(type) {
	case *pb.Request_Occupancy, *pb.Request_Restore, *pb.Request_Import, *pb.Request_ReadCandidates:
		return nil
	case *pb.Request_Split, *pb.Request_Merge, *pb.Request_Move, *pb.Request_AwaitMoves, *pb.Request_TransferLeader, *pb.Request_Sample, *pb.Request_SafePoint:
		// Placement continues. A pending split sends an empty SafePoint request.
		return nil
	case *pb.Request_FinishClaim, *pb.Request_AwaitRetry, *pb.Request_Inspect, *pb.Request_StartChecksum:
		// These end earlier work, or describe the replica as it is.
		return nil
	case *pb.Request_Progress:
		if body.Progress.GetObserver() == "" {
			return nil
		}
	case *pb.Request_CutRange:
		if body.CutRange.GetBackupId() == state.Restore.BackupId {
			return nil
		}
	case *pb.Request_Read:
		if prefix := state.Restore.MetadataPrefix; bytes.HasPrefix(c.Start, prefix) && bytes.HasPrefix(c.End, prefix) {
			return nil
		}
	}
	return replica.CheckNotRestoring(state)
}

// CheckOccupancy returns the restore state and a row with data. In a closed shard the result is final.
func (l *Leader) CheckOccupancy(c Call, request *pb.OccupancyRequest) (*pb.OccupancyResponse, error) {
	if err := l.ConfirmLeadership(); err != nil {
		return nil, err
	}
	state := l.Replica.GetState()
	response := &pb.OccupancyResponse{Restore: state.Restore}
	if replica.IsRestoring(state) {
		if state.Restore.Phase == pb.RestoreState_IMPORTING {
			return response, nil
		}
		l.mutex.Lock()
		hasLocks := l.indexes.Locks.CountLockedRows() > 0
		l.mutex.Unlock()
		if hasLocks {
			return nil, pb.ErrPending
		}
	}
	for cursor := (&pb.BackupCursor{Start: c.Start}); cursor != nil; {
		var chunk *pb.BackupChunk
		err := l.ReadEngine(cursor.Start, c.End, 0, func(reader *mvcc.Reader) {
			chunk, cursor = reader.ReadBackupChunk(mvcc.BackupOptions{Timestamp: math.MaxUint64, Since: math.MaxUint64, ColumnKey: cursor.ColumnKey, MaxBytes: 1})
		})
		if err != nil {
			return nil, err
		}
		if row, _ := rowcodec.GetChunkSpan(chunk); row != nil && !isIgnoredRow(request, row) {
			response.OccupiedRow = row
			break
		}
	}
	return response, nil
}

func isIgnoredRow(request *pb.OccupancyRequest, row []byte) bool {
	return bytes.HasPrefix(row, request.GetMetadataPrefix()) || slices.ContainsFunc(request.GetIgnoredRows(), func(rows *pb.BackupCursor) bool {
		return bytes.Compare(rows.GetStart(), row) <= 0 && bytes.Compare(row, rows.GetEnd()) < 0
	})
}

// CheckRestoreUnchanged fails if a restore has advanced since l admitted the call, and so may have
// shown it part of the backup.
func (c Call) CheckRestoreUnchanged(l *Leader) error {
	if l.Replica.GetState().Restore != c.AdmittedRestore {
		return pb.ErrPending
	}
	return nil
}
