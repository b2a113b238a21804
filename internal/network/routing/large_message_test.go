package routing

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// slowDownloadStore announces each response as 64 MiB, and delivers it at 8 MiB/s.
type slowDownloadStore struct{ pb.UnimplementedStoreServer }

func (slowDownloadStore) Execute(stream grpc.BidiStreamingServer[pb.RequestBatch, pb.ResponseBatch]) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, request := range batch.Requests {
			_ = stream.Send(&pb.ResponseBatch{NextBatchBytes: 64 << 20})
			time.Sleep(8 * time.Second)
			_ = stream.Send(&pb.ResponseBatch{Responses: []*pb.Response{{Id: request.Id}}})
		}
	}
}

func TestStreamSurvivesOversizedRequestAndSlowDownload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<20), rpc.NewServer(nil)
		pb.RegisterStoreServer(server, slowDownloadStore{})
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		dialStore := func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
		router, err := New([]string{"unused"}, []grpc.DialOption{grpc.WithContextDialer(dialStore)})
		require.NoError(t, err)
		defer router.Close()
		router.UpdateDirectory(&pb.Directory{Version: 1, Stores: []*pb.StoreRecord{{NodeId: 1, Address: "store"}}})

		downloadErr := make(chan error, 1)
		go func() {
			_, err := router.CallStore(t.Context(), 1, &pb.Request{})
			downloadErr <- err
		}()
		synctest.Wait()
		_, err = router.CallStore(t.Context(), 1, &pb.Request{Start: make([]byte, rpc.MaxItemBytes+rpc.MaxBatchBytes)})
		code, _ := GetFailureCode(err)
		require.Equal(t, pb.Failure_INVALID, code, err)
		require.NoError(t, <-downloadErr)
		// The sender's pause and the silence check end.
		time.Sleep(time.Second)
	})
}
