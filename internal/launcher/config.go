package launcher

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cutwater/cutwater/internal/process/memory"
)

// Defaults of a new cluster.
const (
	DefaultBasePort     = 7400
	DefaultStoreCount   = 3
	DefaultWorkerCount  = 2
	DefaultReplicaCount = 3
)

const (
	coordinatorCount    = 3
	defaultStartTimeout = 2 * time.Minute
	maxPort             = 65535
)

// ErrInvalidConfig is wrapped by the errors of Start that a field of Config causes.
var ErrInvalidConfig = errors.New("invalid cluster configuration")

// Config describes a local cluster. Only DataDirectory is required.
type Config struct {
	// Executable is the cutwater binary that every node runs. Empty selects the
	// executable of this process.
	Executable string
	// DataDirectory holds the directories and logs of the nodes, and cluster.json.
	// Start creates it if it is missing.
	DataDirectory string
	// AcceptsDataLoss lets the cluster continue from a DataDirectory that was rolled back.
	AcceptsDataLoss bool

	// BasePort is the port of the gateway; the other nodes listen on the loopback
	// ports that follow it. FindFreeBasePort selects one.
	//
	// For BasePort, StoreCount and ReplicaCount, zero selects the value of the last
	// run in DataDirectory, or the default in a new cluster.
	BasePort int
	// StoreCount is the number of store processes.
	StoreCount int
	// ReplicaCount is the number of replicas of each shard, at most StoreCount. The
	// default is DefaultReplicaCount, or 1 with fewer stores than that.
	ReplicaCount int
	// WorkerCount is the number of worker processes. Zero selects
	// DefaultWorkerCount, and a negative value starts none.
	WorkerCount int
	// AdvertiseAddresses maps an address of ListStatefulProcesses to that of a proxy, through
	// which the other nodes then reach the node.
	AdvertiseAddresses map[string]string
	// NodeArguments maps a Process.Name to further flags of that node.
	NodeArguments map[string][]string

	// Retention is how long old versions stay readable. For it and the fields down
	// to WorkerConcurrency, zero selects the default of the node.
	Retention time.Duration
	// DeadStoreTimeout is how long a store may be silent before its replicas are replaced.
	DeadStoreTimeout time.Duration
	// SplitBytes is the size at which a shard splits.
	SplitBytes int64
	// StoreMemory is the budget of each store. By default they share at most half of
	// the available memory.
	StoreMemory memory.Budget
	// LogRetentionBytes bounds the Raft log of each store.
	LogRetentionBytes int64
	// MaxBacklog is the number of notified rows in a shard at which ingest is refused.
	MaxBacklog int
	// WorkerConcurrency is the number of batches that each worker processes at once.
	WorkerConcurrency int
	// OmitsRankingViews leaves a new or upgraded index without the ranking views.
	OmitsRankingViews bool

	// EnableDebug makes every node serve net/http/pprof at its Process.MonitorAddress.
	EnableDebug bool
	// EnableTLS runs the cluster with TLS and tokens, which Start creates in
	// DataDirectory/tls if they are missing. It is implied if that directory exists.
	EnableTLS bool
	// LogLevel is the minimum level of the logs of the nodes.
	LogLevel slog.Level
	// Environment holds KEY=VALUE entries that the nodes get in addition to the
	// environment of this process.
	Environment []string
	// StartTimeout bounds the wait of Start for the cluster to serve. Zero selects 2 minutes.
	StartTimeout time.Duration
	// Logger receives the exits and restarts of nodes. nil discards them.
	Logger *slog.Logger
}

// GetAdvertiseAddress returns the address at which other nodes reach listenAddress.
func (c *Config) GetAdvertiseAddress(listenAddress string) string {
	return cmp.Or(c.AdvertiseAddresses[listenAddress], listenAddress)
}

// resolvePaths makes DataDirectory absolute and selects the default Executable.
func (c *Config) resolvePaths() error {
	if c.DataDirectory == "" {
		return fmt.Errorf("%w: the data directory is empty", ErrInvalidConfig)
	}
	var err error
	if c.DataDirectory, err = filepath.Abs(c.DataDirectory); err != nil {
		return fmt.Errorf("resolve the data directory: %w", err)
	}
	if c.Executable == "" {
		if c.Executable, err = os.Executable(); err != nil {
			return fmt.Errorf("locate the executable: %w", err)
		}
	}
	return nil
}

// applyDefaults fills the zero fields from the layout of the last run, which is
// zero in a new cluster, and then from the defaults.
func (c *Config) applyDefaults(previous layout) {
	c.BasePort = cmp.Or(c.BasePort, previous.BasePort, DefaultBasePort)
	c.StoreCount = cmp.Or(c.StoreCount, previous.StoreCount, DefaultStoreCount)
	c.ReplicaCount = cmp.Or(c.ReplicaCount, previous.ReplicaCount)
	if c.ReplicaCount == 0 {
		c.ReplicaCount = DefaultReplicaCount
		if c.StoreCount < DefaultReplicaCount {
			c.ReplicaCount = 1
		}
	}
	c.StoreMemory = cmp.Or(c.StoreMemory, min(max(memory.ReadAvailable()/2/memory.Budget(c.StoreCount), memory.MinStoreBudget), memory.DefaultBudget))
	c.WorkerCount = max(cmp.Or(c.WorkerCount, DefaultWorkerCount), 0)
	c.StartTimeout = cmp.Or(c.StartTimeout, defaultStartTimeout)
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
}

// validate checks a Config whose defaults are applied.
func (c *Config) validate() error {
	switch lastPort := c.BasePort + c.countPorts() - 1; {
	case c.StoreCount < 1:
		return fmt.Errorf("%w: store count %d is less than 1", ErrInvalidConfig, c.StoreCount)
	case c.ReplicaCount < 1 || c.ReplicaCount > c.StoreCount:
		return fmt.Errorf("%w: replica count %d is not between 1 and the store count %d", ErrInvalidConfig, c.ReplicaCount, c.StoreCount)
	case c.BasePort < 1 || lastPort > maxPort:
		return fmt.Errorf("%w: ports %d to %d are not between 1 and %d", ErrInvalidConfig, c.BasePort, lastPort, maxPort)
	}
	return nil
}

// countPorts returns the number of consecutive ports that the cluster listens on.
func (c *Config) countPorts() int {
	// Every node has a monitoring port, and all but the workers have a second port.
	return 2*(1+coordinatorCount+c.StoreCount) + c.WorkerCount
}
