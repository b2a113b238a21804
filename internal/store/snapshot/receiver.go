// Package snapshot sends a replica to another store as its files, and resumes interrupted transfers.
package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/table"
	"github.com/cutwater/cutwater/internal/lsm/transfer"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

const maxConcurrentSnapshots = 4

// Target is the set of replicas into which snapshots are installed.
type Target interface {
	// CheckSnapshot fails if a snapshot with state cannot become the replica id now.
	CheckSnapshot(id raftlog.ID, state *pb.ShardState) error
	// FreeSpaceForSnapshot is called when the disk lacks lackingBytes for a snapshot.
	FreeSpaceForSnapshot(shard *pb.ShardDescriptor, lackingBytes int64)
	// InstallSnapshot makes a received snapshot durable, and starts its replica.
	InstallSnapshot(id raftlog.ID, checkpoint *pb.Checkpoint, runs lsm.Partitions) error
}

// Config has the dependencies of a Receiver.
type Config struct {
	Engine *storage.Engine
	Target Target
	// IsLost reports whether a store's disk is permanently lost.
	IsLost func(nodeID uint64) bool
}

// Receiver receives the snapshots of one store.
type Receiver struct {
	Config
	ctx    context.Context
	slots  chan struct{}
	staged stagingTable
}

// NewReceiver returns a receiver whose transfers end with ctx.
func NewReceiver(ctx context.Context, config Config) *Receiver {
	return &Receiver{Config: config, ctx: ctx, slots: make(chan struct{}, maxConcurrentSnapshots)}
}

// LoadTransfers takes the result of storage.Engine.Open. It must precede ReceiveSnapshot.
func (r *Receiver) LoadTransfers(transfers []*transfer.Receiver) { r.staged.addSuspended(transfers) }

// SetSlowNodes records the stores that the coordinator counts as slow.
func (r *Receiver) SetSlowNodes(nodeIDs []uint64) { r.staged.setSlowNodes(nodeIDs) }

// DiscardIdleTransfers deletes the files of the transfers that have received nothing for lifetime.
func (r *Receiver) DiscardIdleTransfers(lifetime time.Duration) { r.staged.discardIdle(lifetime) }

// transferSink stores the chunks of a sender. One edit of the catalog then puts
// them in place of whatever the store held for those rows.
type transferSink struct {
	*Receiver
	id raftlog.ID
	// checkpoint has the state of the header, until the sender's final one arrives.
	checkpoint   *pb.Checkpoint
	staging      *staging
	resumeToken  []byte
	disk         *diskspace.Budget
	diskPriority diskspace.Priority
	// fileIndex and runList collect the parts in which they arrive.
	fileIndex []byte
	runList   pb.RunList
}

// ReceiveSnapshot implements multiraft.Owner.
func (r *Receiver) ReceiveSnapshot(header *pb.SnapshotHeader) (multiraft.SnapshotSink, error) {
	sink := &transferSink{Receiver: r, checkpoint: &pb.Checkpoint{State: &pb.ShardState{}}}
	sink.id, _ = multiraft.GetSnapshotTarget(header)
	if err := sink.checkpoint.State.UnmarshalVT(header.State); err != nil {
		return nil, err
	}
	if err := r.Target.CheckSnapshot(sink.id, sink.checkpoint.State); err != nil {
		return nil, err
	}
	// A voter may use the headroom: full disks keep a short log, and it must catch up there too.
	sink.disk, sink.diskPriority = r.Engine.Disk, diskspace.Reclamation
	if sink.checkpoint.State.Shard.Membership.FindReplica(sink.id.Replica).GetIsLearner() {
		sink.diskPriority = diskspace.Background
	}
	select {
	case r.slots <- struct{}{}:
	default:
		return nil, fmt.Errorf("store is receiving too many snapshots; the limit is %d", maxConcurrentSnapshots)
	}
	if err := sink.beginStaging(header.FromNodeId, header.BulkBytes); err != nil {
		sink.Close()
		return nil, err
	}
	return sink, nil
}

func (sink *transferSink) beginStaging(fromNodeID uint64, bulkBytes int64) (err error) {
	origin := table.Origin{TreeID: sink.id.Group, NodeID: fromNodeID}
	canResume := func(nodeID uint64) bool {
		return sink.checkpoint.State.Shard.Membership.FindNode(nodeID) != nil && !sink.IsLost(nodeID)
	}
	var missingBytes int64
	if sink.staging, missingBytes, err = sink.staged.beginTransfer(origin, bulkBytes, transfer.NewReceiver(sink.ctx, sink.Engine.Directory), canResume); err != nil {
		return err
	}
	if err := sink.disk.CheckSpace(sink.diskPriority, missingBytes); err != nil {
		sink.staging.discardFiles()
		sink.Target.FreeSpaceForSnapshot(sink.checkpoint.State.Shard, bulkBytes-sink.disk.GetSpareBytes(sink.diskPriority))
		return err
	}
	return sink.useReceiver(0, func(receiver *transfer.Receiver) error {
		sink.resumeToken = pb.MustMarshal(encodeInventory(receiver.BeginTransfer(origin)))
		return nil
	})
}

// GetResumeToken implements multiraft.ResumableSink.
func (sink *transferSink) GetResumeToken() []byte { return sink.resumeToken }

// useReceiver deletes the received files if the disk is full.
func (sink *transferSink) useReceiver(byteCount int, use func(*transfer.Receiver) error) error {
	err := sink.disk.CheckSpace(sink.diskPriority, int64(byteCount))
	if err == nil {
		err = sink.staging.useReceiver(byteCount, use)
	}
	if errors.Is(err, diskspace.ErrNoSpace) {
		sink.staging.discardFiles()
	}
	return err
}

// WriteChunk implements multiraft.SnapshotSink.
func (sink *transferSink) WriteChunk(data []byte) error {
	var chunk pb.ShardChunk
	if err := chunk.UnmarshalVTUnsafe(data); err != nil {
		return err
	}
	return sink.useReceiver(len(data), func(receiver *transfer.Receiver) (err error) {
		switch content := chunk.Content.(type) {
		case nil:
			sink.staging.recordProgress()
		case *pb.ShardChunk_NeededFiles:
			err = receiver.SelectFiles(content.NeededFiles.Sections)
		case *pb.ShardChunk_FileIndex:
			sink.fileIndex = append(sink.fileIndex, content.FileIndex...)
		case *pb.ShardChunk_FileStart:
			start := content.FileStart
			sink.fileIndex, err = nil, receiver.StartFile(table.FileHeader{Number: start.FileNumber, Sections: start.Sections, FileIndex: append(sink.fileIndex, start.FileIndex...)})
		case *pb.ShardChunk_ResumedFile:
			err = receiver.ResumeFile(content.ResumedFile.FileNumber, content.ResumedFile.Digest)
		case *pb.ShardChunk_Sections:
			err = receiver.WriteSections(content.Sections)
			sink.staging.recordProgress()
		case *pb.ShardChunk_FileEnd:
			err = receiver.FinishFile(content.FileEnd.Digest)
		case *pb.ShardChunk_Runs:
			sink.runList.Runs = append(sink.runList.Runs, content.Runs.CloneVT().Runs...)
		case *pb.ShardChunk_Checkpoint:
			final := content.Checkpoint.CloneVT()
			lower, _ := storage.GetDataSpan(final.State.Shard)
			sink.checkpoint.State, err = final.State, receiver.OpenPartitions(storage.DecodeRuns(&sink.runList), lower)
		case *pb.ShardChunk_Entries:
			return sink.addEntries(receiver, content.Entries)
		}
		return sink.Engine.CheckError(err)
	})
}

func (sink *transferSink) addEntries(receiver *transfer.Receiver, chunk []byte) error {
	for len(chunk) > 0 {
		key, value, rest, err := cutEntry(chunk)
		if err != nil {
			return err
		}
		switch {
		case string(key) == lockEntryKey:
			record := &pb.LockRecord{}
			sink.checkpoint.Locks, err = append(sink.checkpoint.Locks, record), record.UnmarshalVT(value)
		case mvcc.Keyspace(key[0]) == mvcc.KeyspaceNotifications:
			sink.checkpoint.NotificationKeys = append(sink.checkpoint.NotificationKeys, bytes.Clone(key))
		default:
			err = sink.Engine.CheckError(receiver.AddEntry(key, value))
		}
		if err != nil {
			return err
		}
		chunk = rest
	}
	return nil
}

// Install implements multiraft.SnapshotSink.
func (sink *transferSink) Install() error {
	err := sink.useReceiver(0, sink.installPartitions)
	if err == nil {
		sink.staging.discardFiles()
	}
	return err
}

func (sink *transferSink) installPartitions(receiver *transfer.Receiver) error {
	_, upper := storage.GetDataSpan(sink.checkpoint.State.Shard)
	runs, err := receiver.Finish(upper)
	if err != nil {
		return sink.Engine.CheckError(err)
	}
	defer runs.Release()
	return sink.Target.InstallSnapshot(sink.id, sink.checkpoint, runs)
}

// Close implements multiraft.SnapshotSink.
func (sink *transferSink) Close() {
	if sink.staging != nil {
		sink.staging.suspendTransfer()
	}
	<-sink.slots
}
