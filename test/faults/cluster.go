package main

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cutwater/cutwater/test/faults/network"
)

const gatewayName = "gateway-1"

// layout is the number of processes of each role.
type layout map[role]int

var defaultLayout = layout{roleCoordinator: 3, roleStore: 5, roleGateway: 1, roleWorker: 2, roleClient: 3}

func (l layout) listNames(roles ...role) []string {
	var names []string
	for _, r := range roles {
		for index := range l[r] {
			names = append(names, fmt.Sprintf("%s-%d", r, index+1))
		}
	}
	return names
}

func (l layout) listAllNames() []string { return l.listNames(slices.Sorted(maps.Keys(l))...) }

// cluster is a set of processes on loopback ports.
type cluster struct {
	layout       layout
	replicaCount int
	processes    map[string]*process
	coordinators []string
	// sockets reserve the ports.
	sockets []int

	ruleMutex sync.Mutex
	rules     []*network.Rule
}

// newCluster starts no process. The cluster must be closed even after an error.
func newCluster(runDirectory string, l layout, seed uint64, onCrash func(error)) (*cluster, error) {
	c := &cluster{layout: l, replicaCount: min(l[roleStore], 3), processes: map[string]*process{}}
	for _, r := range []role{roleCoordinator, roleStore, roleGateway, roleWorker, roleClient} {
		for _, name := range l.listNames(r) {
			address, err := c.reservePort()
			if err != nil {
				return c, err
			}
			if r == roleCoordinator {
				c.coordinators = append(c.coordinators, address)
			}
			c.processes[name] = &process{onCrash: onCrash, config: childConfig{
				Role: r, Name: name, Address: address, ReplicaCount: c.replicaCount, Seed: seed<<32 + uint64(len(c.processes))<<16,
				RunDirectory: runDirectory, DataDirectory: filepath.Join(runDirectory, "data", name),
			}}
		}
	}
	for _, p := range c.processes {
		p.config.Coordinators = c.coordinators
	}
	return c, createRunDirectories(runDirectory)
}

// reservePort binds a free port without listening. Connections to it are refused
// while its node is down, and the kernel assigns it to no other socket. On Linux,
// SO_REUSEADDR lets the node listen on it.
func (c *cluster) reservePort() (address string, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return "", err
	}
	syscall.CloseOnExec(socket)
	c.sockets = append(c.sockets, socket)
	if err := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		return "", err
	}
	bound, err := syscall.Getsockname(socket)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("127.0.0.1:%d", bound.(*syscall.SockaddrInet4).Port), syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
}

func (c *cluster) listProcesses(roles ...role) []*process {
	var processes []*process
	for _, name := range c.layout.listNames(roles...) {
		processes = append(processes, c.processes[name])
	}
	return processes
}

func (c *cluster) getEndpoint() string { return "http://" + c.processes[gatewayName].config.Address }

// forEachProcess calls action in parallel, and joins the errors.
func forEachProcess(processes []*process, action func(*process) error) error {
	errs := make([]error, len(processes))
	var group sync.WaitGroup
	for index, p := range processes {
		group.Go(func() { errs[index] = action(p) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// addRule applies rule until removeRule is called.
func (c *cluster) addRule(rule network.Rule) (removeRule func()) {
	c.updateRules(func() { c.rules = append(c.rules, &rule) })
	return func() {
		c.updateRules(func() { c.rules = slices.DeleteFunc(c.rules, func(other *network.Rule) bool { return other == &rule }) })
	}
}

func (c *cluster) updateRules(update func()) {
	c.ruleMutex.Lock()
	defer c.ruleMutex.Unlock()
	update()
	var rules []network.Rule
	for _, rule := range c.rules {
		rules = append(rules, *rule)
	}
	for _, p := range c.listProcesses(roleCoordinator, roleStore) {
		p.updateConditions(func(next *conditions) { next.Rules = rules })
	}
}

// close kills every process and releases the ports.
func (c *cluster) close() {
	for _, p := range c.processes {
		p.sendSignal(syscall.SIGKILL)
	}
	for _, p := range c.processes {
		p.kill()
	}
	for _, socket := range c.sockets {
		_ = syscall.Close(socket)
	}
}
