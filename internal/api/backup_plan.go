package api

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/cutwater/cutwater/client"
)

// BackupPinPrefix starts the names of the feeds that keep the changes for increments.
const BackupPinPrefix = "cutwater-backup."

// RevertPinPrefix starts the names of the feeds that keep the snapshots of unfinished reverts.
const RevertPinPrefix = "cutwater-revert."

// BackupShare selects one partition of a backup.
type BackupShare struct {
	Partition client.Partition
	// Minimum is a lower bound of the snapshot, and the same in all partitions of a backup.
	Minimum client.Token
	// In an increment, these are the snapshot, the chain ID and the BackupPlan.Range of its base.
	Base           client.Token
	ChainID, Range string
}

// GetStoredPartition returns the partition as a manifest has it: zero also for 1/1.
func (s BackupShare) GetStoredPartition() client.Partition {
	if s.Partition.IsWhole() {
		return client.Partition{}
	}
	return s.Partition
}

// BackupPlan is the second pass of one partition of a backup.
type BackupPlan struct {
	Since         client.Token     `json:"since"`
	Snapshot      client.Token     `json:"snapshot"`
	IndexID       client.Timestamp `json:"index_id"`
	SchemaVersion string           `json:"schema_version"`
	// Range is the cursor of all rows of a partition, or BackupEnd if it has none.
	Range string `json:"range,omitempty"`
	// The Range of a segment is a cursor.
	Segments []Segment `json:"segments"`
}

// PlanBackup takes the snapshots of the two passes from partition 1/N. For another partition
// it ignores them, and fails with CodeOverloaded until that one has called.
func (c *Client) PlanBackup(ctx context.Context, share BackupShare, since, snapshot client.Token) (*BackupPlan, error) {
	query := ReadOptions{Minimum: share.Minimum, Exact: snapshot}.encodeQuery(url.Values{"partition": {share.Partition.String()}})
	setToken(query, "since", since)
	setToken(query, "base", share.Base)
	if share.Range != "" {
		query["chain_id"], query["range"] = []string{share.ChainID}, []string{share.Range}
	}
	return call[BackupPlan](ctx, c, http.MethodPost, "/v1/backup/plan", query, nil)
}

// RestoreProgress is what a cluster knows of the restore of one backup.
type RestoreProgress struct {
	// Receipts is empty before and after the restore.
	Receipts   map[string]string `json:"receipts"`
	StoreCount int               `json:"store_count"`
	// Attempt covers Receipts, and is zero without any.
	Attempt ImportAttempt `json:"attempt,omitzero"`
	// Refusal says why the restore cannot begin, if it has no receipts and cannot.
	Refusal string `json:"refusal,omitempty"`
}

// AddRestoreReceipt records a completed step of a restore that has begun.
func (c *Client) AddRestoreReceipt(ctx context.Context, backupID, name, value string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/restore/receipt", url.Values{"backup": {backupID}, "name": {name}}, strings.NewReader(value))
	return err
}

// GetRestoreProgress returns the receipts of a backup.
func (c *Client) GetRestoreProgress(ctx context.Context, backupID string) (*RestoreProgress, error) {
	return call[RestoreProgress](ctx, c, http.MethodGet, "/v1/restore/progress", url.Values{"backup": {backupID}}, nil)
}
