package network

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/proto/pb"
)

// StallPoint is a step of the commit protocol.
type StallPoint string

// The values of StallPoint. The zero value stalls nothing.
const (
	// StallBeforeCommit leaves every row locked and the transaction undecided.
	StallBeforeCommit StallPoint = "before_commit"
	// StallAfterCommit leaves the primary committed and the secondaries locked.
	StallAfterCommit StallPoint = "after_commit"
)

// Staller stops all of a client's store requests once one of its transactions
// reaches a StallPoint. The zero value is ready, and safe for concurrent use.
type Staller struct {
	mutex sync.Mutex
	point StallPoint
	// released is not nil while requests are stalled.
	released chan struct{}
}

// SetPoint selects where the next commit stalls. A change ends the present stall.
func (s *Staller) SetPoint(point StallPoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if point != s.point && s.released != nil {
		close(s.released)
		s.released = nil
	}
	s.point = point
}

// GetDialOption returns the interceptor for the client.
func (s *Staller) GetDialOption() grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
		method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, description, connection, method, options...)
		if err != nil || method != pb.Store_Execute_FullMethodName {
			return stream, err
		}
		return &stallingStream{ClientStream: stream, staller: s, ctx: ctx}, nil
	})
}

// admitBatch returns nil if batch may be sent, or else a channel to wait for.
func (s *Staller) admitBatch(batch *pb.RequestBatch) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isCommit := func(request *pb.Request) bool { return request.GetDecide().GetAction() == pb.DecideRequest_COMMIT }
	if s.point != "" && s.released == nil && slices.ContainsFunc(batch.Requests, isCommit) {
		if s.released = make(chan struct{}); s.point == StallAfterCommit {
			return nil
		}
	}
	return s.released
}

type stallingStream struct {
	grpc.ClientStream
	staller *Staller
	ctx     context.Context
}

// SendMsg implements grpc.ClientStream.
func (s *stallingStream) SendMsg(message any) error {
	if released := s.staller.admitBatch(message.(*pb.RequestBatch)); released != nil {
		select {
		case <-released:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
	return s.ClientStream.SendMsg(message)
}
