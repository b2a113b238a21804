package snapshot

import (
	"slices"

	"github.com/cutwater/cutwater/internal/lsm/table"
	"github.com/cutwater/cutwater/internal/lsm/transfer"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// sender sends a replica as pb.ShardChunks. It implements transfer.FileSink.
type sender struct {
	engine   *storage.Engine
	shard    *storage.Shard
	openView func() (*View, error)
	files    *transfer.Sender
	// view is nil until the bulk has been sent.
	view *View
	send func(chunk []byte) error
	// sendError tells a failure of the connection from one of the engine.
	sendError error
}

// NewSender returns the snapshot of a shard that has applied state. It sends the shard's files,
// and then what the result of openView adds to them. It writes nothing, and so works on a full disk.
func NewSender(engine *storage.Engine, shard *storage.Shard, state *pb.ShardState, openView func() (*View, error)) *multiraft.Snapshot {
	s := &sender{engine: engine, shard: shard, openView: openView}
	return &multiraft.Snapshot{
		Applied: multiraft.GetAppliedPosition(state), State: pb.MustMarshal(state), BulkBytes: shard.Tree.GetStatus().DiskBytes,
		WriteBulk: s.writeBulk, WriteChunks: s.writeView, Close: s.close,
	}
}

func (s *sender) writeBulk(resumeToken []byte, send func([]byte) error) (appliedIndex uint64, err error) {
	var held pb.FileInventory
	if err := held.UnmarshalVT(resumeToken); err != nil {
		return 0, err
	}
	defer s.shard.PauseCollections()()
	s.send, s.files = send, transfer.NewSender(decodeInventory(&held), s)
	if err := s.checkError(s.files.SendBulk(s.shard.Tree)); err != nil {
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
		func() error { return s.files.SendRuns(s.view.Partitions.ListRuns()) },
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

// sendRunList sends parts of about multiraft.SnapshotChunkBytes, since each run can have three keys.
func (s *sender) sendRunList() error {
	for runs := storage.EncodeRuns(s.view.Partitions).Runs; len(runs) > 0; {
		runCount := 0
		for byteCount := 0; runCount < len(runs) && byteCount < multiraft.SnapshotChunkBytes; runCount++ {
			byteCount += runs[runCount].SizeVT()
		}
		if err := s.sendChunk(&pb.ShardChunk{Content: &pb.ShardChunk_Runs{Runs: &pb.RunList{Runs: runs[:runCount]}}}); err != nil {
			return err
		}
		runs = runs[runCount:]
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

// SelectFiles implements transfer.FileSink.
func (s *sender) SelectFiles(needed transfer.SectionSet) error {
	return s.sendChunk(&pb.ShardChunk{Content: &pb.ShardChunk_NeededFiles{NeededFiles: &pb.SectionSet{Sections: needed}}})
}

// ReportProgress implements transfer.FileSink.
func (s *sender) ReportProgress() error { return s.sendChunk(&pb.ShardChunk{}) }

// ResumeFile implements transfer.FileSink.
func (s *sender) ResumeFile(number uint64, digest []byte) error {
	return s.sendChunk(&pb.ShardChunk{Content: &pb.ShardChunk_ResumedFile{ResumedFile: &pb.ResumedFile{FileNumber: number, Digest: digest}}})
}

// WriteSections implements transfer.FileSink.
func (s *sender) WriteSections(data []byte) error {
	for part := range slices.Chunk(data, multiraft.SnapshotChunkBytes) {
		if err := s.sendChunk(&pb.ShardChunk{Content: &pb.ShardChunk_Sections{Sections: part}}); err != nil {
			return err
		}
	}
	return nil
}

// StartFile implements transfer.FileSink.
func (s *sender) StartFile(header table.FileHeader) error {
	fileIndex := header.FileIndex
	for ; len(fileIndex) > multiraft.SnapshotChunkBytes; fileIndex = fileIndex[multiraft.SnapshotChunkBytes:] {
		part := fileIndex[:multiraft.SnapshotChunkBytes]
		if err := s.sendChunk(&pb.ShardChunk{Content: &pb.ShardChunk_FileIndex{FileIndex: part}}); err != nil {
			return err
		}
	}
	start := &pb.FileStart{FileNumber: header.Number, Sections: header.Sections, FileIndex: fileIndex}
	return s.sendChunk(&pb.ShardChunk{Content: &pb.ShardChunk_FileStart{FileStart: start}})
}

// FinishFile implements transfer.FileSink.
func (s *sender) FinishFile(digest []byte) error {
	return s.sendChunk(&pb.ShardChunk{Content: &pb.ShardChunk_FileEnd{FileEnd: &pb.FileEnd{Digest: digest}}})
}

func encodeInventory(inventory transfer.Inventory) *pb.FileInventory {
	files := map[uint64]*pb.HeldFile{}
	for number, held := range inventory {
		files[number] = &pb.HeldFile{Sections: held.Sections, SectionCount: uint32(held.SectionCount), Digest: held.Digest, IsFinished: held.IsFinished}
	}
	return &pb.FileInventory{Files: files}
}

func decodeInventory(encoded *pb.FileInventory) transfer.Inventory {
	inventory := transfer.Inventory{}
	for number, held := range encoded.Files {
		inventory[number] = transfer.HeldFile{Sections: held.GetSections(), SectionCount: int(held.GetSectionCount()), Digest: held.GetDigest(), IsFinished: held.GetIsFinished()}
	}
	return inventory
}
