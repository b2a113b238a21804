package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// The leader may have admitted the prewrite before the shard closed.
func TestLockThatFollowsTheStartOfARestoreInTheLogHasNoEffect(t *testing.T) {
	a := &applier{Replica: &Replica{writer: mvcc.NewWriter(nil, nil)}, state: &pb.ShardState{}}
	rows := rowcodec.Batch{}.Append(nil, []byte("t:a"), rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationDelete, Column: []byte("c")}))
	applyLock := func(startTimestamp uint64) {
		a.applyLocking(&pb.LockCommand{Locks: []*pb.LockRecord{{StartTimestamp: startTimestamp, Rows: rows}}}, nil)
	}
	applyLock(1)
	require.NoError(t, a.applyRestoreStep(&pb.RestoreState{Phase: pb.RestoreState_CLOSED, BackupId: "backup"}))
	applyLock(2)
	require.Len(t, a.writer.Locks, 1)
}
