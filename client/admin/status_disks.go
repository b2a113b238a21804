package admin

import (
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/proto/pb"
)

// DiskStatus describes the disk space of one store.
type DiskStatus struct {
	// Level is ok, low or full. docs/internals/storage.md has what each refuses.
	Level          string `json:"level"`
	AvailableBytes int64  `json:"available_bytes"`
	ReserveBytes   int64  `json:"reserve_bytes"`
	// DataBytes, LogBytes and RunFileCount describe the store's files, and are a few seconds old.
	DataBytes    int64 `json:"data_bytes"`
	LogBytes     int64 `json:"log_bytes"`
	RunFileCount int64 `json:"run_files"`
	// GarbageBytes estimates the part of DataBytes that collections would free.
	GarbageBytes int64 `json:"garbage_bytes"`
	// MaxRunCount is the most sorted runs that a read may have to search.
	MaxRunCount int64 `json:"max_runs"`
	// Shortage is why the disk is full whatever AvailableBytes is, such as a lack of inodes. It is otherwise empty.
	Shortage string `json:"shortage,omitempty"`
}

// PinStatus describes a pinned snapshot that is past the retention period.
type PinStatus struct {
	Snapshot client.Timestamp `json:"snapshot"`
	// Holder names the process, and its request or the purpose given to WithPinPurpose.
	Holder string `json:"holder"`
}

func convertDisk(disk *pb.DiskStatus) *DiskStatus {
	if disk == nil {
		return nil
	}
	return &DiskStatus{strings.ToLower(disk.Level.String()), disk.AvailableBytes, disk.ReserveBytes, disk.DataBytes, disk.LogBytes, disk.RunFileCount, disk.GarbageBytes, disk.MaxRunCount, disk.Shortage}
}

func convertPins(pins []*pb.PinRequest) (converted []PinStatus) {
	for _, pin := range pins {
		converted = append(converted, PinStatus{client.Timestamp(pin.Timestamp), pin.Holder})
	}
	return converted
}
