package linkindex

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// ErrInvalidChange reports a crawl.Change that is not in canonical form.
var ErrInvalidChange = errors.New("page change is not in canonical form")

// Version is an immutable page change in its stored form. Use NewVersion.
type Version struct {
	url           string
	row           string
	value         []byte
	kind          crawl.Kind
	expandedBytes int
	// notModified is the encoding of the change's LastSeenAt and NotModifiedRevokedBefore, or nil.
	notModified []byte
}

// NewVersion encodes change, whose URLs must be normalized. It fails with
// ErrInvalidChange if change breaks a limit or another rule of crawl.Change.
func NewVersion(change *crawl.Change) (Version, error) {
	if change.ErasedDigest != "" && change.Kind != crawl.KindDeleted && !change.OmitsLinks {
		// A program that edits a page which it has read may not know the field. JSON input ignores it too.
		change = new(*change)
		change.ErasedDigest = ""
	}
	value, linkBytes, err := schema.EncodeValidatedPage(change)
	if err != nil {
		return Version{}, fmt.Errorf("%w: page %.120q: %w", ErrInvalidChange, change.URL, err)
	}
	// change.URL may share memory with a large input record.
	url := strings.Clone(change.URL)
	version := Version{url: url, row: schema.EncodeURLKey(url), value: value, kind: change.Kind, expandedBytes: linkBytes}
	if version.notModified, err = encodeAttachedRecord(change); err != nil {
		return Version{}, fmt.Errorf("%w: page %.120q: %w", ErrInvalidChange, change.URL, err)
	}
	return version, nil
}

// GetURL returns the URL of the page.
func (v Version) GetURL() string { return v.url }

// GetRow returns the page's row in the table of the index's observer.
func (v Version) GetRow() string { return v.row }

// IsDeletion reports whether v deletes its page.
func (v Version) IsDeletion() bool { return v.kind == crawl.KindDeleted }

// CountBytes returns the bytes of memory that v refers to.
func (v Version) CountBytes() int { return len(v.url) + len(v.row) + cap(v.value) + cap(v.notModified) }

// CountExpandedBytes estimates the rows that index v, if the page has no earlier version.
func (v Version) CountExpandedBytes() int { return v.expandedBytes }

// WriteResult is the outcome of WritePages.
type WriteResult struct {
	// Timestamp is one at which every given version, or a version that wins over
	// it, is committed. It is set also if nothing was written.
	Timestamp client.Timestamp
	// IsWritten[i] reports whether versions[i] became the page's source version. With
	// client.ErrUndetermined it reports whether it may have. With another error it is nil.
	IsWritten []bool
}

// WritePages stores, in one transaction, each of versions that wins over the
// stored version of its page and over the other given ones. A replay writes
// nothing, so the call is safe to repeat after any error. A call with only deletions
// of stored pages may use the disk reserve.
func (x *Index) WritePages(ctx context.Context, versions []Version) (WriteResult, error) {
	result, err := x.writeVersions(ctx, client.WriteOptions{}, listCellVersions(versions))
	result.IsWritten = result.IsWritten[:min(len(result.IsWritten), len(versions))]
	return result, err
}

// listCellVersions returns versions, followed by the not-modified records that they include.
func listCellVersions(versions []Version) []Version {
	cellVersions := slices.Clip(versions)
	for _, version := range versions {
		if version.notModified != nil {
			cellVersions = append(cellVersions, version.getNotModifiedRecord())
		}
	}
	return cellVersions
}

// getReadableTimestamp returns the first snapshot that has a stored cell with timestamp, which may be
// zero. A cell of an initial load has a hash as its timestamp, which precedes the history.
func (x *Index) getReadableTimestamp(timestamp client.Timestamp) client.Timestamp {
	if timestamp == 0 {
		return 0
	}
	return max(timestamp, x.cluster.GetHistoryStart())
}

// errPageNotStored ends a write that may only replace stored versions.
var errPageNotStored = errors.New("the page has no stored version")

// writeVersions writes one cell for each version. Deletions use the disk reserve if they all replace
// a stored version: the tombstone of an unknown URL frees nothing, and is permanent.
func (x *Index) writeVersions(ctx context.Context, options client.WriteOptions, versions []Version) (WriteResult, error) {
	if !options.UsesDiskReserve && !slices.ContainsFunc(versions, func(version Version) bool { return !version.IsDeletion() }) {
		deletionOptions := options
		deletionOptions.UsesDiskReserve = true
		if result, err := x.commitVersions(ctx, deletionOptions, versions, true); !errors.Is(err, errPageNotStored) {
			return result, err
		}
	}
	return x.commitVersions(ctx, options, versions, false)
}

// commitVersions fails with errPageNotStored if replacesOnly is set and a version's cell does not exist.
func (x *Index) commitVersions(ctx context.Context, options client.WriteOptions, versions []Version, replacesOnly bool) (WriteResult, error) {
	keys, winners, err := selectWinners(versions)
	if err != nil {
		return WriteResult{}, err
	}
	result := WriteResult{IsWritten: make([]bool, len(versions))}
	commitTimestamp, err := x.cluster.UpdateWithOptions(ctx, options, func(transaction client.ReadWriter) error {
		clear(result.IsWritten)
		cells, err := readComparableCells(ctx, transaction, keys, func(keyIndex int) []byte { return versions[winners[keyIndex]].value })
		if err != nil {
			return err
		}
		records, err := newRecordWriter(ctx, transaction, cells)
		if err != nil {
			return err
		}
		for keyIndex, cell := range cells {
			versionIndex := winners[keyIndex]
			if cell.Column == schema.NotModifiedColumn {
				result.Timestamp = max(result.Timestamp, x.getReadableTimestamp(records.getRecordCell(cell.Row).Timestamp))
				if result.IsWritten[versionIndex], err = records.writeIfGreater(versions[versionIndex]); err != nil {
					return fmt.Errorf("not-modified record of page %s: %w", versions[versionIndex].url, err)
				}
				continue
			}
			version, order := versions[versionIndex], 1
			if cell.Exists {
				if order, err = schema.CompareEncodedPages(version.url, version.value, cell.Value); err != nil {
					return fmt.Errorf("source version of page %s: %w", version.url, err)
				}
				if order > 0 && schema.OmitsOnlyHiddenLinks(version.url, version.value, cell.Value) {
					order = 0
				}
				result.Timestamp = max(result.Timestamp, x.getReadableTimestamp(cell.Timestamp))
			} else if replacesOnly {
				return errPageNotStored
			}
			winner := version.value
			if order <= 0 {
				winner = cell.Value
			}
			if erasedIndex, inherited, err := findErasedVersion(version, winner, versions, cell.Value); err != nil {
				return fmt.Errorf("source version of page %s: %w", version.url, err)
			} else if inherited != nil {
				// If the stored version inherits the revocation, the given one counts as written.
				if version.value, order = inherited, 1; erasedIndex >= 0 {
					versionIndex = erasedIndex
				}
			}
			result.IsWritten[versionIndex] = order > 0
			if order > 0 {
				transaction.Set(keys[keyIndex], version.value)
			}
		}
		return records.rewriteIndexedVersions(ctx)
	})
	if errors.Is(err, client.ErrUndetermined) {
		return WriteResult{IsWritten: result.IsWritten}, err
	} else if err != nil {
		return WriteResult{}, err
	}
	result.Timestamp = max(result.Timestamp, commitTimestamp)
	return result, nil
}

// findErasedVersion takes the greatest version of the cell of page. If that is what a block has left of
// one of versions, or of stored, it returns that version with the winner's revocation. The index of
// stored, which may be empty, is -1.
func findErasedVersion(page Version, winner []byte, versions []Version, stored []byte) (erasedIndex int, inherited []byte, _ error) {
	if !schema.MayPassRevocationOn(winner) {
		return 0, nil, nil
	}
	search := schema.ErasedVersionSearch{URL: page.url, Winner: winner}
	if erasedIndex = -1; len(stored) > 0 {
		if _, err := search.AddLoser(stored); err != nil {
			return 0, nil, err
		}
	}
	for index, version := range versions {
		if version.row != page.row || version.getColumn() != schema.SourceColumn {
			continue
		}
		if isResult, err := search.AddLoser(version.value); err != nil {
			return 0, nil, err
		} else if isResult {
			erasedIndex = index
		}
	}
	return erasedIndex, search.Result, nil
}

// readComparableCells returns enough of each stored version to order it against the
// encoded page that getCandidateVersion returns: the header, unless their fetch times are equal
// or one may pass its revocation on.
func readComparableCells(ctx context.Context, reader client.Reader, keys []client.Key, getCandidateVersion func(keyIndex int) []byte) ([]client.Cell, error) {
	cells, err := reader.BatchGetPrefixes(ctx, keys, schema.FixedHeaderBytes)
	if err != nil {
		return nil, err
	}
	err = completeCells(ctx, reader, cells, func(index int) bool {
		stored, candidate := cells[index].Value, getCandidateVersion(index)
		return schema.HasEqualFetchTime(stored, candidate) || schema.MayPassRevocationOn(stored) || (cells[index].Exists && schema.MayPassRevocationOn(candidate))
	})
	if err != nil {
		return nil, err
	}
	return cells, schema.ReadDigests(ctx, reader, cells)
}

// selectWinners returns each distinct cell of versions and the index in
// versions of that cell's winning version.
func selectWinners(versions []Version) (keys []client.Key, winners []int, err error) {
	keys, winners = make([]client.Key, 0, len(versions)), make([]int, 0, len(versions))
	indexByCell := make(map[[2]string]int, len(versions))
	for versionIndex, version := range versions {
		if version.value == nil {
			return nil, nil, fmt.Errorf("%w: versions[%d] is the zero Version", ErrInvalidChange, versionIndex)
		}
		cell := [2]string{version.row, version.getColumn()}
		keyIndex, found := indexByCell[cell]
		if !found {
			indexByCell[cell] = len(keys)
			keys = append(keys, client.Key{Table: schema.PageTable, Row: version.row, Column: version.getColumn()})
			winners = append(winners, versionIndex)
			continue
		}
		order, err := schema.CompareEncodedPages(version.url, version.value, versions[winners[keyIndex]].value)
		if err != nil {
			return nil, nil, err
		}
		if order > 0 {
			winners[keyIndex] = versionIndex
		}
	}
	return keys, winners, nil
}
