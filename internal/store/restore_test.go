package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// Scans of the metadata continue during a restore, at stable timestamps above that of the import.
func TestScanAfterRestoreFindsImportedRowAmongDeletedOnes(t *testing.T) {
	const deletedRowCount = 3000
	f := startFixture(t)
	r := f.getReplica("a")
	scanCells := func(pause func()) (cells []*pb.Cell) {
		stable, generation := f.lastTimestamp+2, r.Gaps.GetGeneration()
		require.NoError(t, f.newLeader(r).ReadEngine(nil, rowcodec.MaxRow, stable, func(reader *mvcc.Reader) {
			cells, _ = reader.Scan(mvcc.ScanOptions{
				Family: rowcodec.FamilyCell, Timestamp: stable, MaxCells: 10, MaxBytes: leader.MaxResponseBytes, Gaps: &r.Gaps, GapGeneration: generation, StableTimestamp: stable,
			})
			pause()
		}))
		return cells
	}
	for index := range deletedRowCount {
		f.applyCommand("a", f.newCommit(fmt.Sprintf("%04d", index), rowcodec.OperationDelete, ""))
	}
	f.applyRestorePhases(pb.RestoreState_CLOSED, pb.RestoreState_IMPORTING)
	require.Empty(t, scanCells(func() {
		// The outer scan adds its gap after the restore, and this one before.
		require.Empty(t, scanCells(func() {}))
		f.importRow("1500")
		f.applyRestorePhases(pb.RestoreState_FINISHED)
	}))
	require.Len(t, scanCells(func() {}), 1)
}

func TestReadAdmittedBeforeRestoreIsRepeated(t *testing.T) {
	f := startFixture(t)
	r := f.getReplica("a")
	l, admitted := f.newLeader(r), r.GetState().Restore
	l.AdvanceStableTimestamp(f.lastTimestamp+2, true)
	f.applyRestorePhases(pb.RestoreState_CLOSED, pb.RestoreState_IMPORTING)
	f.importRow("a")
	_, err := l.ServeRead(leader.Call{Request: &pb.Request{End: rowcodec.MaxRow}, AdmittedRestore: admitted}, &pb.ReadRequest{})
	require.Equal(t, pb.ErrPending, err)
}

func (f *fixture) applyRestorePhases(phases ...pb.RestoreState_Phase) {
	for _, phase := range phases {
		f.applyCommand("a", &pb.Command{Effect: &pb.Command_Restore{Restore: &pb.RestoreState{Phase: phase, BackupId: "backup", Timestamp: f.lastTimestamp + 1}}})
	}
}

func (f *fixture) importRow(row string) {
	cells := rowcodec.Batch{}.Append(nil, []byte(row), rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(testColumn), Value: []byte("x")}))
	f.applyCommand(row, &pb.Command{Effect: &pb.Command_Import{Import: &pb.ImportCommand{BackupId: "backup", Chunk: &pb.BackupChunk{Cells: cells}}}})
}
