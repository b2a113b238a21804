package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/faults/operator"
)

const (
	// At maxForcedShardCount, a forced split becomes a merge.
	maxForcedShardCount = 24

	pollInterval = 100 * time.Millisecond
	// progressTimeout is the time that each step has once all faults are healed.
	progressTimeout = time.Minute
)

// withProgressTimeout returns a context that ends progressTimeout after the
// healing of all faults, or after the call if that is later.
func (r *run) withProgressTimeout() (context.Context, context.CancelFunc) {
	remaining := max(time.Until(r.startTime.Add(r.duration)), 0)
	return context.WithTimeout(r.ctx, remaining+progressTimeout)
}

func (r *run) waitForProgress(step string, attempt func(context.Context) error) error {
	ctx, cancel := r.withProgressTimeout()
	defer cancel()
	if err := operator.RetryUntilSuccess(ctx, attempt); err != nil {
		return fmt.Errorf("no progress in step %q: %w", step, err)
	}
	r.logger.Info("step finished", "step", step)
	return nil
}

// getCoordinatorLeader returns the name of the last known leader.
func (r *run) getCoordinatorLeader() string {
	processes := r.cluster.listProcesses(roleCoordinator)
	for _, p := range processes {
		if r.IsCoordinatorLeader(p.config.Address) {
			return p.config.Name
		}
	}
	return processes[0].config.Name
}

// checkCoordinatorRepaired succeeds if timestamps are allocated while a coordinator
// other than the one called name is paused, for which that one has to vote.
func (r *run) checkCoordinatorRepaired(ctx context.Context, name string) error {
	others := slices.DeleteFunc(r.cluster.listProcesses(roleCoordinator), func(p *process) bool { return p.config.Name == name })
	// The repair itself may need all the others, so they run between attempts.
	if _, err := r.client.AllocateTimestamp(ctx); err != nil {
		return err
	}
	if err := rpc.Sleep(ctx, time.Second); err != nil {
		return err
	}
	others[0].sendSignal(syscall.SIGSTOP)
	defer others[0].sendSignal(syscall.SIGCONT)
	if err := waitUntilStopped(others[0].getIncarnation().command.Process.Pid); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, operator.AttemptTimeout/2)
	defer cancel()
	_, err := r.client.AllocateTimestamp(ctx)
	return err
}

func (r *run) readNodeFile(nodeName, fileName string) ([]byte, error) {
	return os.ReadFile(filepath.Join(r.cluster.processes[nodeName].config.DataDirectory, fileName))
}
