package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/proto/pb"
)

func delayCheckpoint(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if method == pb.Coordinator_RaiseCheckpoints_FullMethodName {
		defer time.Sleep(10 * time.Second)
	}
	return invoke(ctx, method, request, reply, connection, options...)
}

// Failure: the GC fence passes the snapshot while its checkpoint commits.
func TestSnapshotIsPinnedWhileItsCheckpointCommits(t *testing.T) {
	for name, openSnapshot := range map[string]func(context.Context, *service) (release func(), err error){
		"export": func(ctx context.Context, s *service) (func(), error) {
			_, release, err := s.openPinnedSnapshot(ctx, api.ReadOptions{Fresh: true})
			return release, err
		},
		"feed": func(ctx context.Context, s *service) (func(), error) {
			stream := &changeStream{streamService: &s.streams, releasePin: func() {}}
			_, err := stream.openFirstBatch(ctx)
			return stream.releasePin, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network), Retention: time.Second})
				openTestIndex(t, cluster)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				s := startService(ctx, t, cluster.NewClient(grpc.WithChainUnaryInterceptor(delayCheckpoint)))
				release, err := openSnapshot(ctx, s)
				require.NoError(t, err)
				release()
			})
		})
	}
}
