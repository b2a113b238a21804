package shipping

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// Service serves the manifests and the files of one store.
type Service struct {
	pb.UnimplementedFilesServer
	NodeID uint64
	Engine *storage.Engine
	// FindShard returns the storage of the local replica of a shard, or nil.
	FindShard func(*pb.ShardDescriptor) *storage.Shard
}

var errNoReplica = status.Error(codes.Unavailable, "store has no running replica of the shard")

func (s *Service) findShard(request *pb.ShardRequest) *storage.Shard {
	if request.GetToNodeId() != s.NodeID || request.Shard == nil {
		return nil
	}
	return s.FindShard(request.Shard)
}

// WatchManifest implements pb.FilesServer.
func (s *Service) WatchManifest(request *pb.ShardRequest, stream grpc.ServerStreamingServer[pb.FileChunk]) error {
	shard := s.findShard(request)
	if shard == nil {
		return errNoReplica
	}
	for {
		changed, encoded := shard.WatchManifest(), shard.GetManifest()
		if encoded == nil {
			return errNoReplica
		}
		if err := (&chunkSender{stream: stream}).sendItem(encoded); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-stream.Context().Done():
			return nil
		}
	}
}

// RequestCheckpoint implements pb.FilesServer.
func (s *Service) RequestCheckpoint(_ context.Context, request *pb.SharedCheckpointRequest) (*pb.SharedCheckpointResponse, error) {
	shard := s.findShard(request.Replica)
	if shard == nil {
		return nil, errNoReplica
	}
	shard.ServeCheckpointRequest(request.LastIndex)
	return &pb.SharedCheckpointResponse{}, nil
}

// ReadFile implements pb.FilesServer.
func (s *Service) ReadFile(request *pb.FileRequest, stream grpc.ServerStreamingServer[pb.FileChunk]) error {
	sender := &chunkSender{stream: stream}
	err := transfer.LocalSource{Directory: s.Engine.Directory}.ReadFile(stream.Context(), transfer.Request{
		Content: storage.DecodeFile(request.File).Content, FirstSection: int(request.FirstSection), SectionCount: int(request.SectionCount), NeedsIndex: request.NeedsIndex,
	}, sender)
	switch {
	case sender.err != nil:
		return sender.err
	case errors.Is(err, transfer.ErrFileNotFound):
		return status.Error(codes.NotFound, err.Error())
	default:
		return s.Engine.CheckError(err)
	}
}

// chunkSender implements transfer.Sink.
type chunkSender struct {
	stream grpc.ServerStreamingServer[pb.FileChunk]
	// err tells a failure of the connection from one of the engine.
	err error
}

// sendItem sends data of any size, which receiveItems joins again.
func (s *chunkSender) sendItem(data []byte) error {
	for isLast := false; !isLast && s.err == nil; {
		length := min(len(data), rpc.MaxBatchBytes)
		isLast = length == len(data)
		data, s.err = data[length:], s.stream.Send(&pb.FileChunk{Data: data[:length], IsLast: isLast})
	}
	return s.err
}

func (s *chunkSender) WriteIndex(block []byte) error { return s.sendItem(block) }

func (s *chunkSender) WriteSection(data []byte) error { return s.sendItem(data) }
