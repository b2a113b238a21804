package multiraft

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// A new leader cannot resume its predecessor's transfer, since their files differ. It asks that
// source to continue instead. The source's snapshot is committed state, and at least as new as the
// one that the leader offered. The receiver alone decides how long to wait for the source.

const (
	// delegationTimeout lets the source learn of the leader's last commit from a heartbeat.
	delegationTimeout      = 3 * HeartbeatInterval
	delegationPollInterval = 20 * time.Millisecond
)

// SourceRedirect is the error of Owner.ReceiveSnapshot that has the sender delegate the transfer to NodeID.
type SourceRedirect struct{ NodeID uint64 }

func (e *SourceRedirect) Error() string {
	return fmt.Sprintf("the receiver has a part of the snapshot of node %x", e.NodeID)
}

// delegatedTransfer ends an offer whose transfer another node continues.
type delegatedTransfer struct{ snapshotIndex uint64 }

func (*delegatedTransfer) Error() string { return "another node is sending the snapshot" }

// delegateSnapshot returns a *delegatedTransfer if sourceNodeID is sending a snapshot to the target of offer.
func (g *Group) delegateSnapshot(sourceNodeID uint64, offer *pb.SnapshotHeader) error {
	connection, err := g.host.transport.Dial(sourceNodeID)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	// The connection is new, so its handshakes count too.
	ctx, cancel := context.WithTimeout(g.ctx, 3*delegationTimeout)
	defer cancel()
	request := &pb.DelegateSnapshotRequest{Offer: offer.CloneVT(), SourceNodeId: sourceNodeID}
	request.Offer.State = nil
	response, err := pb.NewRaftClient(connection).DelegateSnapshot(ctx, request)
	if err != nil {
		return fmt.Errorf("ask node %x to resume its transfer: %w", sourceNodeID, err)
	}
	return &delegatedTransfer{response.SnapshotIndex}
}

// DelegateSnapshot implements pb.RaftServer.
func (s *Service) DelegateSnapshot(ctx context.Context, request *pb.DelegateSnapshotRequest) (*pb.DelegateSnapshotResponse, error) {
	offer := request.GetOffer()
	host, err := s.getHost(offer.GetClusterId(), request.SourceNodeId)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, delegationTimeout)
	defer cancel()
	for {
		var response *pb.DelegateSnapshotResponse
		host.runOnEventLoop(func() {
			if g := host.groups[offer.GroupId]; g != nil && g.acceptDelegation(offer) {
				response = &pb.DelegateSnapshotResponse{SnapshotIndex: g.snapshotIndexes[offer.ToReplicaId]}
			}
		})
		if response != nil {
			return response, nil
		}
		if rpc.Sleep(ctx, delegationPollInterval) != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "no replica of group %d has applied index %d under node %x", offer.GroupId, offer.AppliedIndex, offer.FromNodeId)
		}
	}
}

// acceptDelegation starts a transfer unless one is running, and reports whether one is running then.
func (g *Group) acceptDelegation(offer *pb.SnapshotHeader) bool {
	if g.snapshotSendCount == 0 && g.replica.CanServeSnapshot(offer) {
		g.startTransfer(offer.ToReplicaId, offer)
	}
	return g.snapshotSendCount > 0
}
