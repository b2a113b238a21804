package recovery

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

func newIdentity(plan *pb.RecoveryPlan, role string, nodeID uint64) *pb.NodeIdentity {
	return &pb.NodeIdentity{
		FormatVersion: migration.DirectoryVersion, Role: role, NodeId: nodeID, ClusterId: plan.ClusterId,
	}
}

// ApplyToCoordinator writes the data directory of the coordinator that plan has for address.
// It may be repeated, like node.CreateDirectory.
func ApplyToCoordinator(disk vfs.FS, plan *pb.RecoveryPlan, address, outputDirectory string) error {
	nodeID := plan.CoordinatorNodeIds[address]
	if nodeID == 0 {
		return fmt.Errorf("the plan has no coordinator %q, only %q",
			address, slices.Sorted(maps.Keys(plan.CoordinatorNodeIds)))
	}
	state := metadata.NewInitialState(listFounders(plan))
	state.IsRecovering, state.ClusterVersion = true, migration.MaxClusterVersion
	state.HistoryStartTimestamp, state.TimestampCeiling = plan.StartTimestamp, plan.StartTimestamp
	state.Directory.Version, state.ShardCommits = 1, map[uint64]*pb.ShardCommit{}
	for _, planned := range plan.Stores {
		state.Directory.Stores = append(state.Directory.Stores, planned.Store)
	}
	for _, planned := range plan.Shards {
		state.Shards = append(state.Shards, planned.Shard)
		state.ShardCommits[planned.Shard.Id] = &pb.ShardCommit{ShardId: planned.Shard.Id, IsComplete: true}
	}
	return node.CreateDirectory(disk, outputDirectory, newIdentity(plan, "coordinator", nodeID), func(n *node.Node) error {
		return n.WriteChecksummedFile(node.StateFileName, pb.MustMarshal(state))
	})
}

// ApplyToStore writes the data directory of the store that plan makes from the one in dataDirectory.
// It may be repeated, like node.CreateDirectory.
func ApplyToStore(
	ctx context.Context, disk vfs.FS, plan *pb.RecoveryPlan, dataDirectory, outputDirectory string,
) error {
	return useStore(ctx, disk, dataDirectory, func(store *replayedStore) error {
		index := slices.IndexFunc(plan.Stores, func(planned *pb.PlannedStore) bool {
			return planned.FormerNodeId == store.report.NodeId
		})
		if index < 0 {
			return fmt.Errorf("the plan was made without a report of data directory %s; plan again with it, "+
				"or start this store with an empty directory", dataDirectory)
		} else if plan.Stores[index].Digest != store.report.Digest {
			return fmt.Errorf("data directory %s differs from its report in the plan; inspect it, and plan again", dataDirectory)
		}
		nodeID := plan.Stores[index].Store.NodeId
		edit, err := store.buildCatalog(plan, nodeID)
		if err != nil {
			return err
		}
		return node.CreateDirectory(disk, outputDirectory, newIdentity(plan, "store", nodeID), func(*node.Node) error {
			return store.engine.WriteEngine(outputDirectory, edit)
		})
	})
}

// buildCatalog returns the records of the new store nodeID. For the shards whose snapshots it will
// receive, it retains the files that it has, so that those are not sent again.
func (s *replayedStore) buildCatalog(plan *pb.RecoveryPlan, nodeID uint64) (*storage.CatalogEdit, error) {
	edit := &storage.CatalogEdit{}
	for _, planned := range plan.Shards {
		shard := planned.Shard
		if shard.Membership.FindNode(nodeID) == nil {
			continue
		} else if shard.Membership.Members[0].NodeId != nodeID {
			edit.PutRetainedFiles(shard.Start, shard.End, s.listOverlappingRuns(shard))
			continue
		}
		source, err := s.findSource(planned)
		if err != nil {
			return nil, err
		}
		image, err := replica.CutRecoveredShard(source, shard, plan)
		if err != nil {
			return nil, err
		}
		edit.PutReplica(image.Checkpoint, image.Runs)
	}
	return edit, nil
}

func (s *replayedStore) findSource(planned *pb.PlannedShard) (replica.Image, error) {
	if planned.SourceShardId == 0 {
		state := &pb.ShardState{ClusterVersion: migration.MaxClusterVersion}
		return replica.Image{Checkpoint: &pb.Checkpoint{State: state}}, nil
	}
	for _, replay := range s.replays {
		for _, image := range replay.Images {
			if former := image.Checkpoint.State.Shard; replay.StoredShard.Id == planned.SourceShardId &&
				former.ContainsRow(planned.Shard.Start) && bytes.Compare(former.End, planned.Shard.End) >= 0 {
				return image, nil
			}
		}
	}
	return replica.Image{}, fmt.Errorf("the plan is damaged: shard %d lacks the rows of new shard %d",
		planned.SourceShardId, planned.Shard.Id)
}

func (s *replayedStore) listOverlappingRuns(shard *pb.ShardDescriptor) (runs table.Runs) {
	for _, replay := range s.replays {
		for _, image := range replay.Images {
			if former := image.Checkpoint.State.Shard; former.ContainsRow(shard.Start) || shard.ContainsRow(former.Start) {
				runs = append(runs, image.Runs.ListRuns()...)
			}
		}
	}
	return runs
}
