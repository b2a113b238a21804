package main

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// leaseRecorder records the snapshot leases that a gateway requests, which outlive that gateway.
type leaseRecorder struct{ pinIDs sync.Map }

func (l *leaseRecorder) getDialOption() grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if pin, isPin := request.(*pb.PinRequest); isPin && pin.TtlNs > 0 {
			l.pinIDs.Store(pin.PinId, nil)
		}
		return invoke(ctx, method, request, response, connection, options...)
	})
}

func (l *leaseRecorder) releaseLeases(ctx context.Context, router *routing.Router) error {
	for pinID := range l.pinIDs.Range {
		if _, err := routing.CallCoordinator(ctx, router, pb.CoordinatorClient.PinSnapshot, &pb.PinRequest{PinId: pinID.(uint64)}); err != nil {
			return err
		}
	}
	return nil
}
