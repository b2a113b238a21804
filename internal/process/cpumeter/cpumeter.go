// Package cpumeter measures how many cores a process uses, and how many it could use.
package cpumeter

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/process/singlecore"
	"github.com/cutwater/cutwater/proto/pb"
)

// minWindow is 100 of the ticks in which the kernel reports idle time.
const minWindow = time.Second

// Meter is not safe for concurrent use. A nil Meter measures nothing.
type Meter struct {
	windowStart sample
	usage       *pb.CpuUsage
}

// sample has the totals at one time.
type sample struct {
	time                     time.Time
	usedSeconds, idleSeconds float64
}

// New starts the first window. Until that ends, the process counts as idle.
func New() *Meter {
	return &Meter{windowStart: readSample(), usage: &pb.CpuUsage{AvailableCores: float64(singlecore.GetCoreCount())}}
}

// GetUsage returns the means of the last complete window, which the caller must not modify.
func (m *Meter) GetUsage() *pb.CpuUsage {
	if m == nil {
		return nil
	}
	if time.Since(m.windowStart.time) >= minWindow {
		windowEnd := readSample()
		m.windowStart, m.usage = windowEnd, computeUsage(m.windowStart, windowEnd, singlecore.GetCoreCount())
	}
	return m.usage
}

// computeUsage takes GOMAXPROCS, which also follows the CPU limit of a container, as maxCoreCount.
// So the available cores exclude the time of other processes and of other tenants, and no more.
func computeUsage(start, end sample, maxCoreCount int) *pb.CpuUsage {
	seconds := end.time.Sub(start.time).Seconds()
	usedCores := (end.usedSeconds - start.usedSeconds) / seconds
	usage := &pb.CpuUsage{UsedCores: usedCores, AvailableCores: float64(maxCoreCount)}
	if idleSeconds := end.idleSeconds - start.idleSeconds; start.idleSeconds > 0 && idleSeconds >= 0 {
		usage.AvailableCores = min(usage.AvailableCores, usedCores+idleSeconds/seconds)
	}
	return usage
}

func readSample() sample {
	return sample{time.Now(), float64(rpc.ReadUsage().CpuMicroseconds) / 1e6, readIdleSeconds()}
}

// readIdleSeconds sums the cores on which the process may run. It returns zero on a system without procfs.
func readIdleSeconds() (seconds float64) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	process, err := filesystem.Self()
	if err != nil {
		return 0
	}
	// A failed read leaves its result empty.
	status, _ := process.NewStatus()
	statistics, _ := filesystem.Stat()
	for _, core := range status.CpusAllowedList {
		seconds += statistics.CPU[int64(core)].Idle + statistics.CPU[int64(core)].Iowait
	}
	return seconds
}
