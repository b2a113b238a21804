package mvcc

import (
	"encoding/binary"

	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// GetVersion returns the newest version of a cell at or below maxTimestamp: its value, cut to
// maxBytes, its commit timestamp or else zero, and whether it is a value rather than a
// deletion. It sets MaxValueBytes.
func (r *Reader) GetVersion(row, column []byte, maxBytes int, maxTimestamp uint64) (value []byte, timestamp uint64, exists bool) {
	r.MaxValueBytes = maxBytes
	if !r.seekVersion(rowcodec.FamilyCell, row, column, maxTimestamp) {
		return nil, 0, false
	}
	timestamp = r.getKey().getTimestamp()
	cell := r.readColumn(rowcodec.FamilyCell)
	return cell.GetValue(), timestamp, cell != nil
}

// CommitWrite writes the versions of command, which has no lock record, and its outcome record.
// It returns the notifications that it has stored with them.
func (w *Writer) CommitWrite(command *pb.WriteCommand, observed []*pb.ObservedColumn) []Notification {
	release := Release{Released: &Lock{Rows: command.Rows}}
	w.commitRows(&release, command.CommitTimestamp, observed)
	if command.CallTimestamp != 0 {
		outcome := binary.BigEndian.AppendUint64(make([]byte, 0, 2*timestampLength), command.CommitTimestamp)
		w.Tree.Add(encodeOutcomeKey(command.PrimaryRow, command.CommitTimestamp), binary.BigEndian.AppendUint64(outcome, command.CallTimestamp))
	}
	return release.Notifications
}

// GetCallTimestamp returns the CallTimestamp of the conditional write that has primaryRow and
// commitTimestamp, or zero if there is none.
func (r *Reader) GetCallTimestamp(primaryRow []byte, commitTimestamp uint64) uint64 {
	if _, found := r.GetOutcome(primaryRow, commitTimestamp); !found || len(r.getValue()) < 2*timestampLength {
		return 0
	}
	return binary.BigEndian.Uint64(r.getValue()[timestampLength:])
}
