package concurrency

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStableTimestampFollowsAppliedCommitsUpToOtherLocks(t *testing.T) {
	f := newFixture(t)
	f.AdvanceStableTimestamp(5)
	f.prewrite(10, "z", "+a").expectSteps("lock a-a").applyChange()
	f.prewrite(11, "z", "+a").expectSteps("lock a-a").applyChange()

	later := f.resolve(10, "a", "b", 21).expectSteps("commit")
	f.RefreshStableTimestamp()
	require.Equal(t, Timestamps{Confirmed: 5, Stable: 5}, f.GetTimestamps(), "a deposed leader can propose too")
	later.applyChange()
	f.RefreshStableTimestamp()
	require.Equal(t, Timestamps{Confirmed: 21, Stable: 11}, f.GetTimestamps())

	f.resolve(11, "a", "b", 20).expectSteps("commit").applyChange()
	f.RefreshStableTimestamp()
	require.Equal(t, Timestamps{Confirmed: 21, Stable: 21}, f.GetTimestamps())
}

func TestRangeStableTimestampIgnoresOtherRowsAndNeverDecreases(t *testing.T) {
	f := newFixture(t)
	getStable := func(start, end string) uint64 { return f.GetRangeStableTimestamp([]byte(start), []byte(end)) }
	require.Zero(t, getStable("a", "b"))
	f.AdvanceStableTimestamp(5)
	f.prewrite(10, "z", "+a").expectSteps("lock a-a").applyChange()
	require.EqualValues(t, 10, f.AdvanceStableTimestamp(30))
	require.EqualValues(t, 10, getStable("a", "b"))
	require.EqualValues(t, 30, getStable("b", "c"))

	f.prewrite(11, "z", "+b").expectSteps("lock b-b").applyChange()
	f.AdvanceStableTimestamp(40)
	require.EqualValues(t, 30, getStable("b", "c"))
	require.EqualValues(t, 40, getStable("c", "d"))
}

func TestRangeStableTimestampIgnoresLockWithRowsOnBothSides(t *testing.T) {
	f := newFixture(t)
	f.AdvanceStableTimestamp(5)
	f.prewrite(10, "z", "+a", "+c", "+e").expectSteps("lock a-e").applyChange()
	f.AdvanceStableTimestamp(30)
	for rowRange, expected := range map[string]uint64{"ab": 10, "bc": 30, "bd": 10, "cd": 10, "de": 30, "df": 10, "ef": 10, "fg": 30} {
		require.Equal(t, expected, f.GetRangeStableTimestamp([]byte(rowRange[:1]), []byte(rowRange[1:])), "rowRange %s", rowRange)
	}
}
