package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

const fullBackupAdvice = "take a full backup, with a --retain-changes that lasts until the next one"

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

// attachBase protects the base of an increment from "backup prune".
func (r *backupRun) attachBase(ctx context.Context) error {
	if r.base == nil {
		return nil
	}
	return r.warnIfUnprotected(r.writer.AttachBase(ctx, r.baseDirectory, r.baseReference))
}

// warnIfUnprotected returns err, unless that is backup.ErrBaseUnprotected and either prune does not
// rely on the records in the base, or the operator has accepted it.
func (r *backupRun) warnIfUnprotected(err error) error {
	if !errors.Is(err, backup.ErrBaseUnprotected) {
		return err
	} else if r.base.RecordsIncrements && !r.acceptsUnprotectedBase {
		return fmt.Errorf("%w; make %s writable, take a full backup, or pass --accept-unprotected-base", err, r.baseLocation)
	}
	r.connection.stderr.printLine("%v", err)
	return nil
}

// buildManifest returns the manifest of the run, without its files.
func (r *backupRun) buildManifest(checkpoint *backup.Checkpoint, observers []api.Observer) backup.Manifest {
	plan := &checkpoint.Plan
	return backup.Manifest{
		ID: checkpoint.ID, ChainID: cmp.Or(r.share.ChainID, checkpoint.ID), IndexID: plan.IndexID, Base: r.baseReference,
		Partition: r.share.GetStoredPartition(), Range: backup.Range(plan.Range), RetainChangesMilliseconds: r.retention.Milliseconds(),
		Snapshot: api.BackupSnapshot{Token: plan.Snapshot}, SchemaVersion: plan.SchemaVersion, Observers: observers, PinID: r.selectPinID(checkpoint.ID),
		RecordsIncrements: true,
		HasVerifiedChunks: r.base == nil || r.base.HasVerifiedChunks,
	}
}

func (r *backupRun) finishBackup(ctx context.Context, manifest backup.Manifest) (*backup.Manifest, error) {
	if getPinName(&manifest) != "" {
		if err := r.establishPin(ctx, &manifest); err != nil {
			return nil, fmt.Errorf("create the pin of --retain-changes (--resume keeps the files): %w", err)
		}
	}
	if r.base != nil {
		if err := r.warnIfUnprotected(r.writer.ConfirmBase(ctx, manifest.ID)); err != nil {
			return nil, err
		}
	}
	return r.writer.Finish(ctx, manifest)
}
