package replication

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// batchStream sends requests to one store in batches of the test's choice.
type batchStream struct {
	t         *testing.T
	transport grpc.BidiStreamingClient[pb.RequestBatch, pb.ResponseBatch]
	lastID    uint64
	responses map[uint64]*pb.Response
}

func (f *fixture) openBatchStream(node *clustertest.Node) *batchStream {
	transport, err := pb.NewStoreClient(f.dialNode(node)).Execute(f.ctx)
	require.NoError(f.t, err)
	return &batchStream{t: f.t, transport: transport, responses: map[uint64]*pb.Response{}}
}

func (s *batchStream) sendBatch(requests ...*pb.Request) {
	for _, request := range requests {
		s.lastID++
		request.Id = s.lastID
	}
	require.NoError(s.t, s.transport.Send(&pb.RequestBatch{Requests: requests}))
}

func (s *batchStream) awaitResponse(request *pb.Request) *pb.Response {
	for s.responses[request.Id] == nil {
		batch, err := s.transport.Recv()
		require.NoError(s.t, err)
		for _, response := range batch.Responses {
			s.responses[response.Id] = response
		}
	}
	return s.responses[request.Id]
}

// Failure: a get takes the entry of its batch's writes for a confirmation of
// leadership, although that entry never commits.
func TestDeposedLeaderServesNoGetBesideWrites(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCell(leftRow, "old")
		deposed, reconnect := f.deposeLeader(firstShardID, f.StoreNodes)
		f.hideFromClient(deposed)
		f.setCell(leftRow, "new")

		// The first entry is never applied, so later batches queue behind each round.
		stream, timestamp := f.openBatchStream(deposed), f.allocateTimestamp()
		var reads []*pb.Request
		for index := range uint64(20) {
			row := fmt.Sprint(rightRow, index)
			reads = append(reads, newRead(leftRow, timestamp))
			stream.sendBatch(newPrewrite(row, row, timestamp+index), reads[index])
		}
		f.waitForHeartbeats(firstShardID, deposed)
		reconnect()
		for _, read := range reads {
			requireFailure(t, pb.Failure_WRONG_STORE, stream.awaitResponse(read).Failure)
		}
	})
}

// Failure: a request that waits for a lock or a latch blocks the goroutine that it
// shares, or a refused lock takes the other locks of its entry with it.
func TestRequestsOfOneBatchHaveSeparateResults(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		tooOld, fence := f.allocateTimestamp(), f.allocateTimestamp()
		require.NoError(t, f.callRow("a", &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: fence}}}))
		older, holder, writer := f.allocateTimestamp(), f.allocateTimestamp(), f.allocateTimestamp()
		require.NoError(t, f.callRow("locked", newPrewrite("locked", "locked", holder)))

		readTimestamp := f.allocateTimestamp()
		waitingPrewrite, waitingGet := newPrewrite("locked", "locked", older), newRead("locked", readTimestamp)
		refused, accepted, duplicate := newPrewrite("a", "a", tooOld), newPrewrite("b", "b", writer), newPrewrite("b", "b", writer)
		get := newRead("c", readTimestamp)
		stream := f.openBatchStream(f.StoreNodes[0])
		// On a busy machine the waiting requests can time out first, so the batch is repeated.
		f.waitUntil("the other requests are answered before those that wait", func() bool {
			stream.sendBatch(waitingPrewrite, waitingGet, refused, accepted, duplicate, get)
			requireFailure(t, pb.Failure_TOO_OLD, stream.awaitResponse(refused).Failure)
			for _, request := range []*pb.Request{accepted, duplicate, get} {
				require.Nil(t, stream.awaitResponse(request).Failure)
			}
			return stream.responses[waitingPrewrite.Id] == nil && stream.responses[waitingGet.Id] == nil
		})

		commit := &pb.DecideRequest{Action: pb.DecideRequest_COMMIT, StartTimestamp: writer, CommitTimestamp: f.allocateTimestamp()}
		_, err := f.router.Decide(f.ctx, encodeRow("b"), commit)
		require.NoError(t, err)
		require.Equal(t, "prewritten", f.getCell("b"))
		require.Empty(t, f.getCell("a"))
	})
}
