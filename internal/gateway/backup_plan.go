package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/plan"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/linkindex"
)

// backupFilesPerShard keeps the file of the largest shard, which is what an interruption
// loses, under a minute's work.
const backupFilesPerShard = 64

// sharedBackupPlan is what the partitions of a backup agree on.
type sharedBackupPlan struct {
	Since, Snapshot client.Token
	Shares          []plan.Span
	// ChainID is empty in a full backup. An increment has the shares of its base instead of Shares.
	ChainID string
}

func (s *jobService) handlePlanBackup(ctx context.Context, incoming *request) (any, error) {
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
	chainID := incoming.parameters.Get("chain_id")
	shared := sharedBackupPlan{since, snapshot, make([]plan.Span, 1), chainID}
	if !partition.IsWhole() {
		shared, err = plan.LoadOrStore(ctx, s.cluster, plan.Kind{Name: "backup", PlansPerJob: 1}, fmt.Sprintf("%s/%d", minimum, partition.Count), func() (sharedBackupPlan, error) {
			if partition.Index > 0 {
				return shared, newError(api.CodeOverloaded, "partition 1/%d with min_snapshot %s has not chosen its snapshot yet", partition.Count, minimum)
			}
			pieces, err := admin.New(s.cluster).CutBackupRange(ctx, client.Range{}, backupFilesPerShard)
			return sharedBackupPlan{since, snapshot, plan.JoinPieces(pieces, partition.Count), chainID}, err
		})
		if err != nil {
			return nil, err
		}
	}
	// Only the first pass that preceded the shared snapshot has its notifications.
	if partition.Index == 0 && shared.Snapshot != snapshot {
		return nil, newInvalidRequestError("another backup has used min_snapshot %s; run all partitions with a new one", minimum)
	}
	if shared.ChainID != chainID {
		return nil, newInvalidRequestError("parameter chain_id is %.100q, but that of partition 1 is %.100q; give all partitions bases of one chain, or none", chainID, shared.ChainID)
	}
	if err := s.pinBackup(ctx, incoming, shared.Since.Timestamp()); err != nil {
		return nil, err
	}
	return s.cutBackupShare(ctx, shared, partition, incoming.parameters.Get("range"))
}

// pinBackup fails if the changes after the base of an increment are no longer readable.
func (s *jobService) pinBackup(ctx context.Context, incoming *request, since client.Timestamp) error {
	base, err := incoming.getBackupBase(since)
	if s.cursorPins.extendJobPin(since); err != nil || base == 0 {
		return err
	}
	release, err := pinTimestamp(client.WithPinPurpose(ctx, "the base of a backup"), s.cluster, base)
	if errors.Is(err, client.ErrSnapshotTooOld) {
		return newError(api.CodeSnapshotTooOld, "the changes since the base are no longer retained (%v); %s", err, fullBackupAdvice)
	} else if err == nil {
		s.releaseAfter(cursorPinTimeout, release)
	}
	return err
}

func encodeBackupRange(rows client.Range) string {
	return base64.RawURLEncoding.EncodeToString(admin.EncodeBackupCursor(rows))
}

// cutBackupShare cuts baseRange, or else the partition's share of a new plan.
func (s *jobService) cutBackupShare(
	ctx context.Context, shared sharedBackupPlan, partition client.Partition, baseRange string,
) (api.BackupPlan, error) {
	response := api.BackupPlan{Since: shared.Since, Snapshot: shared.Snapshot, IndexID: s.index.GetCreationTimestamp(), Segments: []api.Segment{}}
	response.SchemaVersion = api.BackupSchemaVersion
	cursor := api.BackupEnd
	if partition.Index < len(shared.Shares) {
		share := shared.Shares[partition.Index]
		cursor = encodeBackupRange(client.Range{Start: string(share.Start), End: string(share.End)})
	}
	if cursor = cmp.Or(baseRange, cursor); !partition.IsWhole() {
		response.Range = cursor
	}
	if cursor == api.BackupEnd {
		return response, nil
	}
	encoded, encodingErr := base64.RawURLEncoding.DecodeString(cursor)
	rows, err := admin.DecodeBackupCursor(encoded)
	if err := cmp.Or(encodingErr, err); err != nil {
		return response, newInvalidRequestError("parameter range is not a backup cursor: %v", err)
	}
	pieces, err := admin.New(s.cluster).CutBackupRange(ctx, rows, backupFilesPerShard)
	for _, piece := range pieces {
		response.Segments = append(response.Segments, api.Segment{Range: encodeBackupRange(piece.Range), ByteCount: piece.ByteCount})
	}
	return response, err
}

func (s *jobService) handleAddReceipt(ctx context.Context, incoming *request) (any, error) {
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
	return struct{}{}, s.runRestoreWrite(ctx, incoming, backupID, func(operator *admin.Client) error {
		return operator.AddRestoreRecord(ctx, linkindex.NewRestoreOptions(backupID), name, string(value))
	})
}

func (s *jobService) handleListReceipts(ctx context.Context, incoming *request) (any, error) {
	backupID, err := incoming.getBackupID()
	if err != nil {
		return nil, err
	}
	var progress api.RestoreProgress
	err = s.runRestoreStep(ctx, incoming, backupID, func(operator *admin.Client) (err error) {
		options := linkindex.NewRestoreOptions(backupID)
		if progress.Receipts, err = operator.ListRestoreRecords(ctx, options); err != nil {
			return err
		}
		if len(progress.Receipts) > 0 {
			attempt, err := operator.NewImportAttempt(ctx, options)
			progress.Attempt = api.ImportAttempt(attempt)
			return err
		}
		if err = operator.CheckRestore(ctx, options); errors.Is(err, admin.ErrRestoreRefused) {
			progress.Refusal, err = err.Error(), nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	stores, err := workerclient.New(s.cluster).ListStores(ctx)
	progress.StoreCount = len(stores)
	return progress, err
}
