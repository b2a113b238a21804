package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/test/faults/network"
	"github.com/cutwater/cutwater/test/faults/operator"
)

// slowLinkBytesPerSecond is less than a store needs to lead shards under the light load.
const slowLinkBytesPerSecond = 64 << 10

// reverseLinkRow is a row key of the link index, in a shard that most observer runs write.
const reverseLinkRow = "ln:com.site1"

// cutMode is how the link between two processes fails.
type cutMode string

const (
	// cutDrop silently drops all packets.
	cutDrop cutMode = "drop"
	// cutOutbound drops those from the first process to the second, and cutInbound the others.
	cutOutbound cutMode = "drop_outbound"
	cutInbound  cutMode = "drop_inbound"
	// cutReset resets the connections that the first process dials, as a firewall does.
	cutReset cutMode = "reset"
)

var cutModes = []cutMode{cutDrop, cutOutbound, cutInbound, cutReset}

// linkedRoles has each pair of roles of which the first dials the second.
var linkedRoles = [][2]role{
	{roleWorker, roleStore}, {roleGateway, roleStore}, {roleClient, roleStore}, {roleStore, roleStore}, {roleCoordinator, roleStore},
	{roleWorker, roleCoordinator}, {roleGateway, roleCoordinator}, {roleClient, roleCoordinator}, {roleStore, roleCoordinator}, {roleCoordinator, roleCoordinator},
}

func buildCutRules(mode cutMode, first, second string) []network.Rule {
	outbound := network.Rule{From: []string{first}, To: []string{second}, FreezesConnections: mode != cutReset, ResetsConnections: mode == cutReset}
	inbound := network.Rule{From: outbound.To, To: outbound.From, FreezesConnections: true}
	switch mode {
	case cutDrop:
		return []network.Rule{outbound, inbound}
	case cutInbound:
		return []network.Rule{inbound}
	default:
		return []network.Rule{outbound}
	}
}

func listLinkCuts() (faults []sustainedFault) {
	for _, mode := range cutModes {
		for _, roles := range linkedRoles {
			name := fmt.Sprintf("link_cut/%s-%s/%s", roles[0], roles[1], mode)
			faults = append(faults, sustainedFault{name, func(r *run) error { return r.checkLinkCut(roles, mode) }})
		}
	}
	return faults
}

// errLinkIdle reports that the work has left a link before its cut was noticed. Only a link
// with an unanswered request is probed.
var errLinkIdle = errors.New("the cut link no longer carries requests")

// checkLinkCut succeeds only once a cut has been reported. Every cut must allow progress.
func (r *run) checkLinkCut(roles [2]role, mode cutMode) (err error) {
	const maxCutCount = 3
	for range maxCutCount {
		if err = r.cutBusiestLink(roles, mode); !errors.Is(err, errLinkIdle) {
			break
		}
		r.logger.Info("cutting another link", "reason", err)
	}
	return err
}

// checkLinkBusy returns errLinkIdle if first is a worker without stores, or second a store without leaders.
// Stores and coordinators use their links in any case.
func checkLinkBusy(status *admin.Status, firstRole role, first, second string) error {
	if firstRole == roleStore || firstRole == roleCoordinator {
		return nil
	}
	isStandby := slices.ContainsFunc(status.Workers, func(w admin.WorkerStatus) bool {
		return w.Name == first && w.Observer == linkindex.ObserverName && w.StoreCount == 0
	})
	if isStandby || slices.ContainsFunc(status.Stores, func(s admin.StoreStatus) bool { return s.Name == second && s.LeaderCount == 0 }) {
		return fmt.Errorf("%w: from %s to %s", errLinkIdle, first, second)
	}
	return nil
}

func (r *run) cutBusiestLink(roles [2]role, mode cutMode) error {
	first, err := r.findBusiestProcess(roles[0], "")
	if err != nil {
		return err
	}
	if err := r.waitForProgress("heal the links", func(ctx context.Context) error { return r.checkLinksDirect(ctx, first) }); err != nil {
		return err
	}
	second, err := r.findBusiestProcess(roles[1], first)
	if err != nil {
		return err
	}
	r.logger.Info("link is cut", "first", first, "second", second)
	for _, rule := range buildCutRules(mode, first, second) {
		defer r.cluster.addRule(rule)()
	}
	if err := r.checkProgress(); err != nil {
		return err
	}
	address := r.cluster.processes[second].config.Address
	var idleError error
	err = r.waitForProgress("report the link", func(ctx context.Context) error {
		status, err := admin.New(r.client).GetStatus(ctx)
		if err == nil && !slices.ContainsFunc(status.LinkFaults, func(f admin.LinkFault) bool { return f.From == first && (f.To == second || f.To == address) }) {
			if idleError = checkLinkBusy(status, roles[0], first, second); idleError == nil {
				return fmt.Errorf("expected a link fault from %s to %s, actual %+v", first, second, status.LinkFaults)
			}
		}
		return err
	})
	return cmp.Or(err, idleError)
}

// checkLinksDirect keeps the reroute of one cut from hiding the next.
func (r *run) checkLinksDirect(ctx context.Context, name string) error {
	status, err := admin.New(r.client).GetStatus(ctx)
	if err == nil && slices.ContainsFunc(status.LinkFaults, func(f admin.LinkFault) bool { return f.From == name }) {
		return fmt.Errorf("expected no link fault from %s, actual %+v", name, status.LinkFaults)
	}
	return err
}

func (r *run) checkSlowLink() error {
	name, err := r.findBusiestProcess(roleStore, "")
	if err != nil {
		return err
	}
	r.logger.Info("link is slow", "store", name)
	defer r.cluster.processes[name].limitBandwidth()()
	return r.checkProgress()
}

func (p *process) limitBandwidth() (removeLimit func()) {
	p.updateConditions(func(next *conditions) { next.BytesPerSecond = slowLinkBytesPerSecond })
	return func() { p.updateConditions(func(next *conditions) { next.BytesPerSecond = 0 }) }
}

// findBusiestProcess returns the process of a role, other than excludedName, on which
// checkProgress depends most.
func (r *run) findBusiestProcess(processRole role, excludedName string) (name string, err error) {
	err = r.waitForProgress("find a "+string(processRole), func(ctx context.Context) error {
		names, err := r.rankProcesses(ctx, processRole)
		if names = slices.DeleteFunc(names, func(name string) bool { return name == excludedName }); len(names) == 0 {
			return errors.Join(operator.ErrNoCandidate, err)
		}
		name = names[0]
		return err
	})
	return name, err
}

func (r *run) rankProcesses(ctx context.Context, processRole role) (names []string, err error) {
	status, err := admin.New(r.client).GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	switch processRole {
	case roleClient:
		names = []string{harnessName}
	case roleGateway:
		names = []string{gatewayName}
	case roleCoordinator:
		_, err = r.GetStatus(ctx)
		names = append([]string{r.getCoordinatorLeader()}, r.cluster.layout.listNames(roleCoordinator)...)
	case roleStore:
		for _, shard := range status.Shards {
			if shard.Start <= reverseLinkRow && shard.Leader != "" {
				names = append([]string{shard.Leader}, shard.Replicas...)
			}
		}
	case roleWorker:
		for _, worker := range status.Workers {
			if worker.Observer == linkindex.ObserverName && worker.StoreCount > 0 {
				names = append(names, worker.Name)
			}
		}
	}
	return names, err
}
