package mvcc

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/patch"
	"github.com/cutwater/cutwater/proto/pb"
)

// MaxPatchCount bounds the patches that a leader writes after a whole version, and so the
// further blocks that a read of the cell needs.
const MaxPatchCount = 3

// Version is one version of a cell.
type Version struct {
	// Value is valid until the next read.
	Value []byte
	// Timestamp is zero if the cell has no version.
	Timestamp uint64
	// Exists is false for a deletion.
	Exists bool
	// CanBeBase reports that the next version may be a patch of this one.
	CanBeBase bool
}

// EncodePatch returns the value of the rowcodec.OperationPatch that writes value, or nil if value
// is to be stored whole. v must stay the newest version of its cell until that is applied.
func (v Version) EncodePatch(value []byte) []byte {
	if !v.CanBeBase {
		return nil
	}
	encoded, isUseful := patch.Append(binary.BigEndian.AppendUint64(nil, v.Timestamp), v.Value, value)
	if !isUseful {
		return nil
	}
	return encoded
}

// NewPatchCell returns a cell whose value is a patch of the version on which EncodePatch returned stored.
func NewPatchCell(stored []byte) *pb.Cell {
	return &pb.Cell{Value: stored[timestampLength:], IsPatch: true}
}

// maxFoundValueBytes bounds the value that FindNewestCell copies.
const maxFoundValueBytes = 16 << 10

// FindNewestCell is Get for the newest version of a cell, with a single seek. It returns nil for a large
// value, a patch, or a reference to another version than known, which is of knownColumn and owns its value.
func (r *Reader) FindNewestCell(row, column, knownColumn []byte, known Version) *pb.Cell {
	if !r.seekVersion(rowcodec.FamilyCell, row, column, math.MaxUint64) {
		return &pb.Cell{}
	}
	switch key, value := r.getKey(), r.getValue(); key.getKind() {
	case kindTombstone:
		return &pb.Cell{}
	case kindReference:
		if target := rowcodec.Reference(value); known.Exists && target.GetTimestamp() == known.Timestamp && bytes.Equal(target.GetColumn(), knownColumn) {
			return &pb.Cell{Value: known.Value, Timestamp: key.getTimestamp(), OriginalTimestamp: known.Timestamp}
		}
	default:
		if key.getKind() != kindPatch && len(value) <= maxFoundValueBytes {
			return &pb.Cell{Value: bytes.Clone(value), Timestamp: key.getTimestamp()}
		}
	}
	return nil
}

// GetVersion returns the newest version of a cell at or below maxTimestamp.
func (r *Reader) GetVersion(row, column []byte, maxTimestamp uint64) Version {
	if !r.seekVersion(rowcodec.FamilyCell, row, column, maxTimestamp) {
		return Version{}
	}
	switch timestamp := r.getKey().getTimestamp(); r.getKey().getKind() {
	case kindTombstone:
		return Version{Timestamp: timestamp}
	case kindReference:
		return Version{Value: r.followReference(), Timestamp: timestamp, Exists: true}
	default:
		value, patchCount := r.loadValue(r.iterator)
		return Version{Value: value, Timestamp: timestamp, Exists: true, CanBeBase: patchCount < MaxPatchCount}
	}
}

// CommitWrite writes the versions of command, which has no lock record, and its outcome record.
// It returns the notifications that it has stored with them.
func (w *Writer) CommitWrite(command *pb.WriteCommand, observed []*pb.ObservedColumn) []Notification {
	release := Release{Released: &Lock{Rows: command.Rows}}
	w.commitRows(&release, command.CommitTimestamp, observed)
	if command.CallTimestamp != 0 {
		w.addOutcome(command.PrimaryRow, command.CommitTimestamp, command.CommitTimestamp, command.CallTimestamp)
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
