package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
)

func TestBoundsOfDiscardedLogCoverItsPromises(t *testing.T) {
	t.Parallel()
	host := startHost(t)
	earlier, last, later := raftlog.Position{Term: 7, Index: 19}, raftlog.Position{Term: 7, Index: 20}, raftlog.Position{Term: 8, Index: 30}
	higherBounds := &recovery.Bounds{Term: 11, Position: later, LastIndex: 31}
	for index, testCase := range []struct {
		description      string
		snapshotPosition raftlog.Position
		bounds, expected *recovery.Bounds
	}{
		{"a replica that had caught up", later, &recovery.Bounds{}, &recovery.Bounds{Term: 9, Position: last, LastIndex: 20}},
		{"bounds beyond the log", later, higherBounds, higherBounds},
		{"a replica that had not recovered", later, nil, nil},
		{"a snapshot before the end of the log", earlier, &recovery.Bounds{}, nil},
	} {
		id := raftlog.ID{Group: uint64(index + 1), Replica: 1}
		require.NoError(t, host.writeAndWait(&raftlog.Update{ID: id, Reset: &last, HardState: &raftlog.HardState{Term: 9, Commit: last.Index}}))
		if testCase.bounds != nil {
			require.NoError(t, host.config.RestartRecord.PutBounds(id, *testCase.bounds))
		}
		require.NoError(t, host.DiscardLog(id))
		_, err := host.reconcileLog(id, testCase.snapshotPosition, 0)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, host.config.RestartRecord.GetBounds(id), testCase.description)
	}
}
