package network

import (
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/proto/pb"
)

// loadMultiplier makes the light load of a run count as that of a large cluster.
const loadMultiplier = 1000

// MultiplyOracleLoad is a stream interceptor that makes a coordinator direct its clients to timestamp relays.
func MultiplyOracleLoad(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return handle(server, multipliedStream{stream})
}

type multipliedStream struct{ grpc.ServerStream }

// RecvMsg implements grpc.ServerStream.
func (s multipliedStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	if request, isTimestampRequest := message.(*pb.TimestampRequest); isTimestampRequest {
		request.RequestCount *= loadMultiplier
		request.ClientCount *= loadMultiplier
	}
	return err
}
