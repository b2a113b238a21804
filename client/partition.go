package client

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

// MaxPartitionCount bounds Partition.Count in an export, backup, restore or change feed.
const MaxPartitionCount = 1024

// Partition is the share of one of Count processes in some work. Index starts at 0,
// whereas I in the text form "I/N" starts at 1. The zero value is all of the work.
type Partition struct{ Index, Count int }

// ParsePartition inverts String. It rejects a count above maxCount.
func ParsePartition(text string, maxCount int) (Partition, error) {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	switch {
	case numberErr != nil || countErr != nil || number < 1 || number > count:
		return Partition{}, errors.New("expected I/N with I from 1 to N, such as 3/16")
	case count > maxCount:
		return Partition{}, fmt.Errorf("expected I/N with N at most %d", maxCount)
	case count == 1:
		return Partition{}, nil
	default:
		return Partition{number - 1, count}, nil
	}
}

// GetCount returns the number of partitions, which is 1 for the zero value.
func (p Partition) GetCount() int { return max(p.Count, 1) }

// IsWhole reports whether there is no other partition.
func (p Partition) IsWhole() bool { return p.Count <= 1 }

// HasChangesOfRow reports whether a scan of changes with p as its Range.ChangePartition includes row of table.
func (p Partition) HasChangesOfRow(table, row string) bool {
	if end := strings.IndexAny(row, "\x00\x01"); end >= 0 {
		row = row[:end]
	}
	return rowcodec.IsInPartition(rowcodec.EncodeRowKey(table, row), uint32(p.Index), uint32(p.Count))
}

// String returns "I/N", where I is Index+1 and N is GetCount.
func (p Partition) String() string { return fmt.Sprintf("%d/%d", p.Index+1, p.GetCount()) }

// MarshalText implements encoding.TextMarshaler.
func (p Partition) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Partition) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePartition(string(text), MaxPartitionCount)
	return err
}
