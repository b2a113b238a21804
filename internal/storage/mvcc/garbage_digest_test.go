package mvcc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

type filteredEntry struct {
	key   dataKey
	value []byte
}

// runEditedCollection writes a collection in which editOutput changes the result of the filter.
func (m *modelledEngine) runEditedCollection(t *testing.T, collector compaction.Collector, editOutput func([]filteredEntry) []filteredEntry) error {
	filter := collector.Filter
	collector.Filter = func(view *lsm.View, emit lsm.Visitor) error {
		var entries []filteredEntry
		require.NoError(t, filter(view, func(key, value []byte) error {
			entries = append(entries, filteredEntry{bytes.Clone(key), bytes.Clone(value)})
			return nil
		}))
		entries = editOutput(entries)
		slices.SortFunc(entries, func(first, second filteredEntry) int { return bytes.Compare(first.key, second.key) })
		for _, entry := range entries {
			require.NoError(t, emit(entry.key, entry.value))
		}
		return nil
	}
	planned := compaction.PlanCollection(m.tree, collector, nil)
	defer planned.Close()
	_, err := planned.Write(t.Context())
	return err
}

// newEngineWithAllKinds returns an engine whose collection at safePoint emits each kind of key.
func newEngineWithAllKinds(t *testing.T) (m *modelledEngine, safePoint uint64) {
	m = newModelledEngine(t)
	for _, operation := range []rowcodec.Operation{rowcodec.OperationSet, rowcodec.OperationDelete} {
		m.commitMutation("deleted", rowcodec.Mutation{Operation: operation, Column: []byte("source")})
	}
	m.writeSimilarValue("other", "source")
	for _, action := range []string{"add", "add", "patch", "patch", "copy", "delete"} {
		m.applyAction(action, 0)
	}
	safePoint = m.lastTimestamp
	m.applyAction("add", 0)
	m.writeSimilarValue("other", "source")
	m.flush()
	return m, safePoint
}

func TestCollectionFailsAfterAnyOneWrongOutputEntry(t *testing.T) {
	t.Parallel()
	m, safePoint := newEngineWithAllKinds(t)
	var kinds []kind
	require.NoError(t, m.runEditedCollection(t, NewCollector(safePoint), func(entries []filteredEntry) []filteredEntry {
		for _, entry := range entries {
			kinds = append(kinds, entry.key.getKind())
		}
		return entries
	}))
	require.Subset(t, kinds, []kind{kindRollup, kindDelta, kindValue, kindTombstone, kindReference, kindExpanded, kindPatch})
	for index, versionKind := range kinds {
		require.ErrorIs(t, m.runEditedCollection(t, NewCollector(safePoint), func(entries []filteredEntry) []filteredEntry {
			return slices.Delete(entries, index, index+1)
		}), table.ErrWrongContent, "entry %d of kind %d is dropped", index, versionKind)
		require.ErrorIs(t, m.runEditedCollection(t, NewCollector(safePoint), func(entries []filteredEntry) []filteredEntry {
			if entry := entries[index]; versionKind == kindTombstone {
				entry.key[len(entry.key)-1] = byte(kindValue)
			} else {
				entry.value[len(entry.value)-1] ^= 2
			}
			return entries
		}), table.ErrWrongContent, "entry %d of kind %d has a wrong bit", index, versionKind)
	}
}

func TestCollectionThatKeepsDeletedVersionFails(t *testing.T) {
	t.Parallel()
	m, safePoint := newEngineWithAllKinds(t)
	deletedKey := appendVersion(appendColumnPrefix(nil, []byte("deleted"), rowcodec.FamilyCell, []byte("source")), 2, kindValue)
	require.ErrorIs(t, m.runEditedCollection(t, NewCollector(safePoint), func(entries []filteredEntry) []filteredEntry {
		return append(entries, filteredEntry{key: deletedKey})
	}), table.ErrWrongContent)
}

func TestCollectionWhoseFilterHasGreaterSafePointFails(t *testing.T) {
	t.Parallel()
	m, safePoint := newEngineWithAllKinds(t)
	collector := NewCollector(safePoint)
	collector.Filter = NewGarbageFilter(safePoint + 2)
	require.ErrorIs(t, m.runEditedCollection(t, collector, slices.Clone), table.ErrWrongContent)
}
