package client

import (
	"fmt"
	"strconv"
	"strings"
)

// MaxPartitionCount bounds Partition.Count.
const MaxPartitionCount = 1024

// Partition is the share of one of Count processes in some work. Index starts at zero.
// The zero value is all of the work.
type Partition struct{ Index, Count int }

// ParsePartition inverts String.
func ParsePartition(text string) (Partition, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	switch {
	case indexErr != nil || countErr != nil || index < 0 || index >= count || count > MaxPartitionCount:
		return Partition{}, fmt.Errorf("expected I/N with I from 0 to N-1, and N at most %d", MaxPartitionCount)
	case count == 1:
		return Partition{}, nil
	default:
		return Partition{index, count}, nil
	}
}

// GetCount returns the number of partitions, which is 1 for the zero value.
func (p Partition) GetCount() int { return max(p.Count, 1) }

// IsWhole reports whether there is no other partition.
func (p Partition) IsWhole() bool { return p.Count <= 1 }

// String returns "Index/Count".
func (p Partition) String() string { return fmt.Sprintf("%d/%d", p.Index, p.GetCount()) }

// MarshalText implements encoding.TextMarshaler.
func (p Partition) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Partition) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePartition(string(text))
	return err
}
