package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// A read at the stable timestamp confirms nothing, and the tree no longer has the rows.
func TestLeaderOfEarlierRangeReadsNothingAfterSplit(t *testing.T) {
	f := startFixture(t)
	f.setCells("x", "n")
	r := f.getReplica("n")
	require.NoError(t, r.BecomeLeader(1))
	earlier := leader.FindByReplica(r)
	f.splitShard("m", 2)
	require.Equal(t, pb.ErrWrongStore, earlier.ReadEngine([]byte("n"), rowcodec.MaxRow, f.lastTimestamp, func(*mvcc.Reader) {}))
}

// A request checks the safe point before it waits for locks, so a collection can follow that check.
func TestViewThatOpensAfterCollectionRefusesCollectedTimestamp(t *testing.T) {
	f := startFixture(t)
	f.setCells("old", "a")
	oldTimestamp := f.lastTimestamp
	f.setCells("new", "a")
	r := f.getReplica("a")
	require.NoError(t, r.BecomeLeader(1))
	readCount := 0
	readOldVersion := func() error {
		return leader.FindByReplica(r).ReadEngine([]byte("a"), rowcodec.MaxRow, oldTimestamp, func(*mvcc.Reader) { readCount++ })
	}
	require.NoError(t, readOldVersion())
	f.advanceSafePoint("a")
	require.NoError(t, collectGarbage(r))
	var failure *pb.Failure
	require.ErrorAs(t, readOldVersion(), &failure)
	require.Equal(t, pb.Failure_TOO_OLD, failure.Code)
	require.Equal(t, 1, readCount)
}

func TestPanicOfEngineReadFailsOnlyThatRead(t *testing.T) {
	if invariants.Enabled {
		t.Skip("this build crashes at any panic")
	}
	f := startFixture(t)
	f.setCells("x", "a")
	r := f.getReplica("a")
	require.NoError(t, r.BecomeLeader(1))
	l := leader.FindByReplica(r)
	require.ErrorContains(t, l.ReadEngine(nil, rowcodec.MaxRow, 0, func(*mvcc.Reader) { panic("invalid value") }), "panicked: invalid value")
	var cell *pb.Cell
	require.NoError(t, l.ReadEngine(nil, rowcodec.MaxRow, 0, func(reader *mvcc.Reader) {
		cells, _ := reader.Scan(mvcc.ScanOptions{Family: rowcodec.FamilyCell, Timestamp: f.lastTimestamp, MaxCells: 1, MaxBytes: 100})
		cell = cells[0]
	}))
	require.Equal(t, "x", string(cell.Value))
}

func TestEngineReadChargesReadMemoryUntilItEnds(t *testing.T) {
	f := startFixture(t)
	f.setCells(newIncompressibleValue(1<<20), "a")
	r := f.getReplica("a")
	require.NoError(t, r.BecomeLeader(1))
	f.admission.ReadMemory = memory.NewPool(1 << 20)
	isOverLimit := false
	require.NoError(t, leader.FindByReplica(r).ReadEngine(nil, rowcodec.MaxRow, 0, func(reader *mvcc.Reader) {
		reader.Get(rowcodec.FamilyCell, []byte("a"), []byte(testColumn), f.lastTimestamp)
		isOverLimit = f.admission.ReadMemory.IsOverLimit()
	}))
	require.True(t, isOverLimit)
	require.False(t, f.admission.ReadMemory.IsOverLimit())
}
