package verify

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// correctDefects removes malformed view rows, and makes the versions of pages equal.
func (r *repairIteration) correctDefects(ctx context.Context, transaction client.ReadWriter, defects []defect) error {
	var pageRows []string
	var cellKeys, counterKeys []client.Key
	for _, found := range defects {
		switch found.View {
		case ViewPages:
			pageRows = append(pageRows, found.Key.Row)
		case ViewRankingRows:
			if found.Expected == "" {
				cellKeys = append(cellKeys, found.Key)
			}
		case ViewInlinks, ViewClusterMembers, ViewRedirects, ViewHiddenLinks, ViewNotModifiedRecords:
			cellKeys = append(cellKeys, found.Key)
		default:
			counterKeys = append(counterKeys, found.Key)
		}
	}
	cells, cellErr := transaction.BatchGetPrefixes(ctx, cellKeys, 1)
	counters, counterErr := r.snapshot.BatchSum(ctx, counterKeys)
	if err := cmp.Or(cellErr, counterErr, r.correctRankingDefects(ctx, transaction, defects)); err != nil {
		return err
	}
	for _, cell := range cells {
		// A newer version is the observer's.
		if cell.Timestamp <= r.snapshot.Timestamp() {
			transaction.Delete(cell.Key)
		}
	}
	for _, counter := range counters {
		deltas, fieldCount := make([]int64, len(counter.Values)), 1
		for index, value := range counter.Values {
			deltas[index] = -value
		}
		if counter.Table == schema.DomainTable {
			fieldCount = schema.DomainFieldCount
		}
		// The fields of a counter that only has too many may be right.
		if len(deltas) > fieldCount {
			clear(deltas[:fieldCount])
		}
		transaction.Add(counter.Key, deltas...)
	}
	slices.Sort(pageRows)
	return r.correctPages(ctx, transaction, slices.Compact(pageRows))
}

// correctPages indexes the pages in rows, as the observer does where it can.
func (r *repairIteration) correctPages(ctx context.Context, transaction client.ReadWriter, rows []string) error {
	cells, err := schema.ReadVersions(ctx, transaction, rows)
	if err != nil {
		return err
	}
	isMalformed := func(cell client.Cell) bool {
		_, err := schema.DecodePageCell(cell)
		return cell.Exists && err != nil
	}
	var indexableRows []string
	for index, row := range rows {
		switch source, indexed := cells[2*index], cells[2*index+1]; {
		case isMalformed(source) && indexed.Exists && !isMalformed(indexed):
			transaction.Set(source.Key, indexed.Value)
		case isMalformed(source):
			transaction.Delete(source.Key)
			transaction.Delete(indexed.Key)
		case isMalformed(indexed):
			transaction.Copy(source, schema.IndexedColumn)
			// That ends the page's quarantine.
			transaction.Notify(source.Key)
			if page, err := schema.DecodePageCell(source); err == nil && page.Kind == crawl.KindLive && page.ContentHash != "" {
				transaction.Delete(schema.BuildDeclarationChangeKey(page.ContentHash, page.URL))
			}
		default:
			indexableRows = append(indexableRows, row)
		}
	}
	return r.indexer.IndexPages(ctx, transaction, indexableRows)
}

// correctRows adds to each counter its error at the snapshot, which the observer's
// deltas since then have not changed, and writes each cell as it should be now.
func (r *repairIteration) correctRows(ctx context.Context, transaction client.ReadWriter, rows []differingRow) error {
	var cellRows []differingRow
	var corrections []ranking.Correction
	var resizedHashes []string
	for _, row := range rows {
		deltas := row.sides[expectedSide].numbers
		for index, number := range row.sides[actualSide].numbers {
			deltas[index] -= number
		}
		switch row.id.view {
		case ViewInlinkCounts:
			transaction.Add(schema.BuildCountKey(row.id.key), deltas[:]...)
		case ViewClusterSizes:
			transaction.Add(schema.BuildSizeKey(row.id.key), deltas[:]...)
			transaction.Delete(schema.BuildSizeCorrectionKey(row.id.key))
			resizedHashes = append(resizedHashes, row.id.key)
		case ViewDomains:
			transaction.Add(schema.BuildDomainKey(row.id.key), deltas[:]...)
		default:
			if quantity, isRanking := row.id.findQuantity(); isRanking {
				corrections = append(corrections, ranking.Correction{Quantity: quantity, Amount: deltas[0]})
			} else {
				cellRows = append(cellRows, row)
			}
		}
	}
	r.hasRankingCorrections = r.hasRankingCorrections || len(corrections) > 0
	if r.rankingPhase.IsEnabled() && len(resizedHashes) > 0 {
		ranking.QueueClusterResizes(transaction, resizedHashes)
	}
	return cmp.Or(ranking.CorrectQuantities(ctx, transaction, r.domains, corrections), r.correctCells(ctx, transaction, cellRows))
}

// correctCells corrects links, redirects and cluster members, sorted by subkey, which is the
// page that owns them. A concurrent change of that page either leaves a cell's expected
// value as it is, or writes the cell and so conflicts.
func (r *repairIteration) correctCells(ctx context.Context, transaction client.ReadWriter, rows []differingRow) error {
	var pageKeys []client.Key
	var rowsByPage [][]differingRow
	for index, row := range rows {
		if index == 0 || row.id.subkey != rows[index-1].id.subkey {
			// The subkey of an extra member need not be a URL, and no page has the empty row.
			key := client.Key{Table: schema.PageTable, Column: schema.IndexedColumn}
			if schema.IsValidURL(row.id.subkey) {
				key.Row = schema.EncodeURLKey(row.id.subkey)
			}
			pageKeys, rowsByPage = append(pageKeys, key), append(rowsByPage, nil)
		}
		rowsByPage[len(rowsByPage)-1] = append(rowsByPage[len(rowsByPage)-1], row)
	}
	indexedCells, err := transaction.BatchGetPrefixes(ctx, pageKeys, 1)
	for index := 0; index < len(indexedCells) && err == nil; index++ {
		err = r.correctPageCells(ctx, transaction, indexedCells[index], rowsByPage[index])
	}
	return err
}

// correctPageCells reads nothing unless the page has changed since the snapshot.
func (r *repairIteration) correctPageCells(ctx context.Context, transaction client.ReadWriter, indexed client.Cell, rows []differingRow) error {
	keys := make([]client.Key, len(rows))
	for index, row := range rows {
		switch row.id.view {
		case ViewInlinks:
			keys[index] = schema.BuildLinkKey(row.id.subkey, row.id.key)
		case ViewHiddenLinks:
			keys[index] = schema.BuildHiddenLinkKey(row.id.subkey)
		case ViewRedirects:
			keys[index] = schema.BuildRedirectKey(row.id.subkey, row.id.key)
		default:
			keys[index] = schema.BuildMemberKey(row.id.key, row.id.subkey)
		}
	}
	var page *crawl.Change
	var storedCells []client.Cell
	if indexed.Timestamp > r.snapshot.Timestamp() {
		cells, err := transaction.BatchGet(ctx, append(keys, indexed.Key))
		if err != nil {
			return err
		}
		if page, err = schema.DecodePageCell(cells[len(keys)]); err != nil {
			return err
		}
		storedCells = cells
	}
	for index, row := range rows {
		key, expected, isStored := keys[index], row.sides[expectedSide], row.sides[actualSide] != rowValue{}
		if page != nil {
			expected, isStored = computeExpectedCell(page, schema.IsRewritten(storedCells[len(keys)]), row.id), storedCells[index].Exists
		} else if !indexed.Exists {
			expected = rowValue{}
		}
		switch rel := crawl.Rel(expected.numbers[1]); {
		case expected == rowValue{}:
			if isStored {
				transaction.Delete(key)
			}
		case row.id.view != ViewInlinks:
			transaction.Set(key, nil)
		default:
			transaction.Set(key, schema.EncodeLinkValue(expected.anchor, rel, isStored))
		}
	}
	return nil
}

// computeExpectedCell returns the value that page gives to a cell that it owns.
func computeExpectedCell(page *crawl.Change, isPageRewritten bool, id rowID) rowValue {
	switch id.view {
	case ViewHiddenLinks:
		if isPageRewritten && page.Kind == crawl.KindLive {
			return newRowValue(1)
		}
	case ViewInlinks:
		if index, found := slices.BinarySearchFunc(page.Links, id.key, func(link crawl.Link, url string) int { return strings.Compare(link.URL, url) }); found {
			return newLinkValue(page.Links[index].Anchor, page.Links[index].Rel)
		}
	case ViewRedirects:
		if page.RedirectTo == id.key {
			return newRowValue(1)
		}
	default:
		if page.Kind == crawl.KindLive && page.ContentHash != "" && page.ContentHash == id.key {
			return newRowValue(1)
		}
	}
	return rowValue{}
}
