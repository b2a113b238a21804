package replication

import (
	"testing"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: a deposed leader reports that a value is superseded by one that its successor
// has replaced, and so drops an acknowledged write.
func TestDeposedLeaderAnswersNoConditionalWrite(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "version3")
		deposed, reconnect := f.deposeLeader(firstShardID, f.StoreNodes)
		f.hideFromClient(deposed)
		f.setCell(leftRow, "version1")

		mutation := mvcc.Mutation{Operation: mvcc.OperationSet, Column: newRead(leftRow, 0).GetRead().Keys[0].Column, Value: []byte("version2")}
		write := &pb.ConditionalWriteRequest{Rows: mvcc.Batch{}.Append(nil, encodeRow(leftRow), mvcc.Mutations{}.Append(mutation))}
		request, deposedID := newRowRequest(leftRow, &pb.Request{Body: &pb.Request_ConditionalWrite{ConditionalWrite: write}}), f.getStoreID(deposed)
		result := startCall(func() error {
			_, err := f.callStore(deposedID, request)
			return err
		})
		f.waitForHeartbeats(firstShardID, deposed)
		reconnect()
		requireFailure(t, pb.Failure_WRONG_STORE, <-result)
	})
}
