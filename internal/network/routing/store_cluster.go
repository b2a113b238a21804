package routing

import (
	"context"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// StoreClusterHeader has the cluster ID of a store that calls Identify. A router calls that on every
// coordinator before it fails with ErrClusterReplaced, so each learns whose stores it has displaced.
const StoreClusterHeader = "cutwater-store-cluster"

// WithStoreCluster makes a store's router send the result of getClusterID as StoreClusterHeader.
func WithStoreCluster(getClusterID func() uint64) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method == pb.Coordinator_Identify_FullMethodName {
			ctx = rpc.WithHeaderID(ctx, StoreClusterHeader, getClusterID())
		}
		return invoke(ctx, method, request, reply, connection, options...)
	})
}
