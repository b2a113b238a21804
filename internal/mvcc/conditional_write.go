package mvcc

import (
	"math"

	"github.com/cutwater/cutwater/proto/pb"
)

// GetLatestValue returns the newest value of a cell, cut to maxBytes, and its commit
// timestamp, which is zero if the cell does not exist. It sets MaxValueBytes.
func (r *Reader) GetLatestValue(row, column []byte, maxBytes int) (value []byte, timestamp uint64) {
	r.MaxValueBytes = maxBytes
	cell := r.Get(FamilyCell, row, column, math.MaxUint64)
	return cell.Value, cell.Timestamp
}

// CommitWrite writes the versions of command, which has no lock record, and returns the
// notifications that it has stored with them.
func (w *Writer) CommitWrite(command *pb.WriteCommand, observed []*pb.ObservedColumn) []Notification {
	release := Release{Released: &Lock{Rows: command.Rows}}
	w.commitRows(&release, command.CommitTimestamp, observed)
	return release.Notifications
}
