package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
)

// truncatingLog has the entries up to index 9 in term 1, and drops them after its first read.
type truncatingLog struct {
	Log
	isTruncated bool
}

func (l *truncatingLog) GetState(raftlog.ID) (state raftlog.State, exists bool) {
	if l.isTruncated {
		state.Base = raftlog.Position{Term: 1, Index: 9}
	}
	l.isTruncated = true
	return state, true
}

func (l *truncatingLog) GetTerm(_ raftlog.ID, index uint64) (uint64, error) {
	defer func() { l.isTruncated = true }()
	switch {
	case index > 9:
		return 0, raft.ErrUnavailable
	case l.isTruncated:
		return 0, raft.ErrCompacted
	default:
		return 1, nil
	}
}

func TestHasPositionDuringTruncation(t *testing.T) {
	require.True(t, HasPosition(&truncatingLog{}, raftlog.ID{}, raftlog.Position{Term: 1, Index: 5}))
	require.True(t, HasPosition(&truncatingLog{isTruncated: true}, raftlog.ID{}, raftlog.Position{Term: 1, Index: 5}))
	require.False(t, HasPosition(&truncatingLog{}, raftlog.ID{}, raftlog.Position{Term: 1, Index: 10}))
}
