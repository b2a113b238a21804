package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/replica"
)

func TestCommitDurationIsAgeOfLastCommittedEntries(t *testing.T) {
	t.Parallel()
	var progress applyProgress
	runTicks := func(count int, appliedIndex, commitIndex, lastIndex uint64) {
		for range count {
			current := replica.Progress{IsLeader: true, AppliedIndex: appliedIndex, CommitIndex: commitIndex, LastIndex: lastIndex}
			progress.updateCommitDuration(current)
			progress.previous = current
		}
	}
	runTicks(5, 1, 1, 2)
	runTicks(35, 1, 1, 4)
	runTicks(1, 2, 2, 4)
	runTicks(10, 2, 3, 4)
	require.Equal(t, 36*tickInterval, progress.commitDuration)

	runTicks(1, 4, 4, 4)
	runTicks(1, 4, 5, 5)
	require.Zero(t, progress.commitDuration, "the followers have committed entry 5 within a tick")
}
