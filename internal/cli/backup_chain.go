package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/backup"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/location"
)

// The pin of --retain-changes is a named feed. Each partition of a chain has its own, since one
// may fail while the others advance.
const (
	backupPinPrefix = "cutwater-backup."
	// maxPinnedPartitionCount leaves room for a second chain among the named feeds.
	maxPinnedPartitionCount = 32
	fullBackupAdvice        = "take a full backup, with a --retain-changes that lasts until the next one"
)

func getPinName(manifest *backup.Manifest) string {
	switch {
	case manifest.RetainChangesMilliseconds == 0:
		return ""
	case manifest.Partition.IsWhole():
		return backupPinPrefix + manifest.ChainID
	default:
		return fmt.Sprintf("%s%s.%d", backupPinPrefix, manifest.ChainID, manifest.Partition.Index+1)
	}
}

// openBase makes the run an increment of the backup in r.baseLocation.
func (r *backupRun) openBase(ctx context.Context) (err error) {
	if r.baseDirectory, err = location.Open(ctx, r.baseLocation); err != nil {
		return err
	}
	// An increment of a broken chain could not be restored.
	reader, err := backup.Open(ctx, r.baseDirectory)
	switch {
	case err != nil:
		return err
	case reader.ChainID == "":
		return fmt.Errorf("an earlier release wrote it; %s", fullBackupAdvice)
	case reader.Partition != r.share.GetStoredPartition():
		return fmt.Errorf("it is partition %s of a backup, but --partition is %s", reader.Partition, r.share.Partition)
	}
	r.base, r.share.Base, r.share.ChainID, r.share.Range = reader.Manifest, reader.Snapshot.Token, reader.ChainID, string(reader.Range)
	r.retention = cmp.Or(r.retention, time.Duration(reader.RetainChangesMilliseconds)*time.Millisecond)
	if indexID, err := callGateway(ctx, r.connection, r.connection.gateway.GetIndexID); err != nil {
		return err
	} else if indexID != reader.IndexID {
		return fmt.Errorf("it is of another history: it has index %s, and the gateway serves index %s; %s", reader.IndexID, indexID, fullBackupAdvice)
	}
	return r.checkBasePin(ctx)
}

func (r *backupRun) checkBasePin(ctx context.Context) error {
	pinName := getPinName(r.base)
	if pinName == "" {
		return nil
	}
	response, err := callGateway(ctx, r.connection, r.connection.gateway.ListFeeds)
	if err != nil {
		return err
	}
	switch index := slices.IndexFunc(response.Feeds, func(feed admin.Feed) bool { return feed.Name == pinName }); {
	case index < 0:
		return fmt.Errorf("its pin %s has expired or was deleted; %s", pinName, fullBackupAdvice)
	case response.Feeds[index].ExpiryCause != "":
		return fmt.Errorf("its pin %s has expired, with the cause %s; %s", pinName, response.Feeds[index].ExpiryCause, fullBackupAdvice)
	default:
		return nil
	}
}

// buildManifest returns the manifest of the run, without its files.
func (r *backupRun) buildManifest(checkpoint *backup.Checkpoint, observers []api.Observer) backup.Manifest {
	plan := &checkpoint.Plan
	return backup.Manifest{
		ID: checkpoint.ID, ChainID: cmp.Or(r.share.ChainID, checkpoint.ID), IndexID: plan.IndexID, Base: r.baseReference,
		Partition: r.share.GetStoredPartition(), Range: backup.Range(plan.Range), RetainChangesMilliseconds: r.retention.Milliseconds(),
		Snapshot: api.BackupSnapshot{Token: plan.Snapshot}, SchemaVersion: plan.SchemaVersion, Observers: observers,
	}
}

// finishBackup keeps the pin at or below the last complete backup of the chain at every instant.
func (r *backupRun) finishBackup(ctx context.Context, manifest backup.Manifest) (*backup.Manifest, error) {
	pinName := getPinName(&manifest)
	if pinName == "" {
		return r.writer.Finish(ctx, manifest)
	}
	// The requests for feeds take no index ID. They check the token instead.
	ctx = api.WithIndexID(ctx, 0)
	err := r.connection.sendRequest(ctx, func(ctx context.Context) error {
		if err := r.deleteExpiredPins(ctx); err != nil {
			return err
		}
		_, err := r.connection.gateway.CreateFeedAt(ctx, pinName, r.retention, manifest.Snapshot.Token)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create the pin of --retain-changes (--resume keeps the files): %w", err)
	}
	complete, err := r.writer.Finish(ctx, manifest)
	if err != nil {
		return nil, err
	}
	_, err = callGateway(ctx, r.connection, func(ctx context.Context) (*admin.Feed, error) {
		return r.connection.gateway.AcknowledgeFeed(ctx, pinName, manifest.Snapshot.Token)
	})
	if err != nil {
		return nil, fmt.Errorf("the backup is complete, but its pin is not renewed; run 'cutwater feed ack %s %s': %w", pinName, manifest.Snapshot, err)
	}
	return complete, nil
}

func (r *backupRun) deleteExpiredPins(ctx context.Context) error {
	response, err := r.connection.gateway.ListFeeds(ctx)
	if err != nil {
		return err
	}
	for _, feed := range response.Feeds {
		if feed.ExpiryCause != "" && strings.HasPrefix(feed.Name, backupPinPrefix) {
			if _, err := r.connection.gateway.DeleteFeed(ctx, feed.Name); err != nil {
				return err
			}
		}
	}
	return nil
}
