package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/network/security"
)

func newUpCommand() *cobra.Command {
	config := launcher.Config{WorkerCount: launcher.DefaultWorkerCount}
	var isJSON bool
	command := &cobra.Command{
		Use:   "up --data-dir D",
		Short: "Run a local cluster in the foreground",
		Long: `Run three coordinators, the stores, the workers and a gateway as separate
processes on loopback ports. A process that exits is restarted. SIGINT or SIGTERM
stops all of them.

Run again, the command reopens D. --stores, --replicas and --base-port then default
to their values in the last run, and --tls stays on for as long as D/tls exists.
To add stores, raise --stores. Before lowering it, drain the last ones.

The gateway listens on --base-port P, the coordinators on P+1 to P+3, and the stores
from P+4 up. One monitoring port for each node follows: 16 ports by default.

  D/cluster.json         the endpoint, the coordinators, and each process with its name,
                         role, pid, running, restarts, data_dir, address,
                         monitor_address and log_file. It exists only while the
                         cluster serves, and is replaced atomically.
  D/logs/NAME.log        the output of one node, over all runs
  D/before-recovery-ID   the directories that --accept-data-loss has replaced

The command exits with 1 if a port is busy, another 'up' runs in D, the cluster does
not serve within 2 minutes, or D was rolled back to an old copy. With
--accept-data-loss, it first runs 'cutwater recover' if D is an old copy or has lost
a quorum. The cluster then has a new index_id.

A node gets SIGKILL 15 s after SIGTERM. None outlives the command, even after SIGKILL.`,
		Example: "  cutwater up --data-dir data\n  cutwater up --data-dir data --stores 5 --base-port 9000 --memory 1GiB",
		Args:    requireNoArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.WorkerCount == 0 {
				config.WorkerCount = -1
			}
			return runLocalCluster(command, config, isJSON)
		},
	}
	addDirectoryFlag(command, &config.DataDirectory, "data-dir", "where the cluster keeps its data and logs")
	addIntegerFlag(command, &config.StoreCount, 1, "stores", fmt.Sprintf("number of stores (default %d)", launcher.DefaultStoreCount))
	addIntegerFlag(command, &config.WorkerCount, 0, "workers", "number of workers")
	addIntegerFlag(command, &config.BasePort, 1, "base-port", fmt.Sprintf("port of the gateway; the other nodes use the next ones (default %d)", launcher.DefaultBasePort))
	addIntegerFlag(command, &config.ReplicaCount, 1, "replicas", "replicas of each shard (default 3, or 1 with fewer than 3 stores)")
	addCoordinatorTuningFlags(command, &config.Retention, &config.DeadStoreTimeout)
	addMemoryFlag(command, &config.StoreMemory, "store", storeMemoryUsage)
	addStoreTuningFlags(command, &config.SplitBytes, &config.LogRetentionBytes, &config.MaxBacklog)
	addIntegerFlag(command, &config.WorkerConcurrency, 1, "worker-concurrency", workerConcurrencyUsage)
	addRankingViewsFlag(command, &config.OmitsRankingViews)
	addLogLevelFlag(command, &config.LogLevel, "level of the logs of the nodes")
	command.Flags().BoolVar(&config.EnableDebug, "debug", false, debugUsage+" of every node")
	command.Flags().BoolVar(&config.EnableTLS, "tls", false, localTLSUsage)
	command.Flags().BoolVar(&config.AcceptsDataLoss, "accept-data-loss", false,
		"recover D if it is an old copy or has lost a quorum")
	command.Flags().BoolVar(&isJSON, "json", false, "print the content of cluster.json once the cluster serves")
	return command
}

func runLocalCluster(command *cobra.Command, config launcher.Config, isJSON bool) error {
	ctx := command.Context()
	defer ignoreBrokenPipes()()
	config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	cluster, err := launcher.Start(ctx, config)
	switch {
	case err != nil && ctx.Err() != nil:
		return nil
	case errors.Is(err, launcher.ErrInvalidConfig):
		return usageError{err}
	case errors.Is(err, syscall.EADDRINUSE):
		return fmt.Errorf("%w\nStop the process that listens there, or select other ports with --base-port", err)
	case err != nil:
		return err
	}
	if isJSON {
		err = writeJSONLine(command.OutOrStdout(), cluster.GetManifest())
	} else {
		err = printLocalCluster(command.OutOrStdout(), cluster)
	}
	if err == nil {
		<-ctx.Done()
		config.Logger.Info("stopping the cluster")
	}
	return errors.Join(err, cluster.Stop())
}

func printLocalCluster(output io.Writer, cluster *launcher.Cluster) error {
	processes := cluster.ListProcesses()
	rows := newTable(output)
	rows.addRow("NODE", "PID", "ADDRESS")
	for _, process := range processes {
		rows.addRow(process.Name, process.PID, process.Address)
	}
	rows.addRow()
	rows.addRow("Logs are in " + filepath.Dir(processes[0].LogFile) + ".")
	rows.addRow("The console is at " + cluster.GetEndpoint() + "/")
	rows.addRow("Serving at " + cluster.GetEndpoint() + "; Ctrl-C stops the cluster.")
	if cluster.GetEndpoint() != defaultEndpoint {
		rows.addRow("For client commands: export " + endpointVariable + "=" + cluster.GetEndpoint())
	}
	if directory := cluster.GetManifest().TLSDirectory; directory != "" {
		rows.addRow(fmt.Sprintf("For TLS: export %s=%s %s=$(cat %s)", caFileVariable, quoteShellWord(cluster.GetCredentials().CAFile),
			tokenVariable, quoteShellWord(security.GetTokenPath(directory, security.ScopeAdmin))))
	}
	return rows.flush()
}

var shellLiteralPattern = regexp.MustCompile(`^[\w%+,./:=@-]+$`)

func quoteShellWord(text string) string {
	if shellLiteralPattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
