package simulation

import (
	"context"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/test/faults/network"
	"github.com/cutwater/cutwater/test/faults/workload"
	"github.com/cutwater/cutwater/test/simulation/simruntime"
)

type role string

const (
	roleCoordinator role = "coordinator"
	roleStore       role = "store"
	roleGateway     role = "gateway"
	roleWorker      role = "worker"
	roleClient      role = "client"
)

var (
	nodeRoles = []role{roleCoordinator, roleStore}
	allRoles  = []role{roleCoordinator, roleStore, roleGateway, roleWorker, roleClient}
)

// program is implemented by *simulatedNode and *statelessProgram.
type program interface {
	Start()
	Kill()
	Shutdown()
	HasExited() bool
	WaitForExit() error
}

// process is one member of the cluster, across its restarts. Goroutines of a simulation
// switch only where they block, so its state needs no mutex.
type process struct {
	program
	name string
	role role
	// node is nil unless the role is one of nodeRoles.
	node       *simulatedNode
	goroutines simruntime.Process
	// ownership is held by the fault that has stopped or paused the process.
	ownership sync.Mutex
	// isExitAllowed is set by a fault that handles the exit of the process.
	isExitAllowed bool
	staller       network.Staller
	// copyRepairFunctions revert the present damage of run files in a copy of the disk.
	copyRepairFunctions []func(diskCopy vfs.FS)
	// storage has the connection of the present run of a worker or a client.
	storage *workload.Storage
}

func (p *process) start() { p.goroutines.Run(p.Start) }

// statelessProgram is a gateway, a worker or a client.
type statelessProgram struct {
	name    string
	network *memnet.Network
	run     func(context.Context, *memnet.Host) error
	abort   func(error)

	host *memnet.Host
	// cancel and result are nil while the program is stopped.
	cancel context.CancelFunc
	result chan error
}

func (p *statelessProgram) Start() {
	ctx, cancel := context.WithCancel(context.Background())
	host, result := p.network.NewHost(p.name), make(chan error, 1)
	p.host, p.cancel, p.result = host, cancel, result
	go func() { result <- p.run(ctx, host) }()
}

// Kill closes the host first, so that the program can clean up nothing in the cluster.
func (p *statelessProgram) Kill() {
	if p.cancel != nil {
		p.host.Close()
		p.cancel()
		_ = p.WaitForExit()
	}
}

func (p *statelessProgram) Shutdown() {
	p.cancel()
	if err := p.WaitForExit(); err != nil {
		p.abort(fmt.Errorf("shutdown of %s failed: %w", p.name, err))
	}
}

func (p *statelessProgram) HasExited() bool { return len(p.result) > 0 }

func (p *statelessProgram) WaitForExit() error {
	err := <-p.result
	p.cancel()
	p.host.Close()
	p.cancel, p.result = nil, nil
	return err
}

func listNames(processes []*process) (names []string) {
	for _, p := range processes {
		names = append(names, p.name)
	}
	return names
}

func forEachProcess(processes []*process, action func(*process)) {
	var group sync.WaitGroup
	for _, p := range processes {
		group.Go(func() { action(p) })
	}
	group.Wait()
}
