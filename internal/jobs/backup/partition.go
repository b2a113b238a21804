package backup

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// SelectPartition makes a whole backup read as one of its partitions.
func (r *Reader) SelectPartition(partition client.Partition) error {
	switch {
	case partition.IsWhole() || partition == r.Partition:
		return nil
	case !r.Partition.IsWhole():
		return fmt.Errorf("the directory has partition %s of a backup, not partition %s", r.Partition, partition)
	default:
		groups := r.GroupFiles(partition.Count)
		r.divisionID = hashFileGroups(groups)
		r.Files, r.Partition, r.isSelection = groups[partition.Index], partition, true
		if partition.Index == 0 {
			r.otherFiles = slices.Concat(groups[1:]...)
		}
		return nil
	}
}

// GetDivisionID identifies how SelectPartition has divided the files, and is empty if it has not. A chain
// and its merged copy are divided differently, so only shares with the same ID make up the backup.
func (r *Reader) GetDivisionID() string { return r.divisionID }

func hashFileGroups(groups [][]File) string {
	hash := sha256.New()
	for index, files := range groups {
		for _, file := range files {
			_, _ = fmt.Fprintf(hash, "%d %q %q\n", index, file.Name, file.Range)
		}
	}
	return fmt.Sprintf("%.16x", hash.Sum(nil))
}

// GroupFiles returns groupCount runs of consecutive files of about equal size. Some may be empty.
func (m *Manifest) GroupFiles(groupCount int) [][]File {
	groups, groupBytes, bytesBelow := make([][]File, groupCount), m.CountBytes()/int64(groupCount)+1, int64(0)
	for _, file := range m.Files {
		index := (bytesBelow + file.ByteCount/2) / groupBytes
		groups[index], bytesBelow = append(groups[index], file), bytesBelow+file.ByteCount
	}
	return groups
}

// Summary is what the last partition of a restore needs to know of each one.
type Summary struct {
	Totals    linkindex.Totals
	Observers []api.Observer
	// Range is that of the manifest.
	Range Range `json:",omitempty"`
	// PendingPageRows has the rows of the pages that are not indexed, if their notifications
	// are in another directory and so could not be checked.
	PendingPageRows [][]byte `json:"-"`
}

// JoinSummaries returns the observers of a backup, from the summaries of all its
// partitions in order. They are valid also if it fails with ErrInconsistent.
func JoinSummaries(summaries []Summary) ([]api.Observer, error) {
	checker, observers := new(linkindex.TotalsChecker), summaries[0].Observers
	var covered []span
	for _, summary := range summaries {
		covered = append(covered, summary.Range.getSpan())
		checker.AddTotals(summary.Totals)
		observers = joinObservers(observers, summary.Observers)
	}
	return observers, cmp.Or(checkCoverage(covered), checkTotals(checker, false))
}

// checkCoverage fails with ErrInconsistent unless the ranges of the partitions have all rows. It sorts them.
func checkCoverage(ranges []span) error {
	slices.SortFunc(ranges, func(first, second span) int { return cmp.Compare(first.start, second.start) })
	uncovered := Range("").getSpan()
	for _, rows := range ranges {
		if rows.start <= uncovered.start {
			uncovered.start = max(uncovered.start, rows.end)
		}
	}
	if !uncovered.isEmpty() {
		return fmt.Errorf("%w: no partition has the rows from %.100q", ErrInconsistent, uncovered.start)
	}
	return nil
}

// joinObservers returns those of observers that another partition lists too. A partition
// lacks the notifications of an observer that was removed before its end. If that was
// registered again, the backfill of the later registration replaces them.
func joinObservers(observers, others []api.Observer) (joined []api.Observer) {
	for _, observer := range observers {
		index := slices.IndexFunc(others, func(other api.Observer) bool {
			return other.Name == observer.Name && other.NameBase64 == observer.NameBase64 && other.Table == observer.Table && other.Column == observer.Column
		})
		if index < 0 {
			continue
		}
		if other := others[index]; other.BackfillTimestamp != observer.BackfillTimestamp {
			if other.BackfillTimestamp > observer.BackfillTimestamp {
				observer = other
			}
			observer.IsBackfilling = true
		}
		joined = append(joined, observer)
	}
	return joined
}
