package rpc

import (
	"context"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

// pingMethod exists in no release, so every server refuses it at once, whatever its handlers wait for.
const pingMethod = "/cutwater.Ping/Ping"

// FindUnresponsiveTransport sends a request on the current transport of client. It returns that transport
// if ctx is cancelled before the answer and the transport is not busy, and otherwise nil. After its Close,
// client connects again.
func FindUnresponsiveTransport(ctx context.Context, client *grpc.ClientConn) io.Closer {
	var remote peer.Peer
	err := client.Invoke(ctx, pingMethod, &pb.Empty{}, &pb.Empty{}, grpc.Peer(&remote))
	if info, isFramed := remote.AuthInfo.(framedAuthInfo); isFramed && status.Code(err) == codes.Canceled && !info.connection.IsBusy() {
		return info.connection
	}
	return nil
}
