package mvcc

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/proto/pb"
)

// collectGarbage checks the answers and the usage after each command.
func (m *modelledEngine) collectGarbage(safePoint uint64, timestamps ...uint64) (commandCount int) {
	before := m.measureUsage()
	expected := before
	usage, err := CollectGarbage(m.engine, nil, MaxRow, safePoint, m.spareDeltaCount, func(command *pb.MaintenanceCommand) error {
		m.applyCommand(command)
		for _, timestamp := range slices.Compact(append(timestamps, safePoint, m.lastTimestamp)) {
			m.requireModelAt(timestamp)
		}
		commandCount, expected = commandCount+1, expected.Add(command.UsageChange)
		require.True(m.t, expected.EqualVT(m.measureUsage()), "usage %v, expected %v", m.measureUsage(), expected)
		return nil
	})
	require.NoError(m.t, err)
	require.True(m.t, before.EqualVT(usage), "usage %v, expected %v", usage, before)
	return commandCount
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
	require.NoError(m.t, VisitKeys(m.engine, KeyspaceData.GetSpan(nil, MaxRow), func(key, _ []byte) error {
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
			m.commitRandomHistory(t)
			safePoint = m.lastTimestamp - rapid.Uint64Range(0, m.lastTimestamp-safePoint).Draw(t, "safe point lag")
			m.collectGarbage(safePoint, rapid.SliceOfN(rapid.Uint64Range(safePoint, m.lastTimestamp), 3, 3).Draw(t, "timestamps")...)
			m.requireNoGarbage(safePoint)
			require.Zero(t, m.collectGarbage(safePoint))
		}
	})
}

// With keys this long a command holds about ten deletions, so commands end inside
// columns: between a tombstone and what it hides, or a rollup and what it covers.
func TestCollectionKeepsEveryAnswerAfterEachCommand(t *testing.T) {
	t.Parallel()
	for _, padding := range []int{0, 3, 7} {
		m := newModelledEngine(t)
		row := strings.Repeat("r", maxGarbageCommandBytes/10)
		for range 15 + padding {
			m.commitMutation(row, Mutation{Operation: OperationSet, Column: []byte("c"), Value: []byte("hidden")})
		}
		m.commitMutation(row, Mutation{Operation: OperationDelete, Column: []byte("c")})
		for column, lastDelta := range map[string]int64{"nonzero": 5, "zero": -LongSumLength - 1} {
			for range LongSumLength {
				m.addDelta(row, column, 1)
			}
			require.True(t, m.writeRollup(row, column, m.lastTimestamp))
			m.addDelta(row, column, 1)
			m.addDelta(row, column, lastDelta)
		}
		require.Greater(t, m.collectGarbage(m.lastTimestamp), 10)
		m.requireNoGarbage(m.lastTimestamp)
	}
}

func TestCollectionStopsAtFailedCommand(t *testing.T) {
	t.Parallel()
	m := newModelledEngine(t)
	for range 30 {
		m.commitMutation(strings.Repeat("r", maxGarbageCommandBytes/10), Mutation{Operation: OperationDelete, Column: []byte("c")})
	}
	errRefused, commandCount := errors.New("proposal refused"), 0
	_, err := CollectGarbage(m.engine, nil, MaxRow, m.lastTimestamp, m.spareDeltaCount, func(*pb.MaintenanceCommand) error {
		commandCount++
		return errRefused
	})
	require.ErrorIs(t, err, errRefused)
	require.Equal(t, 1, commandCount)
}

func TestFindMiddleRowSplitsBetweenRows(t *testing.T) {
	t.Parallel()
	m := newModelledEngine(t)
	for _, row := range []string{"a", "a", "a\x00", "b"} {
		m.addDelta(row, "c", 1)
	}
	require.True(t, m.written.EqualVT(m.measureUsage()))
	row, below, err := FindMiddleRow(m.engine, nil, MaxRow, 1)
	require.NoError(t, err)
	require.Equal(t, []byte("a\x00"), row)
	_, expected, err := FindMiddleRow(m.engine, nil, row, math.MaxInt64)
	require.NoError(t, err)
	require.True(t, expected.EqualVT(below), "usage %v, expected %v", below, expected)

	row, _, err = FindMiddleRow(m.engine, nil, MaxRow, m.written.ByteCount-1)
	require.NoError(t, err)
	require.Nil(t, row)
}

func TestCollectionLeavesFewDeltasUnfolded(t *testing.T) {
	t.Parallel()
	m := newModelledEngine(t)
	m.spareDeltaCount = 3
	for column, deltas := range map[string][]int64{"few": {1, 1, 1, 1}, "many": {1, 1, 1, 1, 1}, "zero": {1, -1}} {
		for _, delta := range deltas {
			m.addDelta("row", column, delta)
		}
	}
	m.collectGarbage(m.lastTimestamp)
	require.EqualValues(t, 4+1+0, m.measureUsage().KeyCount)
}

func TestCollectionKeepsReferencedVersionsOnly(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m, safePoint := newModelledEngine(t), uint64(0)
		source := address{"row", "source", FamilyCell}
		for step := range rapid.IntRange(1, 30).Draw(t, "step count") {
			versions := m.versions[source]
			switch action := rapid.SampledFrom([]string{"set", "delete", "copy", "copy", "collect"}).Draw(t, "action"); {
			case action == "set":
				m.commitMutation("row", Mutation{Operation: OperationSet, Column: []byte("source"), Value: []byte{byte(step)}})
			case action == "delete":
				m.commitMutation("row", Mutation{Operation: OperationDelete, Column: []byte("source")})
			case action == "copy" && len(versions) > 0 && versions[len(versions)-1].Operation == OperationSet:
				latest := versions[len(versions)-1]
				m.commitMutation("row", Mutation{Operation: OperationCopy, Column: []byte("copy"), Value: NewReference("source", latest.timestamp)})
				copies := m.versions[address{"row", "copy", FamilyCell}]
				copies[len(copies)-1].Mutation = latest.Mutation
			case action == "collect":
				safePoint = m.lastTimestamp - rapid.Uint64Range(0, m.lastTimestamp-safePoint).Draw(t, "safe point lag")
				m.collectGarbage(safePoint)
			}
			m.requireModelAt(safePoint)
			m.requireModelAt(m.lastTimestamp)
		}
		m.collectGarbage(m.lastTimestamp)
		m.requireModelAt(m.lastTimestamp)
		require.LessOrEqual(t, m.measureUsage().KeyCount, int64(3), "the copy, the version that it refers to, and the newest version")
	})
}
