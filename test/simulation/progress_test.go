package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/test/faults/operator"
)

// coordinatorRecoveryDuration is the time in which a restarted or replaced coordinator must
// catch up, after which another one may fail.
const coordinatorRecoveryDuration = 3 * time.Second

// sustainedFaults are those that a repaired cluster must tolerate, one at a time.
var sustainedFaults = []struct {
	name   string
	inject func(*fault) (targets []*process, heal func())
}{
	{"sustained_kill", func(f *fault) ([]*process, func()) {
		target := f.drawRecoveredNode()
		target.Kill()
		return []*process{target}, target.start
	}},
	{"sustained_kill_and_restart", func(f *fault) ([]*process, func()) {
		restarted := f.drawRecoveredNode()
		killed := operator.Choose(f.random, excludeProcesses(f.listProcesses(restarted.role), []*process{restarted})...)
		killed.Kill()
		f.sleepSeconds(0, 1)
		operator.Choose(f.random, restarted.Kill, restarted.Shutdown)()
		restarted.start()
		return []*process{killed, restarted}, killed.start
	}},
	{"sustained_pause", func(f *fault) ([]*process, func()) {
		target := operator.Choose(f.random, f.drawRecoveredNode(), f.drawProcesses(1, roleWorker)[0])
		target.goroutines.Pause()
		return []*process{target}, target.goroutines.Resume
	}},
	{"sustained_isolation", func(f *fault) ([]*process, func()) {
		targets := []*process{f.drawRecoveredNode()}
		return targets, f.blockLinks(targets, f.processes)
	}},
	{"sustained_full_disk", func(f *fault) ([]*process, func()) {
		targets := f.drawProcesses(1, roleStore)
		setFreeBytes := func(freeBytes uint64) {
			targets[0].node.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: 1 << 40})
		}
		// These are the levels "full" and "exhausted" of the least reserve.
		setFreeBytes(operator.Choose[uint64](f.random, 100<<20, 20<<20))
		return targets, func() { setFreeBytes(1 << 39) }
	}},
	{"sustained_link_cut", func(f *fault) ([]*process, func()) {
		node, peer := f.drawLink()
		return append(node, peer...), f.blockLinks(node, peer)
	}},
	{"sustained_one_way_link_cut", func(f *fault) ([]*process, func()) {
		node, peer := f.drawLink()
		targets := drawSubset(f.random, append(node, peer...), 2)
		return targets, f.network.Block(listNames(targets[:1]), listNames(targets[1:]))
	}},
}

func (f *fault) drawRecoveredNode() *process {
	if f.random.IntN(3) > 0 {
		return f.drawProcesses(1, roleStore)[0]
	}
	time.Sleep(coordinatorRecoveryDuration)
	return operator.Choose(f.random, f.findCoordinatorLeader(), f.drawProcesses(1, roleCoordinator))[0]
}

func (s *simulation) injectSustainedFault() (heal func()) {
	random := rand.New(rand.NewPCG(s.seed, sustainedStream))
	chosen := operator.Choose(random, sustainedFaults...)
	f := &fault{simulation: s, name: chosen.name, random: random, ctx: context.Background()}
	targets, heal := chosen.inject(f)
	f.recordStart(targets)
	return heal
}

// requireRepair requires that every client commits and that garbage collection advances, before
// a sustained fault can restart a node that is stuck.
func (s *simulation) requireRepair() {
	var timestamp client.Timestamp
	s.requireProgress("allocate a timestamp after the faults", func(ctx context.Context) (err error) {
		timestamp, err = s.storage.Client.AllocateTimestamp(ctx)
		return err
	})
	s.requireProgress("repair the stores", s.operator.CheckStoresRepaired)
	forEachProcess(s.listProcesses(roleClient), func(p *process) {
		s.requireProgress("commit after the faults from "+p.name, p.storage.CommitToAllTables)
	})
	s.requireProgress("collect garbage after the faults", func(ctx context.Context) error { return s.operator.CheckCollected(ctx, uint64(timestamp)) })
}

// requireAvailability requires that every client commits, that the gateway and the workers
// index a page, and that garbage collection passes the time of the call.
func (s *simulation) requireAvailability() {
	var timestamp client.Timestamp
	s.requireProgress("allocate a timestamp", func(ctx context.Context) (err error) {
		timestamp, err = s.storage.Client.AllocateTimestamp(ctx)
		return err
	})
	forEachProcess(s.listProcesses(roleClient), func(p *process) {
		s.requireProgress("commit to all tables from "+p.name, p.storage.CommitToAllTables)
		s.requireProgress("commit a contended transaction from "+p.name, func(ctx context.Context) error {
			s.counts[contendedAttemptCountName]++
			return p.storage.TryContendedCommit(ctx)
		})
	})
	s.requireProgress("index a page, and check the views", s.crawl.CheckFinalViews)
	s.requireProgress("collect garbage", func(ctx context.Context) error { return s.operator.CheckCollected(ctx, uint64(timestamp)) })
}
