package mvcc

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

func (m *modelledEngine) setRow(index int, operation rowcodec.Operation) {
	m.commitMutation(fmt.Sprintf("group\x00%05d", index), rowcodec.Mutation{Operation: operation, Column: []byte("c"), Value: []byte{}})
}

func newEngineWithDeletedRows(t *testing.T, rowCount int) *modelledEngine {
	m := newModelledEngine(t)
	for _, operation := range []rowcodec.Operation{rowcodec.OperationSet, rowcodec.OperationDelete} {
		for index := range rowCount {
			m.setRow(index, operation)
		}
		m.flush()
	}
	m.setRow(rowCount, rowcodec.OperationSet)
	return m
}

// Rows return and disappear inside the gaps, and scans go back to before that.
func TestGapsChangeNoScan(t *testing.T) {
	t.Parallel()
	const rowCount = 4 * minGapSteps
	m, gaps, random := newEngineWithDeletedRows(t, rowCount), &Gaps{}, rand.New(rand.NewPCG(1, 0))
	timestamps := []uint64{m.lastTimestamp - 20, m.lastTimestamp}
	for round := range 40 {
		for _, timestamp := range []uint64{m.lastTimestamp, timestamps[random.IntN(len(timestamps))]} {
			options := ScanOptions{Family: rowcodec.FamilyCell, Timestamp: timestamp, MaxCells: 1 + random.IntN(3), MaxBytes: math.MaxInt}
			if round%5 == 4 {
				options.Column = []byte("other")
			}
			expected := m.scanInPages(options)
			// Some scans are ahead of the stable timestamp.
			options.Gaps, options.StableTimestamp = gaps, m.lastTimestamp-uint64(random.IntN(2)*random.IntN(50))
			require.Equal(t, expected, m.scanInPages(options), "round %d at %d", round, timestamp)
		}
		m.setRow(random.IntN(8)*rowCount/8+random.IntN(2), []rowcodec.Operation{rowcodec.OperationSet, rowcodec.OperationDelete, rowcodec.OperationDelete}[random.IntN(3)])
		if timestamps = append(timestamps, m.lastTimestamp); round%7 == 0 {
			m.flush()
		}
	}
	require.NotEmpty(t, gaps.gaps)
}

func TestScanSkipsGapThatStableScanFound(t *testing.T) {
	t.Parallel()
	// Each row also has two outcome records in one column.
	m, gaps := newEngineWithDeletedRows(t, maxScannedColumns*3/4), &Gaps{}
	countPages := func(stableTimestamp uint64) (pageCount int) {
		for start := []byte{}; start != nil; pageCount++ {
			m.read(start, func(reader *Reader) {
				_, resume := reader.Scan(ScanOptions{Family: rowcodec.FamilyCell, Timestamp: m.lastTimestamp, MaxCells: 10, MaxBytes: 1000, Gaps: gaps, StableTimestamp: stableTimestamp})
				start = resume.Row
			})
		}
		return pageCount
	}
	require.Equal(t, []int{2, 2, 1}, []int{countPages(0), countPages(m.lastTimestamp), countPages(0)})
}

// Concurrent scans at different timestamps each find every page of a long span.
func TestPagesOfAnySpanBecomeOneGap(t *testing.T) {
	t.Parallel()
	const pageCount, deletionTimestamp = 10 * maxGapCount, 10
	gaps, getBound := &Gaps{}, func(page int) []byte { return fmt.Appendf(nil, "%05d", page) }
	for page := range pageCount {
		for _, timestamp := range []uint64{30, 20, 40} {
			gaps.addGap(gap{"c", getBound(page), getBound(page + 1), deletionTimestamp, timestamp}, 0)
		}
	}
	expected := []gap{{"c", getBound(0), getBound(pageCount), deletionTimestamp, 20}}
	require.Equal(t, expected, gaps.gaps)

	gaps.addGap(gap{"c", getBound(1), getBound(2), 1, deletionTimestamp - 1}, 0)
	require.Equal(t, expected, gaps.gaps, "a scan from before the deletions displaced the gap")
}

func (m *modelledEngine) countCells(gaps *Gaps, timestamp uint64) (cellCount int) {
	m.read(nil, func(reader *Reader) {
		cells, _ := reader.Scan(ScanOptions{Family: rowcodec.FamilyCell, Timestamp: timestamp, MaxCells: 10, MaxBytes: 1000, Gaps: gaps, StableTimestamp: m.lastTimestamp})
		cellCount = len(cells)
	})
	return cellCount
}

func TestGapHidesNoCommitAboveStableTimestamp(t *testing.T) {
	t.Parallel()
	m, gaps := newEngineWithDeletedRows(t, 2*minGapSteps), &Gaps{}
	timestamp := m.lastTimestamp + 100
	require.Equal(t, 1, m.countCells(gaps, timestamp))
	require.Len(t, gaps.gaps, 1)
	m.setRow(minGapSteps, rowcodec.OperationSet)
	require.Equal(t, 2, m.countCells(gaps, timestamp))
}

// The renewing scan sees none of the deletions, which a scan of an older snapshot must not skip.
func TestRenewedGapKeepsTimestampOfItsDeletions(t *testing.T) {
	t.Parallel()
	m, gaps := newEngineWithDeletedRows(t, 2*minGapSteps), &Gaps{}
	deletionTimestamp := m.lastTimestamp - 2
	for range 2 {
		m.setRow(2*minGapSteps, rowcodec.OperationSet)
		require.Equal(t, 1, m.countCells(gaps, m.lastTimestamp))
		require.Len(t, gaps.gaps, 1)
		require.Equal(t, []uint64{deletionTimestamp, m.lastTimestamp}, []uint64{gaps.gaps[0].firstTimestamp, gaps.gaps[0].lastTimestamp})
	}
	require.Equal(t, 1, m.countCells(gaps, deletionTimestamp-1))
}

// tryScan returns the number of cells in one page of a stable scan.
func (m *modelledEngine) tryScan(gaps *Gaps, column string) (cellCount int, err error) {
	view := m.tree.OpenView()
	defer view.Close()
	reader := NewReader(view, nil, rowcodec.MaxRow)
	cells, _ := reader.Scan(ScanOptions{Family: rowcodec.FamilyCell, Column: []byte(column), Timestamp: m.lastTimestamp, MaxCells: 10, MaxBytes: 1000, Gaps: gaps, StableTimestamp: m.lastTimestamp})
	return len(cells), reader.Close()
}

func TestGapOfOneColumnHidesNoOtherColumn(t *testing.T) {
	t.Parallel()
	m, gaps := newEngineWithDeletedRows(t, 2*minGapSteps), &Gaps{}
	for expected, column := range []string{"other", "c"} {
		cellCount, err := m.tryScan(gaps, column)
		require.NoError(t, err)
		require.Equal(t, expected, cellCount)
		require.NotEmpty(t, gaps.gaps)
	}
}

// A failed read looks like the end of the data, to the scan and to its search for changes.
func TestFailedReadIsReportedAndRecordsNoGap(t *testing.T) {
	t.Parallel()
	m, gaps := newEngineWithDeletedRows(t, 2*minGapSteps), &Gaps{}
	m.flush()
	requireFailure := func(readIndex int) {
		m.remainingReadCount = readIndex
		_, err := m.tryScan(gaps, "c")
		require.ErrorIs(t, err, errorfs.ErrInjected, "at read %d", readIndex)
	}
	countReads := func(gaps *Gaps) int {
		m.remainingReadCount = 0
		_, err := m.tryScan(gaps, "c")
		require.NoError(t, err)
		return -m.remainingReadCount
	}
	requireFailure(countReads(nil) - 10)
	require.Empty(t, gaps.gaps)

	countReads(gaps)
	m.setRow(minGapSteps, rowcodec.OperationSet)
	m.flush()
	for readIndex := range countReads(&Gaps{gaps: slices.Clone(gaps.gaps)}) {
		requireFailure(1 + readIndex)
	}
}

func TestClearDiscardsGapsThatAreAddedOrCopiedLate(t *testing.T) {
	gaps, parent, found := &Gaps{}, &Gaps{}, gap{"c", []byte("a"), []byte("b"), 1, 2}
	generation := gaps.GetGeneration()
	parent.addGap(found, parent.GetGeneration())
	gaps.Clear()
	gaps.addGap(found, generation)
	require.Empty(t, gaps.gaps)
	gaps.CopyFrom(parent)
	require.Empty(t, gaps.gaps)
	gaps.addGap(found, gaps.GetGeneration())
	require.Len(t, gaps.gaps, 1)
}

func TestGapOfAllColumnsHidesNoReservedColumn(t *testing.T) {
	t.Parallel()
	const column = "\xffreserved"
	m, gaps := newEngineWithDeletedRows(t, 2*minGapSteps), &Gaps{}
	m.commitMutation("group\x0000100", rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(column), Value: []byte{}})
	for _, scannedColumn := range []string{"", column} {
		cellCount, err := m.tryScan(gaps, scannedColumn)
		require.NoError(t, err)
		require.Equal(t, 1, cellCount, "column %q", scannedColumn)
	}
}
