package leader

import (
	"math"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// ReadBackupChunk returns the next chunk of the call's rows, or of their notifications if the
// request has no timestamp.
func (b *Scanner) ReadBackupChunk(l *Leader, c Call, request *pb.BackupRequest) (*pb.BackupResponse, error) {
	release, err := b.admitBulkScan(l, c, max(request.SinceTimestamp, request.Timestamp))
	if err != nil {
		return nil, err
	}
	defer release()
	if request.Timestamp == 0 {
		return l.listPendingNotifications(c, request.ColumnKey)
	}
	response := &pb.BackupResponse{}
	return response, l.ReadEngine(c.Start, c.End, max(request.SinceTimestamp, 1), func(reader *mvcc.Reader) {
		response.Chunk, response.Resume = reader.ReadBackupChunk(mvcc.BackupOptions{
			Timestamp: request.Timestamp, Since: request.SinceTimestamp, Observed: l.Replica.GetState().ObservedColumns,
			ColumnKey: request.ColumnKey, MaxBytes: MaxResponseBytes,
		})
	})
}

func (l *Leader) listPendingNotifications(c Call, columnKey []byte) (*pb.BackupResponse, error) {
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
