package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// A rollup can be computed before a collection and applied after it. If that
// collection removed the whole counter because its sum had returned to zero, the
// rollup would bring back an older sum. No request can delay a rollup that long.
func TestRollupBelowSafePointIsNotApplied(t *testing.T) {
	directory, err := lsm.OpenDirectory(table.Options{FS: vfs.NewMem(), Path: "runs", Schema: mvcc.Schema})
	require.NoError(t, err)
	tree := directory.NewTree(nil)
	a := &applier{Replica: &Replica{writer: mvcc.NewWriter(tree, nil)}, state: &pb.ShardState{SafePoint: 200}}
	command := &pb.MaintenanceCommand{ReadTimestamp: 199, Rollups: []*pb.KeyValue{{Key: []byte("drow\x00ncolumn\x00\xff\xff\xff\xff\xff\xff\xff\xfe\x00")}}}
	var failure *pb.Failure
	require.ErrorAs(t, a.applyMaintenance(command), &failure)
	require.Equal(t, pb.Failure_TOO_OLD, failure.Code)
	tree.Publish()
	require.Zero(t, tree.GetStatus().Total.KeyCount)

	command.ReadTimestamp = 200
	require.NoError(t, a.applyMaintenance(command))
	tree.Publish()
	require.EqualValues(t, 1, tree.GetStatus().Total.KeyCount)
}
