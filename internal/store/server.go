package store

import (
	"bytes"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/proto/pb"
)

// AllocateTimestamps implements pb.StoreServer.
func (s *store) AllocateTimestamps(stream grpc.BidiStreamingServer[pb.TimestampRequest, pb.TimestampResponse]) error {
	return s.relay.Serve(stream)
}

// findLeader returns the leader of the shard that holds all rows of request, or nil.
func (s *store) findLeader(request *pb.Request) *leader {
	if r := s.findReplica(request.Start); r != nil {
		if l := r.leader.Load(); l != nil && !r.group.HasEndedLeadership(l.term) && l.shard.ContainsRow(request.Start) && bytes.Compare(request.End, l.shard.End) <= 0 {
			return l
		}
	}
	return nil
}

// serve fills response, unless it fails. l is the result of findLeader.
func (s *store) serve(c call, l *leader, response *pb.Response) (err error) {
	switch body := c.Body.(type) {
	case *pb.Request_Claim:
		response.Claim = s.claimRows(c, body.Claim)
	case *pb.Request_FetchResponse:
		response.Read, err = c.fetchResponse(body.FetchResponse)
	case *pb.Request_RenewClaim:
		s.claims.Renew(body.RenewClaim.ClaimId, time.Now())
	case *pb.Request_HandOverClaims:
		s.claims.Import(body.HandOverClaims.Claims, time.Now())
		err = s.checkLeadershipOffer(body.HandOverClaims.ShardStart)
	case *pb.Request_Describe:
		response.Description, err = s.describe(body.Describe)
	case *pb.Request_CommitLog:
		err = s.commitLog(body.CommitLog)
	case *pb.Request_Salvage:
		err = s.salvage(body.Salvage)
	case *pb.Request_AwaitFreeze:
		err = s.confirmFreeze(body.AwaitFreeze)
	case *pb.Request_AwaitChecksum:
		response.Checksum, response.ChecksumIndex, err = s.awaitChecksum(c, body.AwaitChecksum)
	default:
		if l == nil {
			return errWrongStore
		}
		err = l.serve(c, response)
	}
	return err
}

// newFailure converts the error of a request about row.
func (s *store) newFailure(row []byte, err error) *pb.Failure {
	failure, isFailure := errors.AsType[*pb.Failure](err)
	switch {
	case !isFailure:
		return pb.NewFailure(pb.Failure_INTERNAL, "store %q: %v", s.Name, err)
	case failure.Code == pb.Failure_WRONG_STORE:
		return &pb.Failure{Code: failure.Code, Message: failure.Message, Locations: s.locateRows(row)}
	default:
		return failure
	}
}

// locateRows describes the local replica that holds row and the next one, which
// together repair a client's map after a split.
func (s *store) locateRows(row []byte) []*pb.ShardLocation {
	var locations []*pb.ShardLocation
	for r := s.findReplica(row); r != nil && len(locations) < 2; r = s.findReplica(r.getShard().End) {
		locations = append(locations, &pb.ShardLocation{Shard: r.getShard(), LeaderNodeId: r.group.GetLeaderNodeID()})
	}
	return locations
}

// isReady reports whether admitCall returns without waiting.
func (l *leader) isReady() bool {
	select {
	case <-l.hasStable:
		return !l.isFrozen
	default:
		return false
	}
}

// admitCall waits until the shard may serve a call. It returns the restore state under
// which the call was admitted.
func (l *leader) admitCall(c call) (*pb.RestoreState, error) {
	l.recordRequest()
	if l.isFrozen {
		if err := l.await(c, nil); !errors.Is(err, errPending) {
			return nil, err
		}
		// The shard may have been merged away without this replica learning of it.
		return nil, errWrongStore
	}
	// These release locks, and must not depend on the oracle.
	if c.GetDecide() != nil || c.GetResolve() != nil {
		return nil, nil
	}
	// Waiting for the first stable timestamp keeps the bounds of new locks, and so
	// the stable timestamp, from falling below those of the previous leader.
	if err := l.await(c, l.hasStable); err != nil {
		return nil, err
	}
	state := l.replica.state.Load()
	return state.Restore, admitDuringRestore(c, state)
}

func (l *leader) serve(c call, response *pb.Response) error {
	if freeze := c.GetFreeze(); freeze != nil {
		return l.serveFreeze(freeze)
	}
	restore, err := l.admitCall(c)
	if err != nil {
		return err
	}
	switch body := c.Body.(type) {
	case *pb.Request_Read:
		response.Read, err = l.readWithinBudget(c, body.Read, restore)
	case *pb.Request_AwaitRetry:
		err = l.awaitRetry(c, body.AwaitRetry)
	case *pb.Request_FinishClaim:
		err = l.finishClaim(c, body.FinishClaim)
	case *pb.Request_Progress:
		response.Progress, err = l.getProgress(c, body.Progress)
	case *pb.Request_Observe:
		response.Inspect, err = l.observe(body.Observe)
	case *pb.Request_RemoveObserver:
		err = l.propose(&pb.Command{Effect: &pb.Command_RemoveObserver{RemoveObserver: body.RemoveObserver}}, nil)
	case *pb.Request_Inspect:
		response.Inspect, err = l.inspect(c, body.Inspect)
	case *pb.Request_SafePoint:
		err = l.advanceSafePoint(c, body.SafePoint)
	case *pb.Request_Sample:
		response.Sample, err = l.sampleRows(body.Sample)
	case *pb.Request_Split:
		err = l.split(c.Start, body.Split.IsPinned)
	case *pb.Request_Merge:
		err = l.merge(body.Merge)
	case *pb.Request_Move:
		err = l.move(c, body.Move)
	case *pb.Request_AwaitMoves:
		response.Shard, err = l.awaitMoves()
	case *pb.Request_TransferLeader:
		err = l.transferLeadership(body.TransferLeader.ToNodeId)
	case *pb.Request_BulkScan:
		response.BulkScan, err = l.serveBulkScan(c, body.BulkScan)
	case *pb.Request_CutRange:
		response.CutRange, err = l.cutRange(c, body.CutRange)
	case *pb.Request_Backup:
		response.Backup, err = l.readBackupChunk(c, body.Backup)
	case *pb.Request_Occupancy:
		response.Occupancy, err = l.checkOccupancy(c, body.Occupancy)
	case *pb.Request_Restore:
		err = l.propose(&pb.Command{Effect: &pb.Command_Restore{Restore: body.Restore}}, nil)
	case *pb.Request_Import:
		err = l.importChunk(c, body.Import)
	case *pb.Request_StartChecksum:
		err = l.propose(&pb.Command{Effect: &pb.Command_Checksum{Checksum: body.StartChecksum}}, nil)
		response.Shard = l.replica.getShard()
	default:
		err = pb.NewFailure(pb.Failure_INVALID, "store %q does not know the request type", l.store.Name)
	}
	// A restore that began during a scan may have shown it part of the backup.
	if isScan := c.GetBulkScan() != nil || c.GetBackup() != nil || c.GetOccupancy() != nil; isScan && l.replica.state.Load().Restore != restore {
		response.BulkScan, response.Backup, response.Occupancy = nil, nil, nil
		return errPending
	}
	return err
}
