package linkindex

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// ErrInvalidURL reports a query argument that cannot be a normalized URL.
var ErrInvalidURL = schema.ErrInvalidURL

// MalformedRowError reports a stored cell or counter that this package cannot have written.
type MalformedRowError = schema.MalformedRowError

// GetRowURL returns the URL of the page whose row is row, such as a blocked row
// of the observer. For a row that is not a page's it returns row, quoted.
func GetRowURL(row string) string { return schema.GetRowURL(row) }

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
