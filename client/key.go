package client

import (
	"fmt"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

// The limits on keys and transactions, in bytes.
const (
	MaxTableLength  = 32
	MaxRowLength    = 16 << 10
	MaxColumnLength = 255
	// MaxRowWriteBytes limits what one transaction writes to one row.
	MaxRowWriteBytes = 32 << 20
	// MaxTransactionBytes limits the keys and values that one transaction writes. The link index needs
	// about 150 MiB to replace all links of a page of the greatest size, of which a block hides some.
	MaxTransactionBytes = 160 << 20
	// MaxBatchReadBytes limits the values that one BatchGet returns.
	MaxBatchReadBytes = 128 << 20
)

// Key addresses a cell or a counter. The two are separate column families, so a
// cell and a counter can have the same Key.
type Key struct {
	// Table consists of a to z, 0 to 9 and underscores. It needs no creating.
	Table string
	// Row is any bytes. Rows sort bytewise within their table.
	Row string
	// Column is any bytes, at least one. Columns that start with the byte 0xff
	// are reserved for libraries, and scans of all columns omit them.
	Column string
}

// String returns the key in a form for messages.
func (k Key) String() string { return fmt.Sprintf("%s/%.200q/%q", k.Table, k.Row, k.Column) }

// Cell is the value of a cell at a snapshot.
type Cell struct {
	Key
	Value  []byte
	Exists bool
	// Timestamp is when the value was committed. It is zero if the cell does not
	// exist, or was written by the reading transaction.
	Timestamp Timestamp
	// OriginalTimestamp is the Timestamp of the source if Copy stored the cell as a
	// reference, and otherwise zero.
	OriginalTimestamp Timestamp
}

// Counter is the sum of a counter's deltas at a snapshot.
type Counter struct {
	Key
	// Values has no trailing zeros.
	Values []int64
}

// GetValue returns one element of the sum.
func (c Counter) GetValue(index int) int64 {
	if index >= len(c.Values) {
		return 0
	}
	return c.Values[index]
}

// Range selects the rows [Start, End) of a table.
type Range struct {
	Table string
	Start string
	// StartColumn, if not empty, omits the lesser columns of the row Start.
	StartColumn string
	// End is empty for the end of the table.
	End string
	// Column is empty for all columns.
	Column string
	// IncludesReserved adds the reserved columns to a Scan or ScanCounters of all columns.
	IncludesReserved bool
	// Limit is the greatest number of results, or zero for no limit.
	Limit int
	// ChangePartition restricts a scan of changes by a fixed hash of each row up to its first byte 0 or 1.
	ChangePartition Partition
}

// NewPrefixRange returns the range of the rows that start with prefix.
func NewPrefixRange(table, prefix string) Range {
	end := []byte(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return Range{Table: table, Start: prefix, End: string(end)}
}

func validateTable(table string) error {
	isValid := len(table) > 0 && len(table) <= MaxTableLength
	for _, character := range []byte(table) {
		isValid = isValid && (character == '_' || 'a' <= character && character <= 'z' || '0' <= character && character <= '9')
	}
	if !isValid {
		return fmt.Errorf("%w: table %.100q is not 1 to %d characters from a-z, 0-9 and _", ErrInvalidKey, table, MaxTableLength)
	}
	return nil
}

func (k Key) validate() error {
	switch {
	case len(k.Row) > MaxRowLength:
		return fmt.Errorf("%w: row of %s has %d bytes; the limit is %d", ErrInvalidKey, k, len(k.Row), MaxRowLength)
	case len(k.Column) == 0 || len(k.Column) > MaxColumnLength:
		return fmt.Errorf("%w: column of row %.200q has %d bytes; it must have 1 to %d", ErrInvalidKey, k.Row, len(k.Column), MaxColumnLength)
	default:
		return validateTable(k.Table)
	}
}

func decodeKey(rowKey, column []byte) Key {
	table, row := rowcodec.SplitRowKey(rowKey)
	return Key{Table: string(table), Row: string(row), Column: string(column)}
}

// getSpan returns the range as row keys.
func (r Range) getSpan() (start, end []byte, err error) {
	end = rowcodec.EncodeRowKey(r.Table, r.End)
	if r.End == "" {
		end[len(end)-1]++
	}
	return rowcodec.EncodeRowKey(r.Table, r.Start), end, validateTable(r.Table)
}
