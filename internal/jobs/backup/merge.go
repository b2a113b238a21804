package backup

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// mergedChunkBytes counts whole keys, like the limit of a chunk that a store builds.
const mergedChunkBytes = 2 << 20

// rowMerger applies the increments of a chain to its full backup, within a span of rows.
type rowMerger struct {
	chain []member
	rows  span
	// readBytes, unless nil, counts the files that start in rows.
	readBytes *atomic.Int64
	// notifications collects those of the last backup. Earlier ones are processed, or repeated there.
	notifications []*pb.BackupNotification
	// cursors is in descending order of row, and then of memberIndex.
	cursors []*rowCursor
}

// readMemberChunks yields the chunks of the row files of one backup that overlap m.rows.
func (m *rowMerger) readMemberChunks(ctx context.Context, memberIndex int) iter.Seq2[*pb.BackupChunk, error] {
	return func(yield func(*pb.BackupChunk, error) bool) {
		source := m.chain[memberIndex]
		for _, file := range source.listRowFiles(m.rows) {
			readBytes := m.readBytes
			if file.rows.start < m.rows.start {
				readBytes = nil
			}
			for chunk, err := range source.decodeChunks(ctx, file, readBytes) {
				for _, notification := range chunk.GetNotifications() {
					if memberIndex == len(m.chain)-1 && m.rows.containsRow(notification.Row) {
						m.notifications = append(m.notifications, notification)
					}
				}
				if !yield(chunk, err) || err != nil {
					return
				}
			}
		}
	}
}

// advanceCursor moves cursor to its next row in m.rows, and adds it to m.cursors if it has one.
func (m *rowMerger) advanceCursor(cursor *rowCursor) error {
	for cursor.advance() && string(cursor.key) < m.rows.end {
		if string(cursor.key) < m.rows.start {
			continue
		}
		index := len(m.cursors)
		if index > 0 && compareCursors(m.cursors[index-1], cursor) > 0 {
			index, _ = slices.BinarySearchFunc(m.cursors, cursor, compareCursors)
		}
		m.cursors = slices.Insert(m.cursors, index, cursor)
		break
	}
	return cursor.err
}

func compareCursors(first, second *rowCursor) int {
	return cmp.Or(bytes.Compare(second.key, first.key), second.memberIndex-first.memberIndex)
}

// visitRows visits the rows that exist at the last snapshot, until visit returns false. A row is
// valid only during its call.
func (m *rowMerger) visitRows(ctx context.Context, visit func(row) bool) error {
	for index := range m.chain {
		nextChunk, stop := iter.Pull2(m.readMemberChunks(ctx, index))
		defer stop()
		if err := m.advanceCursor(&rowCursor{memberIndex: index, nextChunk: nextChunk}); err != nil {
			return err
		}
	}
	var merged, buffer, spareBuffer row
	for len(m.cursors) > 0 {
		merged = row{key: append(merged.key[:0], m.cursors[len(m.cursors)-1].key...)}
		for len(m.cursors) > 0 && bytes.Equal(m.cursors[len(m.cursors)-1].key, merged.key) {
			cursor := m.cursors[len(m.cursors)-1]
			if m.cursors = m.cursors[:len(m.cursors)-1]; cursor.memberIndex == 0 {
				merged.cells, merged.counters = cursor.cells, cursor.counters
			} else {
				merged.cells = appendMergedMutations(buffer.cells[:0], merged.cells, cursor.cells)
				merged.counters = appendMergedMutations(buffer.counters[:0], merged.counters, cursor.counters)
				buffer, spareBuffer = spareBuffer, merged
			}
			if err := m.advanceCursor(cursor); err != nil {
				return err
			}
		}
		if len(merged.cells)+len(merged.counters) > 0 && !visit(merged) {
			break
		}
	}
	return nil
}

// readChunks yields the rows and notifications as a full backup would have them.
func (m *rowMerger) readChunks(ctx context.Context) iter.Seq2[*pb.BackupChunk, error] {
	return func(yield func(*pb.BackupChunk, error) bool) {
		var cells, counters batchBuilder
		isStopped := false
		flushChunk := func() {
			chunk := &pb.BackupChunk{Cells: cells.takeBatch(), Counters: counters.takeBatch(), Notifications: m.notifications}
			m.notifications = nil
			isStopped = len(chunk.Cells)+len(chunk.Counters)+len(chunk.Notifications) > 0 && !yield(chunk, nil)
		}
		addMutations := func(builder *batchBuilder, key []byte, mutations rowcodec.Mutations) {
			for len(mutations) > 0 && !isStopped {
				if mutations = builder.addRow(key, mutations); cells.byteCount+counters.byteCount >= mergedChunkBytes {
					flushChunk()
				}
			}
		}
		err := m.visitRows(ctx, func(merged row) bool {
			addMutations(&cells, merged.key, merged.cells)
			addMutations(&counters, merged.key, merged.counters)
			return !isStopped
		})
		if err != nil {
			yield(nil, err)
		} else if !isStopped {
			flushChunk()
		}
	}
}

type batchBuilder struct {
	batch       rowcodec.Batch
	previousKey []byte
	byteCount   int
}

// addRow returns the mutations that follow the first mergedChunkBytes of a large row.
func (b *batchBuilder) addRow(key []byte, mutations rowcodec.Mutations) (rest rowcodec.Mutations) {
	if len(mutations) > mergedChunkBytes {
		for rest = mutations; len(mutations)-len(rest) < mergedChunkBytes; {
			_, rest = rest.CutFirst()
		}
		mutations = mutations[:len(mutations)-len(rest)]
	}
	b.batch = b.batch.Append(b.previousKey, key, mutations)
	b.previousKey, b.byteCount = append(b.previousKey[:0], key...), b.byteCount+len(key)+len(mutations)
	return rest
}

func (b *batchBuilder) takeBatch() rowcodec.Batch {
	batch := b.batch
	*b = batchBuilder{batch: make(rowcodec.Batch, 0, len(batch)*9/8), previousKey: b.previousKey[:0]}
	return batch
}
