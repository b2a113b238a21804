package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
)

// Operation is the kind of a mutation. The values are part of the stored format.
type Operation byte

// The operations. Only those that write a cell can conflict.
const (
	OperationSet Operation = 1 + iota
	OperationDelete
	// OperationAdd writes a delta to a counter.
	OperationAdd
	// OperationNotify notifies the observers of a column without writing to it.
	OperationNotify
	// OperationCopy sets a cell to a Reference.
	OperationCopy
)

// Mutation is one write to one column of a row.
type Mutation struct {
	Operation     Operation
	Column, Value []byte
}

// WritesCell reports whether the mutation needs an exclusive lock on its cell.
func (m Mutation) WritesCell() bool {
	return m.Operation == OperationSet || m.Operation == OperationDelete || m.Operation == OperationCopy
}

func (m Mutation) isValid() bool {
	if m.Operation == OperationCopy {
		return len(m.Value) > timestampLength && bytes.Compare(m.Column, Reference(m.Value).getColumn()) < 0
	}
	return m.Value != nil && OperationSet <= m.Operation && m.Operation <= OperationNotify
}

// Reference stands for the value of another version in the same row, which is so
// stored once. It is that version's commit timestamp, and then its column, which
// must sort after the referring one: garbage collection reads a row only once.
// The version must be a plain value that the referring transaction can read.
type Reference []byte

// NewReference returns a reference to a version of column.
func NewReference(column string, timestamp uint64) Reference {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, timestampLength+len(column)), timestamp), column...)
}

func (r Reference) getTimestamp() uint64 { return binary.BigEndian.Uint64(r) }
func (r Reference) getColumn() []byte    { return r[timestampLength:] }

// encodeKey returns the engine key of the version, given one of its row's keys.
func (r Reference) encodeKey(rowKey []byte) []byte {
	rowPrefix := append(make([]byte, 0, len(rowKey)+len(r)), rowKey[:getRowPrefixLength(rowKey)]...)
	return appendVersion(appendColumn(rowPrefix, FamilyCell, r.getColumn()), r.getTimestamp(), kindValue)
}

// Mutations is the encoded list of one row's mutations. Each is an operation
// byte, a length-prefixed column and a length-prefixed value.
type Mutations []byte

// Append returns the list with one more mutation.
func (m Mutations) Append(mutation Mutation) Mutations {
	return appendField(appendField(append(m, byte(mutation.Operation)), mutation.Column), mutation.Value)
}

// All yields the mutations, which alias the list.
func (m Mutations) All() iter.Seq[Mutation] {
	return func(yield func(Mutation) bool) {
		for rest := []byte(m); len(rest) > 0; {
			mutation := Mutation{Operation: Operation(rest[0])}
			mutation.Column, rest = cutField(rest[1:])
			mutation.Value, rest = cutField(rest)
			if !yield(mutation) {
				return
			}
		}
	}
}

// Batch is the encoded writes of one transaction to some rows: for each row in
// ascending order, a length-prefixed row key and length-prefixed Mutations. It
// is the same in a request, in the Raft log and in a lock record, and any run
// of whole rows is itself a Batch.
type Batch []byte

// Append returns the batch with one more row, which must be its greatest.
func (b Batch) Append(row []byte, mutations Mutations) Batch {
	return appendField(appendField(b, row), mutations)
}

// All yields the rows, which alias the batch.
func (b Batch) All() iter.Seq2[[]byte, Mutations] {
	return func(yield func([]byte, Mutations) bool) {
		for rest := b; len(rest) > 0; {
			var row []byte
			var mutations Mutations
			row, mutations, rest = rest.cutFirstRow()
			if !yield(row, mutations) {
				return
			}
		}
	}
}

func (b Batch) cutFirstRow() (row []byte, mutations Mutations, rest Batch) {
	row, rest = cutField(b)
	mutations, rest = cutField(rest)
	return row, mutations, rest
}

// Cut returns the rows below boundary and the remaining rows.
func (b Batch) Cut(boundary []byte) (below, rest Batch) {
	for rest = b; len(rest) > 0; {
		row, _, next := rest.cutFirstRow()
		if bytes.Compare(row, boundary) >= 0 {
			break
		}
		rest = next
	}
	length := len(b) - len(rest)
	return b[:length:length], rest
}

// Exclude returns the rows of b that other lacks. It returns b itself if the
// two have no row in common.
func (b Batch) Exclude(other Batch) Batch {
	var kept Batch
	rest, hasCommonRow := b, false
	for row := range other.All() {
		_, atRow := rest.Cut(row)
		if len(atRow) == 0 {
			break
		}
		if candidate, _, next := atRow.cutFirstRow(); bytes.Equal(candidate, row) {
			kept = append(kept, b[:len(b)-len(atRow)]...)
			b, rest, hasCommonRow = next, next, true
		} else {
			rest = atRow
		}
	}
	if !hasCommonRow {
		return b
	}
	return append(kept, b...)
}

// Validate checks a batch that came from a client: every other method assumes
// a well-formed batch. Its rows must lie in [start, end).
func (b Batch) Validate(start, end []byte) error {
	if len(b) == 0 {
		return errors.New("batch has no rows")
	}
	var previous []byte
	for row, mutations := range b.All() {
		if len(row) == 0 || len(mutations) == 0 {
			return fmt.Errorf("row %q is malformed or has no mutations", row)
		}
		if bytes.Compare(previous, row) >= 0 || (previous == nil && bytes.Compare(row, start) < 0) {
			return fmt.Errorf("row %q is out of order or below the request's range", row)
		}
		previous = row
		for mutation := range mutations.All() {
			if !mutation.isValid() {
				return fmt.Errorf("row %q has a malformed mutation", row)
			}
		}
	}
	if bytes.Compare(previous, end) >= 0 {
		return fmt.Errorf("row %q is above the request's range", previous)
	}
	return nil
}

func appendField(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// cutField returns nil for both results if the field is malformed.
func cutField(data []byte) (field, rest []byte) {
	length, width := binary.Uvarint(data)
	if width <= 0 || length > uint64(len(data)-width) {
		return nil, nil
	}
	end := width + int(length)
	return data[width:end:end], data[end:]
}
