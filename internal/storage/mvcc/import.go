package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/proto/pb"
)

// ImportVersions adds the cells and counters of command to tree. rows is the command's decoded
// batch, and restore is the shard's state. A repeated call adds the same keys and values.
func ImportVersions(tree *lsm.Tree, command *pb.ImportCommand, rows rowcodec.Batch, restore *pb.RestoreState) {
	timestamp := restore.GetTimestamp()
	w := importWriter{Writer: Writer{Tree: tree}, timestamp: timestamp, candidateKey: restore.GetCandidateKey()}
	// The counter of a backup becomes a rollup, so that no earlier delta adds to it.
	w.addRows(command.Chunk.GetCells(), timestamp, kindRollup)
	w.addRows(command.Chunk.GetCounters(), timestamp, kindRollup)
	w.hasCandidates = command.HasCandidates
	w.addRows(rows, timestamp-1-command.BatchNumber, kindDelta)
}

type importWriter struct {
	Writer
	timestamp     uint64
	candidateKey  uint64
	hasCandidates bool
}

// addRows ignores all operations but sets, copies and adds.
func (w *importWriter) addRows(rows rowcodec.Batch, counterTimestamp uint64, counterKind kind) {
	var reference rowcodec.Reference
	for row, mutations := range rows.All() {
		w.key = KeyspaceData.appendRow(w.key[:0], row)
		rowPrefixLength := len(w.key)
		for mutation := range mutations.All() {
			timestamp := w.timestamp
			switch w.key = w.key[:rowPrefixLength]; mutation.Operation {
			case rowcodec.OperationSet:
				if w.hasCandidates {
					timestamp = rowcodec.GetCandidateTimestamp(w.candidateKey, mutation.Value)
				}
				w.setVersion(rowcodec.FamilyCell, mutation, timestamp, kindValue)
			case rowcodec.OperationCopy:
				// A client does not know the timestamp of the import, and sends zero or a greater one.
				target := rowcodec.Reference(mutation.Value)
				if target.GetTimestamp() != 0 {
					timestamp = min(timestamp, target.GetTimestamp())
				}
				reference = append(binary.BigEndian.AppendUint64(reference[:0], timestamp), target.GetColumn()...)
				w.setVersion(rowcodec.FamilyCell, rowcodec.Mutation{Column: mutation.Column, Value: reference}, w.timestamp, kindReference)
			case rowcodec.OperationAdd:
				w.setVersion(rowcodec.FamilyCounter, mutation, counterTimestamp, counterKind)
			}
		}
	}
}

// ImportNotifications stores the notifications of chunk, which may be nil, and returns the new ones.
func (w *Writer) ImportNotifications(chunk *pb.BackupChunk) (added []Notification) {
	for _, stored := range chunk.GetNotifications() {
		if notification := (Notification{Observer: strings.Clone(stored.Observer), Row: stored.Row, Timestamp: stored.Timestamp}); w.AddNotification(notification) {
			added = append(added, notification)
		}
	}
	return added
}

// AppendCandidates appends about maxBytes of the rows of a pb.CandidatesResponse to an empty batch.
// columnKey is that of the request.
func (r *Reader) AppendCandidates(batch rowcodec.Batch, columnKey []byte, candidateKey uint64, maxBytes int) (_ rowcodec.Batch, resume *pb.BackupCursor) {
	builder := batchBuilder{batch: batch}
	var rowPrefix, row, column []byte
	r.isScanning = true
	for r.seek(slices.Concat(r.span.Lower, columnKey)); r.iterator.IsValid(); r.iterator.Next() {
		key := r.getKey()
		rowPrefixLength := getRowPrefixLength(key)
		if len(builder.batch)+len(builder.mutations) >= maxBytes {
			resume = &pb.BackupCursor{Start: DecodeRow(key), ColumnKey: bytes.Clone(key[rowPrefixLength:])}
			break
		}
		if !bytes.Equal(key[:rowPrefixLength], rowPrefix) {
			builder.finishRow(row)
			rowPrefix = append(rowPrefix[:0], key[:rowPrefixLength]...)
			row = appendUnescaped(row[:0], rowPrefix[1:rowPrefixLength-1])
		}
		if key.getKind() == kindValue && key.getTimestamp() == rowcodec.GetCandidateTimestamp(candidateKey, r.getValue()) {
			column = appendUnescaped(column[:0], key[len(rowPrefix)+1:len(key)-versionLength-1])
			builder.mutations = builder.mutations.Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: column, Value: r.getValue()})
		}
	}
	builder.finishRow(row)
	return builder.batch, resume
}
