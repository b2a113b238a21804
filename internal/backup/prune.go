package backup

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/location"
)

const (
	// removalFileName exists while a backup is being removed.
	removalFileName      = "REMOVING"
	parallelRemovalCount = 16
)

// The values of PruneDecision.Action.
const (
	ActionRemove = "remove"
	// ActionKeep is that of the newest backups.
	ActionKeep = "keep"
	// ActionKeepBase is that of a backup which a kept one needs.
	ActionKeepBase = "keep_base"
	// ActionKeepUnusable is that of a backup which is unfinished or damaged.
	ActionKeepUnusable = "keep_unusable"
)

// PruneDecision says what becomes of one directory.
type PruneDecision struct {
	Location  string             `json:"location"`
	Action    string             `json:"action"`
	ID        string             `json:"id,omitempty"`
	BaseID    string             `json:"base_id,omitempty"`
	Snapshot  api.BackupSnapshot `json:"snapshot,omitzero"`
	ByteCount int64              `json:"bytes"`
	// Problem is set with ActionKeepUnusable.
	Problem string `json:"problem,omitempty"`

	member member
	// bases has the directory of the base, or all copies of a base that was moved.
	bases []*PruneDecision
	// chainLength is zero if the backup cannot be restored.
	chainLength int
}

// PlanPruning decides on all backups under root, newest first. Of each index it keeps the
// keptCount newest that can be restored, all later ones, and the bases of those.
func PlanPruning(ctx context.Context, root location.Directory, keptCount int) ([]*PruneDecision, error) {
	decisions, err := findBackups(ctx, root)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(decisions, func(first, second *PruneDecision) int {
		return cmp.Compare(second.Snapshot.Timestamp(), first.Snapshot.Timestamp())
	})
	copiesByID := map[string][]*PruneDecision{}
	for _, decision := range slices.Backward(decisions) {
		decision.linkBases(ctx, copiesByID[decision.BaseID])
		if decision.ID != "" {
			copiesByID[decision.ID] = append(copiesByID[decision.ID], decision)
		}
	}
	keptCountByIndexID := map[client.Timestamp]int{}
	for _, decision := range decisions {
		if copies := copiesByID[decision.ID]; copies != nil && keptCountByIndexID[decision.member.IndexID] < keptCount && keepShortestChains(copies) {
			keptCountByIndexID[decision.member.IndexID]++
		}
		delete(copiesByID, decision.ID)
		for _, base := range decision.bases {
			if decision.Action != ActionRemove && base.Action == ActionRemove {
				base.Action = ActionKeepBase
			}
		}
	}
	return decisions, nil
}

func findBackups(ctx context.Context, directory location.Directory) (decisions []*PruneDecision, _ error) {
	entries, err := directory.ListEntries(ctx)
	if err != nil {
		return nil, err
	}
	hasFile := func(name string) bool {
		return slices.ContainsFunc(entries, func(entry fs.FileInfo) bool { return entry.Name() == name })
	}
	decision := &PruneDecision{Location: directory.String(), Action: ActionRemove, member: member{&Manifest{}, directory}}
	if isComplete := hasFile(checksumFileName); hasFile(removalFileName) && !isComplete {
		decisions = append(decisions, decision)
	} else if hasFile(markerFileName) || (isComplete && hasFile(manifestFileName)) {
		if err := decision.loadBackup(ctx, isComplete); err != nil {
			return nil, fmt.Errorf("%s may need other backups, so none is removed: %w", directory, err)
		}
		decisions = append(decisions, decision)
	}
	for _, entry := range entries {
		if entry.IsDir() && entry.Name() != "lost+found" {
			found, err := findBackups(ctx, directory.GetSubdirectory(entry.Name()))
			if err != nil {
				return nil, err
			}
			decisions = append(decisions, found...)
		}
	}
	return decisions, nil
}

// loadBackup fails if the base of the backup cannot be determined.
func (d *PruneDecision) loadBackup(ctx context.Context, isComplete bool) (err error) {
	if isComplete {
		if d.member.Manifest, err = ReadManifest(ctx, d.member.directory); err != nil {
			return err
		}
		if _, err := openMember(ctx, d.member.directory); err != nil {
			d.Action, d.Problem = ActionKeepUnusable, err.Error()
		}
	} else {
		d.Action, d.Problem = ActionKeepUnusable, "the backup is running or was interrupted"
		checkpoint, _, err := readJournal(ctx, d.member.directory)
		if checkpoint == nil {
			return err
		}
		d.member.Manifest = &Manifest{Base: checkpoint.Base, Partition: checkpoint.Share.GetStoredPartition(), Snapshot: api.BackupSnapshot{Token: checkpoint.Plan.Snapshot}}
	}
	d.ID, d.BaseID, d.Snapshot, d.ByteCount = d.member.ID, d.member.Base.ID, d.member.Snapshot, d.member.CountBytes()
	return nil
}

// linkBases sets d.bases and d.chainLength, given the directories with the ID of its base.
func (d *PruneDecision) linkBases(ctx context.Context, candidates []*PruneDecision) {
	for _, candidate := range candidates {
		if !candidate.member.isBaseOf(d.member) {
			continue
		}
		if reference, err := location.FormatReference(d.member.directory, candidate.member.directory); err == nil && reference == d.member.Base.Location {
			d.bases = []*PruneDecision{candidate}
			break
		}
		d.bases = append(d.bases, candidate)
	}
	switch {
	case d.Action == ActionKeepUnusable:
	case !d.member.IsIncrement():
		d.chainLength = 1
	case len(d.bases) > 0 && d.bases[0].chainLength > 0:
		d.chainLength = d.bases[0].chainLength + 1
	}
}

// keepShortestChains keeps one restorable copy of each partition of a backup, or else all copies.
// It reports whether the whole backup can be restored.
func keepShortestChains(copies []*PruneDecision) bool {
	shortestByPartition := map[client.Partition]*PruneDecision{}
	for _, candidate := range copies {
		if shortest := shortestByPartition[candidate.member.Partition]; candidate.chainLength > 0 && (shortest == nil || candidate.chainLength < shortest.chainLength) {
			shortestByPartition[candidate.member.Partition] = candidate
		}
	}
	for _, candidate := range copies {
		if shortest := shortestByPartition[candidate.member.Partition]; candidate.Action != ActionKeepUnusable && (shortest == nil || shortest == candidate) {
			candidate.Action = ActionKeep
		}
	}
	return len(shortestByPartition) == copies[0].member.Partition.GetCount()
}

// RemoveBackup deletes the files of the backup, which is unusable before any is missing. The next
// PlanPruning includes an interrupted removal. Increments must be removed before their bases.
func (d *PruneDecision) RemoveBackup(ctx context.Context) error {
	directory := d.member.directory
	ctx, unlock, err := directory.Lock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	sizeByName, err := listFileSizes(ctx, directory)
	if err != nil {
		return err
	}
	if _, isStarted := sizeByName[removalFileName]; !isStarted {
		if manifest, err := ReadManifest(ctx, directory); err != nil || manifest.ID != d.ID {
			return cmp.Or(err, fmt.Errorf("another backup has replaced %s", d.ID))
		}
		if err := location.WriteBytes(ctx, directory, removalFileName, nil); err != nil {
			return err
		}
	}
	names := slices.DeleteFunc(slices.Collect(maps.Keys(sizeByName)), func(name string) bool { return !isContentFileName(name) })
	for _, names := range [][]string{{markerFileName}, {checksumFileName}, names, {removalFileName}} {
		if err := removeFiles(ctx, directory, names); err != nil {
			return err
		}
	}
	_ = directory.RemoveFile(ctx, "") // A directory that has other files stays.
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
