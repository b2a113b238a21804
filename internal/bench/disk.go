package bench

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client/admin"
)

// DiskSample sums the files of the live stores.
type DiskSample struct {
	DataBytes    int64 `json:"data_bytes"`
	LogBytes     int64 `json:"log_bytes"`
	RunFileCount int64 `json:"run_files"`
	GarbageBytes int64 `json:"garbage_bytes"`
	// MaxRunCount is that of the store with the most.
	MaxRunCount int64 `json:"max_runs"`
	StoreCount  int64 `json:"stores"`
	// FlushedBytes is what flushes have added to DataBytes since the start of the load.
	FlushedBytes int64 `json:"flushed_bytes"`
	// ReplicasPerShard is the mean.
	ReplicasPerShard float64 `json:"replicas_per_shard"`
}

func summarizeDisks(status *admin.Status, flushedBytes int64) DiskSample {
	sample := DiskSample{FlushedBytes: flushedBytes}
	for _, store := range status.Stores {
		if store.Disk != nil && isStoreRunning(store) {
			sample.DataBytes += store.Disk.DataBytes
			sample.LogBytes += store.Disk.LogBytes
			sample.RunFileCount += store.Disk.RunFileCount
			sample.GarbageBytes += store.Disk.GarbageBytes
			sample.MaxRunCount = max(sample.MaxRunCount, store.Disk.MaxRunCount)
			sample.StoreCount++
		}
	}
	for _, shard := range status.Shards {
		sample.ReplicasPerShard += float64(len(shard.Replicas))
	}
	sample.ReplicasPerShard /= float64(max(len(status.Shards), 1))
	return sample
}

// addLivePageCounts fills in that field of the timeline, and finalPageCount.
func (r *crawlRun) addLivePageCounts(ctx context.Context) (err error) {
	var pageCount atomic.Int64
	var countedEnd int64
	countPages := func(end int64) (int64, error) {
		err := forEachIndex(ctx, countedEnd, end, func(changeIndex int64) {
			if delta := r.generator.GetLivePageDelta(changeIndex); delta != 0 {
				pageCount.Add(int64(delta))
			}
		})
		countedEnd = end
		return pageCount.Load(), err
	}
	for index := range r.report.Timeline {
		entry := &r.report.Timeline[index]
		if entry.LivePageCount, err = countPages(r.load.firstIndex + entry.AcknowledgedCount); err != nil {
			return err
		}
	}
	r.finalPageCount, err = countPages(r.endIndex)
	return err
}

// addDiskSpaceMetrics reports the peaks of the report's timeline and of settlingDisks, which are the
// samples after it, and the last of those as the settled size.
func addDiskSpaceMetrics(report *Report, retention time.Duration, settlingDisks []DiskSample, finalPageCount int64) {
	var peak DiskSample
	var dataPerPage, olderDataPerPage, logPerPage float64
	// earlier is the last sample at least retention before the present one, or else the first.
	var earlier *TimelineEntry
	for index, entry := range report.Timeline {
		if previous := index - int(retention/time.Second); previous >= 0 && report.Timeline[previous].hasPagesOnDisk() {
			earlier = &report.Timeline[previous]
		}
		if !entry.hasPagesOnDisk() {
			continue
		} else if earlier == nil {
			earlier = &entry
		}
		disk := entry.Cluster.DiskSample
		olderBytes := disk.DataBytes - (disk.FlushedBytes - earlier.Cluster.FlushedBytes)
		olderDataPerPage = max(olderDataPerPage, float64(olderBytes)/float64(earlier.LivePageCount)/disk.ReplicasPerShard)
		dataPerPage = max(dataPerPage, float64(disk.DataBytes)/float64(entry.LivePageCount)/disk.ReplicasPerShard)
		logPerPage = max(logPerPage, float64(disk.LogBytes)/float64(entry.LivePageCount)/disk.ReplicasPerShard)
		peak.DataBytes, peak.LogBytes, peak.RunFileCount = max(peak.DataBytes, disk.DataBytes), max(peak.LogBytes, disk.LogBytes), max(peak.RunFileCount, disk.RunFileCount)
	}
	if earlier == nil {
		return
	}
	var settledDataPerPage float64
	for _, disk := range settlingDisks {
		if disk.ReplicasPerShard > 0 && finalPageCount > 0 {
			settledDataPerPage = float64(disk.DataBytes) / float64(finalPageCount) / disk.ReplicasPerShard
			peak.DataBytes, dataPerPage = max(peak.DataBytes, disk.DataBytes), max(dataPerPage, settledDataPerPage)
		}
	}
	if settledDataPerPage > 0 {
		report.addMetric("settled_data_bytes_per_page", "Settled data per live page and replica", settledDataPerPage, "bytes")
	}
	report.addMetric("peak_data_mib", "Peak data on disk, all stores", float64(peak.DataBytes)/(1<<20), "MiB")
	report.addMetric("peak_data_bytes_per_page", "Peak data per live page and replica", dataPerPage, "bytes")
	report.addMetric("peak_older_data_bytes_per_page", "The same, less one retention period of writes", olderDataPerPage, "bytes")
	report.addMetric("peak_log_mib", "Peak log on disk, all stores", float64(peak.LogBytes)/(1<<20), "MiB")
	report.addMetric("peak_log_bytes_per_page", "Peak log per live page and replica", logPerPage, "bytes")
	report.addMetric("peak_run_files", "Peak number of run files, all stores", float64(peak.RunFileCount), "")
}

func (e TimelineEntry) hasPagesOnDisk() bool {
	return e.Cluster != nil && e.Cluster.DataBytes > 0 && e.Cluster.ReplicasPerShard > 0 && e.LivePageCount > 0
}

// addDiskTrafficMetrics takes two snapshots of the nodes' own counters.
func addDiskTrafficMetrics(report *Report, first, last usageSnapshot, changeCount float64) {
	before, after := first.sumDiskTraffic(), last.sumDiskTraffic()
	report.addMetric("disk_bytes_per_change", "Disk writes per change", float64(after.WrittenBytes-before.WrittenBytes)/changeCount, "bytes")
	report.addMetric("disk_read_bytes_per_change", "Disk reads per change", float64(after.ReadBytes-before.ReadBytes)/changeCount, "bytes")
	report.addMetric("file_reads_per_change", "File reads per change, page cache hits included", float64(after.FileReadCount-before.FileReadCount)/changeCount, "")
}

// DiskTraffic holds the totals of processes since they started.
type DiskTraffic struct {
	WrittenBytes  int64 `json:"disk_bytes_written"`
	ReadBytes     int64 `json:"disk_bytes_read"`
	FileReadCount int64 `json:"file_reads"`
}

func (s usageSnapshot) sumDiskTraffic() (total DiskTraffic) {
	for _, usage := range s.processes {
		total.WrittenBytes += usage.disk.WrittenBytes
		total.ReadBytes += usage.disk.ReadBytes
		total.FileReadCount += usage.disk.FileReadCount
	}
	return total
}
