package snapshot

import (
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// sender sends a replica as pb.ShardChunks.
type sender struct {
	engine   *storage.Engine
	shard    *storage.Shard
	openView func() (*View, error)
	// view is nil until the receiver has the bulk.
	view *View
	send func(chunk []byte) error
	// sendError tells a failure of the connection from one of the engine.
	sendError error
}

// NewSender returns the snapshot of a shard that has applied state. Its bulk is the shard's files,
// and it sends what the result of openView adds to them. It writes nothing, and so works on a full disk.
func NewSender(engine *storage.Engine, shard *storage.Shard, state *pb.ShardState, openView func() (*View, error)) *multiraft.Snapshot {
	s := &sender{engine: engine, shard: shard, openView: openView}
	return &multiraft.Snapshot{
		Applied: multiraft.GetAppliedPosition(state), State: pb.MustMarshal(state),
		AwaitBulk: s.awaitBulk, WriteChunks: s.writeView, Close: s.close,
	}
}

func (s *sender) awaitBulk(waitForReceiver func() error) (appliedIndex uint64, err error) {
	defer s.shard.PauseCollections()()
	if err := waitForReceiver(); err != nil {
		return 0, err
	}
	if s.view, err = s.openView(); err != nil {
		return 0, err
	}
	return s.view.State.AppliedIndex, nil
}

func (s *sender) writeView(send func([]byte) error) error {
	s.send = send
	var entries []byte
	addEntry := func(key, value []byte) (err error) {
		if entries = appendEntry(entries, key, value); len(entries) >= multiraft.SnapshotChunkBytes {
			entries, err = entries[:0], s.sendChunk(&pb.ShardChunk{Content: &pb.ShardChunk_Entries{Entries: entries}})
		}
		return err
	}
	checkpoint := &pb.TransferCheckpoint{State: s.view.State}
	for _, step := range []func() error{
		s.sendRunList,
		func() error {
			return s.sendChunk(&pb.ShardChunk{Content: &pb.ShardChunk_Checkpoint{Checkpoint: checkpoint}})
		},
		func() error { return s.view.visitPendingEntries(addEntry) },
		func() error { return s.view.VisitUnflushed(addEntry) },
		func() error { return s.sendChunk(&pb.ShardChunk{Content: &pb.ShardChunk_Entries{Entries: entries}}) },
	} {
		if err := step(); err != nil {
			return s.checkError(err)
		}
	}
	return nil
}

// sendRunList sends parts of multiraft.SnapshotChunkBytes, since each run can have three keys.
func (s *sender) sendRunList() error {
	for part := range slices.Chunk(pb.MustMarshal(storage.EncodeRuns(s.view.Partitions.BuildManifest())), multiraft.SnapshotChunkBytes) {
		if err := s.sendChunk(&pb.ShardChunk{Content: &pb.ShardChunk_RunList{RunList: part}}); err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) close() {
	if s.view != nil {
		s.view.Close()
	}
}

func (s *sender) checkError(err error) error {
	if s.sendError != nil {
		return s.sendError
	}
	return s.engine.CheckError(err)
}

func (s *sender) sendChunk(chunk *pb.ShardChunk) error {
	s.sendError = s.send(pb.MustMarshal(chunk))
	return s.sendError
}
