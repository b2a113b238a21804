package routing

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

// ClusterHeader has the cluster ID of a process that calls a coordinator, once it knows that ID.
const ClusterHeader = "cutwater-cluster"

// NewClusterMismatchError returns the answer of a coordinator of clusterID to a call whose
// ClusterHeader differs.
func NewClusterMismatchError(clusterID uint64) error {
	refusal, err := status.Newf(codes.Unavailable, "the coordinator serves cluster %x", clusterID).WithDetails(&pb.History{ClusterId: clusterID})
	if err != nil {
		return err
	}
	return refusal.Err()
}

// findHistory returns the history in a coordinator's response or error, or nil.
func findHistory(response any, err error) *pb.History {
	for _, detail := range status.Convert(err).Details() {
		if history, isHistory := detail.(*pb.History); isHistory {
			return history
		}
	}
	if carrier, hasHistory := response.(interface{ GetHistory() *pb.History }); hasHistory {
		return carrier.GetHistory()
	}
	return nil
}
