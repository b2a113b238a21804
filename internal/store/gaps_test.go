package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

func formatGroupRow(index int) string { return fmt.Sprintf("group\x00%06d", index) }

// commitGroupRows commits one mutation in each of the rows [first, end), and flushes them.
func (f *fixture) commitGroupRows(first, end int, operation rowcodec.Operation) {
	var rows rowcodec.Batch
	for index := first; index < end; index++ {
		rows = rows.Append(nil, []byte(formatGroupRow(index)), rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: operation, Column: []byte(testColumn)}))
	}
	command := f.newCommit(formatGroupRow(first), operation, "")
	command.GetLocking().Locks[0].Rows = rows
	f.applyCommand(formatGroupRow(first), command)
	require.NoError(f.t, f.getReplica(formatGroupRow(first)).WriteCheckpoint())
}

// startStableLeader returns a leader for which all commits so far are old enough to be probed.
func (f *fixture) startStableLeader(row string) *leader.Leader {
	f.lastTimestamp += leader.GapProbeLag + 2
	l := f.newLeader(f.getReplica(row))
	l.AdvanceStableTimestamp(f.lastTimestamp, true)
	return l
}

// scanFirstPage returns the rows of the first response of a new leader. That has none if
// the leader steps over 100,000 deleted cells.
func (f *fixture) scanFirstPage(row string) (rows []string) {
	l := f.startStableLeader(row)
	response, err := l.ServeRead(leader.Call{Request: &pb.Request{Start: l.Shard.Start, End: l.Shard.End}}, &pb.ReadRequest{Column: []byte(testColumn), Limit: 10})
	require.NoError(f.t, err)
	for _, cell := range response.Cells {
		rows = append(rows, string(cell.Row))
	}
	return rows
}

func TestFirstScanOfEachLeaderSkipsMassDeletion(t *testing.T) {
	const batchRowCount, deletedRowCount = 40_000, 120_000
	f := startFixture(t)
	lastRow, returnedRow := formatGroupRow(deletedRowCount), formatGroupRow(batchRowCount)
	f.commitGroupRows(0, deletedRowCount+1, rowcodec.OperationSet)
	for first := 0; first < deletedRowCount; first += batchRowCount {
		// The first row of each batch is deleted only with the last batch.
		f.commitGroupRows(first+1, first+batchRowCount, rowcodec.OperationDelete)
		for lateIndex := 0; first+batchRowCount == deletedRowCount && lateIndex <= first; lateIndex += batchRowCount {
			f.commitGroupRows(lateIndex, lateIndex+1, rowcodec.OperationDelete)
		}
		l := f.startStableLeader(lastRow)
		f.applyCommand(lastRow, &pb.Command{Effect: &pb.Command_Maintenance{Maintenance: &pb.MaintenanceCommand{Gaps: l.FindUnsavedGaps()}}})
	}
	require.Len(t, f.getReplica(lastRow).GetState().Gaps, 1)
	require.Equal(t, []string{lastRow}, f.scanFirstPage(lastRow))

	f.splitShard(formatGroupRow(10), 2)
	f.commitGroupRows(batchRowCount, batchRowCount+1, rowcodec.OperationSet)
	f.cyclePower()
	require.Equal(t, []string{returnedRow, lastRow}, f.scanFirstPage(lastRow))

	f.mergeShards(formatGroupRow(0), lastRow)
	require.Equal(t, []string{returnedRow, lastRow}, f.scanFirstPage(lastRow))
}
