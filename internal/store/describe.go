package store

import (
	"github.com/cutwater/cutwater/proto/pb"
)

func (s *store) describeStore(request *pb.DescribeRequest) (*pb.StoreDescription, error) {
	s.learnCoordinatorGroup(request.CoordinatorGroup)
	description := &pb.StoreDescription{
		ClusterId: s.node.GetClusterID(), Generation: s.node.GetGeneration(), NodeId: s.node.GetID(),
		CoordinatorPosition: s.coordinatorPosition.Load(), CoordinatorGroup: s.barriers.coordinatorGroup.Load(),
	}
	if !request.ListsReplicas {
		return description, nil
	}
	if !s.replicas.HasReplayed() {
		return nil, pb.ErrPending
	}
	stored, err := s.readBarriers()
	if err != nil {
		return nil, s.engine.CheckError(err)
	}
	description.CoordinatorGroup = stored.CoordinatorGroup
	description.Replicas, description.IsPartialList, err = s.replicas.DescribeReplicas()
	return description, err
}
