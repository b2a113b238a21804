package tunnel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// chunkBytes is the size of gRPC's write buffer, so that one write becomes one message.
const chunkBytes = 128 << 10

// dialTunnel returns a connection to address that the node at peerAddress forwards. Each
// tunnel has its own connection to the peer, so that bulk traffic delays no other.
func (t *Table) dialTunnel(ctx context.Context, peerAddress, address string) (net.Conn, error) {
	client, err := rpc.Dial(peerAddress, t.directOptions)
	if err != nil {
		return nil, err
	}
	// The tunnel outlives ctx.
	defer context.AfterFunc(ctx, func() { _ = client.Close() })()
	stream, err := pb.NewLinkClient(client).Forward(context.Background())
	if err == nil {
		// Recv reports why a Send failed.
		_ = stream.Send(&pb.TunnelChunk{Address: address})
		_, err = stream.Recv()
	}
	if err != nil {
		_ = client.Close()
		return nil, fmt.Errorf("tunnel to %s through %s: %s", address, peerAddress, status.Convert(err).Message())
	}
	local, remote := net.Pipe()
	go receiveChunks(stream, remote)
	go func() {
		_ = sendChunks(stream, remote)
		_ = client.Close()
	}()
	return local, nil
}

// RegisterForwarder makes server forward connections to the members of t. ownAddress is
// that of server, which is of no use as a peer of t.
func (t *Table) RegisterForwarder(server *grpc.Server, ownAddress string) {
	t.ownAddress.Store(ownAddress)
	pb.RegisterLinkServer(server, forwarder{table: t})
}

type forwarder struct {
	pb.UnimplementedLinkServer
	table *Table
}

// Forward implements pb.LinkServer. It only dials directly, so a path has no loop.
func (f forwarder) Forward(stream grpc.BidiStreamingServer[pb.TunnelChunk, pb.TunnelChunk]) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if !f.table.isMember(first.Address) {
		return status.Errorf(codes.PermissionDenied, "address %q is not a member of the cluster", first.Address)
	}
	if l := f.table.findLink(first.Address); l != nil && l.getFault() != nil {
		return status.Errorf(codes.Unavailable, "the peer has no direct link to %s either", first.Address)
	}
	connection, err := f.table.dialDirect(stream.Context(), first.Address)
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	// The context also ends when Forward returns.
	context.AfterFunc(stream.Context(), func() { _ = connection.Close() })
	if err := stream.Send(&pb.TunnelChunk{}); err != nil {
		return err
	}
	go receiveChunks(stream, connection)
	return sendChunks(stream, connection)
}

// chunkStream is either end of a call of Forward.
type chunkStream interface {
	Send(*pb.TunnelChunk) error
	Recv() (*pb.TunnelChunk, error)
}

// sendChunks copies from connection to stream until either ends.
func sendChunks(stream chunkStream, connection net.Conn) error {
	// Send has encoded a message when it returns, so the buffer can be reused.
	for buffer := make([]byte, chunkBytes); ; {
		count, err := connection.Read(buffer)
		if count > 0 {
			err = errors.Join(err, stream.Send(&pb.TunnelChunk{Data: buffer[:count]}))
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// receiveChunks copies from stream to connection until either ends, and closes connection.
func receiveChunks(stream chunkStream, connection net.Conn) {
	defer connection.Close()
	for {
		chunk, err := stream.Recv()
		if err != nil {
			return
		}
		if _, err := connection.Write(chunk.Data); err != nil {
			return
		}
	}
}
