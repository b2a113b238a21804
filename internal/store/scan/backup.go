package scan

import (
	"cmp"
	"math"

	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// ReadBackupChunk returns the next chunk of the call's rows, or of their notifications if the
// request has no timestamp.
func (s *Scanner) ReadBackupChunk(l *leader.Leader, c leader.Call, request *pb.BackupRequest) (*pb.BackupResponse, error) {
	release, err := s.admitBulkScan(l, c, max(request.SinceTimestamp, request.Timestamp))
	if err != nil {
		return nil, err
	}
	defer release()
	if request.Timestamp == 0 {
		return listPendingNotifications(l, c, request.ColumnKey)
	}
	if request.BaseTimestamp > request.SinceTimestamp {
		return nil, pb.NewFailure(pb.Failure_INVALID, "backup: base_timestamp %d is above since_timestamp %d", request.BaseTimestamp, request.SinceTimestamp)
	}
	response := &pb.BackupResponse{}
	return response, l.ReadEngine(c.Start, c.End, cmp.Or(request.BaseTimestamp, request.SinceTimestamp, 1), func(reader *mvcc.Reader) {
		response.Chunk, response.Resume = reader.ReadBackupChunk(mvcc.BackupOptions{
			Timestamp: request.Timestamp, Base: request.BaseTimestamp, Since: request.SinceTimestamp, Observed: l.Replica.GetState().ObservedColumns,
			ColumnKey: request.ColumnKey, MaxBytes: leader.MaxResponseBytes,
		})
	})
}

func listPendingNotifications(l *leader.Leader, c leader.Call, columnKey []byte) (*pb.BackupResponse, error) {
	first := &pb.InspectedEntry{}
	if err := first.UnmarshalVT(columnKey); err != nil {
		return nil, pb.NewFailure(pb.Failure_INVALID, "backup: column_key %.100q is not of the first pass: %v", columnKey, err)
	}
	first.Row = c.Start
	page, err := l.Inspect(c, &pb.InspectRequest{Subject: pb.InspectRequest_NOTIFICATIONS, Limit: math.MaxInt32, FirstEntry: first})
	if err != nil {
		return nil, err
	}
	response := &pb.BackupResponse{Chunk: &pb.BackupChunk{}}
	for _, entry := range page.Entries {
		response.Chunk.Notifications = append(response.Chunk.Notifications, &pb.BackupNotification{Observer: entry.Observer, Row: entry.Row, Timestamp: entry.Timestamp})
	}
	if resume := page.ResumeEntry; resume != nil {
		response.Resume, resume.Row = &pb.BackupCursor{Start: resume.Row}, nil
		response.Resume.ColumnKey = pb.MustMarshal(resume)
	}
	return response, nil
}
