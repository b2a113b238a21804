package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cutwater/cutwater/test/faults/network"
)

type faultKind string

const (
	faultKill            faultKind = "kill"
	faultKillAll         faultKind = "kill_all"
	faultTerminate       faultKind = "terminate"
	faultPause           faultKind = "pause"
	faultPartition       faultKind = "partition"
	faultOneWayPartition faultKind = "one_way_partition"
	faultLinkCut         faultKind = "link_cut"
	faultSlowLink        faultKind = "slow_link"
	faultDelay           faultKind = "delay"
	faultDuplicate       faultKind = "duplicate"
	faultLoss            faultKind = "message_loss"
	faultClockStep       faultKind = "clock_step"
	faultKillInCommit    faultKind = "kill_in_commit"
	faultStallInCommit   faultKind = "stall_in_commit"
	faultWipe            faultKind = "wipe_disk"
	faultRollBack        faultKind = "roll_back_disk"
	faultForeignDisk     faultKind = "foreign_disk"
	faultDeclareLost     faultKind = "declare_lost"
	faultDrain           faultKind = "drain"
	faultSustained       faultKind = "sustained"
)

// coordinatorLeader is a target that is resolved when its fault begins.
const coordinatorLeader = "coordinator-leader"

// fault is one entry of a schedule.
type fault struct {
	Kind            faultKind
	Start, Duration time.Duration
	Targets         []string
	// Peers is the other side of a network fault, where nil means all other
	// processes. In a rollback it is the node that lags, if any.
	Peers []string
	// IsOutbound selects the direction from Targets to Peers in a one-way partition.
	IsOutbound bool
	// Probability applies to each message.
	Probability float64
	// Amount is the greatest delay, the step of a clock, or the age of a disk's copy.
	Amount     time.Duration
	StallPoint network.StallPoint
	CutMode    cutMode
}

func (f fault) String() string {
	text := fmt.Sprintf("%s %v for %s", f.Kind, f.Targets, f.Duration)
	if f.Peers != nil {
		text += fmt.Sprintf(" peers=%v", f.Peers)
	}
	if f.Kind == faultOneWayPartition {
		text += fmt.Sprintf(" outbound=%t", f.IsOutbound)
	}
	if f.CutMode != "" {
		text += " " + string(f.CutMode)
	}
	if f.Probability != 0 {
		text += fmt.Sprintf(" probability=%g", f.Probability)
	}
	if f.Amount != 0 {
		text += fmt.Sprintf(" amount=%s", f.Amount)
	}
	if f.StallPoint != "" {
		text += " " + string(f.StallPoint)
	}
	return text
}

// schedule is a function of the seed and the duration.
type schedule struct {
	// timedFaults begin at their Start, and may overlap.
	timedFaults []fault
	// The faults of each of these lists run one after another, and can be late.
	storeDiskFaults, coordinatorDiskFaults []fault
}

// planner draws the faults of a schedule.
type planner struct {
	*rand.Rand
	layout layout
}

func newSchedule(seed uint64, duration time.Duration, l layout) schedule {
	p := planner{Rand: rand.New(rand.NewPCG(seed, 0)), layout: l}
	var s schedule
	// An episode is up to three overlapping faults, and is followed by a fault-free
	// interval in which the load advances.
	for start := p.drawSeconds(1, 3); start < duration; {
		end := start
		for _, f := range p.drawEpisode() {
			f.Start += start
			s.timedFaults, end = append(s.timedFaults, f), max(end, f.Start+f.Duration)
		}
		start = end + p.drawSeconds(0.5, 4)
	}
	for start := p.drawSeconds(1, 6); start < duration; start += p.drawSeconds(3, 9) {
		f := p.drawClientFault()
		f.Start = start
		s.timedFaults = append(s.timedFaults, f)
	}
	s.timedFaults = append(s.timedFaults, planner{Rand: rand.New(rand.NewPCG(seed, linkStream)), layout: l}.drawLinkFaults(duration)...)
	s.timedFaults = slices.DeleteFunc(s.timedFaults, func(f fault) bool { return f.Start >= duration })
	slices.SortStableFunc(s.timedFaults, func(first, second fault) int { return cmp.Compare(first.Start, second.Start) })

	for start := p.drawSeconds(2, 10); start < duration; start += p.drawSeconds(8, 20) {
		kind := choose(p.Rand, faultWipe, faultWipe, faultRollBack, faultRollBack, faultRollBack, faultRollBack, faultForeignDisk, faultDeclareLost, faultDrain)
		s.storeDiskFaults = append(s.storeDiskFaults, p.drawDiskFault(kind, start, p.drawNames(2, roleStore)))
	}
	// The status does not show when a coordinator has caught up. So only one loses
	// data in a run, and it is replaced at most once.
	coordinators := p.drawNames(2, roleCoordinator)
	for start, kind := p.drawSeconds(2, 30), faultRollBack; start < duration && kind != faultWipe; start += p.drawSeconds(10, 30) {
		kind = choose(p.Rand, faultWipe, faultWipe, faultRollBack, faultRollBack, faultRollBack, faultForeignDisk)
		s.coordinatorDiskFaults = append(s.coordinatorDiskFaults, p.drawDiskFault(kind, start, coordinators))
	}
	return s
}

func choose[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func (p planner) drawSeconds(low, high float64) time.Duration {
	return time.Duration((low + p.Float64()*(high-low)) * float64(time.Second)).Round(time.Millisecond)
}

func (p planner) drawNames(count int, roles ...role) []string {
	names := p.layout.listNames(roles...)
	p.Shuffle(len(names), func(first, second int) { names[first], names[second] = names[second], names[first] })
	return names[:count]
}

func (p planner) drawTargets() []string {
	switch p.IntN(10) {
	case 0, 1, 2, 3:
		return p.drawNames(1, roleStore)
	case 4:
		return p.drawNames(2, roleStore)
	case 5, 6:
		return []string{coordinatorLeader}
	case 7:
		return p.drawNames(1+p.IntN(2), roleCoordinator)
	default:
		return p.drawNames(1+p.IntN(4), roleCoordinator, roleStore, roleGateway, roleWorker)
	}
}

// drawEpisode returns faults whose Start is relative to that of the episode.
func (p planner) drawEpisode() []fault {
	if p.IntN(5) == 0 {
		return p.drawDeposedLeader()
	}
	faults := make([]fault, 1+p.IntN(3))
	for index := range faults {
		faults[index] = p.drawClusterFault()
		faults[index].Start = p.drawSeconds(0, 1.5)
	}
	return faults
}

// drawDeposedLeader pauses a node together with a client until other leaders have
// been elected, and keeps the node partitioned after both resume. The node still
// believes that it leads, and the client still sends to it. Independent faults
// rarely produce this: a partitioned leader steps down as fast as others elect one.
func (p planner) drawDeposedLeader() []fault {
	targets := choose(p.Rand, []string{coordinatorLeader}, p.drawNames(1, roleStore))
	pauseDuration := p.drawSeconds(3.5, 5)
	duration := pauseDuration + 1500*time.Millisecond
	faults := []fault{
		{Kind: faultPartition, Targets: targets, Peers: p.layout.listNames(roleCoordinator, roleStore), Duration: duration},
		{Kind: faultPause, Targets: slices.Concat(targets, p.drawNames(1, roleClient)), Duration: pauseDuration},
	}
	if targets[0] == coordinatorLeader {
		// The oracle then finds its timestamps still below the committed ceiling.
		faults = append(faults, fault{Kind: faultClockStep, Targets: targets, Amount: -time.Minute, Duration: duration})
	}
	return faults
}

func (p planner) drawClusterFault() fault {
	kind := choose(p.Rand, faultKill, faultKill, faultKill, faultKill, faultKillAll, faultTerminate, faultPause, faultPause, faultPause,
		faultPartition, faultPartition, faultPartition, faultOneWayPartition, faultOneWayPartition, faultOneWayPartition,
		faultDelay, faultDelay, faultDuplicate, faultDuplicate, faultLoss, faultClockStep, faultClockStep)
	f := fault{Kind: kind, Targets: p.drawTargets(), Duration: p.drawSeconds(0.1, 4)}
	if len(f.Targets) == 1 && p.IntN(6) == 0 {
		// A store is then declared dead, and returns after its replicas are rebuilt.
		f.Duration = deadStoreTimeout + p.drawSeconds(3, 6)
	}
	switch kind {
	case faultKillAll:
		f.Targets, f.Duration = p.layout.listNames(roleCoordinator, roleStore), p.drawSeconds(0, 1)
		if p.IntN(2) == 0 {
			f.Targets = p.layout.listAllNames()
		}
	case faultPartition, faultOneWayPartition:
		f.IsOutbound = p.IntN(2) == 0
		// In the first two cases, clients still reach a leader that has been deposed.
		f.Peers = choose(p.Rand, p.layout.listNames(roleCoordinator, roleStore), p.drawNames(1+p.IntN(5), roleCoordinator, roleStore), nil)
	case faultDelay, faultDuplicate, faultLoss:
		if p.IntN(2) == 0 {
			f.Targets = p.layout.listNames(roleCoordinator, roleStore)
		}
		f.Probability = choose(p.Rand, 0.02, 0.1, 0.3)
		if kind != faultLoss {
			f.Amount = choose(p.Rand, 50*time.Millisecond, time.Second, 6*time.Second)
		}
	case faultClockStep:
		f.Targets = choose(p.Rand, []string{coordinatorLeader}, p.layout.listNames(roleCoordinator))
		f.Amount = choose(p.Rand, 500*time.Millisecond, 5*time.Second, time.Hour) * time.Duration(choose(p.Rand, -1, 1))
	}
	return f
}

func (p planner) drawClientFault() fault {
	f := fault{Kind: choose(p.Rand, faultKillInCommit, faultKillInCommit, faultKillInCommit, faultStallInCommit, faultKill, faultPause)}
	f.Targets, f.Duration = p.drawNames(1, roleClient, roleWorker, roleGateway), p.drawSeconds(0.2, 1)
	if f.Kind == faultKillInCommit || f.Kind == faultStallInCommit {
		f.Targets, f.StallPoint = p.drawNames(1, roleClient, roleWorker), choose(p.Rand, network.StallBeforeCommit, network.StallAfterCommit)
	}
	if f.Kind == faultStallInCommit || f.Kind == faultPause {
		// This is on both sides of the TTL of locks and claims.
		f.Duration = p.drawSeconds(1.5, 4)
	}
	return f
}

// linkStream is the stream of a seed's random numbers for drawLinkFaults.
const linkStream = 5

// drawLinkFaults returns faults of single links, which overlap with the episodes.
func (p planner) drawLinkFaults(duration time.Duration) (faults []fault) {
	for start := p.drawSeconds(1, 8); start < duration; start += p.drawSeconds(6, 14) {
		f := fault{Kind: faultSlowLink, Start: start, Duration: p.drawSeconds(1, 6), Targets: p.drawNames(1, roleCoordinator, roleStore)}
		if p.IntN(4) > 0 {
			roles := choose(p.Rand, linkedRoles...)
			f.Kind, f.CutMode, f.Targets = faultLinkCut, choose(p.Rand, cutModes...), p.drawNames(1, roles[0])
			f.Peers = slices.DeleteFunc(p.drawNames(2, roles[1]), func(name string) bool { return name == f.Targets[0] })[:1]
		}
		faults = append(faults, f)
	}
	return faults
}

// drawDiskFault targets names[0]. In some rollbacks, names[1] lags.
func (p planner) drawDiskFault(kind faultKind, start time.Duration, names []string) fault {
	f := fault{Kind: kind, Start: start, Targets: names[:1], Duration: p.drawSeconds(0, 2)}
	switch {
	case kind != faultRollBack:
	case p.IntN(3) == 0:
		f.Peers, f.Amount, f.Duration = names[1:], p.drawSeconds(1, 3), 0
	default:
		f.Amount = choose(p.Rand, p.drawSeconds(0.05, 1), p.drawSeconds(1, 12))
	}
	return f
}

func (s schedule) String() string {
	faults := slices.Concat(s.timedFaults, s.storeDiskFaults, s.coordinatorDiskFaults)
	slices.SortStableFunc(faults, func(first, second fault) int { return cmp.Compare(first.Start, second.Start) })
	text := ""
	for _, f := range faults {
		text += fmt.Sprintf("%7.3f s  %s\n", f.Start.Seconds(), f)
	}
	return text
}
