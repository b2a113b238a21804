package rowcodec

import (
	"bytes"
	"slices"
)

// MaxRow is above every row key, because table names are ASCII.
var MaxRow = []byte{0xff}

// ReservedColumnPrefix starts the columns that a scan of all columns omits.
const ReservedColumnPrefix = 0xff

// Family separates the cells, the counters and the other records of a row. The values are part of
// the stored format.
type Family byte

// The families that clients read.
const (
	FamilyCell    Family = 'c'
	FamilyCounter Family = 'n'
)

// GetSuccessor returns the least row key above row.
func GetSuccessor(row []byte) []byte {
	return append(row[:len(row):len(row)], 0)
}

// GetLesserRow returns the lesser of two row keys.
func GetLesserRow(first, second []byte) []byte {
	if bytes.Compare(first, second) < 0 {
		return first
	}
	return second
}

// GetGreatestRow returns the greatest of at least one row key.
func GetGreatestRow(rows ...[]byte) []byte { return slices.MaxFunc(rows, bytes.Compare) }

// TableSeparator follows the table name in a row key. No name contains it.
const TableSeparator = ':'

// AppendRowKey appends the row key of a row of table.
func AppendRowKey(buffer []byte, table, row string) []byte {
	return append(append(append(buffer, table...), TableSeparator), row...)
}

// EncodeRowKey returns the row key of a row of table.
func EncodeRowKey(table, row string) []byte {
	return AppendRowKey(make([]byte, 0, len(table)+1+len(row)), table, row)
}

// SplitRowKey is the inverse of EncodeRowKey. The results alias rowKey.
func SplitRowKey(rowKey []byte) (table, row []byte) {
	table, row, _ = bytes.Cut(rowKey, []byte{TableSeparator})
	return table, row
}
