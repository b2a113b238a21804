package network

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

var errMessageLost = status.Error(codes.Unavailable, "injected message loss")

// GetServerOptions returns the interceptors for a server whose listener comes
// from WrapListener, or has the names of its peers as their addresses.
func (i *Injector) GetServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(i.interceptCall), grpc.ChainStreamInterceptor(i.interceptStream)}
}

func getPeerName(ctx context.Context) string {
	remote, _ := peer.FromContext(ctx)
	if address, isWrapped := remote.Addr.(*peerAddress); isWrapped {
		return address.getPeerName()
	}
	return remote.Addr.String()
}

func isBlocked(rule Rule) bool { return rule.BlocksMessages }

// passInOrder blocks, delays or loses a message that may not be overtaken.
func (i *Injector) passInOrder(ctx context.Context, from, to string) error {
	rule, err := i.waitWhile(ctx, from, to, isBlocked)
	switch {
	case err != nil:
		return err
	case drawBernoulli(rule.LossProbability):
		return errMessageLost
	case drawBernoulli(rule.DelayProbability):
		return rpc.Sleep(ctx, rule.drawDelay())
	default:
		return nil
	}
}

func (i *Injector) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	peerName := getPeerName(ctx)
	if err := i.passInOrder(ctx, peerName, i.name); err != nil {
		return nil, err
	}
	if rule, _ := i.mergeRules(peerName, i.name); drawBernoulli(rule.DuplicateProbability) {
		duplicate := proto.Clone(request.(proto.Message))
		time.AfterFunc(rule.drawDelay(), func() { _, _ = handle(context.WithoutCancel(ctx), duplicate) })
	}
	response, err := handle(ctx, request)
	if err := i.passInOrder(ctx, i.name, peerName); err != nil {
		return nil, err
	}
	return response, err
}

func (i *Injector) interceptStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	s := &faultyStream{ServerStream: stream, injector: i, peerName: getPeerName(stream.Context())}
	s.ctx, s.cancel = context.WithCancelCause(stream.Context())
	defer s.cancel(nil)
	switch info.FullMethod {
	case pb.Store_Execute_FullMethodName:
		s.requests = make(chan []*pb.Request)
		go func() { s.cancel(s.forwardRequests()) }()
	case pb.Raft_Deliver_FullMethodName:
		s.raftBatches = make(chan *pb.RaftBatch)
		go func() { s.cancel(s.forwardRaftBatches()) }()
	}
	return handle(server, s)
}

type faultyStream struct {
	grpc.ServerStream
	injector *Injector
	peerName string
	ctx      context.Context
	cancel   context.CancelCauseFunc
	// One of these is set if the protocol lets the stream's messages be reordered.
	requests    chan []*pb.Request
	raftBatches chan *pb.RaftBatch
}

// SendMsg implements grpc.ServerStream.
func (s *faultyStream) SendMsg(message any) error {
	if err := s.injector.passInOrder(s.ctx, s.injector.name, s.peerName); err != nil {
		s.cancel(err)
		return err
	}
	return s.ServerStream.SendMsg(message)
}

// RecvMsg implements grpc.ServerStream.
func (s *faultyStream) RecvMsg(message any) error {
	switch target := message.(type) {
	case *pb.RequestBatch:
		select {
		case target.Requests = <-s.requests:
		case request := <-s.injector.orphanedRequests:
			target.Requests = []*pb.Request{request}
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	case *pb.RaftBatch:
		select {
		case batch := <-s.raftBatches:
			target.ClusterId, target.FromNodeId, target.ToNodeId, target.Messages = batch.ClusterId, batch.FromNodeId, batch.ToNodeId, batch.Messages
			target.HasReceived, target.ReceivedFlushId = batch.HasReceived, batch.ReceivedFlushId
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	default:
		if err := s.ServerStream.RecvMsg(message); err != nil {
			return err
		}
		return s.injector.passInOrder(s.ctx, s.peerName, s.injector.name)
	}
	return nil
}

func (s *faultyStream) forwardRequests() error {
	for {
		batch := &pb.RequestBatch{}
		if err := s.ServerStream.RecvMsg(batch); err != nil {
			return err
		}
		rule, err := s.injector.waitWhile(s.ctx, s.peerName, s.injector.name, isBlocked)
		if err != nil {
			return err
		}
		if drawBernoulli(rule.LossProbability) {
			return errMessageLost
		}
		var undelayed []*pb.Request
		for _, request := range batch.Requests {
			if drawBernoulli(rule.DuplicateProbability) {
				duplicate := request.CloneVT()
				time.AfterFunc(rule.drawDelay(), func() { s.injector.deliverOrphan(duplicate) })
			}
			if drawBernoulli(rule.DelayProbability) {
				time.AfterFunc(rule.drawDelay(), func() { s.deliverRequests(request) })
			} else {
				undelayed = append(undelayed, request)
			}
		}
		s.deliverRequests(undelayed...)
	}
}

func (s *faultyStream) deliverRequests(requests ...*pb.Request) {
	select {
	case s.requests <- requests:
	case <-s.ctx.Done():
		for _, request := range requests {
			s.injector.deliverOrphan(request)
		}
	}
}

// deliverOrphan executes a request whose response nobody receives: clients number
// their requests from 1.
func (i *Injector) deliverOrphan(request *pb.Request) {
	request.Id = 0
	select {
	case i.orphanedRequests <- request:
	default:
	}
}

func (s *faultyStream) forwardRaftBatches() error {
	for {
		batch := &pb.RaftBatch{}
		if err := s.ServerStream.RecvMsg(batch); err != nil {
			return err
		}
		rule, _ := s.injector.mergeRules(s.peerName, s.injector.name)
		if rule.BlocksMessages || drawBernoulli(rule.LossProbability) {
			continue
		}
		if drawBernoulli(rule.DuplicateProbability) {
			duplicate := batch.CloneVT()
			time.AfterFunc(rule.drawDelay(), func() { s.deliverRaftBatch(duplicate) })
		}
		if drawBernoulli(rule.DelayProbability) {
			time.AfterFunc(rule.drawDelay(), func() { s.deliverRaftBatch(batch) })
		} else {
			s.deliverRaftBatch(batch)
		}
	}
}

func (s *faultyStream) deliverRaftBatch(batch *pb.RaftBatch) {
	select {
	case s.raftBatches <- batch:
	case <-s.ctx.Done():
	}
}
