package backup

import (
	"context"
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
				if !decision.hasIntactFiles {
					if err := decision.member.checkFiles(ctx); err != nil {
						decision.Problem = err.Error()
						return false
					}
					decision.hasIntactFiles = true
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
	_, err := JoinSummaries(summaries)
	return err
}
