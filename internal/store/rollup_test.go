package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// A rollup can be computed before a collection and applied after it. If that
// collection removed the whole counter because its sum had returned to zero, the
// rollup would bring back an older sum. No request can delay a rollup that long.
func TestRollupBelowSafePointIsNotApplied(t *testing.T) {
	a := &applier{state: &pb.ShardState{SafePoint: 200}, writer: mvcc.Writer{Batch: new(pebble.Batch)}}
	command := &pb.MaintenanceCommand{ReadTimestamp: 199, Sets: []*pb.KeyValue{{Key: []byte("rollup")}}}
	var failure *pb.Failure
	require.ErrorAs(t, a.applyMaintenance(command), &failure)
	require.Equal(t, pb.Failure_TOO_OLD, failure.Code)
	require.Zero(t, a.writer.Batch.Count())

	command.ReadTimestamp = 200
	require.NoError(t, a.applyMaintenance(command))
	require.EqualValues(t, 1, a.writer.Batch.Count())
}
