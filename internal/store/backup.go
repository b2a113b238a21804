package store

import (
	"math"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// readBackupChunk waits for the stable timestamp and not for single locks. Up to it,
// every change has its version and its notification, even on a deposed leader.
func (l *leader) readBackupChunk(c call, request *pb.BackupRequest) (*pb.BackupResponse, error) {
	if l.getStableTimestamp() < max(request.SinceTimestamp, request.Timestamp) {
		return nil, errPending
	}
	if request.Timestamp == 0 {
		return l.listPendingNotifications(c)
	}
	response := &pb.BackupResponse{}
	return response, l.readEngine(c.Start, c.End, max(request.SinceTimestamp, 1), func(reader *mvcc.Reader) {
		response.Chunk, response.Resume = reader.ReadBackupChunk(mvcc.BackupOptions{
			Timestamp: request.Timestamp, Since: request.SinceTimestamp, Observed: l.replica.state.Load().ObservedColumns,
			ColumnKey: request.ColumnKey, MaxBytes: maxResponseBytes,
		})
	})
}

func (l *leader) listPendingNotifications(c call) (*pb.BackupResponse, error) {
	page, err := l.inspect(c, &pb.InspectRequest{Subject: pb.InspectRequest_NOTIFICATIONS, Limit: math.MaxInt32})
	if err != nil {
		return nil, err
	}
	response := &pb.BackupResponse{Chunk: &pb.BackupChunk{}}
	for _, entry := range page.Entries {
		response.Chunk.Notifications = append(response.Chunk.Notifications, &pb.BackupNotification{Observer: entry.Observer, Row: entry.Row, Timestamp: entry.Timestamp})
	}
	if len(page.ResumeRow) > 0 {
		response.Resume = &pb.BackupCursor{Start: page.ResumeRow}
	}
	return response, nil
}
