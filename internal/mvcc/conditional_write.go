package mvcc

import (
	"github.com/cutwater/cutwater/proto/pb"
)

// GetVersion returns the newest version of a cell at or below maxTimestamp: its value, cut to
// maxBytes, its commit timestamp or else zero, and whether it is a value rather than a
// deletion. It sets MaxValueBytes.
func (r *Reader) GetVersion(row, column []byte, maxBytes int, maxTimestamp uint64) (value []byte, timestamp uint64, exists bool) {
	r.MaxValueBytes = maxBytes
	if !r.seekVersion(FamilyCell, row, column, maxTimestamp) {
		return nil, 0, false
	}
	timestamp = r.getKey().getTimestamp()
	cell := r.readColumn(FamilyCell)
	return cell.GetValue(), timestamp, cell != nil
}

// CommitWrite writes the versions of command, which has no lock record, and returns the
// notifications that it has stored with them.
func (w *Writer) CommitWrite(command *pb.WriteCommand, observed []*pb.ObservedColumn) []Notification {
	release := Release{Released: &Lock{Rows: command.Rows}}
	w.commitRows(&release, command.CommitTimestamp, observed)
	return release.Notifications
}
