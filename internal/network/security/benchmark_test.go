package security

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

type emptyCoordinator struct {
	pb.UnimplementedCoordinatorServer
}

func (emptyCoordinator) LocateShards(context.Context, *pb.LocateShardsRequest) (*pb.LocateShardsResponse, error) {
	return &pb.LocateShardsResponse{}, nil
}

// BenchmarkCall reports the CPU time of both ends for one call on loopback.
func BenchmarkCall(b *testing.B) {
	directory := b.TempDir()
	_, err := CreateFiles(directory, nil)
	require.NoError(b, err)
	nodeTLS, err := LoadNodeTLS(filepath.Join(directory, NodeDirectoryName))
	require.NoError(b, err)
	for _, byteCount := range []int{100, 1 << 20} {
		for _, config := range []*tls.Config{nil, nodeTLS} {
			b.Run(fmt.Sprintf("bytes=%d/tls=%t", byteCount, config != nil), func(b *testing.B) {
				credentials := rpc.NewCredentials(config, nil)
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(b, err)
				server := rpc.NewServer([]grpc.ServerOption{grpc.Creds(credentials)})
				pb.RegisterCoordinatorServer(server, emptyCoordinator{})
				go func() { _ = server.Serve(listener) }()
				defer server.Stop()
				connection, err := rpc.Dial(listener.Addr().String(), []grpc.DialOption{grpc.WithTransportCredentials(credentials)})
				require.NoError(b, err)
				defer connection.Close()
				request := &pb.LocateShardsRequest{Start: make([]byte, byteCount)}
				before := rpc.ReadUsage().CpuMicroseconds
				for b.Loop() {
					_, err := pb.NewCoordinatorClient(connection).LocateShards(b.Context(), request)
					require.NoError(b, err)
				}
				b.ReportMetric(float64(rpc.ReadUsage().CpuMicroseconds-before)/float64(b.N), "cpu-µs/op")
			})
		}
	}
}
