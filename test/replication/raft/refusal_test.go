package raft

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

// Failure: while the coordinator runs with the wrong TLS settings, one call of a store is
// refused, but no heartbeat, which would stop the store. The goroutine that made the call
// ends, and the store never campaigns again, or never has another stable timestamp.
func TestStoreRepeatsCallThatCoordinatorRefused(t *testing.T) {
	t.Parallel()
	refusal := status.Error(codes.Unavailable, "handshake failed: incompatible connection: the peer requires TLS")
	_, isRefusal := rpc.GetRefusal(refusal)
	require.True(t, isRefusal)
	for _, refusedMethod := range []string{"RegisterCommits", "RegisterShards", "AllocateTimestamps"} {
		t.Run(refusedMethod, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				// Start returns once the first shard has a leader and a stable timestamp.
				cluster := clustertest.Start(t, clustertest.Options{StoreCount: 3, Network: &memnet.Network{}, GetDialOptions: func(nodeName string) []grpc.DialOption {
					var hasRefused atomic.Bool
					shouldRefuse := func(method string) bool {
						return strings.HasPrefix(nodeName, "store") && strings.HasSuffix(method, refusedMethod) && !hasRefused.Swap(true)
					}
					return []grpc.DialOption{
						grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
							if shouldRefuse(method) {
								return refusal
							}
							return invoke(ctx, method, request, reply, connection, options...)
						}),
						grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
							if shouldRefuse(method) {
								return nil, refusal
							}
							return open(ctx, description, connection, method, options...)
						}),
					}
				}})
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				stableTimestamp, err := cluster.NewClient().GetStableTimestamp(ctx)
				require.NoError(t, err)
				require.NotZero(t, stableTimestamp)
			})
		})
	}
}
