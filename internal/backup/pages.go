package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"iter"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/linkindex"
)

const pageKeyPrefix = linkindex.PageTable + string(rowcodec.TableSeparator)

// PageReader reads some rows of the page table of a backup.
type PageReader struct {
	reader *Reader
	rows   span
}

// SelectPages returns a reader of those of the rows [startRow, endRow) that the backup covers.
func (r *Reader) SelectPages(startRow, endRow string) PageReader {
	return PageReader{r, span{pageKeyPrefix + startRow, pageKeyPrefix + endRow}.intersect(r.Range.getSpan())}
}

// GetRows returns the selected rows [startRow, endRow), which may be empty.
func (p PageReader) GetRows() (startRow, endRow string) {
	if p.rows.isEmpty() {
		return "", ""
	}
	return strings.TrimPrefix(p.rows.start, pageKeyPrefix), strings.TrimPrefix(p.rows.end, pageKeyPrefix)
}

// CheckFiles verifies the checksums of the files that ReadPages reads, and adds its progress to checkedBytes.
func (p PageReader) CheckFiles(ctx context.Context, parallelism int, checkedBytes *atomic.Int64) error {
	if p.reader.ChainID == "" {
		// An earlier release may have lost chunks in transit, whose pages would count as absent.
		_, err := p.reader.CheckContent(ctx, parallelism, checkedBytes)
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for _, source := range p.reader.chain {
		for _, file := range source.listRowFiles(p.rows) {
			group.Go(func() error {
				return source.addLocation(source.visitChunks(ctx, file, func(chunk []byte) bool {
					checkedBytes.Add(int64(len(chunk)))
					return true
				}))
			})
		}
	}
	return group.Wait()
}

func (m member) listRowFiles(rows span) []File {
	var files []File
	for _, file := range m.Files {
		if file.hasRows() && !file.rows.intersect(rows).isEmpty() {
			files = append(files, file)
		}
	}
	return files
}

// ReadPages yields the source versions, by row.
func (p PageReader) ReadPages(ctx context.Context) iter.Seq2[linkindex.StoredPage, error] {
	return func(yield func(linkindex.StoredPage, error) bool) {
		merger := &rowMerger{chain: p.reader.chain, rows: p.rows}
		err := merger.visitRows(ctx, func(page row) bool {
			merger.notifications = nil
			for cell := range page.cells.All() {
				if string(cell.Column) == linkindex.SourceColumn {
					digest := sha256.Sum256(cell.Value)
					return yield(linkindex.StoredPage{Row: bytes.Clone(page.key[len(pageKeyPrefix):]), Value: bytes.Clone(cell.Value), SHA256: digest[:]}, nil)
				}
			}
			return true
		})
		if err != nil {
			yield(linkindex.StoredPage{}, err)
		}
	}
}
