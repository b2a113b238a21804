// Package launcher runs a local cluster as child processes on loopback ports:
// three coordinators, the stores, the workers and one gateway. It restarts a node
// that exits. No node outlives the launching process, however that process ends.
package launcher

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/api"
)

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	config      Config
	directory   *dataDirectory
	ports       portLocks
	nodes       []*node
	credentials api.Credentials
	// abortStart makes Start fail with the given cause. It has no effect after
	// Start has returned.
	abortStart context.CancelCauseFunc
	stopOnce   func() error

	mutex sync.Mutex
	// serving is true while cluster.json is maintained.
	serving bool
}

// Start starts a cluster in config.DataDirectory, or reopens the one that is there.
// It returns once the cluster serves and cluster.json is written. ctx bounds only
// the start; the cluster runs until Stop. After an error no node is running.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.resolvePaths(); err != nil {
		return nil, err
	}
	directory, err := openDataDirectory(ctx, config.DataDirectory)
	if err != nil {
		return nil, err
	}
	var credentials api.Credentials
	ports, err := prepareLayout(ctx, &config, directory)
	if err == nil {
		credentials, err = prepareTLS(&config)
	}
	if err != nil {
		ports.unlock()
		directory.unlock()
		return nil, err
	}

	cluster := &Cluster{config: config, directory: directory, ports: ports, credentials: credentials}
	cluster.stopOnce = sync.OnceValue(cluster.stopNodes)
	err = cluster.startOrRecover(ctx)
	if err == nil {
		err = cluster.publishManifest()
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

// startOrRecover is startNodes, after a recovery if the cluster needs one and Config.AcceptsDataLoss allows it.
func (c *Cluster) startOrRecover(ctx context.Context) error {
	isRolledBack, err := c.directory.readRunCounts()
	if err != nil {
		return err
	}
	if c.config.AcceptsDataLoss {
		err = c.recoverCluster(ctx, isRolledBack)
	} else if isRolledBack {
		err = errRolledBack
	}
	if err == nil {
		err = c.directory.writeJSON(runCountFileName, c.directory.run)
	}
	if err != nil {
		return err
	}
	if err = c.startNodes(ctx); errors.Is(err, errRolledBack) && c.config.AcceptsDataLoss {
		c.stopProcesses()
		if err = c.recoverCluster(ctx, true); err == nil {
			err = c.startNodes(ctx)
		}
	}
	if err == nil {
		c.directory.recordRun()
	}
	return err
}

// startNodes returns once the cluster serves. No node may be running, but some may be afterwards.
func (c *Cluster) startNodes(ctx context.Context) error {
	nodes := planNodes(&c.config)
	ctx, abortStart := context.WithCancelCause(ctx)
	defer abortStart(nil)
	c.nodes, c.abortStart = nodes, abortStart
	for _, supervised := range nodes {
		nodeContext, stop := context.WithCancel(context.Background())
		supervised.stop, supervised.stopped = stop, make(chan struct{})
		go c.superviseNode(nodeContext, supervised)
	}
	return c.waitUntilServing(ctx)
}

// prepareLayout completes and checks config, locks its ports, and records its layout in directory.
// The caller unlocks the ports, also after an error.
func prepareLayout(ctx context.Context, config *Config, directory *dataDirectory) (ports portLocks, err error) {
	previous, err := directory.readLayout()
	if err != nil {
		return nil, err
	}
	config.applyDefaults(previous)
	if err := config.validate(); err != nil {
		return nil, err
	}
	if config.StoreCount < previous.StoreCount {
		config.Logger.Warn("starting fewer stores than the last run; replicas on the others are unavailable unless those were drained",
			"stores", config.StoreCount, "previous_stores", previous.StoreCount)
	}
	err = retryUntilTimeout(ctx, releaseTimeout, func() (err error) {
		ports, err = lockPorts(config.BasePort, config.countPorts())
		return err
	})
	if err != nil {
		return nil, err
	}
	return ports, directory.writeJSON(layoutFileName, layout{BasePort: config.BasePort, StoreCount: config.StoreCount, ReplicaCount: config.ReplicaCount})
}

// waitUntilServing returns once every node has started and the gateway is ready.
func (c *Cluster) waitUntilServing(ctx context.Context) error {
	const probeTimeout = 2 * time.Second
	err := retryUntilTimeout(ctx, c.config.StartTimeout, func() error {
		for _, process := range c.ListProcesses() {
			if process.PID == 0 {
				return fmt.Errorf("%s has not started", process.Name)
			}
		}
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		return c.checkServing(probeContext)
	})
	if err == nil || ctx.Err() != nil {
		return err
	}
	err = fmt.Errorf("the cluster did not serve within %s (logs: %s/%s): %w", c.config.StartTimeout, c.directory.path, logDirectoryName, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, supervised := range c.nodes {
		err = errors.Join(err, supervised.lastExit)
	}
	return err
}

// GetEndpoint returns the base URL of the gateway.
func (c *Cluster) GetEndpoint() string {
	if c.config.EnableTLS {
		return "https://" + formatAddress(c.config.BasePort)
	}
	return "http://" + formatAddress(c.config.BasePort)
}

// ListCoordinators returns the addresses of the coordinators.
func (c *Cluster) ListCoordinators() []string {
	return listCoordinatorAddresses(&c.config)
}

// ListProcesses returns the current state of every node: coordinators, stores,
// workers, and the gateway last.
func (c *Cluster) ListProcesses() []Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listProcessesLocked()
}

func (c *Cluster) listProcessesLocked() []Process {
	processes := make([]Process, len(c.nodes))
	for index, supervised := range c.nodes {
		processes[index] = supervised.process
	}
	return processes
}

// KillProcess sends SIGKILL to the node with the given Process.Name. The node is
// restarted, as after any exit.
func (c *Cluster) KillProcess(name string) error { return c.SignalProcess(name, os.Kill) }

// KillUntilRestart is KillProcess for several nodes, which stay down until restart is called.
func (c *Cluster) KillUntilRestart(names ...string) (restart func(), err error) {
	mayRestart := make(chan struct{})
	c.updateNode(func() {
		for _, supervised := range c.nodes {
			if slices.Contains(names, supervised.process.Name) {
				supervised.mayRestart = mayRestart
			}
		}
	})
	for _, name := range names {
		err = errors.Join(err, c.KillProcess(name))
	}
	return func() { close(mayRestart) }, err
}

// SignalProcess sends a signal to the node with the given Process.Name.
func (c *Cluster) SignalProcess(name string, signal os.Signal) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, supervised := range c.nodes {
		if supervised.process.Name == name {
			if err := supervised.handle.Signal(signal); err != nil {
				return fmt.Errorf("send signal %q to %s: %w", signal, name, err)
			}
			return nil
		}
	}
	return fmt.Errorf("the cluster has no node named %q", name)
}

// Stop removes cluster.json, stops every node, waits for their exits and unlocks
// the data directory. The data stays. Further calls return the first one's result.
func (c *Cluster) Stop() error {
	return c.stopOnce()
}

func (c *Cluster) stopNodes() error {
	c.mutex.Lock()
	c.serving = false
	err := c.directory.removeManifest()
	c.mutex.Unlock()

	c.stopProcesses()
	c.ports.unlock()
	c.directory.unlock()
	return err
}

func (c *Cluster) stopProcesses() {
	// Clients stop first, so that they can finish their transactions.
	for _, stopsStorage := range []bool{false, true} {
		var stopping []*node
		for _, supervised := range c.nodes {
			if isStorage := supervised.process.DataDirectory != ""; isStorage == stopsStorage {
				supervised.stop()
				stopping = append(stopping, supervised)
			}
		}
		for _, supervised := range stopping {
			<-supervised.stopped
			c.updateNode(func() { supervised.process.Running = false })
		}
	}
}

// publishManifest writes cluster.json, which updateNode keeps current from then on.
func (c *Cluster) publishManifest() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.serving = true
	return c.writeManifestLocked()
}

// updateNode runs update under the mutex and rewrites cluster.json.
func (c *Cluster) updateNode(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
	if c.serving {
		if err := c.writeManifestLocked(); err != nil {
			c.config.Logger.Error("cluster.json is out of date", "error", err)
		}
	}
}

func (c *Cluster) writeManifestLocked() error {
	return c.directory.writeJSON(manifestFileName, c.getManifestLocked())
}

// GetManifest returns the current content of cluster.json.
func (c *Cluster) GetManifest() Manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getManifestLocked()
}

func (c *Cluster) getManifestLocked() Manifest {
	return Manifest{Endpoint: c.GetEndpoint(), Coordinators: c.ListCoordinators(), Processes: c.listProcessesLocked(), TLSDirectory: c.config.getTLSPath()}
}
