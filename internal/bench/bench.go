// Package bench measures a cluster from outside, through the gateway's HTTP API
// and the transaction API.
// docs/internals/benchmarking.md has the method, and bench/README.md
// every figure.
//
// A scenario is one file with a function that takes a session, and one entry in
// the scenarios table.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/emulateddisk"
)

// ErrInvalidOptions is wrapped by the errors of Run that a field of Options causes.
var ErrInvalidOptions = errors.New("invalid benchmark options")

// Scenario is a named measurement.
type Scenario struct {
	Name        string
	Description string
	// DefaultRate and DefaultClientCount suit the scenario, as values of Options.Rate
	// and Options.ClientCount. The latter is zero if the scenario ignores that option.
	DefaultRate, DefaultClientCount int
	// workload, unless empty, replaces Options.Workload.
	workload string
	run      func(context.Context, *session) error
}

const defaultCrawlRate = 3000

var scenarios = append([]Scenario{
	{"crawl", "ingest a synthetic crawl while queries run", defaultCrawlRate, 0, "", runCrawl},
	{"burst", "crawl above the sustainable rate, and time the drain", 20_000, 0, "", runBurst},
	{"step", "crawl from an idle cluster, and report the peak of freshness", 10_000, 0, "", runStep},
	{"overload", "find the highest fresh rate, and then crawl at twice that", defaultCrawlRate, 0, "", runOverload},
	{"hot-url", "crawl with a link from every page to one URL, and read its count", defaultCrawlRate, 0, "viral-target", runHotURL},
	{"hot-count", "add or remove a link to one URL in every change, and read its count", defaultCrawlRate, 0, "viral-toggle", runHotURL},
	{"hot-domain", "crawl one domain, and read its summary", defaultCrawlRate, 0, "hot-domain", runHotDomain},
	{"hot-cluster", "crawl one duplicate cluster, and read its size", defaultCrawlRate, 0, "giant-cluster", runHotCluster},
	{"watch", "crawl while one consumer reads the change feed", defaultCrawlRate, 0, "", runWatch},
	{"watch-totals", "the same, with the totals of counts and domains", defaultCrawlRate, 0, "", runWatchTotals},
	{"kill-store", "crawl while the store with the most leaders is killed", defaultCrawlRate, 0, "", runKillStore},
	{"kill-oracle", "crawl while the oracle's leader is killed", defaultCrawlRate, 0, "", runKillOracle},
	{"kill-workers", "crawl while half of the workers are killed", defaultCrawlRate, 0, "", runKillWorkers},
	{"kill-committing", "crawl while 30 workers in turn are killed in mid-commit", defaultCrawlRate, 0, "", runKillCommitting},
	{"pause-committing", "crawl while 30 workers in turn are paused in mid-commit", defaultCrawlRate, 0, "", runPauseCommitting},
	{"churn", "crawl while shards split and 5% of the workers restart every 10 s", defaultCrawlRate, 0, "", runChurn},
	{"queries", "query counts and the first 100 inlinks", 0, 64, "", runQueries},
	{"many-inlinks", "query a target before and after it loses 99% of its inlinks", 0, 0, "", runManyInlinks},
	{"export", "time export and verify", 0, 0, "", runExport},
	{"hot-counter", "add to one counter in separate transactions, and read it", 40_000, 2000, "", runHotCounter},
	{"contended-cell", "read, modify and write one cell from more and more clients", 0, 1000, "", runContendedCell},
	{"small-transactions", "read and write two rows per transaction", 0, 1000, "", runSmallTransactions},
	{"idle-shards", "split a table into many shards, leave them idle, and restart nodes", 0, 0, "", runIdleShards},
	{"oracle", "allocate timestamps in batches and from separate clients", 400_000, 1000, "", runOracle},
	{"coordinators", "call the commit registry and the oracle as busy stores do", 50_000, 1000, "", runCoordinators},
}, emulatedScenarios...)

// emulatedScenarios inject their faults through the emulation of zones, disks and links.
var emulatedScenarios = []Scenario{
	{"zone-outage", "crawl while the zone of the oracle's leader is killed, and returns", defaultCrawlRate, 0, "", newOutageScenario((*outageRun).interruptZone)},
	{"lost-store", "crawl while a store is lost, and rebuilt on an empty disk", defaultCrawlRate, 0, "", newOutageScenario((*outageRun).replaceStore)},
	{"slow-store", "crawl while the fsyncs of one store take 500 ms", defaultCrawlRate, 0, "", newOutageScenario((*outageRun).delayStoreDisk)},
	{"slow-link", "crawl while the connections to one store have a round trip of 1 s", defaultCrawlRate, 0, "", newOutageScenario((*outageRun).delayStoreLink)},
	{"cold", "crawl while every random read of the stores takes 2 ms", defaultCrawlRate, 0, "", runCold},
}

// ListScenarios returns all scenarios, the default one first.
func ListScenarios() []Scenario {
	return slices.Clone(scenarios)
}

// Options configures Run. Start from NewDefaultOptions.
type Options struct {
	Scenario string `json:"scenario"`
	// Workload and Seed select the stream of package synthetic.
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed,string"`
	// PreloadPages is the number of live pages indexed before the measurement.
	PreloadPages int `json:"preload_pages"`
	// PreloadMethod may be empty, which stands for PreloadIngest.
	PreloadMethod PreloadMethod `json:"preload_method,omitempty"`
	// Duration is how long changes are sent. The backlog drains after it.
	Duration time.Duration `json:"duration_ns"`
	// Rate is the scheduled number of changes per second. Zero saturates the
	// cluster: each request is sent as soon as an earlier one is acknowledged.
	Rate int `json:"rate"`
	// QueryRate is the scheduled number of background queries per second.
	QueryRate int `json:"query_rate"`
	// ClientCount is the number of concurrent callers in a scenario that sends no
	// changes, where Rate counts its operations. Zero selects the scenario's default.
	ClientCount int `json:"clients,omitempty"`
	// InlinkCount is the number of links to the target of the many-inlinks scenario.
	InlinkCount int `json:"inlinks"`
	// ShardCount is the number of shards of the idle-shards scenario. Zero selects 50 per store.
	ShardCount int `json:"shards,omitempty"`
	// LinkDelay is added to the round trip of each connection to a store or coordinator of the cluster that Run starts.
	LinkDelay time.Duration `json:"link_delay_ns,omitempty"`
	// Disk slows the disk of each of those nodes.
	Disk emulateddisk.Profile `json:"disk,omitzero"`
	// NodeCoreCount, unless zero, is the GOMAXPROCS of each node of that cluster.
	NodeCoreCount int `json:"node_cores,omitempty"`
	// StoreSpeeds, unless empty, has the share of one core that each store of that cluster gets.
	// The last value applies to the remaining stores.
	StoreSpeeds []float64 `json:"store_speeds,omitempty"`
	// Endpoint is a gateway of a running cluster. If it is empty, Run starts a cluster.
	Endpoint string `json:"endpoint,omitempty"`
	// Credentials are for Endpoint, and TLSDirectory is for the nodes behind it.
	Credentials  api.Credentials `json:"-"`
	TLSDirectory string          `json:"-"`
	// StartIndex is the number of changes of the stream that the index already has,
	// from an earlier run. If it is zero the index must be empty, and is preloaded.
	StartIndex int64 `json:"start,omitempty"`
	// SkipsChecks omits verify and the page checksum, so that the run does not count.
	// The checks of a later run on the same index cover this one's changes too.
	SkipsChecks bool `json:"skip_checks,omitempty"`
	// AllowedExitCount is the number of processes behind Endpoint that may exit during
	// the run, because they are killed from outside.
	AllowedExitCount int `json:"allowed_exits,omitempty"`
	// Partition is this process's share of the load, if there are several processes.
	Partition Partition `json:"partition,omitzero"`
	// Cluster configures the cluster that Run starts. Run selects free ports, and
	// a temporary directory if DataDirectory is empty. With Endpoint only Retention is
	// used, and must be that of the cluster.
	Cluster launcher.Config `json:"-"`
	// Logf receives lines of progress, from several goroutines. It may be nil.
	Logf func(format string, arguments ...any) `json:"-"`

	// sharesProcess is set if the nodes run in one process with other clusters, whose disk writes they count too.
	sharesProcess bool
}

// NewDefaultOptions returns the options of the 60-second crawl scenario.
func NewDefaultOptions() Options {
	return Options{
		Scenario:     scenarios[0].Name,
		Workload:     synthetic.DefaultWorkload,
		Seed:         1,
		PreloadPages: 100_000,
		Duration:     time.Minute,
		Rate:         defaultCrawlRate,
		InlinkCount:  1_000_000,
		QueryRate:    sustainedQueryRate,
		Cluster: launcher.Config{
			StoreCount:  launcher.DefaultStoreCount,
			WorkerCount: launcher.DefaultWorkerCount,
			// Garbage collection must run during the measurement.
			Retention: 15 * time.Second,
		},
	}
}

// session is one run of a scenario.
type session struct {
	Options
	generator *synthetic.Generator
	gateway   *api.Client
	// cluster is nil if Options.Endpoint is set.
	cluster   *launcher.Cluster
	emulation emulation
	report    *Report
	// counters follows the nodes' own counters.
	counters counterTracker
	// exchangeClient carries the messages between partitions, and is nil if there is one.
	exchangeClient *client.Client
	// skipsSettling starts the load without a wait for the collections of the preload.
	skipsSettling bool
	// exchangePrefix distinguishes the messages of a load from those of earlier loads of the run.
	exchangePrefix string
	// gatewayCount is the number of gateways that the partitions used at the start.
	gatewayCount int64
	// killedNames lists the nodes that the scenario has killed, once for each kill.
	killedNames []string
}

// Run runs one scenario. A failed check is part of the report; an error means that
// the scenario could not finish. After either, a temporary data directory is kept.
func Run(ctx context.Context, options Options) (*Report, error) {
	index := slices.IndexFunc(scenarios, func(scenario Scenario) bool { return scenario.Name == options.Scenario })
	if index < 0 {
		return nil, fmt.Errorf("%w: unknown scenario %q", ErrInvalidOptions, options.Scenario)
	}
	if options.Duration <= 0 || options.Rate < 0 || options.QueryRate < 0 || options.PreloadPages < 0 {
		return nil, fmt.Errorf("%w: duration %s must be positive; rate %d, query rate %d and preload %d must not be negative",
			ErrInvalidOptions, options.Duration, options.Rate, options.QueryRate, options.PreloadPages)
	}
	if options.ClientCount < 0 || options.InlinkCount < 1 {
		return nil, fmt.Errorf("%w: client count %d must not be negative, and inlink count %d must be positive", ErrInvalidOptions, options.ClientCount, options.InlinkCount)
	}
	if slices.ContainsFunc(options.StoreSpeeds, func(speed float64) bool { return !(speed > 0 && speed <= 1) }) {
		return nil, fmt.Errorf("%w: store speeds %v must be above 0 and at most 1", ErrInvalidOptions, options.StoreSpeeds)
	}
	if err := validatePartition(options); err != nil {
		return nil, err
	}
	options.ClientCount = cmp.Or(options.ClientCount, scenarios[index].DefaultClientCount)
	options.Workload = cmp.Or(scenarios[index].workload, options.Workload)
	generator, err := synthetic.NewWorkload(options.Workload, options.Seed, int64(options.PreloadPages))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	if options.StartIndex != 0 && options.StartIndex < generator.GetPreloadLength(int64(options.PreloadPages)) {
		return nil, fmt.Errorf("%w: the first %d changes leave fewer than the %d pages of the preload", ErrInvalidOptions, options.StartIndex, options.PreloadPages)
	}
	if options.Logf == nil {
		options.Logf = func(string, ...any) {}
	}
	s := &session{Options: options, generator: generator, report: newReport(options)}
	switch {
	case options.Endpoint != "":
		err = s.runOnEndpoint(ctx, scenarios[index], options.Endpoint)
	case options.Cluster.DataDirectory != "":
		err = s.runOnNewCluster(ctx, scenarios[index])
	default:
		err = s.runInTemporaryDirectory(ctx, scenarios[index])
	}
	if err != nil {
		return nil, err
	}
	return s.report, nil
}

func (s *session) runInTemporaryDirectory(ctx context.Context, scenario Scenario) (err error) {
	if s.Cluster.DataDirectory, err = os.MkdirTemp("", "cutwater-bench-"); err != nil {
		return err
	}
	err = s.runOnNewCluster(ctx, scenario)
	hasFailed := err != nil || !s.report.Passed
	if hasFailed && ctx.Err() == nil && !errors.Is(err, ErrInvalidOptions) {
		s.Logf("The data and logs of the cluster are in %s", s.Cluster.DataDirectory)
		return err
	}
	return errors.Join(err, os.RemoveAll(s.Cluster.DataDirectory))
}

func (s *session) runOnNewCluster(ctx context.Context, scenario Scenario) error {
	injectsFaults := slices.ContainsFunc(emulatedScenarios, func(other Scenario) bool { return other.Name == scenario.Name })
	err := s.runWithEmulation(ctx, injectsFaults, func() error { return s.launchAndRun(ctx, scenario) })
	if errors.Is(err, launcher.ErrInvalidConfig) {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	return err
}

func (s *session) launchAndRun(ctx context.Context, scenario Scenario) (err error) {
	if s.cluster, err = launcher.Start(ctx, s.Cluster); err != nil {
		return err
	}
	s.Logf("Started a cluster at %s in %s", s.cluster.GetEndpoint(), s.Cluster.DataDirectory)
	s.Credentials, s.TLSDirectory = s.cluster.GetCredentials(), s.cluster.GetNodeTLSDirectory()
	runContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go rpc.Repeat(runContext, crashCheckInterval, func() {
		if err := s.checkNoCrashLoop(); err != nil {
			cancel(err)
		}
	})
	if len(s.StoreSpeeds) > 0 {
		err = s.limitStoreSpeeds(runContext)
	}
	if err == nil {
		err = s.runOnEndpoint(runContext, scenario, s.cluster.GetEndpoint())
	}
	if ctx.Err() == nil {
		err = cmp.Or(context.Cause(runContext), err)
	}
	return errors.Join(err, s.cluster.Stop())
}

func (s *session) runOnEndpoint(ctx context.Context, scenario Scenario, endpoint string) (err error) {
	if s.gateway, err = api.NewClientWithCredentials(endpoint, s.Credentials); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	defer s.gateway.Close()
	if err := s.gateway.CheckReady(ctx); err != nil {
		return err
	}
	if s.Partition.Count > 1 {
		return s.runPartition(ctx, scenario)
	}
	return s.runScenario(ctx, scenario)
}
