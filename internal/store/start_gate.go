package store

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

var errStarting = status.Error(codes.Unavailable, "node is starting")

// startGate lets a store serve its files and tunnels while it repairs files at its start. It refuses
// all other calls until the replicas are open.
type startGate struct {
	serveOnce sync.Once
	isOpen    atomic.Bool
}

func (g *startGate) listServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(g.interceptCall), grpc.ChainStreamInterceptor(g.interceptStream)}
}

func (g *startGate) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if !g.isOpen.Load() {
		return nil, errStarting
	}
	return handle(ctx, request)
}

func (g *startGate) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if !g.isOpen.Load() && info.FullMethod != pb.Files_ReadFile_FullMethodName && info.FullMethod != pb.Link_Forward_FullMethodName {
		return errStarting
	}
	return handle(service, stream)
}
