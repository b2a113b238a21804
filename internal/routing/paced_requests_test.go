package routing

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// receivedBatch is a pb.RequestBatch that arrived tickDelay before a tick.
type receivedBatch struct {
	requestCount int
	tickDelay    time.Duration
}

type recordingStore struct {
	pb.UnimplementedStoreServer
	onBatch func(*pb.RequestBatch)
}

func (s *recordingStore) Execute(stream grpc.BidiStreamingServer[pb.RequestBatch, pb.ResponseBatch]) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		s.onBatch(batch)
		for _, request := range batch.Requests {
			_ = stream.Send(&pb.ResponseBatch{Responses: []*pb.Response{{Id: request.Id}}})
		}
	}
}

func TestPacedWritesShareMessageBeforeTickAndDelayNoOtherRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		server, store, batches := rpc.NewServer(nil), &recordingStore{}, make(chan receivedBatch, 8)
		pb.RegisterStoreServer(server, store)
		router, directory := startRouter(t, server), &pb.Directory{Version: 1}
		for nodeID := range uint64(minHoldingStoreCount) {
			directory.Stores = append(directory.Stores, &pb.StoreRecord{NodeId: nodeID + 1, Address: "store"})
		}
		router.UpdateDirectory(directory)
		schedule := router.GetSchedule()
		store.onBatch = func(batch *pb.RequestBatch) {
			batches <- receivedBatch{len(batch.Requests), schedule.GetTickDelay(time.Now())}
		}
		// sendRequests sends the first request at a tick, and the others a tenth of a tick apart.
		sendRequests := func(arePaced ...bool) receivedBatch {
			time.Sleep(schedule.GetTickDelay(time.Now()))
			var callers sync.WaitGroup
			for _, isPaced := range arePaced {
				callers.Go(func() {
					_, err := router.CallStore(t.Context(), 1, &pb.Request{IsPaced: isPaced, Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{}}})
					assert.NoError(t, err)
				})
				time.Sleep(schedule.GetTick() / 10)
			}
			callers.Wait()
			return <-batches
		}
		require.Equal(t, receivedBatch{3, schedule.GetTick() / 2}, sendRequests(true, true, true))
		require.Equal(t, receivedBatch{2, schedule.GetTick() * 9 / 10}, sendRequests(true, false))
		// The timer of the held request ends.
		time.Sleep(schedule.GetTick())
	})
}
