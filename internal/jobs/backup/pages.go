package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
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

// SelectPartition returns a reader of one share of the rows, which depends only on the backup's files.
func (p PageReader) SelectPartition(partition client.Partition) PageReader {
	files := member{Manifest: p.reader.Manifest}.listRowFiles(p.rows)
	getBoundary := func(index int) string {
		if index == partition.GetCount() {
			return p.rows.end
		} else if fileIndex := index * len(files) / partition.GetCount(); fileIndex > 0 {
			return files[fileIndex].rows.start
		}
		return p.rows.start
	}
	return PageReader{p.reader, p.rows.intersect(span{getBoundary(partition.Index), getBoundary(partition.Index + 1)})}
}

// HashPageFileBoundaries returns a digest of all that PageReader.SelectPartition depends on. It may
// differ between copies of one backup, such as chains with and without a merged base.
func (r *Reader) HashPageFileBoundaries() string {
	hash := sha256.New()
	for _, file := range (member{Manifest: r.Manifest}).listRowFiles(r.SelectPages("", linkindex.PageRowsEnd).rows) {
		_, _ = fmt.Fprintf(hash, "%q %q\n", file.rows.start, file.rows.end)
	}
	return fmt.Sprintf("%.16x", hash.Sum(nil))
}

// SkipTo returns a reader of the rows from startRow on.
func (p PageReader) SkipTo(startRow string) PageReader {
	p.rows.start = max(p.rows.start, pageKeyPrefix+startRow)
	return p
}

// GetRows returns the selected rows [startRow, endRow), which may be empty.
func (p PageReader) GetRows() (startRow, endRow string) {
	if p.rows.isEmpty() {
		return "", ""
	}
	return strings.TrimPrefix(p.rows.start, pageKeyPrefix), strings.TrimPrefix(p.rows.end, pageKeyPrefix)
}

// CheckFiles verifies the checksums of the files that ReadPages reads, and adds its progress to checkedBytes.
// Unless acceptsUnverified is set, it makes the checks of a restore on a backup without HasVerifiedChunks.
func (p PageReader) CheckFiles(ctx context.Context, parallelism int, acceptsUnverified bool, checkedBytes *atomic.Int64) error {
	if !p.reader.HasVerifiedChunks && !acceptsUnverified {
		// The pages of lost chunks would count as absent.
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

// PageRow has the cells of a row that a revert restores. An absent one is nil.
type PageRow struct {
	Row, SourceVersion, NotModifiedRecord []byte
}

// ReadPages yields the rows that have one of those cells, in order.
func (p PageReader) ReadPages(ctx context.Context) iter.Seq2[PageRow, error] {
	return func(yield func(PageRow, error) bool) {
		merger := &rowMerger{chain: p.reader.chain, rows: p.rows}
		err := merger.visitRows(ctx, func(page row) bool {
			merger.notifications = nil
			pageRow := PageRow{Row: bytes.Clone(page.key[len(pageKeyPrefix):])}
			var digest, latestRecord, restoredRecord []byte
			for cell := range page.cells.All() {
				switch string(cell.Column) {
				case linkindex.SourceColumn:
					pageRow.SourceVersion = bytes.Clone(cell.Value)
				case linkindex.DigestColumn:
					digest = bytes.Clone(cell.Value)
				case linkindex.NotModifiedColumn:
					latestRecord = bytes.Clone(cell.Value)
				case linkindex.RestoredRecordColumn:
					restoredRecord = bytes.Clone(cell.Value)
				}
			}
			pageRow.SourceVersion = linkindex.RestoreDigest(pageRow.SourceVersion, digest)
			pageRow.NotModifiedRecord = linkindex.SelectNotModifiedRecord(latestRecord, restoredRecord)
			return (pageRow.SourceVersion == nil && pageRow.NotModifiedRecord == nil) || yield(pageRow, nil)
		})
		if err != nil {
			yield(PageRow{}, err)
		}
	}
}
