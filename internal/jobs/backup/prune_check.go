package backup

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
)

const parallelCheckCount = 8

// checkCountedBackups verifies the files of each counted chain, and that a restore accepts the newest
// of each index. It sets the Problem of the first backup that fails, and then returns false.
func checkCountedBackups(ctx context.Context, counted [][]*PruneDecision) bool {
	isCheckedByIndexID := map[client.Timestamp]bool{}
	for _, partitions := range counted {
		for _, partition := range partitions {
			for _, decision := range partition.listChain() {
				if err := decision.verifier.checkMember(ctx, decision.member); err != nil {
					decision.Problem = err.Error()
					return false
				}
			}
		}
		if first := partitions[0]; !isCheckedByIndexID[first.member.IndexID] && !first.isConsistent {
			if err := checkConsistency(ctx, partitions); err != nil {
				for _, partition := range partitions {
					partition.Problem = err.Error()
				}
				return false
			}
			first.isConsistent = true
		}
		isCheckedByIndexID[partitions[0].member.IndexID] = true
	}
	return true
}

// checkCompleteIDs fails unless each of completeIDs counts. Otherwise the other machines would
// remove their partitions of the backups that this one falls back to.
func checkCompleteIDs(decisions []*PruneDecision, counted [][]*PruneDecision, completeIDs []string) error {
	for _, backupID := range completeIDs {
		if !slices.ContainsFunc(counted, func(partitions []*PruneDecision) bool { return partitions[0].ID == backupID }) {
			cause := "it or one of its bases is missing or damaged"
			if index := slices.IndexFunc(decisions, func(d *PruneDecision) bool { return d.ID == backupID && d.Problem != "" }); index >= 0 {
				cause = decisions[index].Location + ": " + decisions[index].Problem
			}
			return fmt.Errorf("the backup %s is not complete, so none is removed: %s", backupID, cause)
		}
	}
	return checkLocalPartitions(decisions, counted, completeIDs)
}

// checkLocalPartitions fails if a partition of a backup in completeIDs is likely to have failed on this
// machine: the root lacks it, and either has it unfinished, or loses the same partition of an older backup.
func checkLocalPartitions(decisions []*PruneDecision, counted [][]*PruneDecision, completeIDs []string) error {
	for _, partitions := range counted {
		complete := partitions[0].member
		for _, d := range decisions {
			isSamePartition := func(kept *PruneDecision) bool { return kept.member.Partition == d.member.Partition }
			if !slices.Contains(completeIDs, complete.ID) || slices.ContainsFunc(partitions, isSamePartition) {
				continue
			}
			isUnfinished, snapshot := d.ID == "" && d.Problem != "", d.Snapshot.Timestamp()
			// A partition that stopped before its plan has no snapshot.
			if isUnfinished && (snapshot == 0 || snapshot == complete.Snapshot.Timestamp()) {
				return fmt.Errorf("%s may be an unfinished partition of the backup %s, so none is removed; resume it, or delete it if it is not", d.Location, complete.ID)
			}
			if d.Action == ActionRemove && !d.isPartlyRemoved && d.member.IndexID == complete.IndexID && d.member.Partition.GetCount() == complete.Partition.GetCount() {
				return fmt.Errorf("the backup %s lacks partition %s, which %s has, so none is removed; if that partition is now on another machine, move %[3]s there",
					complete.ID, d.member.Partition, d.Location)
			}
		}
	}
	return nil
}

// NeedsCompleteIDs reports whether more than keptCount backups of an index stay, and its oldest
// stays because the root has only some of its partitions.
func NeedsCompleteIDs(decisions []*PruneDecision, keptCount int) bool {
	oldestByIndexID, keptIDsByIndexID := map[client.Timestamp]*PruneDecision{}, map[client.Timestamp][]string{}
	for _, decision := range decisions {
		if indexID := decision.member.IndexID; decision.ID != "" && !decision.isExternal && decision.Action != ActionKeepUnusable {
			if oldestByIndexID[indexID] = decision; !slices.Contains(keptIDsByIndexID[indexID], decision.ID) {
				keptIDsByIndexID[indexID] = append(keptIDsByIndexID[indexID], decision.ID)
			}
		}
	}
	for indexID, oldest := range oldestByIndexID {
		if oldest.lacksPartitions && len(keptIDsByIndexID[indexID]) > keptCount {
			return true
		}
	}
	return false
}

// fileVerifier has the result of checkFiles for each directory that a prune has read.
type fileVerifier map[verifiedMember]error

type verifiedMember struct{ location, backupID, baseID string }

func (v fileVerifier) checkMember(ctx context.Context, m member) error {
	key := verifiedMember{m.directory.String(), m.ID, m.Base.ID}
	err, isChecked := v[key]
	if !isChecked {
		err = m.checkFiles(ctx)
		v[key] = err
	}
	return err
}

// listChain returns a restorable backup and its bases, the full backup first.
func (d *PruneDecision) listChain() []*PruneDecision {
	if !d.member.IsIncrement() {
		return []*PruneDecision{d}
	}
	return append(d.bases[0].listChain(), d)
}

// checkFile compares the size and the checksum of a file with those that were recorded.
func (m member) checkFile(ctx context.Context, file File) error {
	return m.visitChunks(ctx, file, func([]byte) bool { return true })
}

func (m member) checkFiles(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCheckCount)
	for _, file := range m.Files {
		group.Go(func() error { return m.checkFile(ctx, file) })
	}
	return group.Wait()
}

// checkConsistency makes the checks of a restore on all partitions of a backup, which are in order.
func checkConsistency(ctx context.Context, partitions []*PruneDecision) error {
	var summaries []Summary
	for _, partition := range partitions {
		var chain []member
		for _, decision := range partition.listChain() {
			chain = append(chain, decision.member)
		}
		summary, err := newReader(chain).CheckContent(ctx, parallelCheckCount, new(atomic.Int64))
		if err != nil || len(partitions) == 1 {
			return err
		}
		summaries = append(summaries, summary)
	}
	if len(partitions) < partitions[0].member.Partition.GetCount() {
		return nil // The totals need the partitions on the other machines.
	}
	_, err := JoinSummaries(summaries)
	return err
}
