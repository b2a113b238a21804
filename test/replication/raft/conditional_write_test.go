package raft

import (
	"testing"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: a deposed leader reports that a value is superseded by one that its successor
// has replaced, and so drops an acknowledged write.
func TestDeposedLeaderAnswersNoConditionalWrite(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.SetCell(fixture.LeftRow, "version3")
		deposed, reconnect := f.DeposeLeader(fixture.FirstShardID, f.StoreNodes)
		f.HideFromClient(deposed)
		f.SetCell(fixture.LeftRow, "version1")

		mutation := rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: fixture.NewRead(fixture.LeftRow, 0).GetRead().Keys[0].Column, Value: []byte("version2")}
		write := &pb.ConditionalWriteRequest{Rows: rowcodec.Batch{}.Append(nil, fixture.EncodeRow(fixture.LeftRow), rowcodec.Mutations{}.Append(mutation))}
		request, deposedID := fixture.NewRowRequest(fixture.LeftRow, &pb.Request{Body: &pb.Request_ConditionalWrite{ConditionalWrite: write}}), f.GetStoreID(deposed)
		result := fixture.StartCall(func() error {
			_, err := f.CallStore(deposedID, request)
			return err
		})
		f.WaitForHeartbeats(fixture.FirstShardID, deposed)
		reconnect()
		fixture.RequireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}
