package routing

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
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
		router := startRouter(t, server)
		router.UpdateDirectory(newDirectory(minHoldingStoreCount))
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

func TestWriteToManyShardsIsPacedOnLargeCluster(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		storeCount, shardCount, minPacedRequestCount int
		isPaced                                      bool
	}{
		{minHoldingStoreCount, defaultMinPacedRequestCount, 0, true},
		{minHoldingStoreCount, defaultMinPacedRequestCount - 1, 0, false},
		{minHoldingStoreCount - 1, defaultMinPacedRequestCount, 0, false},
		{minHoldingStoreCount, 2, 2, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			server := rpc.NewServer(nil)
			pb.RegisterStoreServer(server, &recordingStore{onBatch: func(batch *pb.RequestBatch) {
				for _, request := range batch.Requests {
					assert.Equal(t, test.isPaced, request.IsPaced, "%+v", test)
				}
			}})
			router := startRouter(t, server)
			router.UpdateDirectory(newDirectory(test.storeCount))
			var rows RowSlice
			for index := range byte(test.shardCount) {
				shard := &pb.ShardDescriptor{Id: uint64(index) + 1, Epoch: 1, Start: []byte{index}, End: []byte{index + 1}, Membership: pb.NewMembership([]uint64{1})}
				router.learnLocations([]*pb.ShardLocation{{Shard: shard}}, false)
				rows = append(rows, shard.Start)
			}
			call := RowsCall{Rows: rows, MinPacedRequestCount: test.minPacedRequestCount, Build: func(int, int) *pb.Request {
				return &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{}}}
			}}
			require.NoError(t, router.CallRows(t.Context(), call))
			// The sender's pause ends.
			time.Sleep(time.Second)
		})
	}
}

// newDirectory returns storeCount stores with one address.
func newDirectory(storeCount int) *pb.Directory {
	directory := &pb.Directory{Version: 1}
	for nodeID := range uint64(storeCount) {
		directory.Stores = append(directory.Stores, &pb.StoreRecord{NodeId: nodeID + 1, Address: "store"})
	}
	return directory
}
