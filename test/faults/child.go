package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/coordinator"
	"github.com/cutwater/cutwater/internal/gateway"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/process/timeslice"
	"github.com/cutwater/cutwater/internal/store"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/faults/history"
	"github.com/cutwater/cutwater/test/faults/network"
	"github.com/cutwater/cutwater/test/faults/workload"
)

// childVariable holds the childConfig, in JSON, of a process that the harness started.
const childVariable = "CUTWATER_FAULTS_CHILD"

// These settings are small, so that one minute of light load causes splits,
// merges, log truncations, snapshots, repairs and collections.
const (
	splitBytes        = 512 << 10
	logRetentionBytes = 512 << 10
	memoryBytes       = 32 << 20
	mergeDelay        = 3 * time.Second
	retention         = 3 * time.Second
	deadStoreTimeout  = 4 * time.Second
)

type role string

const (
	roleCoordinator role = "coordinator"
	roleStore       role = "store"
	roleWorker      role = "worker"
	roleGateway     role = "gateway"
	roleClient      role = "client"
)

// childConfig is fixed for the life of a process.
type childConfig struct {
	Role role
	Name string
	// Incarnation is Name with the number of this start.
	Incarnation   string
	Address       string
	Coordinators  []string
	ReplicaCount  int
	RunDirectory  string
	DataDirectory string
	Seed          uint64
}

// conditions are the faults that a process applies to itself. The harness writes
// each new value to its standard input.
type conditions struct {
	Rules       []network.Rule
	ClockOffset time.Duration
	StallPoint  network.StallPoint
	// BytesPerSecond limits the process's link, unless it is zero.
	BytesPerSecond int64
	// AvailableBytes, unless nil, is the free space plus the ballast of a node's disk, when it is set
	// and at each start.
	AvailableBytes *int64
	// MaxBacklog applies from a store's next start.
	MaxBacklog int
}

// child is this executable in the role of one process of the cluster.
type child struct {
	childConfig
	logger                  *slog.Logger
	injector                *network.Injector
	staller                 network.Staller
	clockOffset, maxBacklog atomic.Int64
	disk                    *limitedDisk
}

// runChildIfRequested does not return in a process that the harness started.
func runChildIfRequested() {
	encoded := os.Getenv(childVariable)
	if encoded == "" {
		return
	}
	c := &child{logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := json.Unmarshal([]byte(encoded), &c.childConfig)
	if err == nil {
		err = c.runRole(ctx)
	}
	if err != nil {
		c.logger.Error("process failed", "error", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// receiveConditions applies the next value. The end of the input means that the
// harness has exited.
func (c *child) receiveConditions(decoder *json.Decoder) {
	var next conditions
	if err := decoder.Decode(&next); err != nil {
		c.logger.Error("standard input ended", "error", err)
		os.Exit(1)
	}
	c.injector.SetRules(next.Rules)
	c.injector.SetBandwidth(next.BytesPerSecond)
	c.staller.SetPoint(next.StallPoint)
	c.clockOffset.Store(int64(next.ClockOffset))
	c.maxBacklog.Store(int64(next.MaxBacklog))
	if err := c.disk.setLimit(next.AvailableBytes); err != nil {
		c.logger.Error("the disk limit was not applied", "error", err)
		os.Exit(1)
	}
}

func (c *child) runRole(ctx context.Context) error {
	c.injector, c.disk = network.NewInjector(c.Name), newLimitedDisk(c.DataDirectory)
	decoder := json.NewDecoder(os.Stdin)
	c.receiveConditions(decoder)
	go func() {
		for {
			c.receiveConditions(decoder)
		}
	}()
	switch c.Role {
	case roleCoordinator, roleStore:
		return c.runNode(ctx)
	case roleGateway:
		return gateway.Run(ctx, gateway.Config{ListenAddress: c.Address, Coordinators: c.Coordinators, Logger: c.logger, DialOptions: []grpc.DialOption{c.injector.GetDialOption(), tunnel.WithReporting(c.Name, c.logger, nil)}})
	default:
		return c.runWorkload(ctx)
	}
}

func (c *child) runNode(ctx context.Context) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Address)
	if err != nil {
		return err
	}
	config := node.Config{
		Scheduler: timeslice.NewScheduler(), Name: c.Name, DataDirectory: c.DataDirectory, FS: c.disk.getFS(), LogRetentionBytes: logRetentionBytes, Logger: c.logger,
		// The gateway of takeBackup is the one peer without a name.
		Listener: c.injector.WrapListener(listener, gatewayName), ServerOptions: c.injector.GetServerOptions(),
		DialOptions: []grpc.DialOption{c.injector.GetDialOption(), grpc.WithChainUnaryInterceptor(c.saveEventCounts)},
	}
	if c.Role == roleStore {
		return store.Run(ctx, store.Config{Node: config, Coordinators: c.Coordinators, MemoryBytes: memoryBytes, SplitBytes: splitBytes, MaxBacklog: int(c.maxBacklog.Load())})
	}
	// The coordinator's log grows slowly, and must be truncated too.
	config.LogRetentionBytes /= 64
	if runSeed := c.Seed >> 32; runSeed%2 == 0 {
		config.ServerOptions = append(config.ServerOptions, grpc.ChainStreamInterceptor(network.MultiplyOracleLoad))
	}
	return coordinator.Run(ctx, coordinator.Config{
		Node: config, Peers: c.Coordinators, ReplicaCount: c.ReplicaCount, Retention: retention, MergeDelay: mergeDelay, DeadStoreTimeout: deadStoreTimeout,
		Clock: func() time.Time { return time.Now().Add(time.Duration(c.clockOffset.Load())) },
	})
}

// saveEventCounts keeps the counts of a store's last heartbeat, which the
// coordinator forgets when the store restarts.
func (c *child) saveEventCounts(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if heartbeat, isHeartbeat := request.(*pb.HeartbeatRequest); isHeartbeat {
		if err := writeEventCounts(c.RunDirectory, c.Incarnation, heartbeat.Events); err != nil {
			c.logger.Error("event counts were not saved", "error", err)
		}
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func (c *child) runWorkload(ctx context.Context) error {
	recorder, err := history.NewRecorder(getHistoryDirectory(c.RunDirectory), c.Incarnation)
	if err != nil {
		return err
	}
	cluster, err := client.Open(client.Config{Coordinators: c.Coordinators, DialOptions: []grpc.DialOption{c.injector.GetDialOption(), tunnel.WithReporting(c.Name, c.logger, nil), c.staller.GetDialOption()}})
	if err != nil {
		return err
	}
	defer cluster.Close()
	storage := &workload.Storage{Client: cluster, Recorder: recorder}
	if c.Role == roleClient {
		storage.Run(ctx, c.Seed)
		// A client that has lived through the faults must be able to commit again.
		return storage.CommitToAllTables(context.Background())
	}
	for {
		index, err := linkindex.Open(ctx, cluster)
		if err == nil {
			group, ctx := errgroup.WithContext(ctx)
			group.Go(func() error { return c.runBackfilledObservers(ctx, storage) })
			group.Go(func() error {
				return observer.Run(ctx, cluster, observer.Options{Name: c.Name, Logger: c.logger}, append(storage.ListObservers(), index.Observer(), index.RankingObserver())...)
			})
			return group.Wait()
		}
		if errors.Is(err, linkindex.ErrIncompatibleSchema) {
			return fmt.Errorf("open the link index: %w", err)
		}
		if rpc.Sleep(ctx, pollInterval) != nil {
			return nil
		}
	}
}
