package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// The values of PruneDecision.Action.
const (
	ActionRemove = "remove"
	// ActionKeep is that of the newest backups, and of those that name no index.
	ActionKeep = "keep"
	// ActionKeepBase is that of a backup which a kept one needs.
	ActionKeepBase = "keep_base"
	// ActionKeepUnrecorded is that of a backup which can have increments of which it has no record.
	ActionKeepUnrecorded = "keep_unrecorded"
	// ActionKeepUnusable is that of a backup which is unfinished or damaged.
	ActionKeepUnusable = "keep_unusable"
	// ActionKeepExternal is that of a backup outside the root, to which a link or an increment leads.
	ActionKeepExternal = "keep_external"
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
	// Reason is set if the other decisions do not explain why the backup is kept.
	Reason string `json:"reason,omitempty"`

	// member and root have resolved directories.
	member member
	root   location.Directory
	// acceptsUnrecorded is the argument of PlanPruning.
	acceptsUnrecorded bool
	// isPartlyRemoved implies hasRemovalFile, and an empty manifest.
	isExternal, hasRemovalFile, isPartlyRemoved bool
	// removedManifest is the file that a partly removed backup still has, or nil.
	removedManifest *Manifest
	// isConsistent is set once checkCountedBackups has proved it.
	isConsistent bool
	// lacksPartitions is set if the backup would count toward keptCount if it were among completeIDs.
	lacksPartitions bool
	// verifier is shared by the decisions of a plan.
	verifier fileVerifier
	// copies has the other directories of the same partition of the backup.
	copies []*PruneDecision
	// isNeededBase is set in the bases of each backup that stays.
	isNeededBase bool
	// bases has the directory of the base and then its identical copies, or all copies of a base that was moved.
	bases []*PruneDecision
	// chainLength is zero if the backup cannot be restored.
	chainLength int
}

// PlanPruning decides on all backups under root, newest first. Of each index it keeps the
// keptCount newest that can be restored, all later ones, and the bases of those. Before it
// selects any backup for removal, it reads those keptCount. Unless acceptsUnrecorded is set, it
// also keeps each backup that can have increments of which it has no record. A backup of which root
// has only some partitions counts if it is among completeIDs. Each of those must be intact.
func PlanPruning(ctx context.Context, root location.Directory, keptCount int, acceptsUnrecorded bool, completeIDs ...string) ([]*PruneDecision, error) {
	decisions, err := findBackups(ctx, root)
	if err != nil {
		return nil, err
	}
	verifier := fileVerifier{}
	for _, decision := range decisions {
		decision.acceptsUnrecorded, decision.verifier = acceptsUnrecorded, verifier
	}
	slices.SortStableFunc(decisions, func(first, second *PruneDecision) int {
		return cmp.Compare(second.Snapshot.Timestamp(), first.Snapshot.Timestamp())
	})
	for {
		counted := selectActions(decisions, keptCount, completeIDs)
		removedCount, err := keepNeededBackups(ctx, decisions)
		if err != nil {
			return nil, err
		} else if (removedCount == 0 && len(completeIDs) == 0) || checkCountedBackups(ctx, counted) || ctx.Err() != nil {
			return decisions, cmp.Or(context.Cause(ctx), checkCompleteIDs(decisions, counted, completeIDs))
		}
	}
}

// keepNeededBackups repeats keepIfNeeded until no action changes, since each backup that stays can keep its copies.
func keepNeededBackups(ctx context.Context, decisions []*PruneDecision) (removedCount int, _ error) {
	for isChanged := true; isChanged; {
		var removed []*PruneDecision
		isChanged = false
		for _, decision := range decisions {
			if decision.Action != ActionRemove || decision.isPartlyRemoved {
				continue
			} else if err := decision.keepIfNeeded(ctx, removed); err != nil {
				return 0, err
			} else if decision.Action == ActionRemove {
				removed = append(removed, decision)
			} else {
				isChanged = true
			}
		}
		removedCount = len(removed)
	}
	return removedCount, nil
}

// selectActions returns the partitions of each backup that counts toward keptCount, newest first.
func selectActions(decisions []*PruneDecision, keptCount int, completeIDs []string) (counted [][]*PruneDecision) {
	copiesByID := map[string][]*PruneDecision{}
	for _, decision := range decisions {
		if decision.resetAction(); decision.ID != "" {
			copiesByID[decision.ID] = append(copiesByID[decision.ID], decision)
		}
	}
	for _, decision := range slices.Backward(decisions) {
		decision.linkBases(copiesByID[decision.BaseID])
		decision.copies = slices.DeleteFunc(slices.Clone(copiesByID[decision.ID]), func(candidate *PruneDecision) bool {
			return candidate == decision || candidate.member.Partition != decision.member.Partition
		})
	}
	keptCountByIndexID := map[client.Timestamp]int{}
	for _, decision := range decisions {
		copies := slices.DeleteFunc(copiesByID[decision.ID], func(candidate *PruneDecision) bool { return candidate.isExternal })
		isComplete := slices.Contains(completeIDs, decision.ID)
		if indexID := decision.member.IndexID; len(copies) > 0 && indexID != 0 && (isComplete || keptCountByIndexID[indexID] < keptCount) {
			if partitions := keepCopies(copies, isComplete); partitions != nil {
				keptCountByIndexID[indexID]++
				counted = append(counted, partitions)
			}
		}
		delete(copiesByID, decision.ID)
	}
	for _, decision := range decisions {
		if decision.Action != ActionRemove {
			decision.keepBases()
		}
	}
	return counted
}

func (d *PruneDecision) resetAction() {
	d.isNeededBase, d.lacksPartitions = false, false
	switch d.Reason, d.bases, d.chainLength = "", nil, 0; {
	case d.Problem != "":
		d.Action = ActionKeepUnusable
	case d.isExternal:
		d.Action = ActionKeepExternal
	case d.member.IndexID == 0 && !d.isPartlyRemoved:
		d.Action, d.Reason = ActionKeep, "a release before v0.4.0 wrote it, and did not record its index"
	default:
		d.Action = ActionRemove
	}
}

func (d *PruneDecision) keepBases() {
	for _, base := range d.bases {
		if base.isNeededBase = true; base.Action == ActionRemove {
			base.Action = ActionKeepBase
			base.keepBases()
		}
	}
}

// keepIfNeeded cancels the removal of a backup that may have an increment outside removed, or that a copy cannot replace.
func (d *PruneDecision) keepIfNeeded(ctx context.Context, removed []*PruneDecision) (err error) {
	if d.Action != ActionRemove || d.isPartlyRemoved {
		return nil
	}
	sources, sourceErr := d.member.listSources(ctx)
	linked, copyErr := d.listLinkedCopies(ctx, sources)
	if d.Reason, err = d.findDependent(ctx, linked, len(sources) > 0, removed); d.Reason == "" && err == nil {
		d.Reason = d.findUnreliableCopy(ctx)
	}
	switch {
	case d.Reason != "":
		d.Action = ActionKeepBase
	case err != nil || d.acceptsUnrecorded:
		return err
	case !d.member.RecordsIncrements:
		d.Action, d.Reason = ActionKeepUnrecorded, "v0.4.0 can have written an increment of it elsewhere"
	default:
		linkErr := cmp.Or(sourceErr, checkOriginals(ctx, append(sources, d.member.directory)...), copyErr)
		if linkErr == nil {
			return nil
		}
		d.Action, d.Reason = ActionKeepUnrecorded, linkErr.Error()
	}
	d.keepBases()
	return err
}

// linkBases sets d.bases and d.chainLength, given the directories with the ID of its base.
func (d *PruneDecision) linkBases(candidates []*PruneDecision) {
	// An unfinished backup may have neither a partition nor a snapshot yet.
	d.bases = slices.DeleteFunc(slices.Clone(candidates), func(candidate *PruneDecision) bool { return d.ID != "" && !candidate.member.isBaseOf(d.member) })
	if index := slices.IndexFunc(d.bases, d.refersToBase); index >= 0 {
		base := d.bases[index]
		d.bases[0], d.bases[index] = base, d.bases[0]
		// A directory with an equal manifest may be another path to the same files.
		d.bases = slices.DeleteFunc(d.bases, func(candidate *PruneDecision) bool { return candidate.BaseID != base.BaseID })
	}
	switch {
	case d.Action == ActionKeepUnusable:
	case !d.member.IsIncrement():
		d.chainLength = 1
	case len(d.bases) > 0 && d.bases[0].chainLength > 0:
		d.chainLength = d.bases[0].chainLength + 1
	}
}

// refersToBase reports whether candidate is at the location that d names for its base.
func (d *PruneDecision) refersToBase(candidate *PruneDecision) bool {
	reference, err := location.FormatReference(d.member.directory, candidate.member.directory)
	return err == nil && reference == d.member.Base.Location
}

// keepCopies keeps all copies of a backup, since two may share their files, or one may replace another
// meanwhile. If the whole backup can be restored, it returns the shortest chain of each partition.
// isComplete states that the partitions which copies lacks are intact elsewhere.
func keepCopies(copies []*PruneDecision, isComplete bool) []*PruneDecision {
	shortestByPartition, isPresent := map[client.Partition]*PruneDecision{}, map[client.Partition]bool{}
	for _, candidate := range copies {
		isPresent[candidate.member.Partition] = true
		if shortest := shortestByPartition[candidate.member.Partition]; candidate.chainLength > 0 && (shortest == nil || candidate.chainLength < shortest.chainLength) {
			shortestByPartition[candidate.member.Partition] = candidate
		}
		if candidate.Action != ActionKeepUnusable {
			candidate.Action = ActionKeep
		}
	}
	if len(shortestByPartition) != len(isPresent) {
		return nil
	} else if partitionCount := copies[0].member.Partition.GetCount(); len(isPresent) != partitionCount && !isComplete {
		for _, candidate := range copies {
			candidate.lacksPartitions = true
			candidate.Reason = fmt.Sprintf("it does not count, since the directory has only %d of its %d partitions", len(isPresent), partitionCount)
		}
		return nil
	}
	return slices.SortedFunc(maps.Values(shortestByPartition), func(first, second *PruneDecision) int {
		return cmp.Compare(first.member.Partition.Index, second.member.Partition.Index)
	})
}
