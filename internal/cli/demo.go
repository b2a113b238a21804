package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/process/memory"
)

const (
	defaultDemoDuration = 20 * time.Second
	minDemoDuration     = 3 * time.Second
	// The default rate leaves room for the catch-up after each kill.
	demoRatePerCore    = 250
	maxDefaultDemoRate = 2000
	// demoCallTimeout bounds every call, so that the demo cannot hang.
	demoCallTimeout = 3 * time.Minute
)

type demoOptions struct {
	duration time.Duration
	rate     int
	seed     uint64
	isJSON   bool
}

// demoResult is the JSON result of a demo that passed.
type demoResult struct {
	Changes                int64         `json:"changes"`
	ChangesPerSecond       float64       `json:"changes_per_second"`
	MedianFreshnessMillis  int64         `json:"freshness_p50_ms"`
	MaximumFreshnessMillis int64         `json:"freshness_max_ms"`
	KilledNodes            []string      `json:"killed"`
	Verified               bool          `json:"verified"`
	RowCounts              api.RowCounts `json:"row_counts"`
}

// demo is one run of the demo command.
type demo struct {
	demoOptions
	generator *synthetic.Generator
	// Progress goes to stderr, and results to stdout.
	stdout, stderr *console
	cluster        *launcher.Cluster
	connection     *connection
}

func newDemoCommand() *cobra.Command {
	options := demoOptions{seed: 1, duration: defaultDemoDuration}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Index a synthetic crawl on a temporary cluster while its nodes are killed",
		Long: `Start a local cluster in a temporary directory, stream a synthetic crawl into it,
kill a worker and a store on the way, verify the views, show sample queries, and
clean up. It takes about 30 seconds. After a failure, it keeps the directory.`,
		Args: requireNoArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.duration < minDemoDuration {
				return newUsageError("--duration %s is less than %s", options.duration, minDemoDuration)
			}
			if options.rate == 0 {
				options.rate = min(demoRatePerCore*runtime.GOMAXPROCS(0), maxDefaultDemoRate)
			}
			current := &demo{demoOptions: options, generator: synthetic.New(options.seed), stdout: newConsole(command.OutOrStdout()), stderr: newConsole(command.ErrOrStderr())}
			return current.run(command.Context())
		},
	}
	addDurationFlag(command, &options.duration, "duration", "how long to stream")
	addIntegerFlag(command, &options.rate, 1, "rate", fmt.Sprintf("page changes per second (default %d per core, at most %d)", demoRatePerCore, maxDefaultDemoRate))
	addUnsignedFlag(command, &options.seed, "seed", "seed of the synthetic crawl")
	command.Flags().BoolVar(&options.isJSON, "json", false, "print the result as JSON")
	return command
}

// run keeps the data directory only after a failure, for its logs.
func (d *demo) run(ctx context.Context) error {
	dataDirectory, err := os.MkdirTemp("", "cutwater-demo-")
	if err != nil {
		return err
	}
	if err = d.runInDirectory(ctx, dataDirectory); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w\nThe data and logs of the demo cluster are in %s", err, dataDirectory)
	}
	if err = errors.Join(err, os.RemoveAll(dataDirectory)); err != nil {
		return err
	}
	installStep := ""
	if !readBuildInfo().hasModuleVersion {
		installStep = "  go install ./cmd/cutwater\n"
	}
	d.stderr.printLine("\nStopped the cluster and removed its data. To index a crawl of your own:\n\n%s%s", installStep,
		"  cutwater up --data-dir data &\n  cutwater ingest crawl.warc.gz && cutwater wait\n  cutwater inlinks https://example.com/")
	return nil
}

func (d *demo) runInDirectory(ctx context.Context, dataDirectory string) (err error) {
	if err := d.startCluster(ctx, dataDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Stop()) }()
	options := connectionOptions{endpoint: d.cluster.GetEndpoint(), connectTimeout: demoCallTimeout, retryTimeout: demoCallTimeout, timeout: demoCallTimeout}
	if d.connection, err = openConnection(ctx, options, d.stdout.output, d.stderr); err != nil {
		return err
	}
	defer d.connection.gateway.Close()

	d.printHeading(d.stderr, "2. Streaming a synthetic crawl: %s page changes per second for %s", humanize.Comma(int64(d.rate)), d.duration)
	result, err := d.streamCrawl(ctx)
	if err != nil {
		return err
	}
	if err := d.verifyIndex(ctx, result); err != nil {
		return err
	}
	if d.isJSON {
		return writeJSONLine(d.stdout.output, result)
	}
	d.printResult(result)
	return d.showSampleQueries(ctx, result.Changes)
}

func (d *demo) printHeading(output *console, format string, arguments ...any) {
	output.printLine("\n%s", output.applyStyle(styleBold, fmt.Sprintf(format, arguments...)))
}

func (d *demo) startCluster(ctx context.Context, dataDirectory string) (err error) {
	d.stderr.printLine("%s", d.stderr.applyStyle(styleBold, "1. Starting a local cluster"))
	config := launcher.Config{DataDirectory: dataDirectory, StoreMemory: memory.MinStoreBudget}
	if config.BasePort, err = launcher.FindFreeBasePort(config); err != nil {
		return err
	}
	startTime := time.Now()
	stopProgress := d.stderr.showElapsed("   electing leaders")
	d.cluster, err = launcher.Start(ctx, config)
	stopProgress()
	if err != nil {
		return err
	}
	d.stderr.printLine("   3 coordinators, %d stores, %d workers and a gateway, each its own process", launcher.DefaultStoreCount, launcher.DefaultWorkerCount)
	d.stderr.printLine("   serving at %s after %s; every commit is fsynced on a majority of 3 replicas", d.cluster.GetEndpoint(), formatDuration(time.Since(startTime)))
	d.stderr.printLine("   watch it in the console at %s", d.stderr.applyStyle(styleCyan, d.cluster.GetEndpoint()+"/"))
	return nil
}

// verifyIndex checks the views against the pages, and the number of pages against
// the acknowledged changes. It completes result.
func (d *demo) verifyIndex(ctx context.Context, result *demoResult) error {
	if _, err := waitForIndex(ctx, d.connection); err != nil {
		return err
	}
	response, err := verifyViews(ctx, d.connection, api.VerifyOptions{}, "")
	if err != nil {
		return err
	}
	if !response.OK {
		return errors.Join(describeVerifyFailure(response), d.connection.printResult(response, func(rows table) { addVerifyRows(rows, response, api.VerifyOptions{}) }))
	}
	var expectedPageCount int64
	for index := range result.Changes {
		if !d.generator.IsSuperseded(index, result.Changes) {
			expectedPageCount++
		}
	}
	if response.RowCounts.Pages != expectedPageCount {
		return fmt.Errorf("the index has %d pages, but the acknowledged changes describe %d", response.RowCounts.Pages, expectedPageCount)
	}
	result.Verified, result.RowCounts = true, response.RowCounts
	return nil
}

func (d *demo) printResult(result *demoResult) {
	passed := d.stdout.applyStyle(styleGreen, "✓")
	d.printHeading(d.stdout, "3. Verifying")
	d.stdout.printLine("   %s %s committed while %s were killed", passed, formatCount(result.Changes, "change"), strings.Join(result.KilledNodes, " and "))
	d.stdout.printLine("   %s all %s that they describe are indexed", passed, formatCount(result.RowCounts.Pages, "page"))
	d.stdout.printLine("   %s all four views equal a recomputation from the pages:", passed)
	d.stdout.printLine("     %s, %s, %s, %s", formatCount(result.RowCounts.Inlinks, "link"), formatCount(result.RowCounts.InlinkCounts, "inlink count"),
		formatCount(result.RowCounts.Clusters, "cluster"), formatCount(result.RowCounts.Domains, "domain"))
	d.stdout.printLine("   freshness, from sending a change until a query returns it: median %s, maximum %s",
		formatDuration(time.Duration(result.MedianFreshnessMillis)*time.Millisecond), formatDuration(time.Duration(result.MaximumFreshnessMillis)*time.Millisecond))
}

// showSampleQueries runs real commands on URLs that have results to show.
func (d *demo) showSampleQueries(ctx context.Context, changeCount int64) error {
	const listLimit, maxLineLength = 3, 94
	d.printHeading(d.stdout, "4. Querying")
	target, duplicate := d.selectSampleURLs(changeCount)
	host := strings.Split(target+"//", "/")[2]
	ctx = context.WithValue(ctx, withoutCredentialsKey{}, true)
	limit := "--limit=" + strconv.Itoa(listLimit)
	for _, arguments := range [][]string{{"count", target}, {"inlinks", target, limit}, {"duplicates", duplicate, limit}, {"domain", host}} {
		var output strings.Builder
		if Run(ctx, append(arguments, "--endpoint", d.cluster.GetEndpoint()), nil, &output, &output) != exitSuccess {
			return errors.Join(context.Cause(ctx), fmt.Errorf("sample query %s: %s", arguments[0], output.String()))
		}
		d.stdout.printLine("   %s", d.stdout.applyStyle(styleCyan, "$ cutwater "+strings.Join(arguments, " ")))
		for line := range strings.Lines(output.String()) {
			d.stdout.printLine("     %s", truncateText(strings.ReplaceAll(strings.TrimSpace(line), "\t", "  "), maxLineLength))
		}
	}
	return nil
}

// selectSampleURLs returns the most linked target and a member of the largest
// cluster among the pages of the last changes.
func (d *demo) selectSampleURLs(changeCount int64) (target, duplicate string) {
	const sampleSize = 5000
	inlinkCounts, clusterSizes := map[string]int{}, map[string]int{}
	largestSize := 0
	for index := max(changeCount-sampleSize, 0); index < changeCount; index++ {
		if d.generator.IsSuperseded(index, changeCount) {
			continue
		}
		change := d.generator.GetChange(index)
		for _, link := range change.Links {
			if inlinkCounts[link.URL]++; inlinkCounts[link.URL] > inlinkCounts[target] {
				target = link.URL
			}
		}
		if clusterSizes[change.ContentHash]++; change.ContentHash != "" && clusterSizes[change.ContentHash] > largestSize {
			duplicate, largestSize = change.URL, clusterSizes[change.ContentHash]
		}
	}
	return target, duplicate
}
