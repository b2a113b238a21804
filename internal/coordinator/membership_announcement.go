package coordinator

import (
	"context"
	"fmt"
	"sync"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// announceMembershipChange returns nil once a quorum of every shard, or all its stores that are not
// lost, have stored that the applied membership is changing. An old copy that misses a voter hears
// from one of those stores in findStoreWait, so the group never moves without its knowledge.
func (l *leader) announceMembershipChange() error {
	announced := l.replica.describeGroup()
	announced.IsChanging = true
	// The command has no effect. Whoever acknowledges it has stored that the membership is committed.
	if err := l.propose(&pb.CoordinatorCommand{TimestampCeiling: 1}, nil); err != nil {
		return err
	}
	directory := l.replica.getDirectory()
	l.router.UpdateDirectory(directory)
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(l.ctx, surveyCallTimeout)
	defer cancel()
	storedNodeIDs := make(chan uint64, len(directory.GetStores()))
	for _, store := range directory.GetStores() {
		calls.Go(func() {
			if !store.IsLost && l.announceToStore(ctx, store.NodeId, announced) {
				storedNodeIDs <- store.NodeId
			}
		})
	}
	hasStored := map[uint64]bool{}
	lacksQuorum := func(shard *pb.Membership) bool {
		return !shard.HasQuorum(func(nodeID uint64) bool { return hasStored[nodeID] })
	}
	for {
		silentNames := l.replica.listStoresOfSilentShard(hasStored, lacksQuorum)
		if len(silentNames) == 0 {
			return nil
		}
		select {
		case nodeID := <-storedNodeIDs:
			hasStored[nodeID] = true
		case <-ctx.Done():
			l.Logger.Warn("the coordinators change their members once a quorum of every shard has recorded that; start the stores, or declare them lost", "stores", silentNames)
			return fmt.Errorf("the stores %q have not recorded the change: %w", silentNames, ctx.Err())
		}
	}
}

// announceToStore reports whether the store has stored announced before ctx ends.
func (l *leader) announceToStore(ctx context.Context, nodeID uint64, announced *pb.CoordinatorGroup) bool {
	for {
		request := &pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{ListsReplicas: true, CoordinatorGroup: announced}}}
		response, _ := l.router.CallStore(ctx, nodeID, request)
		if description := response.GetDescription(); description.GetNodeId() == nodeID && description.CoordinatorGroup.EqualVT(announced) {
			return true
		}
		if rpc.Sleep(ctx, surveyPollInterval) != nil {
			return false
		}
	}
}
