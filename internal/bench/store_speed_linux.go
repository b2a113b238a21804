package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cutwater/cutwater/internal/launcher"
)

const (
	// burnInterval separates the bursts in which the benchmark takes its share of a store's core.
	burnInterval = 1500 * time.Microsecond
	// lowestPriority is the nice value of a slowed store, so that each burst preempts it.
	lowestPriority = 19
)

// limitStoreSpeeds gives each store one core of its own, and takes the part of that core that
// s.StoreSpeeds does not leave to it, until ctx ends. All other processes share the remaining cores.
func (s *session) limitStoreSpeeds(ctx context.Context) error {
	var shared unix.CPUSet
	if err := unix.SchedGetaffinity(0, &shared); err != nil {
		return err
	} else if shared.Count() <= s.Cluster.StoreCount {
		return fmt.Errorf("%w: store speeds need more cores than the %d stores, but %d are available",
			ErrInvalidOptions, s.Cluster.StoreCount, shared.Count())
	}
	var storeCores []unix.CPUSet
	for core := 0; len(storeCores) < s.Cluster.StoreCount; core++ {
		if shared.IsSet(core) {
			shared.Clear(core)
			storeCores = append(storeCores, unix.CPUSet{})
			storeCores[len(storeCores)-1].Set(core)
		}
	}
	// Each burning thread occupies a processor of the runtime.
	runtime.GOMAXPROCS(shared.Count() + len(storeCores))
	err, storeIndex := pinProcess(os.Getpid(), &shared, false), 0
	for _, process := range s.cluster.ListProcesses() {
		if process.Role != launcher.RoleStore {
			err = errors.Join(err, pinProcess(process.PID, &shared, false))
			continue
		}
		err = errors.Join(err, pinProcess(process.PID, &storeCores[storeIndex], true))
		go burnCore(ctx, &storeCores[storeIndex], 1-s.StoreSpeeds[min(storeIndex, len(s.StoreSpeeds)-1)])
		storeIndex++
	}
	return err
}

// pinProcess applies to every thread of a process. A later thread inherits the settings of its creator.
func pinProcess(processID int, cores *unix.CPUSet, lowersPriority bool) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if err = unix.SchedSetaffinity(threadID, cores); err == nil && lowersPriority {
			err = unix.Setpriority(unix.PRIO_PROCESS, threadID, lowestPriority)
		}
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("pin thread %d of process %d: %w", threadID, processID, err)
		}
		err = nil
	}
	return err
}

// burnCore uses share of the time of core until ctx ends.
func burnCore(ctx context.Context, core *unix.CPUSet, share float64) {
	// The thread ends with the goroutine, so no other one inherits its affinity.
	runtime.LockOSThread()
	if unix.SchedSetaffinity(0, core) != nil {
		return
	}
	readThreadTime := func() time.Duration {
		var used unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // It fails only for an unknown clock.
		return time.Duration(used.Nano())
	}
	pause := unix.NsecToTimespec(int64(burnInterval))
	for startTime, initial := time.Now(), readThreadTime(); ctx.Err() == nil; {
		if (readThreadTime() - initial).Seconds() >= share*time.Since(startTime).Seconds() {
			_ = unix.Nanosleep(&pause, nil) // A signal only shortens the pause.
		}
	}
}
