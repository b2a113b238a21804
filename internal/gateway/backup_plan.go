package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/gateway/plan"
	"github.com/cutwater/cutwater/internal/workerclient"
	"github.com/cutwater/cutwater/linkindex"
)

// backupFilesPerShard keeps the file of the largest shard, which is what an interruption
// loses, under a minute's work.
const backupFilesPerShard = 64

// sharedBackupPlan is what the partitions of a backup agree on.
type sharedBackupPlan struct {
	Since, Snapshot client.Token
	Shares          []plan.Span
}

func (s *service) handlePlanBackup(ctx context.Context, incoming *request) (any, error) {
	since, sinceErr := incoming.getToken("since", backupAdvice)
	snapshot, snapshotErr := incoming.getToken("snapshot", backupAdvice)
	minimum, minimumErr := incoming.getToken("min_snapshot", backupAdvice)
	partition, partitionErr := incoming.getPartition()
	err := cmp.Or(sinceErr, snapshotErr, minimumErr, partitionErr)
	if err != nil {
		return nil, err
	}
	if partition.Index == 0 && (since.IsZero() || snapshot.Timestamp() < max(since.Timestamp(), minimum.Timestamp())) {
		return nil, newInvalidRequestError("parameter snapshot is %s, expected it to be at or above both since, %s, and min_snapshot, %s", snapshot, since, minimum)
	}
	shared := sharedBackupPlan{since, snapshot, make([]plan.Span, 1)}
	if !partition.IsWhole() {
		shared, err = plan.LoadOrStore(ctx, s.cluster, plan.Kind{Name: "backup", PlansPerJob: 1}, fmt.Sprintf("%s/%d", minimum, partition.Count), func() (sharedBackupPlan, error) {
			if partition.Index > 0 {
				return shared, newError(api.CodeOverloaded, "partition 1/%d with min_snapshot %s has not chosen its snapshot yet", partition.Count, minimum)
			}
			pieces, err := admin.New(s.cluster).CutBackupRange(ctx, client.Range{}, backupFilesPerShard)
			return sharedBackupPlan{since, snapshot, plan.JoinPieces(pieces, partition.Count)}, err
		})
		if err != nil {
			return nil, err
		}
	}
	// Only the first pass that preceded the shared snapshot has its notifications.
	if partition.Index == 0 && shared.Snapshot != snapshot {
		return nil, newInvalidRequestError("another backup has used min_snapshot %s; run all partitions with a new one", minimum)
	}
	s.cursorPins.extendJobPin(shared.Since.Timestamp())
	response := api.BackupPlan{Since: shared.Since, Snapshot: shared.Snapshot, IndexID: s.index.GetCreationTimestamp(), SchemaVersion: linkindex.SchemaVersion, Segments: []api.Segment{}}
	if partition.Index >= len(shared.Shares) {
		return response, nil
	}
	share := shared.Shares[partition.Index]
	pieces, err := admin.New(s.cluster).CutBackupRange(ctx, client.Range{Start: string(share.Start), End: string(share.End)}, backupFilesPerShard)
	for _, piece := range pieces {
		response.Segments = append(response.Segments, api.Segment{Range: base64.RawURLEncoding.EncodeToString(admin.EncodeBackupCursor(piece.Range)), ByteCount: piece.ByteCount})
	}
	return response, err
}

func newRestoreOptions(backupID string) admin.RestoreOptions {
	return admin.RestoreOptions{BackupID: backupID, MetadataTable: linkindex.MetadataTable}
}

func (s *service) handleAddReceipt(ctx context.Context, incoming *request) (any, error) {
	const maxNameBytes, maxValueBytes = 1 << 10, 1 << 20
	backupID, backupErr := incoming.getBackupID()
	name, nameErr := incoming.getRequired("name")
	value := incoming.restoreBody
	if err := cmp.Or(backupErr, nameErr); err != nil {
		return nil, err
	}
	if len(name) > maxNameBytes || len(value) > maxValueBytes {
		return nil, newInvalidRequestError("parameter name has %d bytes and the body %d; the limits are %d and %d", len(name), len(value), maxNameBytes, maxValueBytes)
	}
	return struct{}{}, admin.New(s.cluster).AddRestoreRecord(ctx, newRestoreOptions(backupID), name, string(value))
}

func (s *service) handleListReceipts(ctx context.Context, incoming *request) (any, error) {
	backupID, err := incoming.getBackupID()
	if err != nil {
		return nil, err
	}
	receipts, err := admin.New(s.cluster).ListRestoreRecords(ctx, newRestoreOptions(backupID))
	if err != nil {
		return nil, err
	}
	progress := api.RestoreProgress{Receipts: receipts}
	if len(receipts) == 0 {
		if err := admin.New(s.cluster).CheckRestore(ctx, newRestoreOptions(backupID)); errors.Is(err, admin.ErrRestoreRefused) {
			progress.Refusal = err.Error()
		} else if err != nil {
			return nil, err
		}
	}
	stores, err := workerclient.New(s.cluster).ListStores(ctx)
	progress.StoreCount = len(stores)
	return progress, err
}
