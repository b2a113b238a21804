package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/faults/history"
	"github.com/cutwater/cutwater/test/faults/network"
	"github.com/cutwater/cutwater/test/faults/operator"
	"github.com/cutwater/cutwater/test/faults/workload"
)

// harnessName is the name of the harness's own client, to which no fault of the schedule applies.
const harnessName = "harness"

// runOptions are the same for all seeds of a campaign.
type runOptions struct {
	// duration is that of the schedule.
	duration time.Duration
	// sustainedPattern, unless nil, selects the sustained faults in place of the seed.
	sustainedPattern *regexp.Regexp
	// maxFreshness, unless zero, bounds the time to index a page during a sustained fault.
	maxFreshness    time.Duration
	outputDirectory string
	keepsFiles      bool
}

// run is one seed: a cluster, its load and its faults.
type run struct {
	runOptions
	*operator.Operator
	seed      uint64
	directory string
	// ctx ends at the first crash or failed step, with that error as its cause.
	ctx  context.Context
	fail context.CancelCauseFunc
	// startTime is when the load and the schedule begin.
	startTime time.Time

	logger   *slog.Logger
	cluster  *cluster
	client   *client.Client
	router   *routing.Router
	recorder *history.Recorder
	storage  *workload.Storage
	crawl    *workload.Crawl
	feed     *workload.FeedConsumer
	// operatorTasks are the backfill and the backup. They end with ctx at the latest.
	operatorTasks sync.WaitGroup

	mutex       sync.Mutex
	faultCounts map[string]int
	// injectedCount leaves out the forced topology changes.
	injectedCount int
}

// execute runs the cluster and leaves a history. It returns an error if a process
// crashed or the cluster made no progress.
func (r *run) execute() (err error) {
	r.cluster, err = newCluster(r.directory, defaultLayout, r.seed, r.fail)
	defer r.cluster.close()
	if err != nil {
		return err
	}
	logFile, err := os.Create(filepath.Join(r.directory, logDirectoryName, harnessName+".log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	r.logger = slog.New(slog.NewTextHandler(logFile, nil))
	if r.recorder, err = history.NewRecorder(getHistoryDirectory(r.directory), harnessName); err != nil {
		return err
	}
	defer r.recorder.Close()
	dialOptions := []grpc.DialOption{network.WithName(harnessName), tunnel.WithReporting(harnessName, r.logger, nil)}
	if r.client, err = client.Open(client.Config{Coordinators: r.cluster.coordinators, DialOptions: dialOptions}); err != nil {
		return err
	}
	defer r.client.Close()
	if r.router, err = routing.New(r.cluster.coordinators, dialOptions); err != nil {
		return err
	}
	defer r.router.Close()
	gateway, err := api.NewClient(r.cluster.getEndpoint())
	if err != nil {
		return err
	}
	defer gateway.Close()
	r.Operator = &operator.Operator{
		Client: r.client, Router: r.router, Recorder: r.recorder, Logger: r.logger, ReplicaCount: r.cluster.replicaCount,
		MaxShardCount: maxForcedShardCount, StoreNames: r.cluster.layout.listNames(roleStore), ReadFile: r.readNodeFile,
	}
	r.storage = &workload.Storage{Client: r.client, Recorder: r.recorder}
	r.crawl = &workload.Crawl{Gateway: gateway, Recorder: r.recorder, Directory: r.directory}
	r.feed = &workload.FeedConsumer{Crawl: r.crawl, Retention: retention}

	defer r.operatorTasks.Wait()
	for _, phase := range []func() error{r.startCluster, r.injectFaultsUnderLoad, r.recordFinalState} {
		if r.failOnError(phase()); r.ctx.Err() != nil {
			r.saveDiagnostics()
			return context.Cause(r.ctx)
		}
	}
	return nil
}

func (r *run) failOnError(err error) {
	if err != nil {
		r.fail(err)
	}
}

func (r *run) startCluster() error {
	if err := forEachProcess(r.cluster.listProcesses(roleCoordinator, roleStore, roleGateway), (*process).start); err != nil {
		return err
	}
	return errors.Join(
		r.waitForProgress("register the observers", func(ctx context.Context) error { return observer.Register(ctx, r.client, r.storage.ListObservers()...) }),
		r.waitForProgress("start the gateway", r.crawl.Gateway.CheckReady),
		r.waitForProgress("start the stores", r.CheckStoresRepaired),
		forEachProcess(r.cluster.listProcesses(roleWorker, roleClient), (*process).start),
	)
}

// injectFaultsUnderLoad runs the schedule, and keeps the load on until the cluster
// has repaired itself and passed the sustained faults.
func (r *run) injectFaultsUnderLoad() error {
	r.startTime = time.Now()
	faultContext, cancel := context.WithTimeout(r.ctx, r.duration)
	defer cancel()
	loadContext, stopLoad := context.WithCancel(r.ctx)
	crawlContext, stopCrawl := context.WithCancel(r.ctx)
	var load, faults sync.WaitGroup
	defer load.Wait()
	defer stopCrawl()
	defer stopLoad()
	load.Go(func() { r.crawl.Run(crawlContext, loadContext, r.seed) })
	load.Go(func() { r.feed.Run(loadContext) })
	r.startOperatorTasks(loadContext)

	plan := newSchedule(r.seed, r.duration, r.cluster.layout)
	r.failOnError(os.WriteFile(filepath.Join(r.directory, "schedule.txt"), []byte(plan.String()), 0o644))
	for _, f := range plan.timedFaults {
		faults.Go(func() {
			if rpc.Sleep(faultContext, f.Start) == nil {
				r.failOnError(r.injectTimedFault(faultContext, f))
			}
		})
	}
	faults.Go(func() { r.failOnError(r.injectDiskFaults(faultContext, plan.storeDiskFaults)) })
	faults.Go(func() { r.failOnError(r.injectDiskFaults(faultContext, plan.coordinatorDiskFaults)) })
	faults.Go(func() { r.SplitLargeShards(faultContext, splitBytes) })
	for index := range uint64(2) {
		faults.Go(func() { r.ForceTopologyChanges(faultContext, rand.New(rand.NewPCG(r.seed, 1+index)), r.countFault) })
	}
	for index := range uint64(4) {
		faults.Go(func() { r.ForceMoves(faultContext, rand.New(rand.NewPCG(r.seed, 100+index)), r.countFault) })
	}
	faults.Wait()
	r.logger.Info("all faults are healed")

	healedTimestamp := client.Timestamp(0)
	err := r.waitForProgress("allocate a timestamp", func(ctx context.Context) (err error) {
		healedTimestamp, err = r.client.AllocateTimestamp(ctx)
		return err
	})
	if err == nil {
		err = r.waitForProgress("repair the stores", r.CheckStoresRepaired)
	}
	if err == nil {
		err = r.waitForProgress("collect garbage", func(ctx context.Context) error { return r.CheckCollected(ctx, uint64(healedTimestamp)) })
	}
	if err == nil && len(plan.coordinatorDiskFaults) > 0 {
		name := plan.coordinatorDiskFaults[0].Targets[0]
		err = r.waitForProgress("repair "+name, func(ctx context.Context) error { return r.checkCoordinatorRepaired(ctx, name) })
	}
	if err == nil {
		err = r.injectSustainedFaults()
	}
	if err != nil {
		return err
	}
	stopLoad()
	ctx, cancel := r.withProgressTimeout()
	defer cancel()
	defer context.AfterFunc(ctx, stopCrawl)()
	if load.Wait(); ctx.Err() != nil {
		return fmt.Errorf("no progress in the last requests to the gateway: %w", ctx.Err())
	}
	return r.terminateProcesses(roleClient)
}

func (r *run) terminateProcesses(roles ...role) error {
	ctx, cancel := r.withProgressTimeout()
	defer cancel()
	return forEachProcess(r.cluster.listProcesses(roles...), func(p *process) error { return p.terminate(ctx) })
}

func (r *run) recordFinalState() error {
	r.operatorTasks.Wait()
	return runSteps(
		func() error { return r.waitForProgress("compare the feed's copy with an export", r.feed.RunSession) },
		func() error { return r.waitForProgress("wait for the observers", r.storage.WaitForObservers) },
		func() error {
			return r.waitForProgress("compare the queue", func(ctx context.Context) error { return r.storage.CompareQueue(ctx, workload.CheckQueueTotals) })
		},
		func() error {
			ctx, cancel := r.withProgressTimeout()
			defer cancel()
			return r.crawl.CheckFinalViews(ctx)
		},
		func() error { return r.terminateProcesses(roleWorker, roleGateway) },
		func() error { return r.waitForProgress("release all locks", r.CheckUnlocked) },
		func() error { return r.waitForProgress("read the final state", r.storage.RecordFinalState) },
		func() error { return r.waitForProgress("compare the replicas", r.CheckStoresRepaired) },
		func() error { return r.terminateProcesses(roleStore, roleCoordinator) },
	)
}

// runSteps stops at the first error.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// recordFault counts and logs the beginning of f, and returns the function that
// logs its end.
func (r *run) recordFault(f fault) (recordEnd func()) {
	r.logger.Info("fault begins", "fault", f.String(), "history_time", history.GetTime())
	r.countFault(string(f.Kind))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.injectedCount++
	return func() { r.logger.Info("fault ends", "fault", f.String(), "history_time", history.GetTime()) }
}

func (r *run) countFault(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.faultCounts[name]++
}

// saveDiagnostics writes the last status, and makes each process append its
// goroutine stacks to its log and exit.
func (r *run) saveDiagnostics() {
	r.logger.Error("run failed", "error", context.Cause(r.ctx))
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	if status, err := admin.New(r.client).GetStatus(ctx); err == nil {
		_ = writeJSONFile(filepath.Join(r.directory, "status.json"), status)
	}
	_ = os.WriteFile(filepath.Join(r.directory, "shards.txt"), []byte(prototext.Format(r.GetLastStatus())), 0o644)
	ctx, cancel = context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for _, p := range r.cluster.processes {
		p.sendSignal(syscall.SIGQUIT)
	}
	for _, p := range r.cluster.processes {
		_ = p.waitForExit(ctx)
	}
}
