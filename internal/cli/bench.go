package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/bench"
)

// benchClusterFlags configure the cluster that bench starts, so --endpoint excludes them.
var benchClusterFlags = []string{
	"data-dir", "stores", "workers", "replicas", "dead-store-timeout",
	"memory", "split-bytes", "log-retention-bytes", "max-backlog", "worker-concurrency", "ranking-views", "debug", "tls", "link-delay", "node-cores",
	"sync-delay", "read-delay", "disk-bandwidth", "store-speeds",
}

func newBenchCommand() *cobra.Command {
	options := bench.NewDefaultOptions()
	var outputFile string
	var credentials credentialFlags
	var isSaturating, isSustained, isJSON bool
	command := &cobra.Command{
		Use:   "bench [SCENARIO]",
		Short: "Measure throughput, CPU cost and freshness",
		Long: `Start a local cluster, run a scenario on it, and check the answers. The last line
is the headline figure. A run that fails a check exits with 1.

` + describeScenarios() + "\n" + describeWorkloads("--preload"),
		Example: "  cutwater bench\n  cutwater bench --saturate\n  cutwater bench --sustained --rate 10000\n  cutwater bench hot-counter --duration 20s",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				options.Scenario = arguments[0]
			}
			for _, scenario := range bench.ListScenarios() {
				if scenario.Name == options.Scenario && !command.Flags().Changed("rate") {
					options.Rate = scenario.DefaultRate
				}
			}
			if isSaturating {
				options.Rate = 0
			}
			if isSustained {
				options.PreloadPages, options.Duration = bench.SustainedPreloadPages, bench.SustainedDuration
			}
			if options.Endpoint != "" {
				var err error
				if options.Credentials, err = credentials.loadCredentials(); err != nil {
					return usageError{err}
				}
				options.Endpoint = addDefaultScheme(options.Endpoint, options.Credentials)
			}
			return runBenchmark(command, options, outputFile, isJSON)
		},
	}
	flags := command.Flags()
	addIntegerFlag(command, &options.Rate, 1, "rate", "scheduled page changes or operations per second; the default shown is that of crawl")
	addIntegerFlag(command, &options.ClientCount, 1, "clients", "concurrent callers in a scenario that sends no changes (default depends on the scenario)")
	addIntegerFlag(command, &options.InlinkCount, 1, "inlinks", "links to the target of many-inlinks")
	addIntegerFlag(command, &options.ShardCount, 1, "shards", "shards of idle-shards (default 50 per store)")
	flags.BoolVar(&isSaturating, "saturate", false, "send as fast as the cluster accepts, to find the peak throughput")
	addDurationFlag(command, &options.Duration, "duration", "how long to send changes")
	addIntegerFlag(command, &options.PreloadPages, 0, "preload", "live pages to index before the measurement")
	options.PreloadMethod = bench.PreloadIngest
	addChoiceFlag(command, &options.PreloadMethod, "preload-method", "how to preload", bench.PreloadIngest, bench.PreloadPresplit, bench.PreloadInitialLoad)
	flags.BoolVar(&isSustained, "sustained", false, fmt.Sprintf("use --preload %d --duration %s", bench.SustainedPreloadPages, bench.SustainedDuration))
	addIntegerFlag(command, &options.QueryRate, 0, "query-rate", "background queries per second")
	addUnsignedFlag(command, &options.Seed, "seed", "seed of the synthetic crawl")
	flags.StringVar(&options.Workload, "workload", options.Workload, "mix of changes")
	flags.StringVar(&outputFile, "output", "bench-result.json", "`file` for the result as JSON; empty writes none")
	flags.BoolVar(&isJSON, "json", false, "print the result as JSON instead of a table")
	flags.StringVar(&options.Endpoint, "endpoint", "", "`URL` of a gateway of a running cluster to use, whose index is empty unless --start is set")
	credentials.addFlags(command)
	addTLSDirectoryFlag(command, &options.TLSDirectory, "with a node's certificate, for the connections to the nodes behind --endpoint")
	addUnsignedFlag(command, &options.StartIndex, "start", "continue an index that has this many changes of the stream, from end_index of the last run")
	addIntegerFlag(command, &options.AllowedExitCount, 0, "allowed-exits", "processes behind --endpoint that you will kill during the run")
	flags.BoolVar(&options.SkipsChecks, "skip-checks", false, "omit verify and the page checksum; the run does not count")
	addIntegerFlag(command, &options.Partition.Count, 1, "partitions", "number of load processes that share the rates; needs --endpoint and --run-name")
	addIntegerFlag(command, &options.Partition.Index, 0, "partition", "index of this load process, from 0, which reports for all")
	flags.StringVar(&options.Partition.RunName, "run-name", "", "`name` under which the load processes meet, new for each run")

	config := &options.Cluster
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` in which to keep the cluster's data and logs (default temporary)")
	addIntegerFlag(command, &config.StoreCount, 1, "stores", "number of stores")
	addIntegerFlag(command, &config.WorkerCount, 1, "workers", "number of workers")
	addIntegerFlag(command, &config.ReplicaCount, 1, "replicas", "replicas of each shard (default 3, or 1 with fewer than 3 stores)")
	addCoordinatorTuningFlags(command, &config.Retention, &config.DeadStoreTimeout)
	flags.Lookup("gc-retention").Usage = "how long old snapshots stay readable; with --endpoint, the setting of that cluster"
	addMemoryFlag(command, &config.StoreMemory, "store", storeMemoryUsage)
	addStoreTuningFlags(command, &config.SplitBytes, &config.LogRetentionBytes, &config.MaxBacklog)
	addIntegerFlag(command, &config.WorkerConcurrency, 1, "worker-concurrency", workerConcurrencyUsage)
	addRankingViewsFlag(command, &config.OmitsRankingViews)
	addDurationFlag(command, &options.LinkDelay, "link-delay", "time added to the round trip of each connection to a store or coordinator")
	addDurationFlag(command, &options.Disk.SyncDelay, "sync-delay", "time added to each fsync of the stores")
	addDurationFlag(command, &options.Disk.ReadDelay, "read-delay", "time added to each random read of the stores")
	addSizeFlag(command, &options.Disk.WriteBytesPerSecond, "disk-bandwidth", "bytes per second that each store's disk writes (default no limit)")
	addIntegerFlag(command, &options.NodeCoreCount, 1, "node-cores", "GOMAXPROCS of each node (default all cores)")
	flags.Float64SliceVar(&options.StoreSpeeds, "store-speeds", nil,
		"`shares` of one core for the stores in order, the last for all others (default no limit)")
	flags.BoolVar(&config.EnableDebug, "debug", false, debugUsage+" of every node")
	flags.BoolVar(&config.EnableTLS, "tls", false, localTLSUsage)

	command.MarkFlagsMutuallyExclusive("rate", "saturate")
	command.MarkFlagsMutuallyExclusive("sustained", "preload")
	command.MarkFlagsMutuallyExclusive("sustained", "duration")
	for _, name := range benchClusterFlags {
		command.MarkFlagsMutuallyExclusive("endpoint", name)
	}
	return command
}

func describeScenarios() string {
	text := "Scenarios:\n"
	for _, scenario := range bench.ListScenarios() {
		text += fmt.Sprintf("  %-18s  %s\n", scenario.Name, scenario.Description)
	}
	return text
}

func runBenchmark(command *cobra.Command, options bench.Options, outputFile string, isJSON bool) error {
	if outputFile != "" {
		if err := checkFileWritable(outputFile); err != nil {
			return newUsageError("--output: %w", err)
		}
	}
	defer runtime.KeepAlive(tuneCollector(command.Name(), 0))
	options.Logf = newConsole(command.ErrOrStderr()).printLine
	options.Cluster.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	report, err := bench.Run(command.Context(), options)
	if errors.Is(err, bench.ErrInvalidOptions) {
		return usageError{err}
	} else if err != nil {
		return err
	}
	// A file that cannot be written does not cost the printed result.
	var fileErr error
	if outputFile != "" {
		if fileErr = writeReportFile(outputFile, report); fileErr == nil {
			options.Logf("Wrote %s\n", outputFile)
		}
	}
	if isJSON {
		err = writeJSONLine(command.OutOrStdout(), report)
	} else {
		err = report.WriteTable(command.OutOrStdout())
	}
	if !report.Passed {
		err = errors.Join(err, errors.New("the run failed a check"))
	}
	return errors.Join(err, fileErr)
}

func writeReportFile(path string, report *bench.Report) error {
	text, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
