package routing

import (
	"context"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// stalledStore is alive, but reads no request until resumed is closed.
type stalledStore struct {
	pb.UnimplementedStoreServer
	resumed      chan struct{}
	requestCount int
}

func (s *stalledStore) Execute(stream grpc.BidiStreamingServer[pb.RequestBatch, pb.ResponseBatch]) error {
	for isStalled := true; isStalled; {
		select {
		case <-s.resumed:
			isStalled = false
		case <-time.After(silenceCheckInterval):
			_ = stream.Send(&pb.ResponseBatch{})
		}
	}
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, request := range batch.Requests {
			s.requestCount++
			_ = stream.Send(&pb.ResponseBatch{Responses: []*pb.Response{{Id: request.Id}}})
		}
	}
}

// Failure: every attempt that has timed out stays in the queue and is sent, so the retries
// wait behind their own earlier attempts and time out as well.
func TestRequestIsNotSentAfterItsContextHasEnded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		listener, server, store := bufconn.Listen(1<<20), rpc.NewServer(nil), &stalledStore{resumed: make(chan struct{})}
		pb.RegisterStoreServer(server, store)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		router, err := New([]string{"unused"}, []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })})
		require.NoError(t, err)
		defer router.Close()
		router.UpdateDirectory(&pb.Directory{Version: 1, Stores: []*pb.StoreRecord{{NodeId: 1, Address: "store"}}})

		// The first request exceeds gRPC's window, and the second blocks in Send.
		for _, byteCount := range []int{20 << 20, 1, 1, 1, 1} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := router.CallStore(ctx, 1, &pb.Request{Start: make([]byte, byteCount)})
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		// An abandoned request is freed while the sender is still blocked.
		abandoned := new([1 << 20]byte)
		reference := weak.Make(abandoned)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = router.CallStore(ctx, 1, &pb.Request{Start: abandoned[:]})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(2 * silenceCheckInterval)
		runtime.GC()
		isFreed := reference.Value() == nil

		close(store.resumed)
		_, err = router.CallStore(t.Context(), 1, &pb.Request{})
		require.NoError(t, err)
		require.Equal(t, 3, store.requestCount)
		// The sender's pause and the silence check end.
		time.Sleep(time.Second)
		require.Zero(t, router.unansweredCount.Load())
		require.True(t, isFreed, "the send queue kept an abandoned request")
	})
}
