package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// replayedStore is a stopped store whose logs have been applied in memory.
type replayedStore struct {
	engine  *storage.StoppedEngine
	replays []replica.Replay
	report  *pb.StoreReport
}

// Inspect describes the stopped store in dataDirectory. It reads all its files.
func Inspect(ctx context.Context, disk vfs.FS, dataDirectory string) (report *pb.StoreReport, err error) {
	err = useStore(ctx, disk, dataDirectory, func(store *replayedStore) error {
		report = store.report
		return nil
	})
	return report, err
}

// useStore replays the store in dataDirectory, and keeps it from starting until use has returned.
func useStore(ctx context.Context, disk vfs.FS, dataDirectory string, use func(*replayedStore) error) (err error) {
	if dataDirectory, err = filepath.Abs(dataDirectory); err != nil {
		return err
	}
	directory, err := node.OpenStoppedStore(disk, dataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	engine, err := storage.OpenStoppedEngine(ctx, disk, dataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	identity := directory.Identity
	report := &pb.StoreReport{
		ClusterId: identity.ClusterId, NodeId: identity.NodeId, Generation: identity.Generation, Barriers: directory.Barriers,
	}
	for _, shardID := range slices.Sorted(maps.Keys(engine.DamageByShardID)) {
		report.Warnings = append(report.Warnings,
			fmt.Sprintf("the replica of shard %d is not used: %v", shardID, engine.DamageByShardID[shardID]))
	}
	// Without a log, the replicas still have their checkpoints.
	log, isTruncated, err := raftlog.OpenReadOnly(disk, directory.LogPath)
	if err == nil {
		defer func() { err = errors.Join(err, log.Close()) }()
	} else if errors.Is(err, raftlog.ErrCorrupted) {
		report.Warnings = append(report.Warnings, err.Error())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if report.HasLostWrites = directory.HasLostWrites || engine.HasLostWrites || isTruncated; report.HasLostWrites {
		report.Warnings = append(report.Warnings, "the directory "+node.LostWritesMessage)
	}
	replays, err := replica.ReplayLogs(ctx, engine.Engine, identity.NodeId, log)
	if err != nil {
		return fmt.Errorf("read data directory %s: %w", dataDirectory, err)
	}
	for _, replay := range replays {
		addReplica(report, replay)
	}
	for index, warning := range report.Warnings {
		report.Warnings[index] = strings.ToValidUTF8(warning, "?")
	}
	report.Digest = computeDigest(report)
	return use(&replayedStore{engine, replays, report})
}

func addReplica(report *pb.StoreReport, replay replica.Replay) {
	last := replay.Images[0].Checkpoint.State
	described := &pb.ReplicaReport{
		StoredShard: replay.StoredShard, LastTerm: last.AppliedTerm, LastIndex: last.AppliedIndex,
	}
	if described.IsLogIncomplete = replay.Interruption != nil; described.IsLogIncomplete {
		report.Warnings = append(report.Warnings, replay.Interruption.Error())
	}
	for _, image := range replay.Images {
		state := image.Checkpoint.State.CloneVT()
		state.Gaps, state.Spills = nil, nil
		described.Results = append(described.Results, state)
		report.MaxTimestamp = max(report.MaxTimestamp, state.MaxTimestamp, state.Fence, state.MinViewTimestamp,
			state.Restore.GetTimestamp(), state.RestoreAbortTimestamp)
		for _, lock := range image.Checkpoint.Locks {
			report.MaxTimestamp = max(report.MaxTimestamp, lock.StartTimestamp, lock.Bound)
		}
	}
	report.Replicas = append(report.Replicas, described)
}
