package linkindex

import (
	"errors"
	"strings"

	"github.com/cutwater/cutwater/client"
)

func isRevision(cell client.Cell) bool { return strings.HasPrefix(cell.Column, revisionColumnPrefix) }

// resolveRevisions returns the winning and the indexed revision among the cells of
// a page row. Of equal revisions, the indexed one wins.
func resolveRevisions(cells []client.Cell) (source, indexed client.Cell, err error) {
	if len(cells) == 0 {
		return source, indexed, nil
	}
	if pointer := cells[0]; pointer.Column == indexedColumn {
		for _, cell := range cells[1:] {
			if cell.Column == string(pointer.Value) {
				indexed = cell
			}
		}
		if !indexed.Exists {
			return source, indexed, &MalformedRowError{Key: pointer.Key, Cause: errors.New("indexed revision does not exist")}
		}
	}
	source = indexed
	url := ""
	for _, cell := range cells {
		if !isRevision(cell) || cell.Column == indexed.Column {
			continue
		}
		order := 1
		if source.Exists {
			if url == "" {
				url, _ = decodeURLKey(cell.Row)
			}
			if order, err = compareEncodedPages(url, cell.Value, source.Value); err != nil {
				return source, indexed, &MalformedRowError{Key: cell.Key, Cause: err}
			}
		}
		if order > 0 {
			source = cell
		}
	}
	return source, indexed, nil
}
