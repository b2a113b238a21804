package observer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
)

const (
	registrationRetryDelay = time.Second
	// leaveTimeout bounds the call with which a stopping worker gives up its stores.
	leaveTimeout = 250 * time.Millisecond
)

// Options configures a worker.
type Options struct {
	// Name identifies the worker in the cluster's status. The default is random.
	Name string
	// Concurrency limits the transactions in progress. The default is what MemoryBytes allows, or without
	// that the greater of 15 and the number of cores. Within the limit, a worker has in progress what the
	// stores finish in under a second. If Observe itself is the bottleneck, it runs Concurrency
	// transactions, or by default one for each core and at least 4.
	Concurrency int
	// MemoryBytes, if not zero, limits the default Concurrency to one transaction for
	// each 256 MiB after the first. Of those, one for each GiB may get and write more than
	// 24 MiB. The context of a further one is canceled, and it is repeated after a wait.
	MemoryBytes int64
	// ShutdownTimeout is how long the worker may finish its claimed rows after the context
	// of Run has ended. With zero it abandons them, and they wait 2 s for another worker.
	ShutdownTimeout time.Duration
	Logger          *slog.Logger
	// Metrics, if not nil, has each observer's runs, rows and durations until Run
	// returns. The stores publish its backlog and watermark.
	Metrics prometheus.Registerer
}

type worker struct {
	id     uint64
	name   string
	client *workerclient.Client
	logger *slog.Logger
	slots  slotPool
	// observerBoundWindow is the least window of an observer whose own code is the limit.
	observerBoundWindow int
	// largeRunSlots, unless nil, has an element for each run above maxSmallRunBytes.
	largeRunSlots chan struct{}
	// waitingRunCount counts the runs that wait for largeRunSlots.
	waitingRunCount atomic.Int64
	// observingCount counts the calls of Observe in progress.
	observingCount atomic.Int64
}

// Run processes the notifications of the observers until ctx ends, when it returns
// nil. Any number of workers may run, and stop at any moment. The coordinator
// activates as many as the load needs, and each registers an observer when it
// first becomes active for it.
func Run(ctx context.Context, c *client.Client, options Options, observers ...Observer) error {
	w := &worker{
		id:     rand.Uint64(),
		client: workerclient.New(c),
		logger: cmp.Or(options.Logger, slog.Default()),
		slots:  newSlotPool(options),
	}
	w.observerBoundWindow = cmp.Or(options.Concurrency, max(runtime.GOMAXPROCS(0), minObserverBoundWindow))
	w.largeRunSlots = options.newLargeRunSlots(w.slots.getCapacity())
	w.name = cmp.Or(options.Name, fmt.Sprintf("%016x", w.id))
	if index := slices.IndexFunc(observers, func(o Observer) bool { return o.Observe == nil }); index >= 0 {
		return fmt.Errorf("observer %q has no Observe function", observers[index].Name)
	}
	gatherers := make([]*gatherer, len(observers))
	for index, observer := range observers {
		gatherers[index] = newGatherer(w, observer)
		if options.Metrics != nil {
			if err := options.Metrics.Register(gatherers[index].metrics); err != nil {
				return fmt.Errorf("register the metrics of observer %q: %w", observer.Name, err)
			}
			defer options.Metrics.Unregister(gatherers[index].metrics)
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	workContext, cancelWork := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelWork()
	for _, g := range gatherers {
		activated := make(chan struct{})
		group.Go(func() error { return g.followAssignment(groupContext, activated) })
		group.Go(func() error { g.runRounds(groupContext, workContext); return nil })
		group.Go(func() error { return registerOnActivation(groupContext, c, g.observer, activated) })
	}
	<-groupContext.Done()
	defer time.AfterFunc(options.ShutdownTimeout, cancelWork).Stop()
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// registerOnActivation waits because registration asks every shard,
// which a standby worker has no reason to connect to. An unavailable shard is
// registered later, and does not stop work on the others, except that it delays the start
// of a strong observer's backfill.
func registerOnActivation(ctx context.Context, c *client.Client, observer Observer, activated <-chan struct{}) error {
	select {
	case <-activated:
	case <-ctx.Done():
		return nil
	}
	for {
		if err := Register(ctx, c, observer); !client.IsTransient(err) || rpc.Sleep(ctx, registrationRetryDelay) != nil {
			return err
		}
	}
}

// followAssignment reports the load and renews the assignment until ctx ends. It
// closes activated when the first stores are assigned. While no coordinator
// answers, the last assignment stays.
func (g *gatherer) followAssignment(ctx context.Context, activated chan<- struct{}) error {
	report := workerclient.WorkerReport{WorkerID: g.id, Name: g.name, Observer: g.observer.Name}
	// Without a name, all workers count as one host.
	report.HostName, _ = os.Hostname()
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
		defer cancel()
		report.IsLeaving = true
		_, _ = g.client.RequestAssignment(ctx, report)
	}()
	for previousSample := readCPUSample(); ; {
		report.Stores, report.Throughput, report.IsBacklogged = g.measureDemand(time.Now())
		report.RepeatedRowCount = g.repeatedRowCount.Load()
		assignment, err := g.client.RequestAssignment(ctx, report)
		if err != nil {
			return fmt.Errorf("request the stores of observer %q: %w", g.observer.Name, err)
		}
		storeIDs, delay := assignment.StoreIDs, assignment.Delay
		if len(storeIDs) != len(report.Stores) {
			g.logger.Info("assignment changed", "observer", g.observer.Name, "store_count", len(storeIDs), "lacks_cpu", report.IsStarved)
		}
		g.setStores(storeIDs)
		if assignment.IsExcluded && len(report.Stores) > 0 {
			g.abandonWork()
		}
		if len(storeIDs) > 0 && activated != nil {
			close(activated)
			activated = nil
		}
		// The jitter spreads out the calls of workers that started together.
		timerDelay, err := g.waitForNextReport(ctx, delay-rand.N(delay/2+1))
		if err != nil {
			return err
		}
		sample := readCPUSample()
		report.IsStarved, previousSample = isStarved(previousSample, sample, timerDelay), sample
	}
}

// waitForNextReport returns after delay, or sooner for a surge. timerDelay is how late a timer was meanwhile.
func (g *gatherer) waitForNextReport(ctx context.Context, delay time.Duration) (timerDelay time.Duration, err error) {
	due, startTime := time.After(delay), time.Now()
	_ = rpc.Sleep(ctx, minReportInterval)
	timerDelay = time.Since(startTime) - minReportInterval
	select {
	case <-due:
	case <-g.surgeSignal:
	case <-ctx.Done():
	}
	return timerDelay, context.Cause(ctx)
}
