package admin

import (
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// ProcessUsage has the totals of a process since it started, as it last reported them.
type ProcessUsage struct {
	// ProcessID is random and changes with each restart. All fields are zero if the
	// process has not reported.
	ProcessID        string `json:"process_id"`
	CPUMicroseconds  int64  `json:"cpu_us"`
	DiskBytesWritten int64  `json:"disk_bytes_written"`
	// FileReadCount counts positioned reads. DiskBytesRead is what the kernel has read
	// from storage for the process, and is exact only on Linux.
	FileReadCount int64 `json:"file_reads"`
	DiskBytesRead int64 `json:"disk_bytes_read"`
	// SentMessageCount and SentBytes cover the messages to other nodes.
	SentMessageCount  int64 `json:"sent_messages"`
	SentBytes         int64 `json:"sent_bytes"`
	PeakResidentBytes int64 `json:"peak_resident_bytes"`
	// ResidentBytes is the present value, and is known only on Linux.
	ResidentBytes int64 `json:"resident_bytes"`
}

// ReadProcessUsage returns the usage of the calling process.
func ReadProcessUsage() ProcessUsage { return newProcessUsage(rpc.ReadUsage()) }

func newProcessUsage(usage *pb.ProcessUsage) ProcessUsage {
	return ProcessUsage{
		ProcessID: formatNodeID(usage.GetProcessId()), CPUMicroseconds: usage.GetCpuMicroseconds(), DiskBytesWritten: usage.GetDiskBytesWritten(),
		FileReadCount: usage.GetFileReadCount(), DiskBytesRead: usage.GetDiskBytesRead(),
		SentMessageCount: usage.GetSentMessageCount(), SentBytes: usage.GetSentBytes(), PeakResidentBytes: usage.GetPeakResidentBytes(), ResidentBytes: usage.GetResidentBytes(),
	}
}

// CPUStatus compares the load of a store with its capacity.
type CPUStatus struct {
	// UsedCores and AvailableCores are means over about a second. The latter includes the former.
	UsedCores      float64 `json:"used_cores"`
	AvailableCores float64 `json:"available_cores"`
	// Capacity is relative to the mean store. It and the loads are not updated while shards move.
	Capacity float64 `json:"capacity"`
	// Load is the rows per second of the store's shards, of which a follower's count for a quarter.
	// PlannedLoad is its value in a perfect balance.
	Load        float64 `json:"load"`
	PlannedLoad float64 `json:"planned_load"`
}

func convertCPU(store *pb.StoreStatus) *CPUStatus {
	if store.Cpu == nil {
		return nil
	}
	return &CPUStatus{
		UsedCores: store.Cpu.UsedCores, AvailableCores: store.Cpu.AvailableCores,
		Capacity: store.Load.GetCapacity(), Load: store.Load.GetCost(), PlannedLoad: store.Load.GetPlannedCost(),
	}
}

// WorkerStatus describes a worker's part in one observer.
type WorkerStatus struct {
	Name     string `json:"name"`
	Observer string `json:"observer"`
	// StoreCount is the number of stores from which it claims rows, and zero if it stands by.
	StoreCount int `json:"store_count"`
	// Load is 1 if the rows of those stores fill its batches.
	Load float64 `json:"load"`
	// RepeatedRowCount counts the rows that it has run again after a failed transaction.
	RepeatedRowCount uint64       `json:"repeated_rows"`
	Usage            ProcessUsage `json:"usage"`
}

func convertWorkers(workers []*pb.WorkerStatus) []WorkerStatus {
	converted := make([]WorkerStatus, len(workers))
	for index, worker := range workers {
		converted[index] = WorkerStatus{worker.Name, worker.Observer, int(worker.StoreCount), worker.Load, worker.RepeatedRowCount, newProcessUsage(worker.Usage)}
	}
	return converted
}
