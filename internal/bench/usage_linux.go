package bench

import (
	"time"

	"github.com/prometheus/procfs"
)

// readProcessUsage returns the totals of all threads of the process pid.
func readProcessUsage(pid int) (processUsage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return processUsage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return processUsage{}, err
	}
	return processUsage{
		cpuTime:       time.Duration(stat.CPUTime() * float64(time.Second)),
		residentBytes: int64(stat.ResidentMemory()),
	}, nil
}
