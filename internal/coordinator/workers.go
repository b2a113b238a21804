package coordinator

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/assignment"
	"github.com/cutwater/cutwater/proto/pb"
)

// AssignStores implements pb.CoordinatorServer.
func (c *coordinator) AssignStores(_ context.Context, request *pb.AssignmentRequest) (*pb.AssignmentResponse, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	stores := assignment.Stores{
		Directory: l.replica.getDirectory(),
		IsLive:    l.hasRecentHeartbeat,
		IsLeader:  l.isShardLeader,
	}
	nodeIDs, delay := l.workers.Assign(request, stores, time.Now())
	return &pb.AssignmentResponse{StoreNodeIds: nodeIDs, DelayMilliseconds: uint32(delay.Milliseconds()), Directory: l.getNewerDirectory(request.DirectoryVersion), History: l.getHistory()}, nil
}

func (l *leader) isShardLeader(nodeID uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, status := range l.reports {
		if status.LeaderNodeId == nodeID {
			return true
		}
	}
	return false
}
