// Package clustertest runs a whole cluster inside a test process, on loopback
// sockets and in-memory disks, for testing transactions and observers. With
// Options.Network it uses no socket, and can run in the virtual time of testing/synctest.
package clustertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/coordinator"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/store"
)

// waitTimeout only ends a test whose cluster will never serve, or never catch up.
const waitTimeout = 2 * time.Minute

// Options configures a Cluster. Zero values select the defaults.
type Options struct {
	// CoordinatorCount and StoreCount are 1 by default.
	CoordinatorCount, StoreCount int
	// ReplicaCount is by default 3, or StoreCount if that is less.
	ReplicaCount int

	// These are the settings of the same names of coordinators and stores.
	Retention, DeadStoreTimeout, MergeDelay time.Duration
	SplitBytes, LogRetentionBytes           int64
	MemoryBytes                             int64
	SplitLoad                               float64
	MaxBacklog                              int
	Clock                                   func() time.Time
	// StoreBudgetBytes is the --memory of the stores, from which their limits derive.
	StoreBudgetBytes int64

	// Network, if not nil, replaces the loopback sockets. Each node is the host of its
	// name, and clients are the host "client". A network serves one cluster.
	Network *memnet.Network
	// GetDisk returns the disk with which the node with a name starts. The default is empty.
	GetDisk func(nodeName string) *vfs.MemFS
	// FailureDomains has the --failure-domain of stores and coordinators, by name.
	FailureDomains map[string]string
	// GetServerOptions and GetDialOptions return the gRPC options of the node with
	// a name. Interceptors can delay, drop and rewrite its messages.
	GetServerOptions func(nodeName string) []grpc.ServerOption
	GetDialOptions   func(nodeName string) []grpc.DialOption
	// LogLevel is the least level that is written to the test's output. The
	// default is warnings.
	LogLevel slog.Leveler
	// Logger, if not nil, replaces the test's output and LogLevel.
	Logger *slog.Logger
}

// Cluster is a running cluster. It stops when its test ends.
type Cluster struct {
	// CoordinatorNodes are named coordinator-1 and up; StoreNodes, store-1 and up.
	CoordinatorNodes, StoreNodes []*Node
	// LostCoordinators has the addresses that a coordinator gets as --declare-lost, with --accept-data-loss, at its start.
	LostCoordinators []string

	t       testing.TB
	options Options
	client  *client.Client
	// nodeCount includes replaced nodes, and makes in-memory addresses unique.
	nodeCount int
}

// Start returns a cluster that is serving.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.CoordinatorCount, options.StoreCount = cmp.Or(options.CoordinatorCount, 1), cmp.Or(options.StoreCount, 1)
	options.ReplicaCount = cmp.Or(options.ReplicaCount, min(options.StoreCount, 3))
	if options.LogLevel == nil {
		options.LogLevel = slog.LevelWarn
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: options.LogLevel}))
	}
	c := &Cluster{t: t, options: options}
	t.Cleanup(c.stop)
	for index := range options.CoordinatorCount {
		c.CoordinatorNodes = append(c.CoordinatorNodes, c.newNode(fmt.Sprintf("coordinator-%d", index+1), c.runCoordinator))
	}
	for _, n := range c.CoordinatorNodes {
		n.Start()
	}
	for range options.StoreCount {
		c.AddStore()
	}
	c.client = c.NewClient()
	c.waitUntilServing()
	return c
}

func (c *Cluster) waitUntilServing() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	for {
		// On a busy machine the first election can outlast the client's timeout.
		if _, err := c.client.GetStableTimestamp(ctx); err == nil {
			return
		} else if !errors.Is(err, client.ErrUnavailable) {
			c.t.Fatalf("cluster did not start: %v", err)
		}
	}
}

// AddStore starts one more store.
func (c *Cluster) AddStore() *Node {
	n := c.newNode(fmt.Sprintf("store-%d", len(c.StoreNodes)+1), c.runStore)
	c.StoreNodes = append(c.StoreNodes, n)
	n.Start()
	return n
}

// AddCoordinator starts one more coordinator. Other nodes learn its address when they restart.
func (c *Cluster) AddCoordinator() *Node {
	n := c.newNode(fmt.Sprintf("coordinator-%d", len(c.CoordinatorNodes)+1), c.runCoordinator)
	c.CoordinatorNodes = append(c.CoordinatorNodes, n)
	n.Start()
	return n
}

// ReplaceCoordinator stops a coordinator for good, and starts an empty one of the
// same name at a new address. Other nodes learn that address when they restart.
func (c *Cluster) ReplaceCoordinator(index int) *Node {
	replaced := c.CoordinatorNodes[index]
	replaced.Stop()
	// The old port stays reserved, since running nodes still dial it.
	c.t.Cleanup(replaced.close)
	n := c.newNode(replaced.Name, c.runCoordinator)
	c.CoordinatorNodes[index] = n
	n.Start()
	return n
}

// ReplaceAllNodes stops the cluster, and starts an empty one at the same addresses. It does
// not wait until that serves. Earlier clients fail with client.ErrClusterReplaced.
func (c *Cluster) ReplaceAllNodes() {
	nodes := slices.Concat(c.StoreNodes, c.CoordinatorNodes)
	for _, n := range nodes {
		n.Stop()
		n.Disk = vfs.NewCrashableMem()
	}
	c.client = c.NewClient()
	for _, n := range nodes {
		n.Start()
	}
}

// Coordinators returns the addresses of the coordinators.
func (c *Cluster) Coordinators() []string {
	var addresses []string
	for _, n := range c.CoordinatorNodes {
		addresses = append(addresses, n.Address)
	}
	return addresses
}

// NewDialOptions returns dialOptions, after those that a connection to the cluster needs.
func (c *Cluster) NewDialOptions(dialOptions ...grpc.DialOption) []grpc.DialOption {
	if c.options.Network == nil {
		return dialOptions
	}
	return append([]grpc.DialOption{tunnel.WithDialer(c.options.Network.NewHost("client").Dial)}, dialOptions...)
}

// NewClient returns a client that is closed when the test ends.
func (c *Cluster) NewClient(dialOptions ...grpc.DialOption) *client.Client {
	c.t.Helper()
	opened, err := client.Open(client.Config{Coordinators: c.Coordinators(), DialOptions: c.NewDialOptions(dialOptions...)})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func (c *Cluster) newLogger(nodeName string) *slog.Logger {
	return c.options.Logger.With("node", nodeName)
}

func (c *Cluster) runCoordinator(ctx context.Context, config node.Config) error {
	return coordinator.Run(ctx, coordinator.Config{
		Node: config, Peers: c.Coordinators(), LostPeers: c.LostCoordinators, AcceptsDataLoss: len(c.LostCoordinators) > 0,
		ReplicaCount: c.options.ReplicaCount, Retention: c.options.Retention, DeadStoreTimeout: c.options.DeadStoreTimeout,
		Clock: c.options.Clock, SplitLoad: c.options.SplitLoad, MergeDelay: c.options.MergeDelay,
		FailureDomain: c.options.FailureDomains[config.Name],
	})
}

func (c *Cluster) runStore(ctx context.Context, config node.Config) error {
	config.MemoryBudget = memory.Budget(c.options.StoreBudgetBytes)
	return store.Run(ctx, store.Config{
		Node: config, Coordinators: c.Coordinators(), MemoryBytes: cmp.Or(c.options.MemoryBytes, 64<<20),
		SplitBytes: c.options.SplitBytes, MaxBacklog: c.options.MaxBacklog, FailureDomain: c.options.FailureDomains[config.Name],
	})
}

func (c *Cluster) stop() {
	var group sync.WaitGroup
	for _, n := range append(c.StoreNodes, c.CoordinatorNodes...) {
		group.Go(n.close)
	}
	group.Wait()
}
