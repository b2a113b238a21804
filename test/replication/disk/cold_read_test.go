package disk

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

const (
	coldRowCount  = 200
	coldReadDelay = 10 * time.Millisecond
	coldColumn    = "c"
)

func formatColdRow(index int) string { return fmt.Sprintf("cold%03d", index) }

// newColdRows sets each row to a value that begins with version, and has a block of its own.
func newColdRows(version string) (rows rowcodec.Batch) {
	var previousRow []byte
	mutation := rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(coldColumn), Value: append([]byte(version), make([]byte, 40<<10)...)}
	for index := range coldRowCount {
		row := fixture.EncodeRow(formatColdRow(index))
		rows, previousRow = rows.Append(previousRow, row, rowcodec.Mutations(nil).Append(mutation)), row
	}
	return rows
}

func callColdRows(f *fixture.Fixture, request *pb.Request) (response *pb.Response, duration time.Duration, err error) {
	request.Start, request.End = fixture.EncodeRow(formatColdRow(0)), fixture.EncodeRow(formatColdRow(coldRowCount))
	storeID := f.GetStoreID(f.StoreNodes[0])
	startTime := time.Now()
	response, err = f.CallStore(storeID, request)
	return response, time.Since(startTime), err
}

func newColdWrite(f *fixture.Fixture, version string) *pb.Request {
	return &pb.Request{Body: &pb.Request_ConditionalWrite{ConditionalWrite: &pb.ConditionalWriteRequest{StartTimestamp: f.AllocateTimestamp(), Rows: newColdRows(version)}}}
}

// startColdStore returns a store whose rows are only in files that are slow to read, and their commit timestamp.
func startColdStore(t *testing.T) (*fixture.Fixture, uint64) {
	f := fixture.Start(t, clustertest.Options{StoreCount: 1})
	f.SetCell("a", "1")
	response, _, err := callColdRows(f, newColdWrite(f, "1"))
	require.NoError(t, err)
	f.StoreNodes[0].Shutdown()
	fault := f.AttachDiskFault(f.StoreNodes[0])
	f.SetCell("a", "2")
	require.NoError(t, f.CallRow("a", fixture.NewRead("a", f.AllocateTimestamp())))
	fault.DelayOperations(func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileReadAt && fixture.IsRunFile(operation.Path)
	}, coldReadDelay)
	return f, response.ConditionalWrite.CommitTimestamp
}

func TestConflictCheckOfOldTransactionReadsOnlyNewerRuns(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, commitTimestamp := startColdStore(t)
		prewriteRows := func(startTimestamp uint64) (time.Duration, error) {
			request := &pb.PrewriteRequest{StartTimestamp: startTimestamp, PrimaryRow: fixture.EncodeRow("a"), Rows: newColdRows("2")}
			_, duration, err := callColdRows(f, &pb.Request{Body: &pb.Request_Prewrite{Prewrite: request}})
			return duration, err
		}
		_, err := prewriteRows(commitTimestamp - 1)
		fixture.RequireFailure(t, pb.Failure_CONFLICT, err)
		// The commit cache of the new leader covers any later start timestamp.
		duration, err := prewriteRows(commitTimestamp)
		require.NoError(t, err)
		require.Less(t, duration, coldReadDelay)
	})
}

func TestColdRowsOfOneRequestAreReadConcurrently(t *testing.T) {
	const maxDuration = coldRowCount * coldReadDelay / 10
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, commitTimestamp := startColdStore(t)
		read := &pb.ReadRequest{Timestamp: f.AllocateTimestamp()}
		for index := range coldRowCount {
			read.Keys = append(read.Keys, &pb.Cell{Row: fixture.EncodeRow(formatColdRow(index)), Column: []byte(coldColumn)})
		}
		response, duration, err := callColdRows(f, &pb.Request{Body: &pb.Request_Read{Read: read}})
		require.NoError(t, err)
		require.Less(t, duration, maxDuration)
		require.Len(t, response.Read.Cells, 52, "a response ends at 2 MiB")
		for _, cell := range response.Read.Cells {
			require.Equal(t, commitTimestamp, cell.Timestamp)
		}

		response, duration, err = callColdRows(f, newColdWrite(f, "0"))
		require.NoError(t, err)
		require.Less(t, duration, maxDuration)
		for _, outcome := range response.ConditionalWrite.Outcomes {
			require.Equal(t, pb.ConditionalWriteResponse_SUPERSEDED, outcome)
		}
	})
}

func TestLargeColdGetsDoNotDelaySmallOne(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, _ := startColdStore(t)
		timestamp := f.AllocateTimestamp()
		getRows := func(rowCount int) (time.Duration, error) {
			read := &pb.ReadRequest{Timestamp: timestamp, MaxValueBytes: 1}
			for index := range rowCount {
				read.Keys = append(read.Keys, &pb.Cell{Row: fixture.EncodeRow(formatColdRow(index)), Column: []byte(coldColumn)})
			}
			_, duration, err := callColdRows(f, &pb.Request{Body: &pb.Request_Read{Read: read}})
			return duration, err
		}
		var largeGets errgroup.Group
		for range 80 {
			largeGets.Go(func() error {
				_, err := getRows(coldRowCount)
				return err
			})
		}
		time.Sleep(3 * coldReadDelay / 2)
		duration, err := getRows(1)
		require.NoError(t, errors.Join(err, largeGets.Wait()))
		require.LessOrEqual(t, duration, 2*coldReadDelay)
	})
}
