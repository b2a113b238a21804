package protocol_test

import (
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// rawTransaction sends the requests of a commit one by one, in any order.
type rawTransaction struct {
	*fixture
	primaryRow                      string
	startTimestamp, commitTimestamp uint64
}

type rowWrite struct {
	row      string
	mutation rowcodec.Mutation
}

func newSet(row, value string) rowWrite {
	return rowWrite{row, rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(column), Value: []byte(value)}}
}

func newAdd(row string, delta int64) rowWrite {
	return rowWrite{row, rowcodec.Mutation{Operation: rowcodec.OperationAdd, Column: []byte(column), Value: rowcodec.Vector{delta}.AppendEncoded(nil)}}
}

func (f *fixture) beginRaw(primaryRow string) *rawTransaction {
	f.t.Helper()
	return &rawTransaction{fixture: f, primaryRow: primaryRow, startTimestamp: f.allocateTimestamp()}
}

// tryPrewrite sends one request. The writes are to ascending rows of one shard.
func (x *rawTransaction) tryPrewrite(writes ...rowWrite) error {
	var batch rowcodec.Batch
	for _, write := range writes {
		batch = batch.Append(nil, []byte(write.row), rowcodec.Mutations(nil).Append(write.mutation))
	}
	request := &pb.Request{
		Start: []byte(writes[0].row), End: rowcodec.GetSuccessor([]byte(writes[len(writes)-1].row)),
		Body: &pb.Request_Prewrite{Prewrite: &pb.PrewriteRequest{StartTimestamp: x.startTimestamp, PrimaryRow: []byte(x.primaryRow), Rows: batch}},
	}
	_, err := x.router.Call(x.ctx, request.Start, func([]byte) *pb.Request { return request })
	return err
}

// prewriteEach sends a request for each write.
func (x *rawTransaction) prewriteEach(writes ...rowWrite) {
	x.t.Helper()
	for _, write := range writes {
		require.NoError(x.t, x.tryPrewrite(write))
	}
}

func (x *rawTransaction) sendAction(action pb.DecideRequest_Action) pb.DecideResponse_Outcome {
	x.t.Helper()
	if action == pb.DecideRequest_COMMIT && x.commitTimestamp == 0 {
		x.commitTimestamp = x.allocateTimestamp()
	}
	response, err := x.router.Decide(x.ctx, []byte(x.primaryRow), &pb.DecideRequest{Action: action, StartTimestamp: x.startTimestamp, CommitTimestamp: x.commitTimestamp})
	require.NoError(x.t, err)
	if response.Outcome == pb.DecideResponse_COMMITTED {
		require.Equal(x.t, x.commitTimestamp, response.CommitTimestamp)
	}
	return response.Outcome
}

func (x *rawTransaction) requireOutcome(action pb.DecideRequest_Action, expected pb.DecideResponse_Outcome) {
	x.t.Helper()
	require.Equal(x.t, expected.String(), x.sendAction(action).String(), "outcome of %s", action)
}

func (x *rawTransaction) commitPrimary() {
	x.t.Helper()
	x.requireOutcome(pb.DecideRequest_COMMIT, pb.DecideResponse_COMMITTED)
}

// resolveRows commits each row, or rolls it back if there is no commit timestamp.
func (x *rawTransaction) resolveRows(rows ...string) {
	x.t.Helper()
	for _, row := range rows {
		x.callRow(row, &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{StartTimestamp: x.startTimestamp, CommitTimestamp: x.commitTimestamp}}})
	}
}
