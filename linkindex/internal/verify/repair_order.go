package verify

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// repairDifferingRows corrects the rows that filter selects. It adds all missing members of
// clusters before it corrects any size, and only then deletes the extra members. So it leaves no
// snapshot with a size but no member, at which the cluster would have no canonical URL.
func (r *repairIteration) repairDifferingRows(ctx context.Context, filter *hashFilter) error {
	commitRows := func(rows []differingRow) error {
		slices.SortFunc(rows, func(first, second differingRow) int { return strings.Compare(first.id.subkey, second.id.subkey) })
		return commitCorrections(ctx, r, rows, r.correctRows)
	}
	var sizes, extraMembers deferredRows
	defer func() { _, _ = sizes.file.Close(), extraMembers.file.Close() }()
	err := r.visitDifferingRows(ctx, filter, filter.estimateRowCount(r.estimateRowCount())/r.maxCollectedRows+1, func(rows []differingRow) error {
		var otherRows []differingRow
		for _, row := range rows {
			switch {
			case row.id.view == ViewClusterSizes:
				sizes.addDifferingRow(row)
			case row.id.view == ViewClusterMembers && row.sides[expectedSide] == rowValue{}:
				extraMembers.addDifferingRow(row)
			default:
				otherRows = append(otherRows, row)
			}
		}
		return commitRows(otherRows)
	})
	if err == nil {
		err = sizes.visitBatches(commitRows)
	}
	if err == nil {
		err = extraMembers.visitBatches(commitRows)
	}
	return err
}

// deferredRows is a partition in which both sides of each differing row are adjacent.
type deferredRows struct{ partition }

func (d *deferredRows) addDifferingRow(row differingRow) {
	for index, value := range row.sides {
		d.addRow(newSideRow(side(index), row.id, value))
	}
}

// visitBatches passes the rows to visit, up to MaxRepairBatchRows at a time.
func (d *deferredRows) visitBatches(visit func([]differingRow) error) error {
	sink := &batchingSink{visit: visit}
	if err := d.replayRows(sink); err != nil {
		return fmt.Errorf("hold rows in a temporary file: %w", err)
	}
	sink.flushRows()
	return sink.err
}

// batchingSink joins adjacent sides, and drops all rows after an error of visit.
type batchingSink struct {
	visit func([]differingRow) error
	rows  []differingRow
	err   error
}

func (s *batchingSink) addRow(side side, id rowID, value rowValue) {
	if len(s.rows) == 0 || s.rows[len(s.rows)-1].id != id {
		if len(s.rows) == MaxRepairBatchRows {
			s.flushRows()
		}
		s.rows = append(s.rows, differingRow{id, new([2]rowValue)})
	}
	s.rows[len(s.rows)-1].sides[side] = value
}

func (s *batchingSink) flushRows() {
	if s.err == nil {
		s.err = s.visit(s.rows)
	}
	s.rows = nil
}
