package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/launcher"
)

const (
	checkNoNodeExited = "no node exited"
	// nodeReportTimeout is two reporting intervals of a standby worker, the longest of any node.
	nodeReportTimeout  = 10 * time.Second
	crashCheckInterval = time.Second
	// maxStoreRestartCount is the most that a scenario causes.
	maxStoreRestartCount = 2
)

// checkReportedExits is checkNoRestart for a cluster behind an endpoint. A process has
// exited if an earlier status had it and the present one does not.
func (s *session) checkReportedExits(ctx context.Context) {
	hasPassed, detail := false, "the gateway returned no status"
	for deadline := time.Now().Add(nodeReportTimeout); ; {
		if status := s.readStatus(ctx); status != nil {
			countByRole, exitCount := s.counters.countExits(status.Cluster, s.gatewayCount)
			hasPassed, detail = exitCount <= s.AllowedExitCount, fmt.Sprintf("%d exits, %d allowed", exitCount, s.AllowedExitCount)
			if exitCount > 0 {
				detail += fmt.Sprintf("; by role: %v", countByRole)
			}
		}
		if hasPassed || time.Now().After(deadline) || sleepUntil(ctx, time.Now().Add(time.Second)) != nil {
			s.report.addCheck(checkNoNodeExited, hasPassed, detail)
			return
		}
	}
}

func isStoreRunning(store admin.StoreStatus) bool {
	return !slices.Contains([]string{"suspect", "dead", "lost"}, store.State)
}

// countExits counts the tracked processes that status does not show running. A status
// lists no gateways, so each one beyond the first gatewayCount counts as a restart.
func (t *counterTracker) countExits(status *admin.Status, gatewayCount int64) (countByRole map[launcher.Role]int, total int) {
	isRunning := map[processKey]bool{}
	for _, coordinator := range status.Coordinators {
		isRunning[processKey{launcher.RoleCoordinator, coordinator.Usage.ProcessID}] = coordinator.State != "down"
	}
	for _, store := range status.Stores {
		isRunning[processKey{launcher.RoleStore, store.Usage.ProcessID}] = isStoreRunning(store)
	}
	for _, worker := range status.Workers {
		isRunning[processKey{launcher.RoleWorker, worker.Usage.ProcessID}] = true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	countByRole = map[launcher.Role]int{}
	for key := range t.indexes {
		if key.role == launcher.RoleGateway && gatewayCount > 0 {
			gatewayCount--
		} else if !isRunning[key] {
			countByRole[key.role]++
			total++
		}
	}
	return countByRole, total
}

// runScenario records the processes that run at the start, and then runs scenario.
func (s *session) runScenario(ctx context.Context, scenario Scenario) error {
	if err := s.shareGateways(ctx, "gateways"); err != nil {
		return err
	}
	s.gatewayCount = max(s.counters.getUsage().countProcesses(launcher.RoleGateway), 1)
	return scenario.run(ctx, s)
}

// checkNoRestart adds to the report whether every node has run since the start,
// except for one restart for each kill. A process that exits takes its last resource usage with it.
func (s *session) checkNoRestart(ctx context.Context) {
	if s.cluster == nil {
		s.checkReportedExits(ctx)
		return
	}
	var exitedNames []string
	killCounts := map[string]int{}
	for _, name := range s.killedNames {
		killCounts[name]++
	}
	processes := s.cluster.ListProcesses()
	for _, process := range processes {
		if process.RestartCount != killCounts[process.Name] || !process.Running {
			exitedNames = append(exitedNames, process.Name)
		}
	}
	detail := fmt.Sprintf("%d processes", len(processes))
	if len(s.killedNames) > 0 {
		detail += fmt.Sprintf(", apart from the kill of %v", s.killedNames)
	}
	if len(exitedNames) > 0 {
		detail = fmt.Sprintf("exited: %v", exitedNames)
	}
	s.report.addCheck("no node exited", len(exitedNames) == 0, detail)
}

// checkNoCrashLoop fails if a store keeps exiting, as on a full disk. The requests of the
// run would otherwise be retried until stallTimeout.
func (s *session) checkNoCrashLoop() error {
	for _, process := range s.cluster.ListProcesses() {
		if process.Role == launcher.RoleStore && process.RestartCount > maxStoreRestartCount {
			return fmt.Errorf("%s has exited %d times; check that the disk is not full, and the end of %s", process.Name, process.RestartCount, process.LogFile)
		}
	}
	return nil
}
