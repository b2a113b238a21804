package shipping

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A request for a file fails after sourceStallTimeout without a chunk. extraSourceStallTimeout
	// applies to a store whose files the first source has too.
	sourceStallTimeout      = time.Minute
	extraSourceStallTimeout = 3 * time.Second
)

// Client calls the Service of other stores. Its connections carry nothing else, so that files
// delay no append.
type Client struct {
	ResolveAddress func(nodeID uint64) string
	Dial           func(address string) (*grpc.ClientConn, error)

	mutex sync.Mutex
	// connections is by address, and has those that are in use.
	connections map[string]*sharedConnection
}

type sharedConnection struct {
	*grpc.ClientConn
	userCount int
}

// newPeerError marks err as no failure of the local engine.
func newPeerError(err error) error { return fmt.Errorf("%w: %w", table.ErrIncompleteTransfer, err) }

func (c *Client) callPeer(nodeID uint64, call func(pb.FilesClient) error) error {
	connection, err := c.acquireConnection(nodeID)
	if err != nil {
		return err
	}
	defer c.releaseConnection(connection)
	return call(pb.NewFilesClient(connection))
}

func (c *Client) acquireConnection(nodeID uint64) (*sharedConnection, error) {
	address := c.ResolveAddress(nodeID)
	if address == "" {
		return nil, newPeerError(fmt.Errorf("node %x has no known address", nodeID))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connections == nil {
		c.connections = map[string]*sharedConnection{}
	}
	if c.connections[address] == nil {
		connection, err := c.Dial(address)
		if err != nil {
			return nil, newPeerError(err)
		}
		c.connections[address] = &sharedConnection{ClientConn: connection}
	}
	c.connections[address].userCount++
	return c.connections[address], nil
}

func (c *Client) releaseConnection(connection *sharedConnection) {
	c.mutex.Lock()
	connection.userCount--
	isUnused := connection.userCount == 0
	if isUnused {
		delete(c.connections, rpc.GetAddress(connection.ClientConn))
	}
	c.mutex.Unlock()
	if isUnused {
		_ = connection.Close()
	}
}

// receiveItems passes each item of chunkSender.sendItem to handleItem, until the stream ends.
// onChunk is called before each wait for a chunk.
func receiveItems(stream grpc.ServerStreamingClient[pb.FileChunk], onChunk func(), handleItem func([]byte) error) error {
	var item []byte
	for {
		onChunk()
		chunk, err := stream.Recv()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case status.Code(err) == codes.NotFound:
			return transfer.ErrFileNotFound
		case err != nil:
			return newPeerError(err)
		case item == nil:
			item = chunk.Data
		default:
			item = append(item, chunk.Data...)
		}
		if chunk.IsLast {
			if err := handleItem(item); err != nil {
				return err
			}
			item = nil
		}
	}
}

// WatchManifest passes each manifest of the replica on nodeID to handle, until that or the stream fails.
func (c *Client) WatchManifest(ctx context.Context, nodeID uint64, shard *pb.ShardDescriptor, handle func(*pb.ShardManifest) error) error {
	return c.callPeer(nodeID, func(peer pb.FilesClient) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := peer.WatchManifest(ctx, &pb.ShardRequest{ToNodeId: nodeID, Shard: shard})
		if err != nil {
			return newPeerError(err)
		}
		err = receiveItems(stream, func() {}, func(encoded []byte) error {
			manifest := &pb.ShardManifest{}
			if err := manifest.UnmarshalVT(encoded); err != nil {
				return newPeerError(err)
			}
			return handle(manifest)
		})
		if err == nil {
			return newPeerError(io.ErrUnexpectedEOF)
		}
		return err
	})
}

func (c *Client) requestCheckpoint(ctx context.Context, nodeID uint64, shard *pb.ShardDescriptor, lastIndex uint64) error {
	return c.callPeer(nodeID, func(peer pb.FilesClient) error {
		ctx, cancel := context.WithTimeout(ctx, 2*rpc.ConnectTimeout)
		defer cancel()
		_, err := peer.RequestCheckpoint(ctx, &pb.SharedCheckpointRequest{Replica: &pb.ShardRequest{ToNodeId: nodeID, Shard: shard}, LastIndex: lastIndex})
		return err
	})
}

// FetchManifest returns the current manifest of the replica on nodeID.
func (c *Client) FetchManifest(ctx context.Context, nodeID uint64, shard *pb.ShardDescriptor) (current *pb.ShardManifest, err error) {
	err = c.WatchManifest(ctx, nodeID, shard, func(manifest *pb.ShardManifest) error {
		current = manifest
		return io.EOF
	})
	if current != nil {
		return current, nil
	}
	return nil, err
}

// FetchFiles calls receiver.FetchFiles with stores as its sources. The first is to have all files.
func (c *Client) FetchFiles(ctx context.Context, receiver *transfer.Receiver, options transfer.FetchOptions, firstNodeID uint64, otherNodeIDs ...uint64) error {
	if receiver.HasAllFiles() {
		return nil
	}
	stallTimeout := sourceStallTimeout
	for _, nodeID := range append([]uint64{firstNodeID}, otherNodeIDs...) {
		if connection, err := c.acquireConnection(nodeID); err == nil {
			defer c.releaseConnection(connection)
			options.Sources, stallTimeout = append(options.Sources, peerSource{pb.NewFilesClient(connection), stallTimeout}), extraSourceStallTimeout
		} else if nodeID == firstNodeID {
			return err
		}
	}
	return receiver.FetchFiles(ctx, options)
}

type peerSource struct {
	peer         pb.FilesClient
	stallTimeout time.Duration
}

// ReadFile implements transfer.Source.
func (s peerSource) ReadFile(ctx context.Context, request transfer.Request, sink transfer.Sink) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(s.stallTimeout, cancel)
	defer stallTimer.Stop()
	stream, err := s.peer.ReadFile(ctx, &pb.FileRequest{
		File:         storage.EncodeFile(table.FileDescriptor{Content: request.Content}),
		FirstSection: uint32(request.FirstSection), SectionCount: uint32(request.SectionCount), NeedsIndex: request.NeedsIndex,
	})
	if err != nil {
		return newPeerError(err)
	}
	return receiveItems(stream, func() { stallTimer.Reset(s.stallTimeout) }, func(item []byte) error {
		// A wait for the local disk is no stall of the source.
		stallTimer.Stop()
		if request.NeedsIndex {
			request.NeedsIndex = false
			return sink.WriteIndex(item)
		}
		return sink.WriteSection(item)
	})
}
