package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/patch"
	"github.com/cutwater/cutwater/proto/pb"
)

func formatSimilarValue(number uint64) []byte {
	return fmt.Appendf(nil, "<version %d>%s", number, strings.Repeat("shared text ", 12))
}

// writeSimilarValue stores a value as a conditional write would, and returns it.
func (m *modelledEngine) writeSimilarValue(row, column string) []byte {
	whole := rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(column), Value: formatSimilarValue(m.lastTimestamp)}
	stored := whole
	m.read(nil, func(reader *Reader) {
		if encoded := reader.GetVersion([]byte(row), whole.Column, math.MaxUint64).EncodePatch(whole.Value); encoded != nil {
			stored.Operation, stored.Value = rowcodec.OperationPatch, encoded
		}
	})
	if m.leader != nil {
		stored = m.leader.lastStored
	}
	m.lastStored = stored
	m.commitMutation(row, stored)
	versions := m.versions[address{row, column, rowcodec.FamilyCell}]
	versions[len(versions)-1].Mutation = whole
	return whole.Value
}

func (m *modelledEngine) listCellKinds() (kinds []kind) {
	require.NoError(m.t, m.visitEntries(func(key, _ []byte) error {
		if dataKey(key).getFamily() == rowcodec.FamilyCell {
			kinds = append(kinds, dataKey(key).getKind())
		}
		return nil
	}))
	return kinds
}

func TestColdReadOfOftenPatchedCellIsBounded(t *testing.T) {
	m := newModelledEngine(t)
	for range 3 * (MaxPatchCount + 1) {
		m.writeSimilarValue("row", "source")
		m.flush()
	}
	m.remainingReadCount = 0
	m.read(nil, func(reader *Reader) { reader.GetVersion([]byte("row"), []byte("source"), math.MaxUint64) })
	require.LessOrEqual(t, -m.remainingReadCount, 2*(MaxPatchCount+1), "an index and a block for each patch, and for the whole version")
	chain := append(slices.Repeat([]kind{kindPatch}, MaxPatchCount), kindValue)
	require.Equal(t, slices.Repeat(chain, 3), m.listCellKinds())
	m.requireModelAt(m.lastTimestamp)
}

func TestCopyIsNoBase(t *testing.T) {
	m := newModelledEngine(t)
	m.writeSimilarValue("row", "source")
	m.applyAction("copy", 0)
	m.writeSimilarValue("row", "copy")
	require.Equal(t, []kind{kindValue, kindReference, kindValue}, m.listCellKinds())
}

func TestCollectionExpandsPatchesAndDropsTheirBases(t *testing.T) {
	m := newModelledEngine(t)
	for _, action := range []string{"patch", "patch", "copy", "patch", "patch"} {
		m.applyAction(action, 0)
	}
	m.collectGarbage(m.lastTimestamp - 1)
	require.Equal(t, []kind{kindReference, kindPatch, kindExpanded, kindExpanded}, m.listCellKinds())
	m.applyAction("delete", 0)
	m.collectGarbage(m.lastTimestamp)
	require.Equal(t, []kind{kindReference, kindTombstone, kindExpanded}, m.listCellKinds())
	m.commitMutation("row", rowcodec.Mutation{Operation: rowcodec.OperationDelete, Column: []byte("copy")})
	m.collectGarbage(m.lastTimestamp)
	require.Empty(t, m.listCellKinds())
}

func TestExpandedVersionHidesItsPatch(t *testing.T) {
	m := newModelledEngine(t)
	m.writeSimilarValue("row", "source")
	m.writeSimilarValue("row", "source")
	m.applyAction("copy", 0)
	var patchKey, patchValue []byte
	require.NoError(t, m.visitEntries(func(key, value []byte) error {
		if dataKey(key).getKind() == kindPatch {
			patchKey, patchValue = bytes.Clone(key), bytes.Clone(value)
		}
		return nil
	}))
	m.collectGarbage(m.lastTimestamp)
	m.write(func(writer *Writer) { writer.Tree.Add(patchKey, patchValue) })
	m.requireModelAt(m.lastTimestamp)
	m.writeSimilarValue("row", "source")
	m.requireModelAt(m.lastTimestamp)
	m.collectGarbage(m.lastTimestamp)
	require.Equal(t, []kind{kindReference, kindExpanded, kindExpanded}, m.listCellKinds())
}

func TestBackupHasWholeValuesOfPatches(t *testing.T) {
	m := newModelledEngine(t)
	m.writeSimilarValue("row", "source")
	copied := m.writeSimilarValue("row", "source")
	m.applyAction("copy", 0)
	newest := m.writeSimilarValue("row", "source")
	expected := rowcodec.Mutations(nil).
		Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("copy"), Value: copied}).
		Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("source"), Value: newest})
	m.read(nil, func(reader *Reader) {
		chunk, _ := reader.ReadBackupChunk(BackupOptions{Timestamp: m.lastTimestamp, Since: 2, MaxBytes: math.MaxInt, Observed: []*pb.ObservedColumn{{Column: []byte("source")}}})
		require.Equal(t, rowcodec.Batch(nil).Append(nil, []byte("row"), expected), rowcodec.Batch(chunk.Cells))
		require.Len(t, chunk.Notifications, 2)
		require.Equal(t, []uint64{m.lastTimestamp, 4}, []uint64{chunk.Notifications[0].Timestamp, chunk.Notifications[1].Timestamp})
	})
}

func TestPatchWithoutItsBaseFailsReadsAndSurvivesCollection(t *testing.T) {
	// The scans that follow a collection omit this column.
	const column = "\xffsource"
	for baseTimestamp, expectedError := range map[uint64]error{1: ErrDanglingReference, 2: patch.ErrInvalid} {
		m := newModelledEngine(t)
		m.writeSimilarValue("row", column)
		otherBase := Version{Value: formatSimilarValue(1000), Timestamp: baseTimestamp, CanBeBase: true}
		m.commitMutation("row", rowcodec.Mutation{Operation: rowcodec.OperationPatch, Column: []byte(column), Value: otherBase.EncodePatch(formatSimilarValue(1))})
		clear(m.versions)
		m.collectGarbage(m.lastTimestamp)
		view := m.tree.OpenView()
		reader := NewReader(view, nil, rowcodec.MaxRow)
		reader.Get(rowcodec.FamilyCell, []byte("row"), []byte(column), m.lastTimestamp)
		require.ErrorIs(t, reader.Close(), expectedError)
		view.Close()
	}
}
