package cli

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/coordinator"
	"github.com/cutwater/cutwater/internal/gateway"
	"github.com/cutwater/cutwater/internal/network/security"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/process/cpumeter"
	"github.com/cutwater/cutwater/internal/process/singlecore"
	"github.com/cutwater/cutwater/internal/process/timeslice"
	"github.com/cutwater/cutwater/internal/storage/emulateddisk"
	"github.com/cutwater/cutwater/internal/store"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

// The default addresses are those of the first node of each role under "up".
const (
	defaultGatewayAddress     = "127.0.0.1:7400"
	defaultCoordinatorAddress = "127.0.0.1:7401"
	defaultStoreAddress       = "127.0.0.1:7404"
)

const (
	workerShutdownTimeout = 10 * time.Second
	// defaultShutdownDelay exceeds the 6 s in which HAProxy by default fails three checks.
	defaultShutdownDelay = 8 * time.Second
)

const workerConcurrencyUsage = "concurrent batches of a worker (default: follows the load, within its memory)"

const storeMemoryUsage = "bound on the memory of each store (default 4GiB; together at most half of the machine or cgroup)"

// adaptCoreCount runs singlecore.FollowLoad, unless the node shares its process.
func adaptCoreCount(ctx context.Context, options nodeOptions) {
	if !isWholeProcess(ctx) {
		return
	}
	if err := singlecore.FollowLoad(ctx); err != nil {
		options.logger.Warn("GOMAXPROCS does not follow the load", "error", err)
	}
}

func newCoordinatorCommand() *cobra.Command {
	config := coordinator.Config{Node: node.Config{ListenAddress: defaultCoordinatorAddress}}
	command := newNodeCommand(&cobra.Command{
		Use:   "coordinator --data-dir D",
		Short: "Run a coordinator: timestamps, shard map and membership",
		Long: `Run one coordinator. Run six, two in each zone, and start each with the same
--coordinators list, which includes its own advertised address. Without the list,
it is the only coordinator.`,
		Example: "  cutwater coordinator --data-dir /var/lib/cutwater --listen 10.0.0.1:7401 --tls-dir tls/node \\\n    --coordinators 10.0.0.1:7401,10.0.0.2:7401,10.0.0.3:7401,10.0.0.4:7401,10.0.0.5:7401,10.0.0.6:7401",
	}, true, func(ctx context.Context, options nodeOptions) error {
		if err := completeNodeConfig(ctx, &config.Node, options); err != nil {
			return err
		}
		config.Peers = options.coordinators
		if len(config.Peers) == 0 {
			config.Peers = []string{config.Node.AdvertiseAddress}
		}
		if !slices.Contains(config.Peers, config.Node.AdvertiseAddress) {
			return newUsageError("--coordinators does not include this node's address %s; set --listen or --advertise to one of its items", config.Node.AdvertiseAddress)
		}
		for _, address := range config.LostPeers {
			if address == config.Node.AdvertiseAddress || !slices.Contains(config.Peers, address) {
				return newUsageError("--declare-lost %s is not another coordinator of --coordinators", address)
			}
		}
		if err := config.CheckDataLossIsAccepted(); err != nil {
			return usageError{err}
		}
		go adaptCoreCount(ctx, options)
		return coordinator.Run(ctx, config)
	})
	command.Flags().StringSliceVar(&config.LostPeers, "declare-lost", nil, "`addresses` of coordinators that are down, and that this restart need not wait for")
	command.Flags().BoolVar(&config.AcceptsDataLoss, "accept-data-loss", false,
		"allow --declare-lost, which can drop commits, and start a new timeline")
	addRemovedFlags(command, recoveryReplacement, "rebuild-from", "rebuild-store-count", "rebuild-cluster-id")
	addStatefulNodeFlags(command, &config.Node)
	command.Flags().StringVar(&config.FailureDomain, "failure-domain", "", "`name` of the zone, during whose maintenance this coordinator does not lead")
	addIntegerFlag(command, &config.ReplicaCount, 1, "replicas", "replicas of each shard (default 3)")
	addCoordinatorTuningFlags(command, &config.Retention, &config.DeadStoreTimeout)
	return command
}

func newStoreCommand() *cobra.Command {
	config := store.Config{Node: node.Config{ListenAddress: defaultStoreAddress, Scheduler: timeslice.NewScheduler()}}
	command := newNodeCommand(&cobra.Command{
		Use:     "store --data-dir D --coordinators ADDRESSES",
		Short:   "Run a store: replicas of shards",
		Long:    "Run one store. With an empty data directory, it joins the cluster as a new store.",
		Example: "  cutwater store --data-dir /var/lib/cutwater --listen 10.0.1.1:7404 --name store-1 \\\n    --failure-domain rack-1 --tls-dir tls/node --coordinators $CUTWATER_COORDINATORS",
	}, false, func(ctx context.Context, options nodeOptions) error {
		if err := completeNodeConfig(ctx, &config.Node, options); err != nil {
			return err
		}
		config.Coordinators, config.CPUMeter = options.coordinators, cpumeter.New()
		return store.Run(ctx, config)
	})
	addStatefulNodeFlags(command, &config.Node)
	command.Flags().StringVar(&config.FailureDomain, "failure-domain", "", "`name` of the rack or zone; replicas of a shard go to different ones (default: the host of its address)")
	addStoreTuningFlags(command, &config.SplitBytes, &config.Node.LogRetentionBytes, &config.MaxBacklog)
	return command
}

func newWorkerCommand() *cobra.Command {
	observerOptions := observer.Options{ShutdownTimeout: workerShutdownTimeout}
	command := newNodeCommand(&cobra.Command{
		Use:     "worker --coordinators ADDRESSES",
		Short:   "Run a worker: updates the views from changed pages",
		Long:    "Run one worker. It has no state; run as many as the load needs.",
		Example: "  cutwater worker --tls-dir tls/node --coordinators $CUTWATER_COORDINATORS",
	}, false, func(ctx context.Context, options nodeOptions) error {
		observerOptions.Name, observerOptions.Logger, observerOptions.Metrics = options.name, options.logger, options.monitor.Registry
		observerOptions.MemoryBytes = options.budget.GetBytes()
		config := client.Config{Coordinators: options.coordinators, DialOptions: options.newClientDialOptions()}
		return client.RunWithClient(ctx, config, func(ctx context.Context, storage *client.Client) error {
			index, err := linkindex.OpenWhenAvailable(ctx, storage, options.logger)
			if err != nil {
				return err
			}
			options.monitor.SetReady()
			options.logger.Info("worker is ready", "index_id", index.GetCreationTimestamp())
			return index.RunWorker(ctx, observerOptions)
		})
	})
	addIntegerFlag(command, &observerOptions.Concurrency, 1, "concurrency", workerConcurrencyUsage)
	return command
}

func newGatewayCommand() *cobra.Command {
	config := gateway.Config{ShutdownDelay: defaultShutdownDelay, ListenAddress: defaultGatewayAddress}
	command := newNodeCommand(&cobra.Command{
		Use:     "gateway --coordinators ADDRESSES",
		Short:   "Run a gateway: the HTTP API for ingest and queries",
		Long:    "Run one gateway. It has no state. With --tls-dir it serves HTTPS and requires tokens.",
		Example: "  cutwater gateway --listen 10.0.2.1:7400 --tls-dir tls/gateway \\\n    --coordinators $CUTWATER_COORDINATORS",
	}, false, func(ctx context.Context, options nodeOptions) error {
		config.Coordinators, config.Logger, config.Monitor = options.coordinators, options.logger, options.monitor
		config.Name, config.DialOptions, config.MemoryBudget = options.name, options.newClientDialOptions(), options.budget
		if directory := options.security.tlsDirectory; directory != "" {
			var err error
			if config.Credentials, err = security.LoadGatewayCredentials(directory); err != nil {
				return explainTLSDirectoryError("gateway", err)
			}
			reportExpiry(options, "gateway", config.Credentials.TLS)
		}
		go adaptCoreCount(ctx, options)
		return gateway.Run(ctx, config)
	})
	addAddressFlag(command, &config.ListenAddress, "listen", "address of the HTTP API")
	addRankingViewsFlag(command, &config.OmitsRankingViews)
	addDurationFlag(command, &config.ShutdownDelay, "shutdown-delay", "how long to continue serving, as not ready, after SIGTERM")
	addDurationFlag(command, &config.ShutdownTimeout, "shutdown-timeout", "how long the requests in flight may take after --shutdown-delay (default 30s)")
	return command
}

// newClientDialOptions returns the dial options of a worker or gateway.
func (o nodeOptions) newClientDialOptions() []grpc.DialOption {
	return append([]grpc.DialOption{tunnel.WithReporting(o.name, o.logger, o.monitor)}, o.security.dialOptions...)
}

func addStatefulNodeFlags(command *cobra.Command, config *node.Config) {
	addDirectoryFlag(command, &config.DataDirectory, "data-dir", "where the node keeps its data")
	addAddressFlag(command, &config.ListenAddress, "listen", "address to listen on")
	addAddressFlag(command, &config.AdvertiseAddress, "advertise", "address at which other nodes reach this one (default: --listen)")
}

func addCoordinatorTuningFlags(command *cobra.Command, retention, deadStoreTimeout *time.Duration) {
	addDurationFlag(command, retention, "gc-retention", "how long old snapshots stay readable (default 10m)")
	addDurationFlag(command, deadStoreTimeout, "dead-store-timeout", "how long a store may miss heartbeats before its replicas are replaced (default 5m)")
}

func addStoreTuningFlags(command *cobra.Command, splitBytes, logRetentionBytes *int64, maxBacklog *int) {
	command.Flags().Var(parsedValue[int64]{splitBytes, "size", parseSplitBytes}, "split-bytes",
		"uncompressed size of a subrange of a shard, within a factor of two; at least 1MiB (default 2GiB, less on a small disk)")
	addSizeFlag(command, logRetentionBytes, "log-retention-bytes", "Raft log that a store keeps for lagging replicas (default a quarter of --memory, less on a small disk)")
	addIntegerFlag(command, maxBacklog, 1, "max-backlog", "unindexed pages in a shard at which ingest is slowed (default 20000)")
}

// completeNodeConfig fills the fields of config that no flag of its own sets.
func completeNodeConfig(ctx context.Context, config *node.Config, options nodeOptions) (err error) {
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, config.ListenAddress)
	if host, port, _ := net.SplitHostPort(config.AdvertiseAddress); host == "" || net.ParseIP(host).IsUnspecified() || port == "0" {
		return newUsageError("other nodes cannot connect to %s; set --advertise to a host and port that they can reach", config.AdvertiseAddress)
	}
	config.Name, config.Logger, config.Monitor = cmp.Or(options.name, config.AdvertiseAddress), options.logger, options.monitor
	config.MemoryBudget = options.budget
	config.DialOptions, config.ServerOptions = options.security.dialOptions, options.security.serverOptions
	if options.diskProfilePath != "" {
		config.FS, err = emulateddisk.FollowFile(ctx, options.diskProfilePath)
	}
	return err
}
