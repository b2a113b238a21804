package rpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

// echoServer repeats each chunk. One with an address ends the stream with that as its error.
type echoServer struct{ pb.UnimplementedLinkServer }

func (echoServer) Forward(stream grpc.BidiStreamingServer[pb.TunnelChunk, pb.TunnelChunk]) error {
	for chunk, err := stream.Recv(); err == nil && stream.Send(chunk) == nil; chunk, err = stream.Recv() {
		if chunk.Address != "" {
			return status.Error(codes.NotFound, chunk.Address)
		}
	}
	return nil
}

func dialEchoServer(t testing.TB, onBlocked func()) *grpc.ClientConn {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(nil)
	pb.RegisterLinkServer(server, echoServer{})
	pb.RegisterCoordinatorServer(server, echoRegistry{onBlocked: onBlocked})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	connection, err := Dial(listener.Addr().String(), []grpc.DialOption{grpc.WithContextDialer(DialTCP)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestStatusFollowsAllMessagesOfStream(t *testing.T) {
	client := pb.NewLinkClient(dialEchoServer(t, nil))
	for address, expectedError := range map[string]error{"": io.EOF, "absent": status.Error(codes.NotFound, "absent")} {
		stream, err := client.Forward(t.Context())
		require.NoError(t, err)
		chunks := []*pb.TunnelChunk{{}, {Data: make([]byte, MaxBatchBytes)}, {Address: address}}
		for _, chunk := range chunks {
			require.NoError(t, stream.Send(chunk))
		}
		require.NoError(t, stream.CloseSend())
		<-stream.Context().Done()
		for _, expected := range chunks {
			actual, err := stream.Recv()
			require.NoError(t, err)
			require.True(t, expected.EqualVT(actual))
		}
		_, err = stream.Recv()
		require.ErrorIs(t, err, expectedError)
	}
}

// lateStatusStream receives the server's status OK between the end of its context and gRPC's reaction to that.
type lateStatusStream struct{ grpc.ClientStream }

func (s lateStatusStream) RecvMsg(any) error {
	<-s.Context().Done()
	return io.EOF
}

// Failure: the stream has discarded the messages after the cancellation, and reports that it is complete.
func TestCancelledStreamDoesNotEndInEOF(t *testing.T) {
	connection := dialEchoServer(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	open := func(ctx context.Context, description *grpc.StreamDesc, client *grpc.ClientConn, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
		call, err := client.NewStream(ctx, description, method)
		return lateStatusStream{call}, err
	}
	stream, err := openFramedStream(ctx, &pb.Link_ServiceDesc.Streams[0], connection, pb.Link_Forward_FullMethodName, open)
	require.NoError(t, err)
	cancel()
	require.Equal(t, codes.Canceled, status.Code(stream.RecvMsg(&pb.TunnelChunk{})))
}

func TestStreamWithoutHandlerFails(t *testing.T) {
	stream, err := pb.NewRaftClient(dialEchoServer(t, nil)).Deliver(t.Context())
	require.NoError(t, err)
	<-stream.Context().Done()
	require.ErrorIs(t, stream.Send(&pb.RaftBatch{}), io.EOF)
	_, err = stream.CloseAndRecv()
	require.Equal(t, codes.Unimplemented, status.Code(err))
}

// BenchmarkStreamEcho reports the CPU time of both ends for a message in each direction.
func BenchmarkStreamEcho(b *testing.B) {
	stream, err := pb.NewLinkClient(dialEchoServer(b, nil)).Forward(b.Context())
	require.NoError(b, err)
	for _, byteCount := range []int{100, 32 << 10, 1 << 20} {
		b.Run(fmt.Sprint("bytes=", byteCount), func(b *testing.B) {
			chunk, initialUsage := &pb.TunnelChunk{Data: make([]byte, byteCount)}, ReadUsage()
			for b.Loop() {
				require.NoError(b, stream.Send(chunk))
				_, err := stream.Recv()
				require.NoError(b, err)
			}
			reportCPUTime(b, initialUsage)
		})
	}
}
