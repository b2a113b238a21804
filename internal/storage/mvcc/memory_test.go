package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
)

func (m *modelledEngine) setCell(row, column string, value []byte) {
	m.commitMutation(row, rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(column), Value: value})
}

func (m *modelledEngine) copySource(column string, timestamp uint64) {
	m.commitMutation("row", rowcodec.Mutation{Operation: rowcodec.OperationCopy, Column: []byte(column), Value: rowcodec.NewReference("source", timestamp)})
}

func TestCollectionHoldsOneChainOfCopiedVersions(t *testing.T) {
	t.Parallel()
	const versionCount = 10*(MaxPatchCount+1) + 2
	m := newModelledEngine(t)
	for index := range versionCount {
		m.writeSimilarValue("row", "source")
		m.copySource(fmt.Sprintf("copy-%02d", index), m.lastTimestamp)
	}
	view := m.tree.OpenView()
	defer view.Close()
	countVersion := func(key dataKey) int { return bytes.Count(key.getColumnPrefix(), []byte("source")) }
	readCount, emittedCount := 0, 0
	view.OnVisit = func(key, _ []byte) {
		readCount += countVersion(key)
		require.LessOrEqual(t, readCount-emittedCount, MaxPatchCount+1)
	}
	require.NoError(t, NewGarbageFilter(m.lastTimestamp)(view, func(key, _ []byte) error {
		emittedCount += countVersion(key)
		return nil
	}))
	require.Equal(t, versionCount, emittedCount)
}

func TestRowLimitCountsValuesOfCopies(t *testing.T) {
	t.Parallel()
	m := newModelledEngine(t)
	m.setCell("row", "source", make([]byte, 1000))
	sourceTimestamp := m.lastTimestamp
	for index := range 20 {
		m.copySource(fmt.Sprintf("copy-%02d", index), sourceTimestamp)
	}
	scanRows := func(maxRowBytes int) (err error) {
		m.read(nil, func(reader *Reader) {
			_, err = reader.AppendRows(nil, RowScanOptions{Timestamp: m.lastTimestamp, MaxBytes: 100, MaxRowBytes: maxRowBytes})
		})
		return err
	}
	require.NoError(t, scanRows(5000))
	m.setCell("row", "source", nil)
	require.NoError(t, scanRows(25_000))
	require.ErrorContains(t, scanRows(5000), `row "row" exceeds the limit of 5000 bytes`)
	m.setCell("the next row", "source", nil)
	require.ErrorContains(t, scanRows(5000), `row "row" exceeds the limit of 5000 bytes`)
}

func TestPageOfChangesIsBoundedByItsWholeKeys(t *testing.T) {
	t.Parallel()
	const changeCount, prefixBytes, maxBytes = 100, 500, 1000
	for _, isOneRow := range []bool{false, true} {
		m := newModelledEngine(t)
		for index := range changeCount {
			row, column := strings.Repeat("p", prefixBytes), fmt.Sprintf("%03d", index)
			if !isOneRow {
				row, column = row+column, "c"
			}
			m.addDelta(row, column, 1)
		}
		options := ChangeOptions{Since: 1, Until: m.lastTimestamp, MaxBytes: maxBytes}
		m.read(nil, func(reader *Reader) {
			page, _, _ := reader.ScanChanges(options)
			keyBytes := 0
			for row, mutations := range page.All() {
				for range mutations.All() {
					keyBytes += len(row)
				}
			}
			require.LessOrEqual(t, keyBytes, 4*maxBytes+prefixBytes)
		})
		require.Len(t, m.scanChangesInPages(options), changeCount)
	}
}

const largeValueBytes = 1 << 20

// newEngineWithLargeValues returns runCount runs, each with one version of "shared" and one row of its own.
func newEngineWithLargeValues(t *testing.T, runCount int) *modelledEngine {
	m := newModelledEngine(t)
	for index := range runCount {
		value := bytes.Repeat([]byte{byte(index)}, largeValueBytes)
		m.setCell(fmt.Sprintf("row-%d", runCount-index), "c", value)
		m.setCell("shared", "c", value)
		m.flush()
	}
	return m
}

func TestReadOfLargeValuesChargesForOneOfThem(t *testing.T) {
	t.Parallel()
	const runCount = 8
	m := newEngineWithLargeValues(t, runCount)
	view := m.tree.OpenView()
	defer view.Close()
	view.Memory = &memory.Account{Pool: memory.NewPool(math.MaxInt64)}
	reader := NewReader(view, nil, rowcodec.MaxRow)
	cells, _ := reader.Scan(ScanOptions{Family: rowcodec.FamilyCell, Timestamp: m.lastTimestamp, MaxCells: math.MaxInt, MaxBytes: math.MaxInt})
	require.Len(t, cells, runCount+1)
	for index, cell := range cells[:runCount] {
		require.Equal(t, largeValueBytes, bytes.Count(cell.Value, []byte{byte(runCount - 1 - index)}))
	}
	require.InDelta(t, 7*largeValueBytes, view.Memory.GetBytes(), largeValueBytes)
	for index := range runCount {
		cell := reader.Get(rowcodec.FamilyCell, []byte("shared"), []byte("c"), uint64(4*(index+1)))
		require.Equal(t, largeValueBytes, bytes.Count(cell.Value, []byte{byte(index)}))
	}
	require.NoError(t, reader.Close())
	require.Zero(t, view.Memory.GetBytes())
}

// Each run has one block, so a cursor that retained its value would read nothing after the seek.
func TestLargeValueIsReadWhenItsKeyIsNextAndFailureEndsScan(t *testing.T) {
	t.Parallel()
	m := newModelledEngine(t)
	for index := range 4 {
		key := appendVersion(appendColumnPrefix(nil, []byte("row"), rowcodec.FamilyCell, []byte("c")), uint64(index+1), kindValue)
		m.tree.Add(key, bytes.Repeat([]byte{byte(index)}, largeValueBytes))
		m.tree.Publish()
		m.flush()
	}
	view := m.tree.OpenView()
	defer view.Close()
	iterator := view.NewIterator(lsm.IteratorOptions{})
	require.True(t, iterator.Seek(nil))
	require.Equal(t, largeValueBytes, bytes.Count(iterator.GetValue(), []byte{3}))
	require.True(t, iterator.Next())
	require.Equal(t, largeValueBytes, bytes.Count(iterator.GetValue(), []byte{2}))
	m.remainingReadCount = 1
	require.False(t, iterator.Next())
	require.Error(t, iterator.Close())
}
