//go:build invariants

package mvcc

import (
	"testing"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/lsmtest"
)

func TestLockingRowTwiceViolatesInvariant(t *testing.T) {
	t.Parallel()
	locks, record := LockTable{}, &pb.LockRecord{StartTimestamp: 1, Rows: rowcodec.Batch{}.Append(nil, []byte("row"), rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationDelete}))}
	locks.Add(NewLock(record))
	lsmtest.RequireViolation(t, "locks row", func() { locks.Add(NewLock(record)) })
}

func TestRollupOfCellViolatesInvariant(t *testing.T) {
	t.Parallel()
	rollup := &pb.KeyValue{Key: appendVersion(appendColumnPrefix(nil, []byte("row"), rowcodec.FamilyCell, nil), 1, kindRollup)}
	lsmtest.RequireViolation(t, "is malformed", func() { NewWriter(nil, nil).Maintain(&pb.MaintenanceCommand{Rollups: []*pb.KeyValue{rollup}}) })
}
