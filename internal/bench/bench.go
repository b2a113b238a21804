// Package bench measures a cluster from outside, through the gateway's public API.
// docs/benchmarking.md defines the method and every figure.
//
// A scenario is one file with a function that takes a session, and one entry in
// the scenarios table.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/launcher"
)

// ErrInvalidOptions is wrapped by the errors of Run that a field of Options causes.
var ErrInvalidOptions = errors.New("invalid benchmark options")

// Scenario is a named measurement.
type Scenario struct {
	Name        string
	Description string
	run         func(context.Context, *session) error
}

var scenarios = []Scenario{
	{"crawl", "ingest a synthetic crawl while queries run", runCrawl},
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
	// Duration is how long changes are sent. The backlog drains after it.
	Duration time.Duration `json:"duration_ns"`
	// Rate is the scheduled number of changes per second. Zero saturates the
	// cluster: each request is sent as soon as an earlier one is acknowledged.
	Rate int `json:"rate"`
	// QueryRate is the scheduled number of background queries per second.
	QueryRate int `json:"query_rate"`
	// Endpoint is the gateway of a running cluster with an empty index, whose
	// resource usage is not measured. If it is empty, Run starts a cluster.
	Endpoint string `json:"endpoint,omitempty"`
	// Cluster configures the cluster that Run starts. Run selects free ports, and
	// a temporary directory if DataDirectory is empty.
	Cluster launcher.Config `json:"-"`
	// Logf receives lines of progress, from several goroutines. It may be nil.
	Logf func(format string, arguments ...any) `json:"-"`
}

// NewDefaultOptions returns the options of the 60-second crawl scenario.
func NewDefaultOptions() Options {
	return Options{
		Scenario:     scenarios[0].Name,
		Workload:     synthetic.DefaultWorkload,
		Seed:         1,
		PreloadPages: 100_000,
		Duration:     time.Minute,
		Rate:         3000,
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
	cluster *launcher.Cluster
	report  *Report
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
	generator, err := synthetic.NewWorkload(options.Workload, options.Seed, int64(options.PreloadPages))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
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

func (s *session) runOnNewCluster(ctx context.Context, scenario Scenario) (err error) {
	if s.Cluster.BasePort, err = launcher.FindFreeBasePort(s.Cluster); err == nil {
		s.cluster, err = launcher.Start(ctx, s.Cluster)
	}
	if errors.Is(err, launcher.ErrInvalidConfig) {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	} else if err != nil {
		return err
	}
	s.Logf("Started a cluster at %s in %s", s.cluster.Endpoint(), s.Cluster.DataDirectory)
	err = s.runOnEndpoint(ctx, scenario, s.cluster.Endpoint())
	return errors.Join(err, s.cluster.Stop())
}

func (s *session) runOnEndpoint(ctx context.Context, scenario Scenario, endpoint string) (err error) {
	if s.gateway, err = api.NewClient(endpoint); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	defer s.gateway.Close()
	if err := s.gateway.CheckReady(ctx); err != nil {
		return err
	}
	return scenario.run(ctx, s)
}
