package main

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/faults/network"
)

// injectTimedFault applies f for its duration or until faultContext ends, and
// then heals it.
func (r *run) injectTimedFault(faultContext context.Context, f fault) error {
	f.Targets = slices.Clone(f.Targets)
	if index := slices.Index(f.Targets, coordinatorLeader); index >= 0 {
		f.Targets[index] = r.getCoordinatorLeader()
	}
	switch f.Kind {
	case faultPartition, faultOneWayPartition, faultLinkCut, faultDelay, faultDuplicate, faultLoss:
		defer r.recordFault(f)()
		for _, rule := range r.buildRules(f) {
			defer r.cluster.addRule(rule)()
		}
		_ = rpc.Sleep(faultContext, f.Duration)
	case faultSlowLink:
		defer r.recordFault(f)()
		defer r.cluster.processes[f.Targets[0]].limitBandwidth()()
		_ = rpc.Sleep(faultContext, f.Duration)
	case faultClockStep:
		defer r.recordFault(f)()
		for _, name := range f.Targets {
			p := r.cluster.processes[name]
			p.updateConditions(func(next *conditions) { next.ClockOffset += f.Amount })
			defer p.updateConditions(func(next *conditions) { next.ClockOffset -= f.Amount })
		}
		_ = rpc.Sleep(faultContext, f.Duration)
	default:
		return r.injectProcessFault(faultContext, f)
	}
	return nil
}

func (r *run) buildRules(f fault) []network.Rule {
	if f.Kind == faultLinkCut {
		return buildCutRules(f.CutMode, f.Targets[0], f.Peers[0])
	}
	rule := network.Rule{From: f.Targets, To: f.Peers, MaxDelay: f.Amount}
	if rule.To == nil {
		rule.To = r.cluster.layout.listAllNames()
	}
	switch f.Kind {
	case faultPartition, faultOneWayPartition:
		rule.To = slices.DeleteFunc(slices.Clone(rule.To), func(name string) bool { return slices.Contains(f.Targets, name) })
		rule.FreezesConnections, rule.BlocksMessages = f.Kind == faultPartition, f.Kind == faultOneWayPartition
	case faultDelay:
		rule.DelayProbability = f.Probability
	case faultDuplicate:
		rule.DuplicateProbability = f.Probability
	case faultLoss:
		rule.LossProbability = f.Probability
	}
	reverse := rule
	reverse.From, reverse.To = rule.To, rule.From
	switch {
	case f.Kind != faultOneWayPartition:
		return []network.Rule{rule, reverse}
	case f.IsOutbound:
		return []network.Rule{rule}
	default:
		return []network.Rule{reverse}
	}
}

// injectProcessFault omits the targets that another fault has stopped or paused.
func (r *run) injectProcessFault(faultContext context.Context, f fault) error {
	var targets []*process
	var names []string
	for _, name := range f.Targets {
		if p := r.cluster.processes[name]; p.ownership.TryLock() {
			defer p.ownership.Unlock()
			targets, names = append(targets, p), append(names, name)
		}
	}
	if f.Targets = names; len(targets) == 0 {
		return nil
	}
	defer r.recordFault(f)()
	return forEachProcess(targets, func(p *process) error {
		switch f.Kind {
		case faultKill, faultKillAll:
			p.kill()
		case faultTerminate:
			ctx, cancel := r.withProgressTimeout()
			defer cancel()
			if err := p.terminate(ctx); err != nil {
				return err
			}
		case faultPause:
			p.sendSignal(syscall.SIGSTOP)
			defer p.sendSignal(syscall.SIGCONT)
		case faultKillInCommit, faultStallInCommit:
			p.updateConditions(func(next *conditions) { next.StallPoint = f.StallPoint })
		default:
			return fmt.Errorf("fault kind %q is not a process fault", f.Kind)
		}
		_ = rpc.Sleep(faultContext, f.Duration)
		if f.Kind == faultKillInCommit {
			p.kill()
		}
		p.updateConditions(func(next *conditions) { next.StallPoint = "" })
		if f.Kind == faultPause || f.Kind == faultStallInCommit {
			return nil
		}
		return p.start()
	})
}
