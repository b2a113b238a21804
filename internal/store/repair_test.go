package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestOnlyCurrentReplicaThatHasAppliedTheLogIsCompleteCopy(t *testing.T) {
	newShard := func(id, epoch, membershipVersion uint64) *pb.ShardDescriptor {
		return &pb.ShardDescriptor{Id: id, Epoch: epoch, Membership: &pb.Membership{Version: membershipVersion}}
	}
	damaged, last := newShard(1, 5, 3), raftlog.Position{Term: 2, Index: 10}
	for name, test := range map[string]struct {
		peer       *pb.ShardState
		current    *pb.ShardDescriptor
		isComplete bool
	}{
		"applied_log":      {&pb.ShardState{Shard: damaged, AppliedTerm: 2, AppliedIndex: 10}, damaged, true},
		"later_term":       {&pb.ShardState{Shard: damaged, AppliedTerm: 3, AppliedIndex: 9}, damaged, true},
		"unapplied_entry":  {&pb.ShardState{Shard: damaged, AppliedTerm: 2, AppliedIndex: 9}, damaged, false},
		"import":           {&pb.ShardState{Shard: damaged, AppliedTerm: 2, AppliedIndex: 10, Restore: &pb.RestoreState{Phase: pb.RestoreState_IMPORTING}}, damaged, false},
		"unreported_move":  {&pb.ShardState{Shard: newShard(1, 5, 4), AppliedTerm: 2, AppliedIndex: 12}, damaged, false},
		"unreported_split": {&pb.ShardState{Shard: newShard(1, 6, 3), AppliedTerm: 2, AppliedIndex: 12}, damaged, false},
		"other_shard":      {&pb.ShardState{Shard: newShard(2, 5, 3), AppliedTerm: 2, AppliedIndex: 12}, damaged, false},
		"successor":        {&pb.ShardState{Shard: newShard(2, 6, 3)}, newShard(2, 6, 3), true},
		"predecessor":      {&pb.ShardState{Shard: newShard(2, 4, 3), AppliedTerm: 9}, newShard(2, 4, 3), false},
	} {
		require.Equal(t, test.isComplete, isCompleteCopy(test.peer, test.current, damaged, last), name)
	}
}
