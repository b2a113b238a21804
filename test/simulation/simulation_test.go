package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/faults/history"
	"github.com/cutwater/cutwater/test/faults/network"
	"github.com/cutwater/cutwater/test/faults/operator"
	"github.com/cutwater/cutwater/test/faults/workload"
	"github.com/cutwater/cutwater/test/simulation/simruntime"
)

const (
	// progressTimeout is the time that each step has once all faults are healed.
	progressTimeout = time.Minute
	// maxRunDuration ends a run in which a process does not stop.
	maxRunDuration      = 20 * progressTimeout
	supervisionInterval = 100 * time.Millisecond
	// A run allocates about 60 MB in heapCollectionInterval.
	heapCollectionInterval = 4 * time.Second
	historyDirectoryName   = "history"
)

// simulation is the run of one seed: a cluster, its load and its faults.
type simulation struct {
	config
	seed      uint64
	directory string
	logger    *slog.Logger
	counts    map[string]int

	network   memnet.Network
	cluster   *clustertest.Cluster
	processes []*process
	injectors []*network.Injector
	rules     []network.Rule
	// These apply to the processes that start after a scenario has set them.
	tlsDialOptions   []grpc.DialOption
	tlsServerOptions []grpc.ServerOption
	// clockOffset applies to the clocks of the coordinators.
	clockOffset time.Duration
	// storeDiskMutex is held by the fault that makes a store lose data.
	storeDiskMutex   sync.Mutex
	hasLostStoreData bool

	// No fault applies to the connections of these, except through their other end.
	operator *operator.Operator
	storage  *workload.Storage
	crawl    *workload.Crawl
	feed     *workload.FeedConsumer
	// loadContext ends when the clients are to stop their operations.
	loadContext context.Context
	// backfillStarted is closed when the workers are to run the backfilled observers.
	backfillStarted chan struct{}
}

// executeSeed writes its files to directory, and fails t unless the seed passes. Unless scenarioName
// is empty, that scenario replaces the standard load.
func executeSeed(t *testing.T, scenarioName string, seed uint64, directory string) {
	cryptotest.SetGlobalRandom(t, seed)
	logFile, err := os.Create(filepath.Join(directory, "cluster.log"))
	require.NoError(t, err)
	defer logFile.Close()
	s := &simulation{
		config: drawConfig(rand.New(rand.NewPCG(seed, configStream))), seed: seed, directory: directory,
		logger: slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelDebug})), counts: map[string]int{},
	}
	var lastRandomValue uint64
	checks := requiredChecks
	synctest.Test(t, func(t *testing.T) {
		simruntime.Seed(seed)
		// A bubble starts in 2000, before the fetch times of the workload.
		time.Sleep(time.Until(time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)))
		s.logger.Info("simulation starts", "seed", seed, "config", s.config)
		s.backfillStarted = make(chan struct{})
		// Goroutines that outlive their process need time to end. Any other is a leak.
		t.Cleanup(func() { time.Sleep(progressTimeout) })
		startTime := time.Now()
		go s.superviseProcesses(t.Context())
		go rpc.Repeat(t.Context(), heapCollectionInterval, simruntime.CollectGarbage)
		s.createProcesses(t)
		s.connectHarness(t)
		s.startCluster()
		if scenarioName == "" {
			s.runLoad()
			s.recordFinalState()
		} else {
			checks = []string{operator.CheckReplicas}
			s.runScenario(t, scenarioName)
		}
		s.counts["virtual seconds"], lastRandomValue = int(time.Since(startTime).Seconds()), rand.Uint64()
	})
	// A follower that rejects a file keeps its own data, so the history need not show the cause.
	log, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	require.False(t, bytes.Contains(log, []byte(table.ErrWrongContent.Error())), "cluster.log has the error %q", table.ErrWrongContent)
	s.checkHistory(t, checks, lastRandomValue)
}

// superviseProcesses fails the run if a process exits by itself.
func (s *simulation) superviseProcesses(ctx context.Context) {
	startTime := time.Now()
	rpc.Repeat(ctx, supervisionInterval, func() {
		for _, p := range s.processes {
			if p.HasExited() && !p.isExitAllowed {
				s.abort(fmt.Errorf("%s exited by itself: %w", p.name, p.WaitForExit()))
			}
		}
		if time.Since(startTime) > maxRunDuration {
			s.abort(fmt.Errorf("the run did not end within %s", maxRunDuration))
		}
	})
}

// abort saves the last status and all stacks, and exits. A cluster that has failed may
// not be able to stop.
func (s *simulation) abort(cause error) {
	s.logger.Error("simulation failed", "error", cause)
	fmt.Fprintf(os.Stderr, "at %s: %v\n", time.Now().UTC().Format("15:04:05.000"), cause)
	if s.operator != nil {
		_ = os.WriteFile(filepath.Join(s.directory, "status.txt"), []byte(prototext.Format(s.operator.GetLastStatus())), 0o644)
	}
	if file, err := os.Create(filepath.Join(s.directory, "goroutines.txt")); err == nil {
		_ = pprof.Lookup("goroutine").WriteTo(file, 1)
	}
	os.Exit(1)
}

func (s *simulation) connectHarness(t *testing.T) {
	historyDirectory := filepath.Join(s.directory, historyDirectoryName)
	require.NoError(t, os.Mkdir(historyDirectory, 0o755))
	recorder, err := history.NewRecorder(historyDirectory, "events")
	require.NoError(t, err)
	s.openHarnessClients(t, recorder)
}

func (s *simulation) openHarnessClients(t *testing.T, recorder *history.Recorder) {
	router, err := routing.New(s.cluster.Coordinators(), s.cluster.NewDialOptions(s.tlsDialOptions...))
	require.NoError(t, err)
	t.Cleanup(router.Close)
	gateway, err := api.NewClient("http://" + gatewayAddress)
	require.NoError(t, err)
	host := s.network.NewHost("crawler")
	t.Cleanup(host.Close)
	gateway.SetDialer(func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) })
	s.operator = &operator.Operator{
		Client: s.cluster.NewClient(s.tlsDialOptions...), Router: router, Recorder: recorder, Logger: s.logger,
		ReplicaCount: replicaCount, MaxShardCount: s.MaxForcedShardCount, StoreNames: listNames(s.listProcesses(roleStore)), ReadFile: s.readNodeFile,
	}
	s.storage = &workload.Storage{Client: s.operator.Client, Recorder: recorder}
	s.crawl = &workload.Crawl{Gateway: gateway, Recorder: recorder, Directory: s.directory}
	s.feed = &workload.FeedConsumer{Crawl: s.crawl, Retention: retention}
}

// requireProgress repeats attempt, and aborts unless it succeeds within progressTimeout.
func (s *simulation) requireProgress(step string, attempt func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), progressTimeout)
	defer cancel()
	if err := operator.RetryUntilSuccess(ctx, attempt); err != nil {
		s.abort(fmt.Errorf("no progress in step %q: %w", step, err))
	}
	s.logger.Info("step finished", "step", step)
}

func (s *simulation) startCluster() {
	forEachProcess(s.listProcesses(roleCoordinator, roleStore, roleGateway), (*process).start)
	s.requireProgress("register the observers", func(ctx context.Context) error {
		return observer.Register(ctx, s.storage.Client, s.storage.ListObservers()...)
	})
	s.requireProgress("start the gateway", s.crawl.Gateway.CheckReady)
	s.requireProgress("start the stores", s.operator.CheckStoresRepaired)
}

// runLoad injects the faults, and keeps the load on until the cluster has repaired itself.
// The load then ends during a sustained fault, which lasts until the cluster has made progress.
func (s *simulation) runLoad() {
	var stopLoad context.CancelFunc
	s.loadContext, stopLoad = context.WithCancel(context.Background())
	forEachProcess(s.listProcesses(roleWorker, roleClient), (*process).start)
	var load sync.WaitGroup
	load.Go(func() { s.crawl.Run(context.Background(), s.loadContext, s.seed) })
	load.Go(s.runBackfill)
	if s.FollowsFeed {
		load.Go(func() { s.feed.Run(s.loadContext) })
	}
	s.injectFaults()
	s.logger.Info("all faults are healed")
	s.requireRepair()

	defer s.injectSustainedFault()()
	stopLoad()
	timer := time.AfterFunc(progressTimeout, func() { s.abort(errors.New("no progress in the last requests to the gateway")) })
	load.Wait()
	timer.Stop()
	s.requireAvailability()
}

// runBackfill registers the backfilled observers during the faults, together with the workers.
func (s *simulation) runBackfill() {
	time.Sleep(drawDuration(faultPhaseDuration/4, faultPhaseDuration/2))
	close(s.backfillStarted)
	_ = operator.RetryUntilSuccess(context.Background(), func(ctx context.Context) error {
		return observer.Register(ctx, s.storage.Client, s.storage.ListBackfilledObservers()...)
	})
	s.storage.CheckQueueUnderLoad(s.loadContext)
}

func (s *simulation) recordFinalState() {
	forEachProcess(s.listProcesses(roleClient), (*process).Shutdown)
	if s.FollowsFeed {
		s.requireProgress("compare the feed's copy with an export", s.feed.RunSession)
	}
	s.requireProgress("wait for the observers", s.storage.WaitForObservers)
	s.requireProgress("compare the queue", func(ctx context.Context) error { return s.storage.CompareQueue(ctx, workload.CheckQueueTotals) })
	s.requireProgress("check the final views", s.crawl.CheckFinalViews)
	forEachProcess(s.listProcesses(roleWorker, roleGateway), (*process).Shutdown)
	s.requireProgress("release all locks", s.operator.CheckUnlocked)
	s.requireProgress("read the final state", s.storage.RecordFinalState)
	s.requireProgress("compare the replicas", s.operator.CheckStoresRepaired)
}
