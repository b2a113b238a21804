package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/replica"
)

func TestCommitDurationIsThatOfTheEntriesThatAwaitTheirApply(t *testing.T) {
	t.Parallel()
	var progress applyProgress
	runTicks := func(count int, appliedIndex, commitIndex, lastIndex uint64) {
		for range count {
			progress.updateCommitDuration(replica.Progress{IsLeader: true, AppliedIndex: appliedIndex, CommitIndex: commitIndex, LastIndex: lastIndex})
		}
	}
	runTicks(5, 1, 1, 2)
	runTicks(35, 1, 1, 3)
	runTicks(1, 2, 2, 3)
	runTicks(10, 2, 3, 3)
	require.Equal(t, 36*tickInterval, progress.commitDuration)

	runTicks(1, 3, 3, 3)
	runTicks(1, 3, 4, 4)
	require.Zero(t, progress.commitDuration, "the followers have committed entry 4 within a tick")
}
