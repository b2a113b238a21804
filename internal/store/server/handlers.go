package server

import (
	"reflect"

	"github.com/cutwater/cutwater/internal/store/dispatch"
	"github.com/cutwater/cutwater/internal/store/reshard"
	"github.com/cutwater/cutwater/internal/store/scan"
	"github.com/cutwater/cutwater/proto/pb"
)

// handlers has the handler of each type of pb.Request.Body.
var handlers = map[reflect.Type]handler{
	reflect.TypeFor[*pb.Request_Prewrite]():         {scope: scopeWrite},
	reflect.TypeFor[*pb.Request_Decide]():           {scope: scopeWrite},
	reflect.TypeFor[*pb.Request_Resolve]():          {scope: scopeWrite},
	reflect.TypeFor[*pb.Request_ConditionalWrite](): {scope: scopeWrite},

	reflect.TypeFor[*pb.Request_Read](): {scopeShard, func(c call, response *pb.Response) (err error) {
		if response.Read, err = c.leader.ServeRead(c.Call, c.GetRead()); err == nil {
			response.Read, err = c.admitOrDiscard(response.Read)
		}
		return err
	}},
	reflect.TypeFor[*pb.Request_AwaitRetry](): {scopeShard, func(c call, _ *pb.Response) error {
		return c.leader.WaitForRetry(c.Call, c.GetAwaitRetry())
	}},
	reflect.TypeFor[*pb.Request_Inspect](): {scopeShard, func(c call, response *pb.Response) (err error) {
		response.Inspect, err = c.leader.Inspect(c.Call, c.GetInspect())
		return err
	}},
	reflect.TypeFor[*pb.Request_SafePoint](): {scopeShard, func(c call, _ *pb.Response) error {
		return c.leader.AdvanceSafePoint(c.Call, c.GetSafePoint())
	}},
	reflect.TypeFor[*pb.Request_FetchResponse](): {scopeStore, func(c call, response *pb.Response) (err error) {
		response.Read, err = c.fetchResponse(c.GetFetchResponse())
		return err
	}},

	reflect.TypeFor[*pb.Request_Observe](): {scopeShard, func(c call, response *pb.Response) (err error) {
		response.Inspect, err = c.leader.RegisterObserver(c.Call, c.GetObserve())
		return err
	}},
	reflect.TypeFor[*pb.Request_RemoveObserver](): {scopeShard, func(c call, _ *pb.Response) error {
		return c.leader.Propose(&pb.Command{Effect: &pb.Command_RemoveObserver{RemoveObserver: c.GetRemoveObserver()}})
	}},
	reflect.TypeFor[*pb.Request_Claim](): {scopeStore, func(c call, response *pb.Response) error {
		response.Claim = c.server.Dispatcher.ClaimRows(c.Call, c.GetClaim())
		return nil
	}},
	reflect.TypeFor[*pb.Request_RenewClaim](): {scopeLeader, func(c call, response *pb.Response) error {
		response.IsClaimUnknown = !dispatch.RenewClaim(c.leader, c.Call, c.GetRenewClaim())
		return nil
	}},
	reflect.TypeFor[*pb.Request_FinishClaim](): {scopeShard, func(c call, _ *pb.Response) error {
		return c.server.Dispatcher.FinishClaim(c.leader, c.Call, c.GetFinishClaim())
	}},
	reflect.TypeFor[*pb.Request_OfferLeadership](): {scopeStore, func(c call, _ *pb.Response) error {
		return c.server.CheckLeadershipOffer(c.GetOfferLeadership().ShardStart, c.GetOfferLeadership().CommitIndex)
	}},
	reflect.TypeFor[*pb.Request_Progress](): {scopeShard, func(c call, response *pb.Response) (err error) {
		if response.Progress, err = dispatch.GetProgress(c.leader, c.Call, c.GetProgress()); err == nil {
			response.Progress.LastTimestamp = c.server.Router.GetLastTimestamp()
		}
		return err
	}},

	reflect.TypeFor[*pb.Request_Sample](): {scopeShard, func(c call, response *pb.Response) (err error) {
		response.Sample, err = c.leader.SampleRows(c.GetSample())
		return err
	}},
	reflect.TypeFor[*pb.Request_Split](): {scopeShard, func(c call, _ *pb.Response) error {
		return c.server.Resharder.SplitShard(c.leader, c.Start, c.GetSplit().IsPinned)
	}},
	reflect.TypeFor[*pb.Request_Merge](): {scopeShard, func(c call, _ *pb.Response) error {
		return c.server.Resharder.MergeShards(c.leader, c.GetMerge())
	}},
	reflect.TypeFor[*pb.Request_Freeze](): {scopeLeader, func(c call, _ *pb.Response) error {
		return c.server.Resharder.ServeFreeze(c.leader, c.GetFreeze())
	}},
	reflect.TypeFor[*pb.Request_AwaitFreeze](): {scopeStore, func(c call, _ *pb.Response) error {
		return c.server.Resharder.ConfirmFreeze(c.GetAwaitFreeze())
	}},
	reflect.TypeFor[*pb.Request_Move](): {scopeShard, func(c call, _ *pb.Response) error {
		return c.server.Resharder.MoveReplica(c.Context, c.leader, c.GetMove())
	}},
	reflect.TypeFor[*pb.Request_AwaitMoves](): {scopeShard, func(c call, response *pb.Response) (err error) {
		response.Shard, err = reshard.WaitForMoves(c.leader)
		return err
	}},
	reflect.TypeFor[*pb.Request_TransferLeader](): {scopeShard, func(c call, _ *pb.Response) error {
		return c.server.Resharder.TransferLeadership(c.Context, c.leader, c.GetTransferLeader().ToNodeId)
	}},

	reflect.TypeFor[*pb.Request_CutRange](): {scopeShard, func(c call, response *pb.Response) (err error) {
		response.CutRange, err = scan.CutRange(c.leader, c.Call, c.GetCutRange())
		return err
	}},
	reflect.TypeFor[*pb.Request_BulkScan](): {scopeScan, func(c call, response *pb.Response) (err error) {
		response.BulkScan, err = c.server.scanner.ScanRows(c.leader, c.Call, c.GetBulkScan())
		return err
	}},
	reflect.TypeFor[*pb.Request_Backup](): {scopeScan, func(c call, response *pb.Response) (err error) {
		response.Backup, err = c.server.scanner.ReadBackupChunk(c.leader, c.Call, c.GetBackup())
		return err
	}},
	reflect.TypeFor[*pb.Request_Occupancy](): {scopeScan, func(c call, response *pb.Response) (err error) {
		response.Occupancy, err = c.leader.CheckOccupancy(c.Call, c.GetOccupancy())
		return err
	}},
	reflect.TypeFor[*pb.Request_Restore](): {scopeShard, func(c call, _ *pb.Response) error {
		return c.server.Importer.ProposeRestoreStep(c.leader, c.GetRestore())
	}},
	reflect.TypeFor[*pb.Request_Import](): {scopeShard, func(c call, _ *pb.Response) error {
		return c.server.Importer.ImportRows(c.leader, c.Call, c.GetImport())
	}},
	reflect.TypeFor[*pb.Request_ReadCandidates](): {scopeScan, func(c call, response *pb.Response) (err error) {
		response.Candidates, err = c.server.scanner.ReadCandidates(c.leader, c.Call, c.GetReadCandidates())
		return err
	}},
	reflect.TypeFor[*pb.Request_StageImport](): {scopeStore, func(c call, _ *pb.Response) error {
		return c.server.Importer.StageFiles(c.Context, c.GetStageImport())
	}},
	reflect.TypeFor[*pb.Request_ReadCheckpoint](): {scopeStore, func(c call, response *pb.Response) (err error) {
		response.StoredReplica, err = c.server.Replicas.ReadStoredReplica(c.GetReadCheckpoint())
		return err
	}},

	reflect.TypeFor[*pb.Request_StartChecksum](): {scopeShard, func(c call, response *pb.Response) (err error) {
		err = c.leader.Propose(&pb.Command{Effect: &pb.Command_Checksum{Checksum: c.GetStartChecksum()}})
		response.Shard = c.leader.Replica.GetShard()
		return err
	}},
	reflect.TypeFor[*pb.Request_AwaitChecksum](): {scopeStore, func(c call, response *pb.Response) (err error) {
		response.Checksum, response.ChecksumIndex, err = c.server.Replicas.WaitForChecksum(c.Context, c.GetAwaitChecksum())
		return err
	}},
	reflect.TypeFor[*pb.Request_Describe](): {scopeStore, func(c call, response *pb.Response) (err error) {
		response.Description, err = c.server.DescribeStore(c.GetDescribe())
		return err
	}},
}

var unknownRequestHandler = handler{scopeShard, func(c call, _ *pb.Response) error {
	return pb.NewFailure(pb.Failure_INVALID, "store %q does not know the request type", c.server.StoreName)
}}
