// Package server is the gRPC service of a store. It reads batches of requests from each client's
// stream, selects a goroutine and a handler for each, and batches the responses.
package server

import (
	"errors"
	"runtime"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/dispatch"
	"github.com/cutwater/cutwater/internal/store/importing"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/reshard"
	"github.com/cutwater/cutwater/internal/store/scan"
	"github.com/cutwater/cutwater/proto/pb"
)

// Config has the components to which a Server passes requests.
type Config struct {
	StoreName  string
	ClusterID  uint64
	NodeID     uint64
	Router     *routing.Router
	Relay      *routing.TimestampServer
	Admission  *admission.Controller
	Replicas   *replica.Set
	Leaders    *leader.Set
	Pipeline   *commit.Pipeline
	Dispatcher *dispatch.Dispatcher
	Resharder  *reshard.Resharder
	Importer   *importing.Importer
	// DescribeStore serves a pb.DescribeRequest.
	DescribeStore func(*pb.DescribeRequest) (*pb.StoreDescription, error)
	// CheckLeadershipOffer fails if the store cannot lead the shard of row, or has not applied commitIndex.
	CheckLeadershipOffer func(row []byte, commitIndex uint64) error
}

// Server implements pb.StoreServer.
type Server struct {
	Config
	pb.UnimplementedStoreServer
	scanner          *scan.Scanner
	heldResponses    heldResponses
	requestDurations requestDurations
}

// New returns a server without streams.
func New(config Config) *Server {
	return &Server{Config: config, scanner: scan.NewScanner(config.Replicas, runtime.GOMAXPROCS(0)), requestDurations: newRequestDurations()}
}

// AllocateTimestamps implements pb.StoreServer.
func (s *Server) AllocateTimestamps(stream grpc.BidiStreamingServer[pb.TimestampRequest, pb.TimestampResponse]) error {
	return s.Relay.Serve(stream)
}

// newFailure converts the error of a request about row.
func (s *Server) newFailure(row []byte, err error) *pb.Failure {
	failure, isFailure := errors.AsType[*pb.Failure](err)
	switch {
	case !isFailure:
		return pb.NewFailure(pb.Failure_INTERNAL, "store %q: %v", s.StoreName, err)
	case failure.Code == pb.Failure_WRONG_STORE:
		return &pb.Failure{Code: failure.Code, Message: failure.Message, Locations: s.locateRows(row)}
	default:
		return failure
	}
}

// locateRows describes the local replica that holds row and the next one, which
// together repair a client's map after a split.
func (s *Server) locateRows(row []byte) []*pb.ShardLocation {
	var locations []*pb.ShardLocation
	for r := s.Replicas.FindReplica(row); r != nil && len(locations) < 2; r = s.Replicas.FindReplica(r.GetShard().End) {
		locations = append(locations, &pb.ShardLocation{
			Shard: r.GetShard(), LeaderNodeId: r.Group.GetLeaderNodeID(), ElectionDelayMs: uint32(r.Group.EstimateElectionDelay().Milliseconds()),
		})
	}
	return locations
}
