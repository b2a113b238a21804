package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/shipping"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

const maxConcurrentSnapshots = 4

// Target is the set of replicas into which snapshots are installed.
type Target interface {
	// CheckSnapshot fails if a snapshot with state cannot become the replica id now.
	CheckSnapshot(id raftlog.ID, state *pb.ShardState) error
	// FindLocalShard returns the descriptor of the replica that has row, or nil.
	FindLocalShard(row []byte) *pb.ShardDescriptor
	// FreeSpaceForSnapshot is called when the disk lacks lackingBytes for a snapshot.
	FreeSpaceForSnapshot(state *pb.ShardState, lackingBytes int64)
	// InstallSnapshot makes a received snapshot durable, and starts its replica.
	InstallSnapshot(id raftlog.ID, checkpoint *pb.Checkpoint, runs lsm.Partitions) error
}

// Config has the dependencies of a Receiver.
type Config struct {
	Engine *storage.Engine
	Target Target
	Peers  *shipping.Client
}

// Receiver receives the snapshots of one store.
type Receiver struct {
	Config
	ctx     context.Context
	slots   chan struct{}
	staged  stagingTable
	dropped droppedRunList
}

// NewReceiver returns a receiver whose transfers end with ctx.
func NewReceiver(ctx context.Context, config Config) *Receiver {
	return &Receiver{Config: config, ctx: ctx, slots: make(chan struct{}, maxConcurrentSnapshots)}
}

// LoadTransfers takes the result of storage.Engine.Open. It must precede ReceiveSnapshot.
func (r *Receiver) LoadTransfers(transfers []*transfer.Receiver) {
	r.staged.addSuspended(transfers)
	r.dropped.addFiles(r.Engine.RetainedAtOpen...)
}

// DiscardIdleTransfers deletes the files of the transfers that have received nothing for lifetime, and
// those that have waited that long for a transfer.
func (r *Receiver) DiscardIdleTransfers(lifetime time.Duration) {
	r.staged.discardIdle(lifetime)
	r.releaseDroppedRuns(lifetime)
}

// transferSink stores the chunks of a sender. One edit of the catalog then puts
// them in place of whatever the store held for those rows.
type transferSink struct {
	*Receiver
	id         raftlog.ID
	fromNodeID uint64
	// checkpoint has the state of the header, until the sender's final one arrives.
	checkpoint *pb.Checkpoint
	staging    *staging
	// requestContext ends with the transfer.
	requestContext context.Context
	diskPriority   diskspace.Priority
	// runList collects the parts in which it arrives.
	runList []byte
	// entries is nil until the sender's checkpoint. It retains its partitions.
	entries *lsm.FlushWriter
}

// ReceiveSnapshot implements multiraft.Owner.
func (r *Receiver) ReceiveSnapshot(header *pb.SnapshotHeader) (multiraft.SnapshotSink, error) {
	sink := &transferSink{Receiver: r, fromNodeID: header.FromNodeId, checkpoint: &pb.Checkpoint{State: &pb.ShardState{}}}
	sink.id, _ = multiraft.GetSnapshotTarget(header)
	if err := sink.checkpoint.State.UnmarshalVT(header.State); err != nil {
		return nil, err
	}
	if err := r.Target.CheckSnapshot(sink.id, sink.checkpoint.State); err != nil {
		return nil, err
	}
	// A voter may use the headroom: full disks keep a short log, and it must catch up there too.
	sink.diskPriority = diskspace.Reclamation
	if sink.checkpoint.State.Shard.Membership.FindReplica(sink.id.Replica).GetIsLearner() {
		sink.diskPriority = diskspace.Background
	}
	select {
	case r.slots <- struct{}{}:
	default:
		return nil, fmt.Errorf("store is receiving too many snapshots; the limit is %d", maxConcurrentSnapshots)
	}
	ctx, cancel := context.WithCancel(r.ctx)
	staged, err := r.staged.beginTransfer(transfer.NewReceiver(r.ctx, r.Engine.Directory, sink.id.Group), cancel)
	if err != nil {
		cancel()
		<-r.slots
		return nil, err
	}
	sink.staging, sink.requestContext = staged, ctx
	return sink, nil
}

// useReceiver deletes the received files if the disk is full.
func (sink *transferSink) useReceiver(use func(*transfer.Receiver) error) error {
	err := sink.staging.useReceiver(use)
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
	sink.Engine.Events.Record(events.CatchUpByte, len(data))
	return sink.useReceiver(func(receiver *transfer.Receiver) error {
		switch content := chunk.Content.(type) {
		case *pb.ShardChunk_RunList:
			sink.runList = append(sink.runList, content.RunList...)
		case *pb.ShardChunk_Checkpoint:
			sink.checkpoint.State = content.Checkpoint.State.CloneVT()
			return sink.openRuns(receiver)
		case *pb.ShardChunk_Entries:
			return sink.addEntries(content.Entries)
		}
		return nil
	})
}

var errChunkOrder = errors.New("a snapshot needs exactly one checkpoint, before its entries")

// openRuns first fetches the files that were added since the last pass of FetchBulk.
func (sink *transferSink) openRuns(receiver *transfer.Receiver) error {
	if sink.entries != nil {
		return errChunkOrder
	}
	var list pb.RunList
	if err := list.UnmarshalVT(sink.runList); err != nil {
		return err
	}
	manifest := storage.DecodeRuns(&list)
	if _, err := sink.fetchFiles(receiver, manifest.Files, func() {}); err != nil {
		return err
	}
	partitions, err := receiver.OpenPartitions(manifest.Partitions)
	if err != nil {
		return sink.Engine.CheckError(err)
	}
	lower, _ := storage.GetDataSpan(sink.checkpoint.State.Shard)
	sink.entries = sink.Engine.Directory.NewFlushWriter(sink.ctx, table.WritePolicy{Priority: sink.diskPriority}, partitions, lower)
	return nil
}

func (sink *transferSink) addEntries(chunk []byte) error {
	if sink.entries == nil {
		return errChunkOrder
	}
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
			err = sink.Engine.CheckError(sink.entries.AddEntry(key, value))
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
	err := sink.useReceiver(sink.installPartitions)
	if err == nil {
		sink.staging.discardFiles()
		sink.releaseDroppedRuns(stagingLifetime)
	}
	return err
}

func (sink *transferSink) installPartitions(*transfer.Receiver) error {
	if sink.entries == nil {
		return errChunkOrder
	}
	_, upper := storage.GetDataSpan(sink.checkpoint.State.Shard)
	flushed, err := sink.entries.FinishFlush(upper)
	if err != nil {
		return sink.Engine.CheckError(err)
	}
	runs := sink.entries.Partitions.AddRuns(flushed)
	sink.entries = nil
	defer runs.Release()
	releaseSpace, err := sink.Engine.Disk.ReserveForCheckpoint(int64(sink.checkpoint.SizeVT()))
	if err != nil {
		return err
	}
	defer releaseSpace()
	return sink.installSnapshot(sink.id, sink.checkpoint, runs)
}

// Close implements multiraft.SnapshotSink.
func (sink *transferSink) Close() {
	if sink.entries != nil {
		sink.entries.Abort()
		sink.entries.Partitions.Release()
	}
	sink.staging.suspendTransfer()
	<-sink.slots
}
