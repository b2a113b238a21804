package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/cutwater/cutwater/internal/invariants"
	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// versionTypes has the key that each operation commits.
var versionTypes = [...]struct {
	family rowcodec.Family
	kind   kind
}{
	rowcodec.OperationSet:      {rowcodec.FamilyCell, kindValue},
	rowcodec.OperationDelete:   {rowcodec.FamilyCell, kindTombstone},
	rowcodec.OperationCopy:     {rowcodec.FamilyCell, kindReference},
	rowcodec.OperationAdd:      {rowcodec.FamilyCounter, kindDelta},
	rowcodec.OperationReadLock: {FamilyReadLock, kindTombstone},
	rowcodec.OperationNotify:   {familyNotify, kindTombstone},
	rowcodec.OperationPatch:    {rowcodec.FamilyCell, kindPatch},
}

// commitRows writes the versions of release.Released. Every replica does this for every row,
// so it carries the batch's prefix coding over to the tree, and touches only the bytes in
// which a row differs from the one before.
func (w *Writer) commitRows(release *Release, timestamp uint64, observed []*pb.ObservedColumn) {
	isFirstKey := true
	for rest := []byte(release.Released.Rows); len(rest) > 0; {
		sharedRowLength, width := binary.Uvarint(rest)
		var rowSuffix, mutations []byte
		rowSuffix, rest = rowcodec.CutField(rest[width:])
		mutations, rest = rowcodec.CutField(rest)
		sharedLength := w.setRowPrefix(int(sharedRowLength), rowSuffix)
		rowPrefixLength, lastFamily := len(w.key), rowcodec.Family(0)
		for mutation := range rowcodec.Mutations(mutations).All() {
			versionType := versionTypes[mutation.Operation]
			w.key = appendVersion(appendColumn(w.key[:rowPrefixLength], versionType.family, mutation.Column), timestamp, versionType.kind)
			if invariants.Enabled {
				checkDataKey(w.key)
			}
			// Mutations ascend by column, and keys first by family.
			if isFirstKey || versionType.family < lastFamily {
				w.Tree.Add(w.key, mutation.Value)
			} else {
				w.Tree.AddNext(w.key, sharedLength, mutation.Value)
			}
			isFirstKey, sharedLength, lastFamily = false, rowPrefixLength, versionType.family
			release.HasReadLocks = release.HasReadLocks || mutation.Operation == rowcodec.OperationReadLock
			if mutation.Operation == rowcodec.OperationDelete {
				w.sampleDeletion(release, timestamp)
			}
			for _, column := range observed {
				if bytes.Equal(mutation.Column, column.Column) && IsObserved(column, w.decodeRow(), mutation) {
					notification := Notification{Observer: column.Observer, Row: bytes.Clone(w.row), Timestamp: timestamp}
					w.AddNotification(notification)
					release.Notifications = append(release.Notifications, notification)
				}
			}
		}
	}
}

// setRowPrefix sets w.key to the row prefix of a batch's next row. It returns how many bytes
// of w.key it has kept.
func (w *Writer) setRowPrefix(sharedRowLength int, rowSuffix []byte) (sharedLength int) {
	offsets := w.escapeOffsets
	for len(offsets) > 0 && offsets[len(offsets)-1] >= sharedRowLength {
		offsets = offsets[:len(offsets)-1]
	}
	sharedLength = 1 + sharedRowLength + len(offsets)
	key := append(w.key[:0], byte(KeyspaceData))[:sharedLength]
	for {
		index := findEscapedByte(rowSuffix)
		if key = append(key, rowSuffix[:index]...); index == len(rowSuffix) {
			w.key, w.escapeOffsets = append(key, 0), offsets
			return sharedLength
		}
		offsets = append(offsets, len(key)-1-len(offsets))
		key, rowSuffix = append(key, 1, rowSuffix[index]+1), rowSuffix[index+1:]
	}
}

// decodeRow sets w.row to the row of w.key, and returns it.
func (w *Writer) decodeRow() []byte {
	w.row = appendUnescaped(w.row[:0], w.key[1:getRowPrefixLength(w.key)-1])
	return w.row
}
