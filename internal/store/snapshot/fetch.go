package snapshot

import (
	"context"
	"errors"
	"math"

	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/storage"
)

// FetchBulk implements multiraft.BulkSink. Each pass fetches the files that the sender's replica
// now uses and this store lacks. It makes passes for as long as each halves what is missing.
func (sink *transferSink) FetchBulk(ctx context.Context, reportProgress func()) error {
	defer context.AfterFunc(ctx, sink.staging.cancel)()
	return sink.useReceiver(func(receiver *transfer.Receiver) error {
		for previousBytes := int64(math.MaxInt64); ; {
			manifest, err := sink.Peers.FetchManifest(sink.requestContext, sink.fromNodeID, sink.checkpoint.State.Shard)
			if err != nil {
				return err
			}
			missingBytes, err := sink.fetchFiles(receiver, storage.DecodeRuns(manifest.Runs).Files, reportProgress)
			// A compaction may have replaced a file of the manifest.
			if err != nil && !errors.Is(err, transfer.ErrFileNotFound) {
				return err
			}
			if missingBytes == 0 || missingBytes > previousBytes/2 {
				return nil
			}
			previousBytes = missingBytes
		}
	})
}

// fetchFiles reads from all other replicas. It returns how many bytes of files were missing before.
func (sink *transferSink) fetchFiles(receiver *transfer.Receiver, files []table.FileDescriptor, reportProgress func()) (int64, error) {
	shard := sink.checkpoint.State.Shard
	receiver.SelectFiles(files)
	missingBytes, reusedBytes := receiver.MeasureFiles()
	if err := sink.Engine.Disk.CheckSpace(sink.diskPriority, sink.staging.setMissingBytes(missingBytes)); err != nil {
		if lackingBytes := missingBytes - sink.Engine.Disk.GetSpareBytes(sink.diskPriority); lackingBytes > 0 {
			// The reused files would have to be fetched again.
			sink.Target.FreeSpaceForSnapshot(sink.checkpoint.State, lackingBytes+reusedBytes)
		}
		return 0, err
	}
	var otherNodeIDs []uint64
	for _, member := range shard.Membership.Members {
		if member.ReplicaId != sink.id.Replica && member.NodeId != sink.fromNodeID && !member.IsLearner {
			otherNodeIDs = append(otherNodeIDs, member.NodeId)
		}
	}
	return missingBytes, sink.Engine.CheckError(sink.Peers.FetchFiles(sink.requestContext, receiver, transfer.FetchOptions{
		Policy: table.WritePolicy{Priority: sink.diskPriority, IsThrottled: true},
		OnReceive: func(byteCount int) {
			sink.Engine.Events.Record(events.CatchUpByte, byteCount)
			sink.staging.recordProgress(byteCount)
			reportProgress()
		},
	}, sink.fromNodeID, otherNodeIDs...))
}
