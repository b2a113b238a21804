package rpc

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// inputBlockBytes is the unit of ru_inblock on Linux.
const inputBlockBytes = 512

var (
	processID                       = rand.Uint64()
	sentMessageCount, sentByteCount atomic.Int64
	diskByteCount, fileReadCount    atomic.Int64
)

func recordSentMessage(byteCount int) {
	sentMessageCount.Add(1)
	sentByteCount.Add(int64(byteCount))
}

// RecordDiskWrite adds byteCount to the disk writes of this process.
func RecordDiskWrite(byteCount int) { diskByteCount.Add(int64(byteCount)) }

// RecordFileRead counts one positioned read of a file by this process.
func RecordFileRead() { fileReadCount.Add(1) }

var openMemoryStatus = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/self/statm") })

// readResidentBytes returns zero on a system without procfs.
func readResidentBytes() int64 {
	var totalPageCount, residentPageCount int64
	if file, err := openMemoryStatus(); err == nil {
		var line [64]byte
		length, _ := file.ReadAt(line[:], 0)
		_, _ = fmt.Sscan(string(line[:length]), &totalPageCount, &residentPageCount)
	}
	return residentPageCount * int64(os.Getpagesize())
}

// ReadUsage returns the totals of this process since it started.
func ReadUsage() *pb.ProcessUsage {
	var usage syscall.Rusage
	// The call fails only for an invalid argument.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	if runtime.GOOS != "darwin" {
		usage.Maxrss <<= 10
	}
	return &pb.ProcessUsage{
		ProcessId:         processID,
		CpuMicroseconds:   time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Microseconds(),
		DiskBytesWritten:  diskByteCount.Load(),
		DiskBytesRead:     usage.Inblock * inputBlockBytes,
		FileReadCount:     fileReadCount.Load(),
		SentMessageCount:  sentMessageCount.Load(),
		SentBytes:         sentByteCount.Load(),
		PeakResidentBytes: usage.Maxrss,
		ResidentBytes:     readResidentBytes(),
		Build:             GetBuild(),
	}
}
