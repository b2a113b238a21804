package rpc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

const testHeader = "test-header"

// echoRegistry responds with the request's ID, the call's stream ID and testHeader. It rejects an ID
// of zero. For a request with IsLossAccepted, it calls onBlocked and responds after the call's end.
type echoRegistry struct {
	pb.UnimplementedCoordinatorServer
	onBlocked func()
}

func (r echoRegistry) RegisterCommits(ctx context.Context, request *pb.RegisterCommitsRequest) (*pb.RegisterCommitsResponse, error) {
	if request.HolderNodeId == 0 {
		return nil, status.Error(codes.NotFound, "no holder")
	}
	if request.IsLossAccepted {
		r.onBlocked()
		<-ctx.Done()
	}
	return &pb.RegisterCommitsResponse{Commits: []*pb.ShardCommit{{ShardId: request.HolderNodeId, Index: GetHeaderID(ctx, streamIDHeader), Term: GetHeaderID(ctx, testHeader)}}}, nil
}

func TestCallIsReusedOnlyAfterSuccessWithEqualHeaders(t *testing.T) {
	cancelledContext, cancel := context.WithCancel(t.Context())
	defer cancel()
	client := pb.NewCoordinatorClient(dialEchoServer(t, cancel))
	callRegistry := func(requestID, headerValue uint64) (streamID uint64) {
		t.Helper()
		response, err := client.RegisterCommits(WithHeaderID(t.Context(), testHeader, headerValue), &pb.RegisterCommitsRequest{HolderNodeId: requestID})
		require.NoError(t, err)
		require.Equal(t, requestID, response.Commits[0].ShardId)
		require.Equal(t, headerValue, response.Commits[0].Term)
		return response.Commits[0].Index
	}
	firstID := callRegistry(1, 0)
	require.NotEqual(t, firstID, callRegistry(2, 7))
	require.Equal(t, firstID, callRegistry(3, 0))

	_, err := client.RegisterCommits(t.Context(), &pb.RegisterCommitsRequest{})
	require.Equal(t, codes.NotFound, status.Code(err))
	secondID := callRegistry(4, 0)
	require.NotEqual(t, firstID, secondID)

	_, err = client.RegisterCommits(cancelledContext, &pb.RegisterCommitsRequest{HolderNodeId: 5, IsLossAccepted: true})
	require.Equal(t, codes.Canceled, status.Code(err))
	require.NotEqual(t, secondID, callRegistry(6, 0))
}

// BenchmarkRegistryCall reports the CPU time of both ends.
func BenchmarkRegistryCall(b *testing.B) {
	client, initialUsage := pb.NewCoordinatorClient(dialEchoServer(b, nil)), ReadUsage()
	for b.Loop() {
		_, err := client.RegisterCommits(WithHeaderID(b.Context(), testHeader, 1), &pb.RegisterCommitsRequest{HolderNodeId: 1})
		require.NoError(b, err)
	}
	reportCPUTime(b, initialUsage)
}

func reportCPUTime(b *testing.B, initialUsage *pb.ProcessUsage) {
	b.ReportMetric(float64(ReadUsage().CpuMicroseconds-initialUsage.CpuMicroseconds)/float64(b.N), "cpu-µs/op")
}
