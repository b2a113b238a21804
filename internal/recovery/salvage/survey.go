package salvage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// survey is what the coordinator and the surviving stores hold, and the plan for it.
type survey struct {
	router   *routing.Router
	stores   map[uint64]*pb.StoreRecord
	replicas []*replica
	pieces   []*piece
	// rolledBackNodeIDs has the stores with StoreDescription.IsAcceptingLoss.
	rolledBackNodeIDs []uint64
	// tombstonesByNodeID has the StoreDescription.Tombstones of each store.
	tombstonesByNodeID map[uint64]map[uint64]*pb.Tombstone
}

// surveyCluster fails unless some range has lost its quorum for good. It also returns the survey with ErrQuorumIntact.
func surveyCluster(ctx context.Context, router *routing.Router) (*survey, error) {
	shardMap, err := router.ListShards(ctx, nil, rowcodec.MaxRow)
	if err != nil {
		return nil, fmt.Errorf("read the shard map: %w", err)
	}
	s := &survey{router: router, stores: router.GetDirectory().Stores, tombstonesByNodeID: map[uint64]map[uint64]*pb.Tombstone{}}
	if err := s.listReplicas(ctx); err != nil {
		return nil, err
	}
	if len(s.stores) == 0 {
		return nil, errors.New("the coordinators have admitted no store yet; start the stores, and see what cutwater status waits for")
	}
	if len(s.replicas) == 0 {
		return nil, errors.New("no store has any replica; start a new cluster and restore a backup")
	}
	for _, r := range s.replicas {
		if err := s.checkMembersAreKnown(r.State.Shard); err != nil {
			return nil, err
		}
	}
	registered, err := s.fetchRegisteredShards(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the registered shards: %w", err)
	}
	shards := slices.Concat(shardMap, registered)
	removals, err := s.fetchBlockingRemovals(ctx, shards)
	if err != nil {
		return nil, err
	}
	if s.pieces = planPieces(slices.Concat(shards, removals), s.replicas, s.isVoterLost, s.rolledBackNodeIDs...); len(s.pieces) == 0 {
		return s, ErrQuorumIntact
	}
	if index := slices.IndexFunc(s.pieces, func(p *piece) bool { return p.shard == nil }); index >= 0 && len(s.listLostVoters())+len(s.rolledBackNodeIDs) == 0 {
		return nil, fmt.Errorf("no store is declared lost, so row %q is on a store that the coordinators have not heard from; start it, or declare it lost by its ID; "+
			"if instead a store runs on an old copy, restart that with a file LOST_WRITES.accepted in its data directory", pb.FormatRowKey(s.pieces[index].start))
	}
	if err := s.checkNoRestoreIsIncomplete(ctx); err != nil {
		return nil, err
	}
	return s, s.checkStoresAreGone(ctx)
}

// checkMembersAreKnown fails if a member of shard is on a store that has not contacted rebuilt coordinators.
func (s *survey) checkMembersAreKnown(shard *pb.ShardDescriptor) error {
	for _, member := range shard.Membership.Members {
		if s.stores[member.NodeId] == nil {
			return fmt.Errorf("shard %d has a replica on a store that the coordinators have not heard from; start it, or run declare-lost %016x", shard.Id, member.NodeId)
		}
	}
	return nil
}

// fetchRegisteredShards returns the descriptors under which the replicas of rolled-back stores would
// recover. The shard map lacks those whose leaders had not reported them before the rollback.
func (s *survey) fetchRegisteredShards(ctx context.Context) ([]*pb.ShardDescriptor, error) {
	shardsByID := map[uint64]*pb.ShardDescriptor{}
	for _, r := range s.replicas {
		if slices.Contains(s.rolledBackNodeIDs, r.nodeID) {
			shardsByID[r.State.Shard.Id] = r.State.Shard
		}
	}
	if len(shardsByID) == 0 {
		return nil, nil
	}
	response, err := routing.CallCoordinator(ctx, s.router, pb.CoordinatorClient.RegisterShards, &pb.RegisteredShards{Shards: slices.Collect(maps.Values(shardsByID))})
	return response.GetShards(), err
}

func (s *survey) isLost(nodeID uint64) bool { return s.stores[nodeID].GetIsLost() }

// listReplicas needs every store that is not lost, since any may have the newest copy.
func (s *survey) listReplicas(ctx context.Context) error {
	nodeIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(s.stores)), s.isLost)
	descriptions, errs := make([]*pb.StoreDescription, len(nodeIDs)), make([]error, len(nodeIDs))
	var group sync.WaitGroup
	for index, nodeID := range nodeIDs {
		group.Go(func() {
			descriptions[index], errs[index] = s.describeStore(ctx, nodeID, &pb.DescribeRequest{ListsReplicas: true, ListsTombstones: true})
		})
	}
	group.Wait()
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("every store must answer or be declared lost; nothing was changed:\n%w", err)
	}
	for index := range descriptions {
		for _, nodeID := range descriptions[index].StoreNodeIds {
			if s.stores[nodeID] == nil {
				return fmt.Errorf("store %q knows of a store that the coordinators have not heard from; start it, or run declare-lost %016x", s.stores[nodeIDs[index]].Name, nodeID)
			}
		}
		if descriptions[index].IsLocatingLostCommits {
			return fmt.Errorf("store %q has lost writes, and is asking its peers for them; if it exits, accept its loss too", s.stores[nodeIDs[index]].Name)
		}
		if descriptions[index].IsAcceptingLoss {
			s.rolledBackNodeIDs = append(s.rolledBackNodeIDs, nodeIDs[index])
		}
		s.tombstonesByNodeID[nodeIDs[index]] = descriptions[index].Tombstones
		for _, description := range descriptions[index].Replicas {
			s.replicas = append(s.replicas, &replica{description, nodeIDs[index]})
		}
	}
	return nil
}

func (s *survey) describeStore(ctx context.Context, nodeID uint64, request *pb.DescribeRequest) (*pb.StoreDescription, error) {
	response, err := s.callStore(ctx, nodeID, &pb.Request{Body: &pb.Request_Describe{Describe: request}})
	if store := s.stores[nodeID]; err == nil && response.Description.GetNodeId() != nodeID {
		return nil, fmt.Errorf("store %q: another store answers at %s", store.Name, store.Address)
	}
	return response.GetDescription(), err
}

func (s *survey) callStore(ctx context.Context, nodeID uint64, request *pb.Request) (*pb.Response, error) {
	response, err := s.router.PollStore(ctx, nodeID, request, pollInterval)
	if err != nil {
		return nil, fmt.Errorf("store %q: %w", s.stores[nodeID].Name, err)
	}
	return response, nil
}

func (s *survey) listLostStores() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.stores)), func(nodeID uint64) bool { return !s.isLost(nodeID) })
}

// listLostVoters returns the lost stores that could restore the quorum of a piece.
// Any of them may hold a piece that has no descriptor.
func (s *survey) listLostVoters() (nodeIDs []uint64) {
	if slices.ContainsFunc(s.pieces, func(p *piece) bool { return p.shard == nil }) {
		return s.listLostStores()
	}
	for _, p := range s.pieces {
		for _, member := range p.shard.GetMembership().GetMembers() {
			if s.isLost(member.NodeId) && !slices.Contains(nodeIDs, member.NodeId) {
				nodeIDs = append(nodeIDs, member.NodeId)
			}
		}
	}
	return nodeIDs
}

// checkStoresAreGone fails if a store that was declared lost is only paused or slow.
func (s *survey) checkStoresAreGone(ctx context.Context) error {
	isReused := map[string]bool{"": true}
	for _, store := range s.stores {
		isReused[store.Address] = isReused[store.Address] || !store.IsLost
	}
	var group errgroup.Group
	for _, nodeID := range s.listLostVoters() {
		group.Go(func() error {
			if store := s.stores[nodeID]; !isReused[store.Address] && rpc.IsListening(ctx, store.Address) {
				return fmt.Errorf("store %q is declared lost, but %s accepts connections, so it may only be slow; nothing was changed", store.Name, store.Address)
			}
			return nil
		})
	}
	return group.Wait()
}
