package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

// The commands of one restore coordinate through receipts in the cluster: beginReceipt once
// all shards import, one for each imported file, and one with the backup.Summary of each
// complete partition. Each command adds its own before it lists them, so at least one finds all.
// All requests after the first listing carry its api.ImportAttempt.
const (
	beginReceipt      = "begin"
	beginPollInterval = 250 * time.Millisecond
)

// getFileReceiptName identifies the content of file, since each run of a backup's partition gives
// the same names to other rows. A file of a chain has no checksum, and its name identifies its rows.
func (r *restoreRun) getFileReceiptName(file backup.File) string {
	return fmt.Sprintf("%s/%s/%.32s", r.reader.Partition, file.Name, file.SHA256)
}

// getPartitionReceiptName is that of partition if it is restored from the same copy of the backup.
func (r *restoreRun) getPartitionReceiptName(partition client.Partition) string {
	return strings.TrimSpace(partition.String() + " " + r.reader.GetDivisionID())
}

// checkRestoreEnded succeeds if progress has no receipts because another command has finished the restore.
func checkRestoreEnded(progress *api.RestoreProgress) error {
	if !strings.Contains(progress.Refusal, "has already completed") {
		return errors.New("the cluster has no receipt of this restore, so it was replaced or rolled back")
	}
	return nil
}

func (r *restoreRun) addReceipt(ctx context.Context, name, value string) error {
	return r.connection.sendRequest(ctx, func(ctx context.Context) error {
		return r.connection.gateway.AddRestoreReceipt(ctx, r.reader.ID, name, value)
	})
}

func (r *restoreRun) getProgress(ctx context.Context) (*api.RestoreProgress, error) {
	return callGateway(ctx, r.connection, func(ctx context.Context) (*api.RestoreProgress, error) {
		return r.connection.gateway.GetRestoreProgress(ctx, r.reader.ID)
	})
}

// beginRestore leaves the request to partition 1/N, which makes the checks that need
// the whole backup.
func (r *restoreRun) beginRestore(ctx context.Context) (*api.RestoreProgress, error) {
	if manifest := r.reader.Manifest; manifest.Partition.Index == 0 {
		err := r.connection.sendRequest(ctx, func(ctx context.Context) error {
			return r.connection.gateway.BeginRestore(ctx, manifest.ID, manifest.Snapshot.Timestamp(), manifest.SchemaVersion)
		})
		if err == nil {
			err = r.addReceipt(ctx, beginReceipt, "")
		}
		if err != nil {
			return nil, err
		}
		return r.getProgress(ctx)
	}
	defer r.connection.stderr.showProgress(func() string { return "waiting for partition 1 to begin the restore" })()
	for {
		if progress, err := r.getProgress(ctx); err != nil || len(progress.Receipts) > 0 {
			return progress, err
		} else if progress.Refusal != "" {
			return nil, &api.Error{StatusCode: api.GetStatusCode(api.CodeRestoreRefused), Code: api.CodeRestoreRefused, Message: progress.Refusal}
		}
		if err := rpc.Sleep(ctx, beginPollInterval); err != nil {
			return nil, err
		}
	}
}

// hasPartitionReceipt reports whether partition is complete in any division of the files.
func hasPartitionReceipt(progress *api.RestoreProgress, partition client.Partition) bool {
	for name := range progress.Receipts {
		if prefix, _, _ := strings.Cut(name, " "); prefix == partition.String() {
			return true
		}
	}
	return false
}

// finishRestore records this partition as complete. It returns those that are not, and
// if there are none, it makes the cluster serve.
func (r *restoreRun) finishRestore(ctx context.Context, summary backup.Summary) (pending []client.Partition, err error) {
	encoded, err := json.Marshal(summary)
	if err == nil {
		err = r.addReceipt(ctx, r.getPartitionReceiptName(r.reader.Partition), string(encoded))
	}
	if err != nil {
		return nil, err
	}
	progress, err := r.getProgress(ctx)
	if err != nil {
		return nil, err
	} else if len(progress.Receipts) == 0 {
		return nil, checkRestoreEnded(progress)
	} else if _, hasReceipt := progress.Receipts[r.getPartitionReceiptName(r.reader.Partition)]; !hasReceipt {
		return nil, fmt.Errorf("the cluster has lost the receipt of partition %s, so it was rolled back", r.reader.Partition)
	}
	summaries := make([]backup.Summary, r.reader.Partition.GetCount())
	for index := range summaries {
		partition := client.Partition{Index: index, Count: len(summaries)}
		if receipt, isComplete := progress.Receipts[r.getPartitionReceiptName(partition)]; !isComplete {
			if hasPartitionReceipt(progress, partition) {
				return nil, fmt.Errorf("partition %s was restored from another copy of the backup or by another release, with another share of the files; "+
					"run it again from this copy", partition)
			}
			pending = append(pending, partition)
		} else if err := json.Unmarshal([]byte(receipt), &summaries[index]); err != nil {
			return nil, fmt.Errorf("receipt of partition %s: %w", partition, err)
		}
	}
	if len(pending) > 0 {
		return pending, nil
	}
	observers, err := backup.JoinSummaries(summaries)
	if err := r.explainInconsistency(err); err != nil {
		return nil, err
	}
	return nil, r.connection.sendRequest(ctx, func(ctx context.Context) error {
		return r.connection.gateway.FinishRestore(ctx, r.reader.ID, observers)
	})
}
