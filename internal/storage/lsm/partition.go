package lsm

import (
	"bytes"
	"slices"
	"sort"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// Partition is the runs of one key range of a tree, which ends at the next partition.
// No row spans two partitions, so each can be collected by itself. It is immutable.
type Partition struct {
	// Lower is the start of the range. The first partition has all lower keys too.
	Lower []byte
	// Runs is not empty, and the bounds of each run are within the range.
	Runs table.Runs

	// Estimate is nil until the garbage has been sampled or collected.
	Estimate *GarbageEstimate
	// UnsplittableBytes is the size at which a split last found no row boundary.
	UnsplittableBytes int64
}

// PartitionDescriptor is the stored form of a Partition.
type PartitionDescriptor struct {
	Lower []byte
	Runs  []table.RunDescriptor
	// Estimate is sent to other replicas, but not stored.
	Estimate *GarbageEstimate
}

// Partitions is the part of a tree that is on disk, in key order. It is immutable.
// Methods that return Partitions use the references of their arguments.
type Partitions []Partition

// OpenPartitions is OpenRuns for each stored partition.
func (d *Directory) OpenPartitions(descriptors []PartitionDescriptor) (partitions Partitions, err error) {
	for _, descriptor := range descriptors {
		runs, err := d.OpenRuns(descriptor.Runs)
		if err != nil {
			return nil, err
		}
		partitions = append(partitions, Partition{Lower: descriptor.Lower, Runs: runs, Estimate: descriptor.Estimate})
	}
	return partitions, nil
}

// Retain adds a reference to the file of each run, and returns p.
func (p Partitions) Retain() Partitions {
	for _, partition := range p {
		partition.Runs.Retain()
	}
	return p
}

// Release drops a reference to the file of each run.
func (p Partitions) Release() {
	for _, partition := range p {
		partition.Runs.Release()
	}
}

// ListRuns returns the runs of all partitions.
func (p Partitions) ListRuns() (runs table.Runs) {
	for _, partition := range p {
		runs = append(runs, partition.Runs...)
	}
	return runs
}

// FindPartition returns the index of the partition of key, or zero if there is none.
func (p Partitions) FindPartition(key []byte) int {
	return sort.Search(len(p)-1, func(index int) bool { return bytes.Compare(p[index+1].Lower, key) > 0 })
}

// getUpper returns the end of the partition at index, which is nil for the last one.
func (p Partitions) getUpper(index int) []byte {
	if index+1 >= len(p) {
		return nil
	}
	return p[index+1].Lower
}

// AddRuns returns a copy of p with runs, each of which must be within one partition.
func (p Partitions) AddRuns(runs table.Runs) Partitions {
	if p = slices.Clone(p); len(p) == 0 && len(runs) > 0 {
		p = Partitions{{Lower: runs[0].Lower}}
	}
	for _, run := range runs {
		partition := &p[p.FindPartition(run.Lower)]
		partition.Runs = append(slices.Clip(partition.Runs), run)
	}
	return p
}

// CutRuns cuts runs at the boundaries of p, for AddRuns. The result uses their references.
func (p Partitions) CutRuns(runs table.Runs) (parts table.Runs, err error) {
	for _, run := range runs {
		for rest := (table.Runs{run}); len(rest) > 0; {
			below := rest
			if upper := p.getUpper(p.FindPartition(rest[0].Lower)); upper == nil {
				rest = nil
			} else if below, rest, err = rest.Split(upper); err != nil {
				return nil, err
			}
			parts = append(parts, below...)
		}
	}
	return parts, nil
}

// MoveRuns returns a copy of p in which runs are in f, which must have their entries.
func (p Partitions) MoveRuns(runs table.Runs, f *table.File) Partitions {
	p = slices.Clone(p)
	for _, run := range runs {
		partition, moved := &p[p.FindPartition(run.Lower)], *run
		moved.FileNumber, moved.File, partition.Runs = f.Number, f, slices.Clone(partition.Runs)
		partition.Runs[slices.Index(partition.Runs, run)] = &moved
	}
	return p
}

// Split returns the keys below boundary, which must not be inside a row, and the others.
// It reads a few sections of the one partition that it cuts, and writes nothing.
func (p Partitions) Split(boundary []byte) (left, right Partitions, err error) {
	if len(p) == 0 {
		return nil, nil, nil
	}
	index := p.FindPartition(boundary)
	below, above, err := p[index].Runs.Split(boundary)
	switch {
	case err != nil:
		return nil, nil, err
	case len(above) == 0:
		// Its runs may have had bounds above boundary.
		kept := p[index]
		kept.Runs = below
		return append(slices.Clip(p[:index]), kept), p[index+1:], nil
	case len(below) > 0:
		left = Partitions{{Lower: p[index].Lower, Runs: below}}
	}
	return slices.Concat(p[:index], left), slices.Concat(Partitions{{Lower: boundary, Runs: above}}, p[index+1:]), nil
}

// Join returns the keys of p, which are below boundary, and those of right, which are not.
func (p Partitions) Join(boundary []byte, right Partitions) Partitions {
	joined := slices.Concat(p, right)
	if len(right) > 0 {
		joined[len(p)].Lower = boundary
	}
	return joined
}

// JoinSmallNeighbors drops the partitions that have no runs, and joins neighbors that
// together have at most maxBytes.
func (p Partitions) JoinSmallNeighbors(maxBytes int64) (joined Partitions) {
	var lastBytes int64
	for _, partition := range p {
		switch byteCount := partition.Runs.Summarize().Total.ByteCount; {
		case len(partition.Runs) == 0:
		case len(joined) > 0 && lastBytes+byteCount <= maxBytes:
			last := &joined[len(joined)-1]
			*last, lastBytes = Partition{Lower: last.Lower, Runs: last.Runs.Join(partition.Runs)}, lastBytes+byteCount
		default:
			joined, lastBytes = append(joined, partition), byteCount
		}
	}
	return joined
}

// GarbageEstimate has the shares of a partition that a collection at Timestamp would drop.
type GarbageEstimate struct {
	// Timestamp is zero if the shares are unknown.
	Timestamp uint64
	// Progress lets package compaction tell how much has changed since the estimate.
	Progress            kv.Usage
	KeyShare, ByteShare float64
	// DiskShare is of the stored bytes. It includes what one run saves by compressing better than several.
	DiskShare float64
	// IsCoarse is set if the shares are from too few samples for a low disk.
	IsCoarse bool
}
