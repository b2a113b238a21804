package backup

import (
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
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
		r.Files, r.Partition, r.isSelection = groups[partition.Index], partition, true
		if partition.Index == 0 {
			r.otherFiles = slices.Concat(groups[1:]...)
		}
		return nil
	}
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
	// PendingPageRows has the rows of the pages that are not indexed, if their notifications
	// are in another directory and so could not be checked.
	PendingPageRows [][]byte `json:"-"`
}

// JoinSummaries returns the observers of a backup, from the summaries of all its
// partitions in order. They are valid also if it fails with ErrInconsistent.
func JoinSummaries(summaries []Summary) ([]api.Observer, error) {
	checker, observers := new(linkindex.TotalsChecker), summaries[0].Observers
	for _, summary := range summaries {
		checker.AddTotals(summary.Totals)
		observers = joinObservers(observers, summary.Observers)
	}
	return observers, checkTotals(checker, false)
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
