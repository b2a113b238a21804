package mvcc

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
)

// collectGarbage checks the read results afterwards.
func (m *modelledEngine) collectGarbage(safePoint uint64, timestamps ...uint64) (droppedCount int64) {
	m.flush()
	planned := compaction.PlanCollection(m.tree, NewCollector(safePoint), nil)
	defer planned.Close()
	droppedCount, err := planned.Write(context.Background())
	require.NoError(m.t, err)
	require.NoError(m.t, planned.Install(commitNothing))
	for _, timestamp := range append(timestamps, safePoint, m.lastTimestamp) {
		m.requireModelAt(timestamp)
	}
	return droppedCount
}

func (m *modelledEngine) visitEntries(visit lsm.Visitor) error {
	view := m.tree.OpenView()
	defer view.Close()
	return view.Visit(lsm.IteratorOptions{}, visit)
}

func (m *modelledEngine) listKeptEntries(safePoint uint64) (entries []string) {
	view := m.tree.OpenView()
	defer view.Close()
	require.NoError(m.t, NewGarbageFilter(safePoint)(view, func(key, value []byte) error {
		entries = append(entries, fmt.Sprintf("%q=%q", key, value))
		return nil
	}))
	return entries
}

// requireNoGarbage expects one key at or below safePoint for each value that exists
// there, and the outcomes of exactly the transactions that started at or above it.
func (m *modelledEngine) requireNoGarbage(safePoint uint64) {
	var expectedValueCount, expectedOutcomeCount, valueCount, outcomeCount int
	for target, versions := range m.versions {
		if m.getExpected(target, safePoint) != "" {
			expectedValueCount++
		}
		for _, v := range versions {
			if v.timestamp-1 >= safePoint {
				expectedOutcomeCount++
			}
		}
	}
	require.NoError(m.t, m.visitEntries(func(key, _ []byte) error {
		if dataKey(key).getFamily() == familyOutcome {
			outcomeCount++
		} else if dataKey(key).getTimestamp() <= safePoint {
			valueCount++
		}
		return nil
	}))
	require.Equal(m.t, expectedValueCount, valueCount, "values at or below %d", safePoint)
	require.Equal(m.t, expectedOutcomeCount, outcomeCount, "outcomes at safe point %d", safePoint)
}

func TestCollectionKeepsEveryAnswerAndNoGarbage(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m, safePoint := newModelledEngine(t), uint64(0)
		for range 2 {
			m.commitRandomVersions(t)
			safePoint = m.lastTimestamp - rapid.Uint64Range(0, m.lastTimestamp-safePoint).Draw(t, "safe point lag")
			m.collectGarbage(safePoint, rapid.SliceOfN(rapid.Uint64Range(safePoint, m.lastTimestamp), 3, 3).Draw(t, "timestamps")...)
			m.requireNoGarbage(safePoint)
			require.Zero(t, m.collectGarbage(safePoint))
		}
	})
}

// Replicas collect at different times, and their checksums are of what a collection keeps.
func TestKeptEntriesDoNotDependOnEarlierCollections(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		eager, lazy, safePoint := newModelledEngine(t), newModelledEngine(t), uint64(0)
		lazy.leader = eager
		for step := range rapid.IntRange(1, 40).Draw(t, "step count") {
			action := rapid.SampledFrom([]string{"set", "patch", "patch", "patch", "delete", "copy", "add", "subtract", "collect"}).Draw(t, "action")
			if action == "collect" {
				safePoint = eager.lastTimestamp - rapid.Uint64Range(0, eager.lastTimestamp-safePoint).Draw(t, "safe point lag")
				eager.collectGarbage(safePoint)
			}
			eager.applyAction(action, step)
			lazy.applyAction(action, step)
			require.Equal(t, lazy.listKeptEntries(safePoint), eager.listKeptEntries(safePoint))
		}
	})
}

func (m *modelledEngine) applyAction(action string, step int) {
	switch versions := m.versions[address{"row", "source", rowcodec.FamilyCell}]; {
	case action == "set":
		m.commitMutation("row", rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("source"), Value: []byte{byte(step)}})
	case action == "patch":
		m.writeSimilarValue("row", "source")
	case action == "delete":
		m.commitMutation("row", rowcodec.Mutation{Operation: rowcodec.OperationDelete, Column: []byte("source")})
	case action == "copy" && len(versions) > 0 && versions[len(versions)-1].Operation == rowcodec.OperationSet:
		latest := versions[len(versions)-1]
		m.commitMutation("row", rowcodec.Mutation{Operation: rowcodec.OperationCopy, Column: []byte("copy"), Value: rowcodec.NewReference("source", latest.timestamp)})
		copies := m.versions[address{"row", "copy", rowcodec.FamilyCell}]
		copies[len(copies)-1].Mutation = latest.Mutation
	case action == "add":
		m.addDelta("row", "sum", 1)
	case action == "subtract":
		m.addDelta("row", "sum", -1)
	}
}

func TestCollectionKeepsReferencedVersionsOnly(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m, safePoint := newModelledEngine(t), uint64(0)
		for step := range rapid.IntRange(1, 30).Draw(t, "step count") {
			action := rapid.SampledFrom([]string{"set", "patch", "patch", "patch", "delete", "copy", "copy", "collect"}).Draw(t, "action")
			if m.applyAction(action, step); action == "collect" {
				safePoint = m.lastTimestamp - rapid.Uint64Range(0, m.lastTimestamp-safePoint).Draw(t, "safe point lag")
				m.collectGarbage(safePoint)
			}
			m.requireModelAt(safePoint)
			m.requireModelAt(m.lastTimestamp)
		}
		m.collectGarbage(m.lastTimestamp)
		m.requireModelAt(m.lastTimestamp)
		require.LessOrEqual(t, m.tree.GetStatus().Total.KeyCount, int64(3), "the copy, the version that it refers to, and the newest version")
	})
}
