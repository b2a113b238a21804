package membership

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// announcementTimeout allows for a store that is replaying its log.
	announcementTimeout       = 5 * time.Second
	announcementRetryInterval = 100 * time.Millisecond
)

// announceMembershipChange returns nil once a quorum of every shard, or all its stores that are not
// lost, have stored that the applied membership is changing. An old copy that misses a voter hears
// from one of those stores in findStoreWait, so the group never moves without its knowledge.
func (r *Reconfigurer) announceMembershipChange() error {
	announced := r.term.State.DescribeGroup()
	announced.IsChanging = true
	// The command has no effect. Whoever acknowledges it has stored that the membership is committed.
	if err := r.term.Propose(&pb.CoordinatorCommand{}); err != nil {
		return err
	}
	directory := r.term.State.GetDirectory()
	r.term.Router.UpdateDirectory(directory)
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(r.term.Context, announcementTimeout)
	defer cancel()
	storedNodeIDs := make(chan uint64, len(directory.GetStores()))
	for _, store := range directory.GetStores() {
		calls.Go(func() {
			if !store.IsLost && r.announceToStore(ctx, store.NodeId, announced) {
				storedNodeIDs <- store.NodeId
			}
		})
	}
	hasStored := map[uint64]bool{}
	lacksQuorum := func(shard *pb.Membership) bool {
		return !shard.HasQuorum(func(nodeID uint64) bool { return hasStored[nodeID] })
	}
	for {
		unreportedNames := listUnreportedVoters(r.term.State, hasStored, lacksQuorum)
		if len(unreportedNames) == 0 {
			return nil
		}
		select {
		case nodeID := <-storedNodeIDs:
			hasStored[nodeID] = true
		case <-ctx.Done():
			r.term.Logger.Warn("the coordinators change their members once a quorum of every shard has recorded that; start the stores, or declare them lost", "stores", unreportedNames)
			return fmt.Errorf("the stores %q have not recorded the change: %w", unreportedNames, ctx.Err())
		}
	}
}

// announceToStore reports whether the store has stored announced before ctx ends.
func (r *Reconfigurer) announceToStore(ctx context.Context, nodeID uint64, announced *pb.CoordinatorGroup) bool {
	for {
		request := &pb.Request{Body: &pb.Request_Describe{Describe: &pb.DescribeRequest{ListsReplicas: true, CoordinatorGroup: announced}}}
		response, _ := r.term.Router.CallStore(ctx, nodeID, request)
		if description := response.GetDescription(); description.GetNodeId() == nodeID && description.CoordinatorGroup.EqualVT(announced) {
			return true
		}
		if rpc.Sleep(ctx, announcementRetryInterval) != nil {
			return false
		}
	}
}
