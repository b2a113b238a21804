package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
)

// Failure: the late result of an abandoned round confirms reads that began after it.
func TestResultOfEarlierReadRoundConfirmsNothing(t *testing.T) {
	t.Parallel()
	confirmedCount, checkedCount := 0, 0
	l := &leader{raftState: &raftState{appliedIndex: 5}}
	earlierContext := l.readRounds.startRound(1, nil, nil)
	context := l.readRounds.startRound(2, []func(error){func(error) { confirmedCount++ }}, []func(error){func(error) { checkedCount++ }})

	l.receiveReadStates([]raft.ReadState{{Index: 5, RequestCtx: earlierContext}})
	require.Zero(t, confirmedCount+checkedCount)
	l.receiveReadStates([]raft.ReadState{{Index: 6, RequestCtx: context}})
	require.Zero(t, confirmedCount, "the read index is not applied yet")
	require.Equal(t, 1, checkedCount, "a check of the term waits for no apply")
	l.appliedIndex = 6
	l.releaseReads()
	require.Equal(t, 1, confirmedCount)
}
