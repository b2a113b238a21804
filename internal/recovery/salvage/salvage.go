// Package salvage brings back the rows of shards that have permanently lost a majority
// of their replicas. The newest surviving copy of each range becomes a new shard with one
// replica, which the coordinator then replicates. A range with no copy starts empty.
//
// It can lose commits, and leave transactions half applied. docs/operations/recovery.md has the procedure.
package salvage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	pollInterval = 100 * time.Millisecond
	// epochMargin exceeds the splits and merges that only the lost stores knew of. A client
	// that has cached one of those would not accept a descriptor with a lower epoch.
	epochMargin = 1 << 16
)

// ErrQuorumIntact reports that there is nothing to recover.
var ErrQuorumIntact = errors.New("every shard has a majority of its replicas on stores that are not declared lost; nothing was changed")

// Range is a range of rows that has lost its quorum.
type Range struct {
	Start, End []byte
	// ShardID is that of the lost shard, or zero if it is unknown.
	ShardID uint64
	// SourceStore names the store with the newest copy, and is empty if no copy is left.
	SourceStore string
	// LastTimestamp is that of the last transaction that the copy has applied.
	LastTimestamp uint64
}

// Plan returns the ranges that Run would recover, and changes nothing.
func Plan(ctx context.Context, router *routing.Router) ([]Range, error) {
	s, err := surveyCluster(ctx, router)
	if err != nil {
		return nil, err
	}
	return s.listRanges(), nil
}

// StartHistory starts the history after an accepted loss, unless it returns ranges that Run must recover first.
// It fences every store that the plan has omitted as lost. Such a store may have committed other entries
// at the log positions that the rolled-back stores will reuse, and Raft cannot reconcile those.
func StartHistory(ctx context.Context, router *routing.Router) ([]Range, error) {
	s, err := surveyCluster(ctx, router)
	if err == nil {
		return s.listRanges(), nil
	} else if errors.Is(err, ErrQuorumIntact) {
		_, err = s.fenceStores(ctx, s.listLostStores())
	}
	return nil, err
}

// WaitForStoreSurvey returns once the coordinators know every store, which is at once unless they
// are being rebuilt. An earlier Plan may lack the store with the newest copy of a range.
func WaitForStoreSurvey(ctx context.Context, router *routing.Router) error {
	_, err := routing.CallCoordinator(ctx, router, pb.CoordinatorClient.RegisterShards, &pb.RegisteredShards{})
	return err
}

// Run recovers the ranges, and returns them once their new shards have leaders. It may
// be repeated after an error.
func Run(ctx context.Context, router *routing.Router) ([]Range, error) {
	// A refusal does not wait for the coordinators.
	if _, err := surveyCluster(ctx, router); err != nil {
		return nil, err
	}
	if err := WaitForStoreSurvey(ctx, router); err != nil {
		return nil, fmt.Errorf("wait until the coordinators can fence the lost stores: %w", err)
	}
	s, err := surveyCluster(ctx, router)
	if err != nil {
		return nil, err
	}
	// From here on the lost replicas cannot return and form a second quorum.
	fenceTimestamp, err := s.fenceStores(ctx, s.listLostVoters())
	if err != nil {
		return nil, err
	}
	// A log can hold splits and merges, so the plan is made again once it is applied.
	for {
		if isApplied, err := s.commitLogs(ctx); err != nil {
			return nil, err
		} else if isApplied {
			break
		}
		if s, err = surveyCluster(ctx, router); err != nil {
			return nil, fmt.Errorf("the lost stores are barred, but no shard was recovered: %w", err)
		}
	}
	if err := s.createShards(ctx, fenceTimestamp); err != nil {
		return nil, err
	}
	if err := s.waitForLeaders(ctx); err != nil {
		return s.listRanges(), err
	}
	return s.listRanges(), s.waitForAcceptedLosses(ctx)
}

// waitForAcceptedLosses returns once each rolled-back store has started its history, which would
// otherwise fail the repair that follows the recovery.
func (s *survey) waitForAcceptedLosses(ctx context.Context) error {
	for nodeIDs := s.rolledBackNodeIDs; len(nodeIDs) > 0; {
		description, err := s.describeStore(ctx, nodeIDs[0], &pb.DescribeRequest{})
		if err == nil && !description.IsAcceptingLoss {
			nodeIDs = nodeIDs[1:]
		} else if err := errors.Join(err, rpc.Sleep(ctx, pollInterval)); err != nil {
			return fmt.Errorf("the shards were created, but store %q has not finished its accepted loss; its log says why: %w", s.stores[nodeIDs[0]].Name, err)
		}
	}
	return nil
}

// fenceStores starts a history without nodeIDs, and returns pb.FenceStoresResponse.Timestamp.
func (s *survey) fenceStores(ctx context.Context, nodeIDs []uint64) (uint64, error) {
	fenced, err := routing.CallCoordinator(ctx, s.router, pb.CoordinatorClient.FenceStores, &pb.FenceStoresRequest{NodeIds: nodeIDs})
	if err != nil {
		return 0, fmt.Errorf("fence the lost stores: %w", err)
	}
	if len(nodeIDs) == 0 {
		return fenced.Timestamp, nil
	}
	return fenced.Timestamp, s.waitForFences(ctx, nodeIDs)
}

// waitForFences returns once every store has the fences on disk, so that they outlast the coordinators.
func (s *survey) waitForFences(ctx context.Context, fencedNodeIDs []uint64) error {
	for nodeID, store := range s.stores {
		for !store.IsLost {
			description, err := s.describeStore(ctx, nodeID, &pb.DescribeRequest{ListsReplicas: true})
			if err != nil {
				return err
			}
			if !slices.ContainsFunc(fencedNodeIDs, func(fenced uint64) bool { return !slices.Contains(description.FencedNodeIds, fenced) }) {
				break
			}
			if err := rpc.Sleep(ctx, pollInterval); err != nil {
				return fmt.Errorf("store %q has not recorded that the lost stores are barred: %w", store.Name, err)
			}
		}
	}
	return nil
}

func (s *survey) listRanges() (ranges []Range) {
	for _, p := range s.pieces {
		lost := Range{Start: p.start, End: p.end, ShardID: p.shard.GetId()}
		if p.source != nil {
			lost.SourceStore, lost.LastTimestamp = s.stores[p.source.nodeID].Name, p.source.State.MaxTimestamp
		}
		ranges = append(ranges, lost)
	}
	return ranges
}

// commitLogs reports whether every source had applied its whole log at the survey.
func (s *survey) commitLogs(ctx context.Context) (isApplied bool, err error) {
	isApplied = true
	for _, p := range s.pieces {
		if r := p.source; r != nil && r.State.AppliedIndex < r.LastIndex {
			isApplied = false
			if _, err := s.callStore(ctx, r.nodeID, &pb.Request{Body: &pb.Request_CommitLog{CommitLog: r.State.Shard}}); err != nil {
				return false, err
			}
		}
	}
	return isApplied, rpc.Sleep(ctx, pollInterval)
}

// newTemplate returns what the new shards inherit from the cluster, and their epoch.
func (s *survey) newTemplate() (template *pb.SalvageRequest, epoch uint64) {
	template = &pb.SalvageRequest{}
	registrations := joinRegistrations(s.replicas)
	for _, r := range s.replicas {
		template.SafePoint, epoch = max(template.SafePoint, r.State.SafePoint), max(epoch, r.State.Shard.Epoch)
	}
	for _, p := range s.pieces {
		epoch = max(epoch, p.shard.GetEpoch())
	}
	template.ObservedColumns, template.ObserverRemovals = registrations.Columns, registrations.Removals
	return template, epoch + epochMargin
}

func (s *survey) createShards(ctx context.Context, fence uint64) error {
	type storeRequest struct {
		*pb.SalvageRequest
		nodeID uint64
	}
	template, epoch := s.newTemplate()
	template.Fence = fence
	var requests []*storeRequest
	requestsBySource := map[*replica]*storeRequest{}
	for _, p := range s.pieces {
		request := requestsBySource[p.source]
		if request == nil {
			// The store of an empty shard does not matter, since the balancer moves it.
			request = &storeRequest{SalvageRequest: template.CloneVT(), nodeID: s.replicas[0].nodeID}
			if p.source != nil {
				request.Source, request.nodeID = p.source.State.Shard, p.source.nodeID
			}
			requests, requestsBySource[p.source] = append(requests, request), request
		}
		allocated, err := routing.CallCoordinator(ctx, s.router, pb.CoordinatorClient.AllocateShardID, &pb.Empty{})
		if err != nil {
			return err
		}
		request.Shards = append(request.Shards, &pb.ShardDescriptor{
			Id: allocated.ShardId, Start: p.start, End: p.end, Epoch: epoch, Membership: pb.NewMembership([]uint64{request.nodeID}),
			IsStartPinned: p.shard.GetIsStartPinned() && bytes.Equal(p.start, p.shard.Start),
		})
	}
	// A store destroys a replica once a new shard holds its first row. In this order no
	// source that is still needed has lost that row.
	for _, request := range slices.Backward(requests) {
		if _, err := s.callStore(ctx, request.nodeID, &pb.Request{Body: &pb.Request_Salvage{Salvage: request.SalvageRequest}}); err != nil {
			return err
		}
	}
	return nil
}

func (s *survey) waitForLeaders(ctx context.Context) error {
	for _, p := range s.pieces {
		for {
			shards, err := s.router.ListShards(ctx, p.start, p.end)
			if len(shards) > 0 && shards[0].ContainsRow(p.start) && shards[0].Epoch >= p.shard.GetEpoch()+epochMargin {
				break
			}
			if err := errors.Join(err, rpc.Sleep(ctx, pollInterval)); err != nil {
				return fmt.Errorf("the shards were created, but that of row %q has not reported a leader; during a rebuild of the coordinators it gets none until every shard has a quorum, "+
					"so restart each store that runs on an old copy with a file LOST_WRITES.accepted in its data directory, and repeat this command: %w", p.start, err)
			}
		}
	}
	return nil
}
