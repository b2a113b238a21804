package simulation

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/test/faults/network"
	"github.com/cutwater/cutwater/test/faults/operator"
)

// syncWaitTimeout is how long a power loss waits for an fsync to interrupt.
const syncWaitTimeout = 200 * time.Millisecond

var commitFaults = []faultType{
	{"kill_in_commit", func(f *fault) {
		f.stallCommit(func(p *process) {
			f.sleepSeconds(0.1, 0.6)
			p.Kill()
			p.start()
		})
	}},
	// The stall ends on either side of the TTL of locks and claims.
	{"stall_in_commit", func(f *fault) { f.stallCommit(func(*process) { f.sleepSeconds(1.5, 4) }) }},
}

// forEachOwned calls action concurrently, for those of targets that no other fault has
// stopped or paused.
func (f *fault) forEachOwned(targets []*process, action func(*process)) {
	targets = slices.DeleteFunc(slices.Clone(targets), func(p *process) bool { return !p.ownership.TryLock() })
	if len(targets) == 0 {
		return
	}
	defer f.recordStart(targets)()
	forEachProcess(targets, func(p *process) {
		defer p.ownership.Unlock()
		action(p)
	})
}

func (f *fault) drawWholeRoles() []*process {
	return f.listProcesses(operator.Choose(f.random, []role{roleStore}, []role{roleCoordinator}, nodeRoles, allRoles)...)
}

func (f *fault) restartProcesses(targets []*process, stop func(*process)) {
	f.forEachOwned(targets, func(p *process) {
		stop(p)
		f.waitForRestart(targets)
		p.start()
	})
}

// waitForRestart keeps the outage of a whole group short, since it stops all load.
func (f *fault) waitForRestart(targets []*process) {
	if len(targets) >= replicaCount {
		f.sleepSeconds(0, 1)
	} else {
		f.waitForHealing()
	}
}

// cutPowerDuringSync waits up to syncWaitTimeout for an fsync of one of targets.
func (f *fault) cutPowerDuringSync(targets []*process) {
	if node := operator.Choose(f.random, targets...).node; node != nil {
		select {
		case <-node.syncStarted:
			time.Sleep(drawDuration(0, 3*f.SyncLatency))
		case <-time.After(syncWaitTimeout):
		}
	}
	f.cutPower(targets)
}

// cutPower drops unsynced writes. Unlike after a kill, the peers see no end of their
// connections until the machine returns.
func (f *fault) cutPower(targets []*process) {
	f.forEachOwned(targets, func(p *process) {
		unblock := f.network.Block([]string{p.name}, listNames(f.processes))
		if p.node != nil {
			p.node.CutPower(splitRandom(f.random))
		} else {
			p.Kill()
		}
		f.waitForRestart(targets)
		unblock()
		p.start()
	})
}

func (f *fault) pauseProcesses() {
	f.forEachOwned(f.drawTargets(), func(p *process) {
		p.goroutines.Pause()
		defer p.goroutines.Resume()
		f.waitForHealing()
	})
}

// deposeLeader pauses a node together with a client until other leaders have been elected,
// and keeps the node partitioned after both resume. The node still acts as a leader, and
// the client still sends to it.
func (f *fault) deposeLeader() {
	deposed := operator.Choose(f.random, f.findCoordinatorLeader(), f.drawProcesses(1, roleStore), f.drawProcesses(1, roleStore))
	defer f.blockLinks(deposed, f.listProcesses(nodeRoles...))()
	if deposed[0].role == roleCoordinator {
		// The oracle then finds its timestamps still below the committed ceiling.
		defer f.shiftClock(-time.Minute)()
	}
	pauseSeconds := 2.5 + 2*f.random.Float64()
	f.forEachOwned(slices.Concat(deposed, f.drawProcesses(1, roleClient)), func(p *process) {
		p.goroutines.Pause()
		defer p.goroutines.Resume()
		f.sleepSeconds(pauseSeconds, pauseSeconds)
	})
	f.sleepSeconds(0.5, 1.5)
}

func (f *fault) stallCommit(duringStall func(*process)) {
	f.forEachOwned(f.drawProcesses(1, roleClient, roleWorker, roleGateway), func(p *process) {
		p.staller.SetPoint(operator.Choose(f.random, network.StallBeforeCommit, network.StallAfterCommit))
		defer p.staller.SetPoint("")
		duringStall(p)
	})
}

func (f *fault) stepClock() {
	step := operator.Choose(f.random, 500*time.Millisecond, 5*time.Second, time.Hour) * operator.Choose[time.Duration](f.random, -1, 1)
	defer f.recordStart(f.listProcesses(roleCoordinator), "step", step)()
	defer f.shiftClock(step)()
	f.waitForHealing()
}

func (s *simulation) shiftClock(step time.Duration) (restore func()) {
	s.clockOffset += step
	return func() { s.clockOffset -= step }
}
