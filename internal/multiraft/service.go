package multiraft

import (
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/multiraft/transport"
	"github.com/cutwater/cutwater/proto/pb"
)

// Service receives Raft traffic. It can be registered with a server before the
// node knows its cluster, and refuses everything until Attach is called.
type Service struct {
	pb.UnimplementedRaftServer
	// OnAnswer, if not nil, gets the address of each peer that confirms the receipt of a
	// batch. The connection that carried the batch has no responses.
	OnAnswer func(address string)
	host     atomic.Pointer[Host]
}

// Attach starts passing traffic to host.
func (s *Service) Attach(host *Host) { s.host.Store(host) }

func (s *Service) getHost(clusterID, nodeID uint64) (*Host, error) {
	host := s.host.Load()
	if host == nil {
		return nil, status.Error(codes.Unavailable, "node is starting")
	}
	if clusterID != host.config.ClusterID || nodeID != host.config.NodeID {
		return nil, status.Errorf(codes.FailedPrecondition, "message for node %x of cluster %x reached node %x of cluster %x",
			nodeID, clusterID, host.config.NodeID, host.config.ClusterID)
	}
	return host, nil
}

// Deliver implements pb.RaftServer.
func (s *Service) Deliver(stream grpc.ClientStreamingServer[pb.RaftBatch, pb.RaftReceipt]) error {
	for peerNodeID := uint64(0); ; {
		batch, err := transport.ReceiveBatch(stream)
		if err != nil {
			if host := s.host.Load(); host != nil && peerNodeID != 0 {
				host.detectPeerExit(peerNodeID)
			}
			return err
		}
		host, err := s.getHost(batch.ClusterId, batch.ToNodeId)
		if err != nil {
			return err
		}
		if peerNodeID == 0 {
			host.transport.RecordStreamOpen()
		}
		peerNodeID = batch.FromNodeId
		host.transport.RecordReceipt(batch)
		if batch.HasReceived && s.OnAnswer != nil {
			s.OnAnswer(host.config.Owner.ResolveAddress(batch.FromNodeId))
		}
		host.events.Push(func() {
			if host.isIgnored(batch.FromNodeId) {
				return
			}
			for _, message := range batch.Messages {
				host.receiveMessage(batch.FromNodeId, message)
			}
		})
	}
}
