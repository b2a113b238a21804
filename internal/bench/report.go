package bench

import (
	"fmt"
	"io"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// Report is the result of a scenario. Its JSON form is the result file.
type Report struct {
	Options     Options     `json:"options"`
	Environment Environment `json:"environment"`
	// Metrics omits what was not measured.
	Metrics map[string]float64 `json:"metrics"`
	Checks  []Check            `json:"checks"`
	// Passed reports that every check passed. Otherwise no metric counts.
	Passed bool `json:"passed"`
	// UnmetCriteria lists why the rate does not count as sustained.
	UnmetCriteria []string `json:"unmet_criteria"`
	// LoadStartTime is the origin of the times in StaleSpans, Phases and Timeline.
	LoadStartTime time.Time   `json:"load_start_time,omitzero"`
	StaleSpans    []StaleSpan `json:"stale_spans,omitempty"`
	Phases        []Phase     `json:"phases,omitempty"`
	// Steps has the loads of the overload scenario. LoadStartTime and Timeline are then of the last one.
	Steps []Step `json:"steps,omitempty"`
	// Timeline has one entry per second of the measurement.
	Timeline []TimelineEntry `json:"timeline"`
	// Trends is set for a long run, and shows whether its use of resources grows.
	Trends []Trend `json:"trends,omitempty"`
	// Summary has the timeline in a few lines of text.
	Summary []string `json:"summary,omitempty"`
	// Headline states the main figure in one line.
	Headline string `json:"headline"`

	// rows holds the metrics as tab-separated text, in the order of the table.
	rows []string
}

// Environment describes the load generator's machine and binary, and the cluster
// if Run started it.
type Environment struct {
	StartTime time.Time `json:"start_time"`
	Revision  string    `json:"revision,omitempty"`
	GoVersion string    `json:"go_version"`
	Platform  string    `json:"platform"`
	CPUCount  int       `json:"cpu_count"`
	// ClusterSettings holds the settings that do not select a node's default.
	ClusterSettings map[string]int64 `json:"cluster_settings,omitempty"`
}

// Check is one condition for a run to count.
type Check struct {
	Name   string `json:"name"`
	Passed bool   `json:"passed"`
	Detail string `json:"detail"`
}

func newReport(options Options) *Report {
	environment := Environment{
		StartTime: time.Now().UTC(),
		GoVersion: runtime.Version(),
		Platform:  runtime.GOOS + "/" + runtime.GOARCH,
		CPUCount:  runtime.NumCPU(),
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				environment.Revision = setting.Value + environment.Revision
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				environment.Revision += "-modified"
			}
		}
	}
	if config := options.Cluster; options.Endpoint == "" {
		environment.ClusterSettings = map[string]int64{}
		if config.OmitsRankingViews {
			environment.ClusterSettings["ranking_views"] = 0
		}
		for name, value := range map[string]int64{
			"stores": int64(config.StoreCount), "replicas": int64(config.ReplicaCount), "workers": int64(config.WorkerCount),
			"gc_retention_ns": int64(config.Retention), "dead_store_timeout_ns": int64(config.DeadStoreTimeout),
			"memory_bytes": int64(config.StoreMemory), "split_bytes": config.SplitBytes, "log_retention_bytes": config.LogRetentionBytes,
			"max_backlog": int64(config.MaxBacklog), "worker_concurrency": int64(config.WorkerConcurrency),
		} {
			if value != 0 {
				environment.ClusterSettings[name] = value
			}
		}
	}
	return &Report{Options: options, Environment: environment, Metrics: map[string]float64{}, Passed: true, UnmetCriteria: []string{}}
}

// addMetric omits a value that is not finite, such as a ratio to a count of zero.
func (r *Report) addMetric(name, label string, value float64, unit string) {
	if !math.IsNaN(value) && !math.IsInf(value, 0) {
		r.Metrics[name] = value
		r.rows = append(r.rows, strings.TrimSpace(label+"\t"+formatNumber(value)+" "+unit))
	}
}

func (r *Report) addCheck(name string, passed bool, detail string) {
	r.Checks = append(r.Checks, Check{Name: name, Passed: passed, Detail: detail})
	r.Passed = r.Passed && passed
}

// setHeadline sets the headline, or withholds its figure if a check has failed.
func (r *Report) setHeadline(headline string) {
	r.Headline = r.Options.Scenario + ": " + headline
	if r.Options.SkipsChecks {
		r.Headline += " (not verified; the run does not count)"
	}
	if !r.Passed {
		r.Headline = r.Options.Scenario + ": FAILED a check; the run does not count"
	}
}

// WriteTable writes the metrics and the checks, and Headline as the last line.
func (r *Report) WriteTable(output io.Writer) error {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(columns, "%s\n\n", strings.Join(r.rows, "\n"))
	for _, step := range r.Steps {
		fmt.Fprintln(columns, step)
	}
	for _, trend := range r.Trends {
		fmt.Fprintln(columns, trend)
	}
	for _, span := range r.StaleSpans {
		fmt.Fprintln(columns, span)
	}
	for _, check := range r.Checks {
		outcome := "passed"
		if !check.Passed {
			outcome = "FAILED"
		}
		fmt.Fprintf(columns, "%s\t%s\t%s\n", check.Name, outcome, check.Detail)
	}
	if len(r.UnmetCriteria) > 0 {
		fmt.Fprintf(columns, "\nNot a sustained rate: %s.\n", strings.Join(r.UnmetCriteria, "; "))
	}
	fmt.Fprintf(columns, "\n%s\n", strings.Join(append(slices.Clip(r.Summary), r.Headline), "\n"))
	columns.Flush()
	_, err := io.WriteString(output, text.String())
	return err
}

// formatNumber returns value with three significant digits, or as an integer if
// it has more.
func formatNumber(value float64) string {
	if value >= 100 {
		return humanize.Comma(int64(math.Round(value)))
	}
	return fmt.Sprintf("%.3g", value)
}
