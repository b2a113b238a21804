package store

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// registerIncarnation resolves the claim of the restart record, with the coordinators'
// group as the witness. It runs between the opening of the catalog and that of the replicas.
func (s *store) registerIncarnation() error {
	witness := s.node.TrackIncarnations(func(incarnation uint64) (uint64, error) {
		request := &pb.IncarnationRequest{NodeId: s.node.GetID(), Incarnation: incarnation}
		response, err := routing.CallCoordinator(s.ctx, s.router, pb.CoordinatorClient.RegisterStoreIncarnation, request)
		return response.GetIncarnation(), err
	})
	witnessed, err := witness(0)
	if err == nil {
		err = s.detectForgottenCommits()
	}
	if err == nil {
		err = s.node.ResolveRestartClaim(witnessed)
	}
	if err == nil {
		err = s.refuseUnrecoverableLoss()
	}
	if err != nil {
		return err
	} else if s.node.RestartRecord.CheckProof() == nil {
		return s.node.RestartRecord.Renew(witness)
	}
	return s.node.RestartRecord.Register(witness)
}

// recordFirstNewShard follows registerIncarnation. Shard IDs only grow, so a shard with an ID
// that is allocated from now on has had no replica in a run that this directory has forgotten.
func (s *store) recordFirstNewShard() error {
	if s.node.IsNew() {
		return s.node.RestartRecord.PutFirstNewGroup(1)
	} else if s.node.RestartRecord.GetFirstNewGroup() != 0 {
		return nil
	}
	allocated, err := routing.CallCoordinator(s.ctx, s.router, pb.CoordinatorClient.AllocateShardID, &pb.Empty{})
	if err != nil {
		return err
	}
	return s.node.RestartRecord.PutFirstNewGroup(allocated.ShardId + 1)
}

// declareReplicaIfNew spares the recovery of a replica that has never run, and that a snapshot
// is about to create. The caller holds the lifecycle lock.
func (s *store) declareReplicaIfNew(shard *pb.ShardDescriptor) error {
	firstID := s.node.RestartRecord.GetFirstNewGroup()
	if firstID > 1 {
		// An unfinished rebuild may have allocated firstID before it knew the former group's generation.
		firstID = max(firstID, s.node.GetGeneration())
	}
	if firstID == 0 || shard.Id < firstID || s.replicas.HasHeldShard(shard.Id) {
		return nil
	}
	return s.host.DeclareNewGroup(shard.Id, shard.Membership)
}

// shellWordPattern matches the names that a shell takes literally.
var shellWordPattern = regexp.MustCompile(`^[\w.:/@+=-]+$`)

// describeMissingStore is the argument of node.Node.ReportRecoveryWaits.
func (s *store) describeMissingStore(nodeID uint64) (name, remedy string) {
	if nodeID == 0 && s.isSalvageNeeded.Load() {
		return pb.MissingShardRecovery, "run: cutwater recover-shards --accept-data-loss"
	} else if nodeID == 0 && s.isAcceptingLoss() {
		return pb.MissingStoreAnswers, "start each stopped store or, if it was drained or its disk is gone, run: cutwater declare-lost NAME"
	} else if nodeID == 0 {
		return "the coordinators", "rebuild them with --rebuild-from if a majority of their disks is lost; during a rebuild, their leader logs what it waits for"
	}
	// A rebuilt coordinator group knows no name for a store that has not reported to it.
	name = cmp.Or(s.router.GetDirectory().Stores[nodeID].GetName(), fmt.Sprintf("%016x", nodeID))
	argument := name
	if !shellWordPattern.MatchString(name) {
		argument = "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
	}
	return name, "run: cutwater declare-lost " + argument
}
