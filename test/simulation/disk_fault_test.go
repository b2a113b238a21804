package simulation

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/test/faults/operator"
)

var storeDiskFaults, coordinatorDiskFaults = listDiskFaults(roleStore), listDiskFaults(roleCoordinator)

// listDiskFaults returns the faults in which a node loses synced data. The promises cover
// a minority of each group, so a store's fault waits until the previous one is repaired.
func listDiskFaults(nodeRole role) []faultType {
	newType := func(name string, inject func(f *fault, target *process)) faultType {
		return faultType{name + "_" + string(nodeRole), func(f *fault) {
			if nodeRole == roleStore {
				f.storeDiskMutex.Lock()
				defer f.storeDiskMutex.Unlock()
				if f.hasLostStoreData && operator.RetryUntilSuccess(f.ctx, f.operator.CheckStoresRepaired) != nil {
					return
				}
				f.hasLostStoreData = true
			}
			inject(f, f.drawProcesses(1, nodeRole)[0])
		}}
	}
	return []faultType{newType("wipe", (*fault).wipeDisk), newType("roll_back", (*fault).rollBackDisk), newType("stale_majority", (*fault).isolateStaleMajority)}
}

func (f *fault) wipeDisk(target *process) { f.replaceDisk(target, vfs.NewCrashableMem()) }

func (f *fault) rollBackDisk(target *process) {
	oldDisk := f.copyDisk(target)
	f.sleepSeconds(0.05, operator.Choose(f.random, 1.0, 8))
	f.replaceDisk(target, oldDisk)
}

// isolateStaleMajority rolls target back by the entries that a peer has missed, and
// partitions the two from the rest. They are a majority of some groups, and would lose
// commits if they elected a leader.
func (f *fault) isolateStaleMajority(target *process) {
	nodes := f.listProcesses(target.role)
	stale := append(drawSubset(f.random, excludeProcesses(nodes, []*process{target}), 1), target)
	oldDisk := f.copyDisk(target, "lagging_peer", stale[0].name)
	reconnectPeer := f.blockMessages(stale[:1], nodes)
	f.sleepSeconds(1, 3)
	defer f.blockMessages(stale, excludeProcesses(nodes, stale))()
	f.replaceDisk(target, oldDisk)
	reconnectPeer()
	f.sleepSeconds(3, 4)
}

func (f *fault) copyDisk(target *process, logAttributes ...any) *vfs.MemFS {
	f.logger.With("fault", f.name, "target", target.name).Info("disk is copied", logAttributes...)
	diskCopy := target.node.CopyDisk()
	for _, repairCopy := range target.copyRepairFunctions {
		repairCopy(diskCopy)
	}
	return diskCopy
}

func (f *fault) replaceDisk(target *process, disk *vfs.MemFS) {
	target.ownership.Lock()
	defer target.ownership.Unlock()
	defer f.recordStart([]*process{target})()
	// A disk can be replaced with or without a reboot.
	if f.random.IntN(2) == 0 {
		target.node.CutPower(splitRandom(f.random))
	} else {
		target.Kill()
	}
	target.node.Disk = disk
	f.sleepSeconds(0, 1)
	target.start()
}

// stallWrites blocks the fsyncs of a node, and ends its process before they complete. A peer
// restarts meanwhile, so that the node campaigns and votes.
func (f *fault) stallWrites() {
	nodes := f.drawProcesses(2, operator.Choose(f.random, roleStore, roleStore, roleCoordinator))
	f.forEachOwned(nodes[:1], func(p *process) {
		p.node.stallEnd = make(chan struct{})
		if peer := nodes[1]; peer.ownership.TryLock() {
			peer.Kill()
			peer.start()
			peer.ownership.Unlock()
		}
		f.sleepSeconds(1, 4)
		if f.random.IntN(2) == 0 {
			p.node.CutPower(splitRandom(f.random))
		} else {
			p.Kill()
		}
		p.start()
	})
}

func (f *fault) slowDisk() {
	targets := f.drawProcesses(1+f.random.IntN(3), nodeRoles...)
	latency := drawSeconds(f.random, 0.01, operator.Choose(f.random, 0.1, 1))
	defer f.recordStart(targets, "sync_latency", latency)()
	for _, p := range targets {
		p.node.syncLatency += latency
		defer func() { p.node.syncLatency -= latency }()
	}
	f.sleepSeconds(1, 5)
}
