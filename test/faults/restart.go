package main

import (
	"errors"
	"fmt"
	"regexp"
)

func listRestartsWhileDown() (faults []sustainedFault) {
	for _, nodeRole := range []role{roleCoordinator, roleStore} {
		for _, kind := range []faultKind{faultKill, faultTerminate} {
			name := fmt.Sprintf("restart_while_down/%s/%s", nodeRole, kind)
			faults = append(faults, sustainedFault{name, func(r *run) error { return r.checkRestartWhileDown(nodeRole, kind) }})
		}
	}
	return faults
}

// checkRestartWhileDown kills one node of a role, and restarts the one that leads most. No
// replica that won the last election can recover from the one peer that is left, so the
// cluster goes on only if that node proves its disk to be current.
func (r *run) checkRestartWhileDown(nodeRole role, kind faultKind) error {
	restartedName, err := r.findBusiestProcess(nodeRole, "")
	if err != nil {
		return err
	}
	downName, err := r.findBusiestProcess(nodeRole, restartedName)
	if err != nil {
		return err
	}
	r.logger.Info("node restarts while another is down", "restarted", restartedName, "down", downName)
	down := r.cluster.processes[downName]
	down.kill()
	if err = r.injectProcessFault(r.ctx, fault{Kind: kind, Targets: []string{restartedName}}); err == nil {
		err = runSteps(r.checkProgress, func() error { return r.waitForStatus(getDownPattern(nodeRole, down)) })
	}
	if err = errors.Join(err, down.start()); err != nil {
		return err
	}
	// The next sustained fault must be the only one.
	return r.waitForProgress("repair stores", r.CheckStoresRepaired)
}

// getDownPattern returns the row of the status for a node that is not running.
func getDownPattern(nodeRole role, down *process) string {
	if nodeRole == roleCoordinator {
		return regexp.QuoteMeta(down.config.Address) + " +down"
	}
	return down.config.Name + ` +\S+ +(suspect|dead) `
}
