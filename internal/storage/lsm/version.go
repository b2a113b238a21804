package lsm

import (
	"sync/atomic"
)

// version is the partitions of a tree between two changes. One reference to it stands
// for one to each file, so a view and a status cost the same in a tree of any size.
type version struct {
	partitions     Partitions
	status         Status
	referenceCount atomic.Int64
}

// newVersion retains partitions, and counts them as live until retire.
func newVersion(partitions Partitions) *version {
	v := &version{partitions: partitions.Retain(), status: Status{PartitionCount: len(partitions)}}
	for _, partition := range partitions {
		v.status.Summary = v.status.Add(partition.Runs.Summarize())
		v.status.DiskBytes += partition.Runs.CountDiskBytes()
		v.status.RunCount = max(v.status.RunCount, len(partition.Runs))
	}
	v.addLiveBytes(1)
	return v.retain()
}

func (v *version) addLiveBytes(sign int64) {
	for _, partition := range v.partitions {
		for _, run := range partition.Runs {
			run.File.LiveBytes.Add(sign * run.Summary.Total.ByteCount)
		}
	}
}

// retire drops the tree's reference.
func (v *version) retire() {
	v.addLiveBytes(-1)
	v.release()
}

func (v *version) retain() *version {
	v.referenceCount.Add(1)
	return v
}

func (v *version) release() {
	if v.referenceCount.Add(-1) == 0 {
		v.partitions.Release()
	}
}
