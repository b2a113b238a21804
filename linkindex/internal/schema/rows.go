package schema

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/cutwater/cutwater/client"
)

// MalformedRowError reports a stored cell or counter that this package cannot
// have written.
type MalformedRowError struct {
	Key client.Key
	// Cause is nil if the key or the size of the value is at fault.
	Cause error
}

// Error names the cell.
func (e *MalformedRowError) Error() string {
	message := fmt.Sprintf("malformed row %.200q, column %q, in table %s", e.Key.Row, e.Key.Column, e.Key.Table)
	if e.Cause != nil {
		message += ": " + e.Cause.Error()
	}
	return message
}

// Unwrap returns the cause.
func (e *MalformedRowError) Unwrap() error { return e.Cause }

// IsMalformedRow reports whether err is or wraps a *MalformedRowError.
func IsMalformedRow(err error) bool {
	_, isMalformed := errors.AsType[*MalformedRowError](err)
	return isMalformed
}

// DecodeRows maps a scan through decode. An error of the scan ends the sequence;
// an error of decode does not.
func DecodeRows[Stored, Row any](scan iter.Seq2[Stored, error], decode func(Stored) (Row, error)) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for stored, err := range scan {
			if err != nil {
				var zero Row
				yield(zero, err)
				return
			}
			if !yield(decode(stored)) {
				return
			}
		}
	}
}

// CollectRows returns all rows of scan, or its first error.
func CollectRows[Row any](scan iter.Seq2[Row, error]) ([]Row, error) {
	var rows []Row
	for row, err := range scan {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// ReplacementWriter is for the writes of a block that add no lasting data, such as a tombstone in
// place of a page. It makes each a Copy, which a full disk admits like a deletion.
type ReplacementWriter struct{ client.ReadWriter }

// Set implements client.ReadWriter.
func (w ReplacementWriter) Set(key client.Key, value []byte) {
	w.Copy(client.Cell{Key: key, Value: value, Exists: true}, key.Column)
}

// SumFirstValues returns the first value of the counter at each of keys.
func SumFirstValues(ctx context.Context, reader client.Reader, keys []client.Key) ([]int64, error) {
	counters, err := reader.BatchSum(ctx, keys)
	if err != nil {
		return nil, err
	}
	values := make([]int64, len(counters))
	for index, counter := range counters {
		values[index] = counter.GetValue(0)
	}
	return values, nil
}
