package client

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// minColumnKeysTransactionBytes exempts the transactions whose notifications are negligible.
	minColumnKeysTransactionBytes = 4 << 10
	// maxListedColumnCount bounds the list that every prewrite of a transaction repeats.
	maxListedColumnCount = 32
)

// countColumnKeys returns pb.PrewriteRequest.ColumnKeys. The result does not alias the buffer.
func (e *encodedRows) countColumnKeys() (columns []*pb.ColumnKeys) {
	unlisted := &pb.ColumnKeys{}
	for index, row := range e.rows {
		hasUnlistedColumn := false
		for mutation := range mvcc.Mutations(e.batch[e.bounds[index].mutationsStart:e.bounds[index].end]).All() {
			if !mutation.CanNotify() {
				continue
			}
			columnIndex := slices.IndexFunc(columns, func(keys *pb.ColumnKeys) bool {
				return bytes.Equal(keys.Column, mutation.Column) && bytes.HasPrefix(row, keys.TablePrefix)
			})
			if columnIndex < 0 && len(columns) == maxListedColumnCount {
				hasUnlistedColumn = true
				continue
			} else if columnIndex < 0 {
				tablePrefix := row[:bytes.IndexByte(row, tableSeparator)+1]
				columnIndex, columns = len(columns), append(columns, &pb.ColumnKeys{TablePrefix: bytes.Clone(tablePrefix), Column: bytes.Clone(mutation.Column)})
			}
			addRowKey(columns[columnIndex], row)
		}
		if hasUnlistedColumn {
			addRowKey(unlisted, row)
		}
	}
	if unlisted.RowCount > 0 {
		columns = append(columns, unlisted)
	}
	return columns
}

func addRowKey(keys *pb.ColumnKeys, row []byte) {
	keys.RowCount++
	keys.RowKeyBytes += int64(len(row))
}
