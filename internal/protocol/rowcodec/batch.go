package rowcodec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
	"google.golang.org/protobuf/encoding/protowire"
)

// Operation is the kind of a mutation. The values are part of the stored format.
type Operation byte

// The operations. Only those that write or read-lock a cell can conflict.
const (
	OperationSet Operation = 1 + iota
	OperationDelete
	// OperationAdd writes a delta to a counter.
	OperationAdd
	// OperationNotify notifies the observers of a column without writing to it.
	OperationNotify
	// OperationCopy sets a cell to a Reference.
	OperationCopy
	// OperationReadLock conflicts with concurrent writes to a cell, and changes no value.
	OperationReadLock
	// OperationPatch sets a cell to a patch of its preceding version. It occurs only in the
	// commands of conditional writes, and is invalid in a request.
	OperationPatch
)

// GetTargetKind is equal for operations on one column that replace or combine with
// each other.
func (o Operation) GetTargetKind() Operation {
	if (Mutation{Operation: o}).WritesCell() {
		return OperationSet
	}
	return o
}

// Mutation is one write to one column of a row.
type Mutation struct {
	Operation     Operation
	Column, Value []byte
}

// WritesCell reports whether the mutation needs an exclusive lock on its cell.
func (m Mutation) WritesCell() bool {
	return m.Operation == OperationSet || m.Operation == OperationDelete || m.Operation == OperationCopy || m.Operation == OperationPatch
}

// ChangesFamily reports whether a read of family, FamilyCell or FamilyCounter, sees the mutation.
func (m Mutation) ChangesFamily(family Family) bool {
	if family == FamilyCounter {
		return m.Operation == OperationAdd
	}
	return m.WritesCell()
}

// Reference stands for the value of another version in the same row, which is so
// stored once. It is that version's commit timestamp, and then its column, which
// must sort after the referring one: garbage collection reads a row only once.
// The version must be a plain value that the referring transaction can read.
type Reference []byte

const timestampLength = 8

// NewReference returns a reference to a version of column.
func NewReference(column string, timestamp uint64) Reference {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, timestampLength+len(column)), timestamp), column...)
}

// GetTimestamp returns the commit timestamp of the version.
func (r Reference) GetTimestamp() uint64 { return binary.BigEndian.Uint64(r) }

// GetColumn returns the column of the version.
func (r Reference) GetColumn() []byte { return r[timestampLength:] }

func (r Reference) isValidIn(column []byte) bool {
	return len(r) > timestampLength && bytes.Compare(column, r.GetColumn()) < 0
}

// Mutations is the encoded list of one row's mutations. Each is an operation
// byte, a length-prefixed column and a length-prefixed value. They ascend strictly
// by column and then by target kind.
type Mutations []byte

// Append returns the list with one more mutation.
func (m Mutations) Append(mutation Mutation) Mutations {
	return appendField(appendField(append(m, byte(mutation.Operation)), mutation.Column), mutation.Value)
}

// CutFirst splits off the first mutation of a list that is not empty. Both results alias the list.
func (m Mutations) CutFirst() (first Mutation, rest Mutations) {
	columnStart, columnEnd, valueStart, end := m.LocateMutation(0)
	if end == 0 {
		return Mutation{}, nil
	}
	return Mutation{Operation(m[0]), m[columnStart:columnEnd:columnEnd], m[valueStart:end:end]}, m[end:]
}

// LocateMutation parses the mutation whose operation is at offset. Its column is m[columnStart:columnEnd],
// and its value is m[valueStart:end]. end is zero if the mutation is malformed.
func (m Mutations) LocateMutation(offset int) (columnStart, columnEnd, valueStart, end int) {
	columnLength, columnStart := decodeLength(m, offset+1)
	valueLength, valueStart := decodeLength(m, columnStart+columnLength)
	if end = valueStart + valueLength; end > len(m) {
		return 0, 0, 0, 0
	}
	return columnStart, columnStart + columnLength, valueStart, end
}

// All yields the mutations, which alias the list.
func (m Mutations) All() iter.Seq[Mutation] {
	return func(yield func(Mutation) bool) {
		for rest := m; len(rest) > 0; {
			var mutation Mutation
			if mutation, rest = rest.CutFirst(); !yield(mutation) {
				return
			}
		}
	}
}

// MaxBatchRowBytes bounds the row keys of a batch once they are decoded.
const MaxBatchRowBytes = 64 << 20

// Batch is the encoded writes of one transaction to some rows. For each row, in
// ascending order, it has the number of leading bytes that the key shares with the
// previous one, the length-prefixed rest of the key, and length-prefixed Mutations.
// It is the same in a request, in the Raft log and in a lock record.
type Batch []byte

// Append returns the batch with one more row, which must be its greatest.
// previousRow is the batch's last row, or nil.
func (b Batch) Append(previousRow, row []byte, mutations Mutations) Batch {
	sharedLength := crbytes.CommonPrefix(previousRow, row)
	return appendField(appendField(binary.AppendUvarint(b, uint64(sharedLength)), row[sharedLength:]), mutations)
}

// AppendMutation is Append for a row with one mutation, whose value it copies only once.
func (b Batch) AppendMutation(previousRow, row []byte, mutation Mutation) Batch {
	sharedLength := crbytes.CommonPrefix(previousRow, row)
	b = appendField(binary.AppendUvarint(b, uint64(sharedLength)), row[sharedLength:])
	b = binary.AppendUvarint(b, uint64(1+countFieldBytes(mutation.Column)+countFieldBytes(mutation.Value)))
	return Batch(Mutations(b).Append(mutation))
}

// All yields the rows. A key is valid only until the next; mutations alias the batch.
func (b Batch) All() iter.Seq2[[]byte, Mutations] {
	return func(yield func([]byte, Mutations) bool) {
		for c := (batchCursor{rest: b}); c.advance() && yield(c.row, c.mutations); {
		}
	}
}

// AllFrom is All for the rows at or above start, in a valid batch. It does not decode the earlier keys.
func (b Batch) AllFrom(start []byte) iter.Seq2[[]byte, Mutations] {
	offset := 0
	// The previous row is below start, and shares exactly matchedLength bytes with it.
	for matchedLength := 0; offset < len(b); {
		sharedLength, suffixStart, suffixEnd, _, end := b.LocateRow(offset)
		if sharedLength <= matchedLength {
			suffix, rest := b[suffixStart:suffixEnd], start[sharedLength:]
			if bytes.Compare(suffix, rest) >= 0 {
				break
			}
			matchedLength = sharedLength + crbytes.CommonPrefix(suffix, rest)
		}
		offset = end
	}
	return func(yield func([]byte, Mutations) bool) {
		for c := (batchCursor{row: start, rest: b[offset:]}); c.advance() && yield(c.row, c.mutations); {
		}
	}
}

// RowSpan summarizes the rows of a batch.
type RowSpan struct {
	FirstRow, LastRow []byte
	RowCount          int
}

// MeasureRows returns the span of the rows. It accepts a malformed batch.
func (b Batch) MeasureRows() (span RowSpan) {
	c := batchCursor{rest: b}
	for ; c.advance(); span.RowCount++ {
		if span.RowCount == 0 {
			span.FirstRow = c.row
		}
	}
	span.LastRow = slices.Clip(c.row)
	return span
}

type batchCursor struct {
	row       []byte
	mutations Mutations
	rest      Batch
	// isCopied is set once row has stopped aliasing the batch.
	isCopied bool
	// isAscending reports that row is above the previous one.
	isAscending bool
}

// LocateRow parses the row that starts at offset. The rest of its key is b[suffixStart:suffixEnd], and
// its mutations are b[mutationsStart:end]. end is zero if the row is malformed.
func (b Batch) LocateRow(offset int) (sharedLength, suffixStart, suffixEnd, mutationsStart, end int) {
	sharedLength, offset = decodeLength(b, offset)
	suffixLength, suffixStart := decodeLength(b, offset)
	mutationsLength, mutationsStart := decodeLength(b, suffixStart+suffixLength)
	if end = mutationsStart + mutationsLength; end > len(b) {
		return 0, 0, 0, 0, 0
	}
	return sharedLength, suffixStart, suffixStart + suffixLength, mutationsStart, end
}

// decodeLength decodes the uvarint at offset, if it has at most four bytes. Otherwise end is beyond data.
// Unlike binary.Uvarint with its checks, it is inlined.
func decodeLength(data []byte, offset int) (length, end int) {
	for shift := 0; shift < 28 && offset < len(data); shift += 7 {
		character := data[offset]
		length, offset = length|int(character&0x7f)<<(shift&31), offset+1
		if character < 0x80 {
			return length, offset
		}
	}
	return 0, len(data) + 1
}

// advance moves to the next row. A malformed one is the last, and has no mutations.
func (c *batchCursor) advance() bool {
	rest := c.rest
	if len(rest) == 0 {
		return false
	}
	sharedLength, suffixStart, suffixEnd, mutationsStart, end := rest.LocateRow(0)
	if end == 0 || sharedLength > len(c.row) {
		c.mutations, c.rest = nil, nil
		return true
	}
	unshared := rest[suffixStart:suffixEnd:suffixEnd]
	c.mutations, c.rest = Mutations(rest[mutationsStart:end:end]), rest[end:]
	replaced := c.row[sharedLength:]
	c.isAscending = len(unshared) > 0 && (len(replaced) == 0 || unshared[0] > replaced[0] || bytes.Compare(unshared, replaced) > 0)
	switch {
	case c.isCopied:
		c.row = append(c.row[:sharedLength], unshared...)
	case sharedLength == 0:
		c.row = unshared
	default:
		c.row, c.isCopied = append(append(make([]byte, 0, 2*len(c.row)+len(unshared)), c.row[:sharedLength]...), unshared...), true
	}
	return true
}

// Select returns a batch of the rows for which isSelected, which is called once for each row in
// order, returns true. It measures them first, since a growing slice allocates five times its size.
func (b Batch) Select(isSelected func(row []byte) bool) Batch {
	// The three lengths of a row rarely take more.
	const usualFramingBytes = 6
	var previousRow []byte
	selections, byteCount := make([]bool, 0, 64), 0
	for row, mutations := range b.All() {
		if selections = append(selections, isSelected(row)); selections[len(selections)-1] {
			byteCount += usualFramingBytes + len(row) - crbytes.CommonPrefix(previousRow, row) + len(mutations)
			previousRow = append(previousRow[:0], row...)
		}
	}
	selected, previousRow := slices.Grow(Batch(nil), byteCount), previousRow[:0]
	for row, mutations := range b.All() {
		if selections[0] {
			selected = selected.Append(previousRow, row, mutations)
			previousRow = append(previousRow[:0], row...)
		}
		selections = selections[1:]
	}
	return selected
}

// Exclude returns the rows of b that other lacks, and whether those are fewer.
func (b Batch) Exclude(other Batch) (kept Batch, hasCommonRow bool) {
	c := batchCursor{rest: other}
	kept = b.Select(func(row []byte) bool {
		for bytes.Compare(c.row, row) < 0 && c.advance() {
		}
		isCommon := bytes.Equal(c.row, row)
		hasCommonRow = hasCommonRow || isCommon
		return !isCommon
	})
	return kept, hasCommonRow
}

// Validate checks a batch that came from a client: every other method assumes
// a well-formed batch. Its rows must lie in [start, end).
func (b Batch) Validate(start, end []byte) (RowSpan, error) {
	return b.ValidateAndVisit(start, end, func([]byte, Mutations, int) {})
}

// ValidateAndVisit is Validate, and saves further passes over a large batch: visit gets each
// well-formed row, as from All, with its size in the batch. The batch may still prove invalid.
func (b Batch) ValidateAndVisit(start, end []byte, visit func(row []byte, mutations Mutations, encodedBytes int)) (RowSpan, error) {
	if len(b) == 0 {
		return RowSpan{}, errors.New("batch has no rows")
	}
	var span RowSpan
	c, byteCount := batchCursor{rest: b}, 0
	for remainingBytes := len(b); c.advance(); span.RowCount++ {
		if len(c.row) == 0 || len(c.mutations) == 0 {
			return RowSpan{}, fmt.Errorf("row %q is malformed or has no mutations", c.row)
		}
		if !c.isAscending || (span.RowCount == 0 && bytes.Compare(c.row, start) < 0) {
			return RowSpan{}, fmt.Errorf("row %q is out of order or below the request's range", c.row)
		}
		if byteCount += len(c.row); byteCount > MaxBatchRowBytes {
			return RowSpan{}, fmt.Errorf("row keys exceed the limit of %d bytes", MaxBatchRowBytes)
		}
		if span.RowCount == 0 {
			// The first row aliases the batch.
			span.FirstRow = c.row
		}
		if err := c.mutations.validateMutations(); err != nil {
			return RowSpan{}, fmt.Errorf("row %q has %w", c.row, err)
		}
		visit(c.row, c.mutations, remainingBytes-len(c.rest))
		remainingBytes = len(c.rest)
	}
	if bytes.Compare(c.row, end) >= 0 {
		return RowSpan{}, fmt.Errorf("row %q is above the request's range", c.row)
	}
	span.LastRow = slices.Clip(c.row)
	return span, nil
}

func (m Mutations) validateMutations() error {
	var lastColumn []byte
	var lastOperation Operation
	for offset := 0; offset < len(m); {
		columnStart, columnEnd, valueStart, end := m.LocateMutation(offset)
		operation, column := Operation(m[offset]), m[columnStart:columnEnd]
		if end == 0 || operation < OperationSet || operation > OperationReadLock || (operation == OperationCopy && !Reference(m[valueStart:end]).isValidIn(column)) {
			return errors.New("a malformed mutation")
		}
		// A repeated target would give one key two values, of which replicas may keep different ones.
		if offset > 0 && cmp.Or(bytes.Compare(lastColumn, column), cmp.Compare(lastOperation.GetTargetKind(), operation.GetTargetKind())) >= 0 {
			return fmt.Errorf("a repeated or out-of-order mutation of column %q", []byte(column))
		}
		lastColumn, lastOperation, offset = column, operation, end
	}
	return nil
}

func countFieldBytes(field []byte) int { return protowire.SizeBytes(len(field)) }

func appendField(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// FindCopiedValue returns the value of a copy in a row of AppendRows.
func (m Mutations) FindCopiedValue(copied Mutation) []byte {
	for mutation := range m.All() {
		if mutation.Operation == OperationSet && bytes.Equal(mutation.Column, Reference(copied.Value).GetColumn()) {
			return mutation.Value
		}
	}
	return nil
}
