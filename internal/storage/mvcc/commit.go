package mvcc

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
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

// commitRows writes the versions of release.Released.
func (w *Writer) commitRows(release *Release, timestamp uint64, observed []*pb.ObservedColumn) {
	summary := release.Released.summary
	if summary == nil {
		w.addVersions(release, timestamp, observed)
		return
	}
	observed = slices.DeleteFunc(slices.Clone(observed), func(column *pb.ObservedColumn) bool { return !mayNotify(summary, column) })
	w.Tree.AddWithTotals(getTotals(summary, timestamp), func() { w.addVersions(release, timestamp, observed) })
}

func (w *Writer) addVersions(release *Release, timestamp uint64, observed []*pb.ObservedColumn) {
	// The cursor keeps its buffers, but not the batch.
	defer w.versions.startBatch(nil, 0)
	for c := w.versions.startBatch(release.Released.Rows, timestamp); c.advance(); {
		w.Tree.AddNext(c.getKey(), c.sharedLength, c.getValue())
		release.HasReadLocks = release.HasReadLocks || c.operation == rowcodec.OperationReadLock
		if c.operation == rowcodec.OperationDelete {
			w.sampleDeletion(release, c.getKey())
		}
		for _, column := range observed {
			if bytes.Equal(c.getColumn(), column.Column) && IsObserved(column, w.decodeRow(c.getKey()), rowcodec.Mutation{Operation: c.operation, Column: column.Column}) {
				notification := Notification{Observer: column.Observer, Row: bytes.Clone(w.row), Timestamp: timestamp}
				w.AddNotification(notification)
				release.Notifications = append(release.Notifications, notification)
			}
		}
	}
}

// decodeRow sets w.row to the row of key, and returns it.
func (w *Writer) decodeRow(key dataKey) []byte {
	w.row = appendUnescaped(w.row[:0], key[1:getRowPrefixLength(key)-1])
	return w.row
}
