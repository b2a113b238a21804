package lsm

import (
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// Manifest is the form in which Partitions are stored or sent. Files has each file number of the runs.
type Manifest struct {
	Partitions []PartitionDescriptor
	Files      []table.FileDescriptor
}

// DescribeRuns returns the argument of Directory.OpenPartitions.
func (p Partitions) DescribeRuns() []PartitionDescriptor {
	descriptors := make([]PartitionDescriptor, len(p))
	for index, partition := range p {
		descriptors[index].Lower = partition.Lower
		for _, run := range partition.Runs {
			descriptors[index].Runs = append(descriptors[index].Runs, run.RunDescriptor)
		}
	}
	return descriptors
}

// BuildManifest returns what another directory needs to have the same partitions.
func (p Partitions) BuildManifest() Manifest {
	descriptors := p.DescribeRuns()
	for index, partition := range p {
		descriptors[index].Estimate = partition.Estimate
	}
	return Manifest{descriptors, p.ListRuns().DescribeUsedSections()}
}

// GetPartitionSpan returns the keys of the partition at index, in a tree with those of treeSpan.
func (m Manifest) GetPartitionSpan(index int, treeSpan kv.Span) kv.Span {
	if index > 0 {
		treeSpan.Lower = m.Partitions[index].Lower
	}
	if index+1 < len(m.Partitions) {
		treeSpan.Upper = m.Partitions[index+1].Lower
	}
	return treeSpan
}
