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
		r.Files, r.Partition = r.GroupFiles(partition.Count)[partition.Index], partition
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
}

// JoinSummaries returns the observers of a backup, from the summaries of all its
// partitions in order. They are valid also if it fails with ErrInconsistent.
func JoinSummaries(summaries []Summary) ([]api.Observer, error) {
	tally, observers := new(linkindex.Tally), slices.Clone(summaries[0].Observers)
	for _, summary := range summaries {
		tally.AddTotals(summary.Totals)
		// A partition lacks the notifications of an observer that was removed before its end.
		observers = slices.DeleteFunc(observers, func(observer api.Observer) bool {
			return !slices.ContainsFunc(summary.Observers, func(other api.Observer) bool {
				other.IsBackfilling = observer.IsBackfilling
				return other == observer
			})
		})
	}
	return observers, checkTotals(tally, false)
}
