package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/jobs/location"
)

const (
	// removalFileName exists while a backup is being removed.
	removalFileName      = "REMOVING"
	parallelRemovalCount = 16
)

// ApplyPruning removes the backups that PlanPruning has selected. It keeps those that a later
// increment needs, and updates their decisions.
func ApplyPruning(ctx context.Context, decisions []*PruneDecision) error {
	// Increments precede their bases. An interrupted removal precedes that of its source, which its copies need.
	interrupted := slices.DeleteFunc(slices.Clone(decisions), func(decision *PruneDecision) bool { return !decision.isPartlyRemoved })
	others := slices.DeleteFunc(slices.Clone(decisions), func(decision *PruneDecision) bool { return decision.isPartlyRemoved })
	for _, decision := range append(interrupted, others...) {
		if decision.Action == ActionRemove || (decision.hasRemovalFile && !decision.isExternal && decision.ID != "") {
			if err := decision.applyAction(ctx, decisions); err != nil {
				return fmt.Errorf("remove %s: %w", decision.Location, err)
			}
		}
	}
	return nil
}

// applyAction deletes the files of the backup, which is unusable before any is missing. The next
// PlanPruning includes an interrupted removal.
func (d *PruneDecision) applyAction(ctx context.Context, decisions []*PruneDecision) error {
	directory := d.member.directory
	ctx, unlock, err := directory.Lock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if current, _, err := loadDirectory(ctx, directory); err != nil {
		return err
	} else if current == nil {
		_ = directory.RemoveFile(ctx, "") // Another command has removed the backup, and Lock has created the directory.
		return nil
	} else if !current.isPartlyRemoved {
		if d.isPartlyRemoved || current.ID != d.ID {
			return fmt.Errorf("another backup has replaced %s", cmp.Or(d.ID, "it"))
		} else if err := d.confirmRemoval(ctx); err != nil {
			return err
		} else if d.Action != ActionRemove {
			return directory.RemoveFile(ctx, removalFileName)
		}
	} else if d.Action != ActionRemove {
		return fmt.Errorf("another command is removing %s", d.ID)
	}
	sizeByName, err := listFileSizes(ctx, directory)
	if err != nil {
		return err
	}
	var names, recordNames []string
	for name := range sizeByName {
		if recordFilePattern.MatchString(name) {
			recordNames = append(recordNames, name)
		} else if isContentFileName(name) && name != manifestFileName {
			names = append(names, name)
		}
	}
	if err := removeInOrder(ctx, directory, []string{markerFileName}, []string{checksumFileName}); err != nil {
		return err
	}
	if err := d.detachFromBases(ctx); err != nil {
		return err
	}
	// A release that stops at any point only keeps backups.
	if err := d.releaseCopies(ctx, decisions); err != nil && !d.acceptsUnrecorded {
		return fmt.Errorf("%w; run the command again, or pass --no-unrecorded-increments to leave its merged copies as %s", err, ActionKeepUnrecorded)
	}
	// The manifest identifies the directory as that of a backup. While it exists, the next prune repeats the release, which needs all records.
	if err := removeInOrder(ctx, directory, names, []string{manifestFileName}, recordNames, []string{removalFileName}); err != nil {
		return err
	}
	_ = directory.RemoveFile(ctx, "") // A directory that has other files stays.
	return nil
}

// confirmRemoval changes d.Action if an increment has begun since the plan.
func (d *PruneDecision) confirmRemoval(ctx context.Context) error {
	if d.Action != ActionRemove {
		return nil
	}
	if err := location.WriteBytes(ctx, d.member.directory, removalFileName, nil); err != nil {
		return err
	}
	return d.keepIfNeeded(ctx, nil)
}

func removeInOrder(ctx context.Context, directory location.Directory, nameGroups ...[]string) error {
	for _, names := range nameGroups {
		if err := removeFiles(ctx, directory, names); err != nil {
			return err
		}
	}
	return nil
}

func removeFiles(ctx context.Context, directory location.Directory, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRemovalCount)
	for _, name := range names {
		group.Go(func() error { return directory.RemoveFile(ctx, name) })
	}
	return group.Wait()
}
