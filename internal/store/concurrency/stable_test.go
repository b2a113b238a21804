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
