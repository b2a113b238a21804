package coordinator

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/membership"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

// An empty coordinator that is started without its list bootstraps a cluster of one, although the
// nodes of another cluster have its address. It must give them no shard ID, term or timestamp.

const (
	// peerClusterHeader has the cluster ID of a coordinator that calls an address of its list.
	peerClusterHeader = "cutwater-peer-cluster"
	// mismatchDuration outlasts the interval of such calls.
	mismatchDuration = 4 * membership.PollInterval
)

var errClusterIDMismatch = status.Error(codes.Unavailable, "cluster ID mismatch: this coordinator has bootstrapped a separate cluster at an address of another group; start it with an empty data directory and that group's --coordinators")

// callerCheck keeps a coordinator from serving the processes of another cluster.
type callerCheck struct {
	// coordinator is set before the server starts.
	coordinator *coordinator
	// mismatchTime is when another group last called this coordinator as its peer.
	mismatchTime atomic.Pointer[time.Time]
}

// interceptCall is a grpc.UnaryServerInterceptor.
func (k *callerCheck) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	c, clusterID := k.coordinator, k.coordinator.getKnownStoreClusterID()
	if clusterID == 0 {
		return handle(ctx, request)
	}
	if peerClusterID := rpc.GetHeaderID(ctx, peerClusterHeader); peerClusterID != 0 && peerClusterID != c.identity.Load().ClusterId && c.isUnusedSoleMember() {
		if k.mismatchTime.Swap(new(time.Now())) == nil {
			c.node.Logger.Error(status.Convert(errClusterIDMismatch).Message())
		}
	}
	if callerClusterID := rpc.GetHeaderID(ctx, routing.ClusterHeader); callerClusterID != 0 && callerClusterID != clusterID {
		return nil, routing.NewClusterMismatchError(clusterID)
	}
	return handle(ctx, request)
}

// hasClusterIDMismatch reports whether the coordinator is to serve nobody, not even a process that has no cluster yet.
func (k *callerCheck) hasClusterIDMismatch() bool {
	mismatchTime := k.mismatchTime.Load()
	return mismatchTime != nil && time.Since(*mismatchTime) < mismatchDuration
}

// identifyCaller is the grpc.UnaryClientInterceptor of the calls to peers.
func (c *coordinator) identifyCaller(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	return invoke(rpc.WithHeaderID(ctx, peerClusterHeader, c.identity.Load().GetClusterId()), method, request, reply, connection, options...)
}

// isUnusedSoleMember reports whether the coordinator is a group of one that has no data to serve.
func (c *coordinator) isUnusedSoleMember() bool {
	r := c.replica.Load()
	return len(c.config.Peers) == 1 && r != nil && !r.State.HasShards()
}

// getKnownStoreClusterID returns the value of pb.IdentifyResponse.StoreClusterId.
func (c *coordinator) getKnownStoreClusterID() uint64 {
	if r := c.replica.Load(); r != nil {
		return r.State.GetHistory().ClusterId
	}
	return c.identity.Load().StoreClusterId
}
