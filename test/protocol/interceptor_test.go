package protocol_test

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/proto/pb"
)

// requestInterceptor may rewrite a request to a store. It returns a function that
// rewrites the response, or nil.
type requestInterceptor func(*pb.Request) responseInterceptor

type responseInterceptor func(*pb.Response)

// dropResponse makes the router send the request again, as after a lost response.
func dropResponse(response *pb.Response) {
	*response = pb.Response{Id: response.Id, Failure: pb.NewFailure(pb.Failure_PENDING, "injected message loss")}
}

// dropRequest removes the body, so that the store does nothing.
func dropRequest(request *pb.Request) responseInterceptor {
	request.Body = nil
	return dropResponse
}

// refuseRequest answers as a store does whose shard has no leader.
func refuseRequest(request *pb.Request) responseInterceptor {
	request.Body = nil
	return func(response *pb.Response) {
		response.Failure = pb.NewFailure(pb.Failure_WRONG_STORE, "injected outage")
	}
}

func interceptRequests(intercept requestInterceptor) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
		method string, openStream grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := openStream(ctx, description, connection, method, options...)
		if err != nil || method != pb.Store_Execute_FullMethodName {
			return stream, err
		}
		return &interceptedStream{ClientStream: stream, intercept: intercept}, nil
	})
}

type interceptedStream struct {
	grpc.ClientStream
	intercept requestInterceptor
	// responseInterceptors is keyed by request ID.
	responseInterceptors sync.Map
}

func (s *interceptedStream) SendMsg(message any) error {
	for _, request := range message.(*pb.RequestBatch).Requests {
		if interceptResponse := s.intercept(request); interceptResponse != nil {
			s.responseInterceptors.Store(request.Id, interceptResponse)
		}
	}
	return s.ClientStream.SendMsg(message)
}

func (s *interceptedStream) RecvMsg(message any) error {
	if err := s.ClientStream.RecvMsg(message); err != nil {
		return err
	}
	for _, response := range message.(*pb.ResponseBatch).Responses {
		if interceptResponse, exists := s.responseInterceptors.LoadAndDelete(response.Id); exists {
			interceptResponse.(responseInterceptor)(response)
		}
	}
	return nil
}
