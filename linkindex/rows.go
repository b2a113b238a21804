package linkindex

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/cutwater/cutwater/client"
)

// ErrInvalidURL reports a query argument that cannot be a normalized URL.
var ErrInvalidURL = errors.New("URL is not normalized")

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

// decodeRows maps a scan through decode. An error of the scan ends the sequence;
// an error of decode does not.
func decodeRows[Stored, Row any](scan iter.Seq2[Stored, error], decode func(Stored) (Row, error)) iter.Seq2[Row, error] {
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

func collectRows[Row any](scan iter.Seq2[Row, error]) ([]Row, error) {
	var rows []Row
	for row, err := range scan {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func validateURL(url string) error {
	if !isValidURL(url) {
		return fmt.Errorf("%w: %.120q", ErrInvalidURL, url)
	}
	return nil
}

// buildURLKeys returns, for each of urls, the key of each of columns in its row.
func buildURLKeys(table string, urls []string, columns ...string) ([]client.Key, error) {
	keys := make([]client.Key, 0, len(urls)*len(columns))
	for _, url := range urls {
		if err := validateURL(url); err != nil {
			return nil, err
		}
		row := encodeURLKey(url)
		for _, column := range columns {
			keys = append(keys, client.Key{Table: table, Row: row, Column: column})
		}
	}
	return keys, nil
}

func sumFirstValues(ctx context.Context, reader client.Reader, keys []client.Key) ([]int64, error) {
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

// completeCells replaces the selected results of BatchGetPrefixes by whole cells.
func completeCells(ctx context.Context, reader client.Reader, cells []client.Cell, isSelected func(index int) bool) error {
	var keys []client.Key
	var indexes []int
	for index, cell := range cells {
		if isSelected(index) {
			keys, indexes = append(keys, cell.Key), append(indexes, index)
		}
	}
	wholeCells, err := reader.BatchGet(ctx, keys)
	for position, cell := range wholeCells {
		cells[indexes[position]] = cell
	}
	return err
}
