//go:build invariants

package mvcc

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/table"
	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/lsmtest"
)

func TestDroppingReadableVersionViolatesInvariant(t *testing.T) {
	t.Parallel()
	const safePoint = 10
	versions := []struct {
		family     rowcodec.Family
		timestamp  uint64
		kind       kind
		isReadable bool
	}{
		{rowcodec.FamilyCell, 11, kindValue, true},
		{rowcodec.FamilyCell, 9, kindValue, true},
		{rowcodec.FamilyCell, 8, kindValue, false},
		{rowcodec.FamilyCounter, 9, kindDelta, true},
		{rowcodec.FamilyCounter, 8, kindRollup, true},
		{rowcodec.FamilyCounter, 7, kindDelta, false},
		{FamilyReadLock, 9, kindTombstone, false},
	}
	directory, err := lsm.OpenDirectory(table.Options{FS: vfs.NewMem(), Path: "runs", Schema: Schema})
	require.NoError(t, err)
	tree := directory.NewTree(nil)
	var keys [][]byte
	for index, version := range versions {
		keys = append(keys, appendVersion(appendColumnPrefix(nil, []byte("row"), version.family, []byte("column")), version.timestamp, version.kind))
		tree.Add(keys[index], rowcodec.Vector{int64(version.timestamp)}.AppendEncoded(nil))
	}
	tree.Publish()
	view := tree.OpenView()
	defer view.Close()
	for index, version := range versions {
		filter := newCheckedFilter(func(view *lsm.View, emit lsm.Visitor) error {
			return errors.Join(view.Visit(lsm.IteratorOptions{Upper: keys[index]}, emit), view.Visit(lsm.IteratorOptions{Lower: rowcodec.GetSuccessor(keys[index])}, emit))
		}, safePoint)
		dropVersion := func() { require.NoError(t, filter(view, func(_, _ []byte) error { return nil })) }
		if version.isReadable {
			lsmtest.RequireViolation(t, "changes what is readable", dropVersion)
		} else {
			dropVersion()
		}
	}
}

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
