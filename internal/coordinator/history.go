package coordinator

import (
	"context"

	"github.com/cutwater/cutwater/proto/pb"
)

// getHistory is current if the caller has confirmed the leadership, and may be older otherwise.
func (l *leader) getHistory() *pb.History {
	l.replica.mutex.RLock()
	defer l.replica.mutex.RUnlock()
	history := &pb.History{ClusterId: l.GetClusterID(), StartTimestamp: l.replica.state.HistoryStartTimestamp}
	if rebuild := l.replica.state.Rebuild; rebuild != nil {
		history.ClusterId = rebuild.ClusterId
	}
	return history
}

func (r *replica) getImportedRestoreTimestamp() uint64 {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state.ImportedRestoreTimestamp
}

// StartHistory implements pb.CoordinatorServer. A restore calls it once it has imported every chunk.
func (c *coordinator) StartHistory(_ context.Context, request *pb.StartHistoryRequest) (*pb.Empty, error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	return &pb.Empty{}, l.propose(&pb.CoordinatorCommand{HistoryStartTimestamp: request.Timestamp, ImportedRestoreTimestamp: request.Timestamp}, nil)
}

// startHistory returns once every later timestamp is delivered with a history that
// starts at or above timestamp. That history rejects all earlier tokens.
func (l *leader) startHistory(timestamp uint64) error {
	return l.propose(&pb.CoordinatorCommand{HistoryStartTimestamp: timestamp}, nil)
}
