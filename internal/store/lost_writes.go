package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/proto/pb"
)

// This file has what a store does about lost writes that no peer can give back.

const (
	acceptedLossPollInterval = 500 * time.Millisecond
	salvagePlanTimeout       = 5 * time.Second
)

// listVotedShards returns the shards of the coordinators' map in which this store is a voter.
func (s *store) listVotedShards() ([]*pb.ShardDescriptor, error) {
	shards, err := s.router.ListShards(s.ctx, nil, rowcodec.MaxRow)
	return slices.DeleteFunc(shards, func(shard *pb.ShardDescriptor) bool {
		member := shard.Membership.FindNode(s.node.GetID())
		return member == nil || member.IsLearner
	}), err
}

func (s *store) isSurvivingPeer(nodeID uint64) bool {
	return nodeID != s.node.GetID() && !s.IsLost(nodeID)
}

// refuseUnrecoverableLoss fails if the store has lost writes and is the last voter of a shard.
// The directory may lack that replica altogether, so no recovery would report it.
func (s *store) refuseUnrecoverableLoss() error {
	loss := s.node.CheckLostWrites()
	if loss == nil || s.isAcceptingLoss() {
		return nil
	}
	shards, err := s.listVotedShards()
	for _, shard := range shards {
		if !slices.ContainsFunc(shard.Membership.Members, func(member *pb.Member) bool { return !member.IsLearner && s.isSurvivingPeer(member.NodeId) }) {
			return fmt.Errorf("shard %d may have committed entries that no other replica holds: %w", shard.Id, loss)
		}
	}
	return err
}

func (s *store) readAcceptedLoss() error {
	isAccepted, err := s.node.HasAcceptedLoss()
	if !isAccepted {
		return err
	}
	s.lossResolved = make(chan struct{})
	return nil
}

// isAcceptingLoss is true until the history after an accepted loss has started. Until then no
// replica recovers, and none is destroyed as stale.
func (s *store) isAcceptingLoss() bool {
	select {
	case <-s.lossResolved:
		return false
	default:
		return s.lossResolved != nil
	}
}

// waitForAcceptedLoss returns nil once isAcceptingLoss is false.
func (s *store) waitForAcceptedLoss() error {
	if !s.isAcceptingLoss() {
		return nil
	}
	select {
	case <-s.lossResolved:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// resolveAcceptedLoss starts the new history, once package salvage has replaced each shard that
// needs a replica that a rolled-back store lacks. An outdated replica would lead with a former range,
// membership or list of observers, and a stale one may be the last copy of rows that are now in another shard.
func (s *store) resolveAcceptedLoss() {
	if !s.isAcceptingLoss() {
		return
	}
	s.replicas.WaitForReplay()
	err := salvage.WaitForStoreSurvey(s.ctx, s.router)
	if err == nil {
		err = s.startHistory()
	}
	if err == nil {
		err = s.abandonHeldCommits()
	}
	if err == nil {
		err = s.node.FinishAcceptedLoss()
	}
	if err == nil {
		close(s.lossResolved)
	} else if s.ctx.Err() == nil {
		s.node.Fail(err)
	}
}

// startHistory waits until every store answers, and no shard is left to recover.
func (s *store) startHistory() error {
	for lastReason := ""; ; {
		ctx, cancel := context.WithTimeout(s.ctx, salvagePlanTimeout)
		ranges, err := salvage.StartHistory(ctx, s.router)
		cancel()
		s.isSalvageNeeded.Store(len(ranges) > 0)
		if len(ranges) > 0 {
			err = fmt.Errorf("%d ranges have no current replicas; run: cutwater recover-shards --accept-data-loss", len(ranges))
		} else if err == nil {
			return nil
		}
		if stopCause := rpc.Sleep(s.ctx, acceptedLossPollInterval); stopCause != nil {
			return stopCause
		}
		if reason := err.Error(); reason != lastReason {
			lastReason = reason
			s.node.Logger.Warn("the store does not serve yet after its accepted loss", "reason", reason)
		}
	}
}
