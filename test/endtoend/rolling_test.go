//go:build unix

package endtoend

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

var (
	rollingRateFlag = flag.Int("rolling-rate", 200, "changes a second during the rolling restart")
	rollingKillFlag = flag.Bool("rolling-kill", false, "stop all roles but the gateways with SIGKILL in the rolling restart, for comparison")
)

const (
	rollingClientCount = 8
	// healthCheckInterval is that of the load balancer.
	healthCheckInterval = 100 * time.Millisecond
)

// balancedLoad sends each request once, to a gateway whose last health check passed.
type balancedLoad struct {
	gateways  []*process
	isHealthy []atomic.Bool
	generator *synthetic.Generator

	requestCount, claimedCount, acknowledgedCount atomic.Int64
	// lastCommit is the newest acknowledged request, until a freshness probe takes it.
	lastCommit atomic.Pointer[acknowledgedCommit]
	isStopping atomic.Bool

	mutex sync.Mutex
	phase string
	// durations is keyed by phase and kind.
	durations map[[2]string][]time.Duration
}

func newBalancedLoad(d *deployment) *balancedLoad {
	return &balancedLoad{gateways: d.gateways, isHealthy: make([]atomic.Bool, len(d.gateways)), generator: synthetic.New(*seedFlag), durations: map[[2]string][]time.Duration{}}
}

type acknowledgedCommit struct {
	api.IngestResponse
	sendTime time.Time
}

// post sends a body that net/http cannot rewind, so that it cannot repeat the request.
func (l *balancedLoad) post(ctx context.Context, path string, body []byte, result any) error {
	index := int(l.requestCount.Add(1)) % len(l.gateways)
	if !l.isHealthy[index].Load() {
		index = (index + 1) % len(l.gateways)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+l.gateways[index].address+path, io.MultiReader(bytes.NewReader(body)))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	} else if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s: %s", path, response.Status, text)
	}
	return json.Unmarshal(text, result)
}

func (l *balancedLoad) recordDuration(kind string, startTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key := [2]string{l.phase, kind}
	l.durations[key] = append(l.durations[key], time.Since(startTime))
}

func (l *balancedLoad) setPhase(phase string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.phase = phase
}

func (l *balancedLoad) ingestChanges(ctx context.Context) error {
	var body []byte
	end := l.claimedCount.Add(loadRequestSize)
	for index := end - loadRequestSize; index < end; index++ {
		change := l.generator.GetChange(index)
		body = jsonl.AppendLine(body, &change)
	}
	commit := &acknowledgedCommit{sendTime: time.Now()}
	if err := l.post(ctx, "/v1/ingest", body, &commit.IngestResponse); err != nil {
		return err
	}
	l.recordDuration("ingest", commit.sendTime)
	l.acknowledgedCount.Add(commit.Committed)
	l.lastCommit.Store(commit)
	return nil
}

func (l *balancedLoad) lookUpCount(ctx context.Context, query string) error {
	body := fmt.Appendf(nil, `{"urls":[%q],"views":["count"]}`, l.generator.GetChange(l.requestCount.Load()).URL)
	return l.post(ctx, "/v1/lookup"+query, body, &api.LookupResponse{})
}

func (l *balancedLoad) measureQuery(ctx context.Context) error {
	defer l.recordDuration("query", time.Now())
	return l.lookUpCount(ctx, "")
}

// measureFreshness measures from the sending of a request until queries show all up to it.
func (l *balancedLoad) measureFreshness(ctx context.Context) error {
	commit := l.lastCommit.Swap(nil)
	if commit == nil {
		return nil
	}
	defer l.recordDuration("freshness", commit.sendTime)
	return l.lookUpCount(ctx, "?indexed_through="+commit.CommitTimestamp.String())
}

// startClients returns a context that ends with the first failed request.
func (l *balancedLoad) startClients(ctx context.Context) (*errgroup.Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	startClient := func(interval time.Duration, sendRequest func(context.Context) error) {
		group.Go(func() (err error) {
			for err == nil && !l.isStopping.Load() {
				startTime := time.Now()
				if err = sendRequest(ctx); err == nil {
					err = rpc.Sleep(ctx, interval-time.Since(startTime))
				}
			}
			return err
		})
	}
	for index, gateway := range l.gateways {
		l.isHealthy[index].Store(true)
		startClient(healthCheckInterval, func(ctx context.Context) error {
			l.isHealthy[index].Store(isAnswering(ctx, "http://"+gateway.address+"/v1/ready"))
			return nil
		})
	}
	for range rollingClientCount {
		startClient(rollingClientCount*loadRequestSize*time.Second/time.Duration(*rollingRateFlag), l.ingestChanges)
	}
	for range 2 {
		startClient(20*time.Millisecond, l.measureQuery)
		startClient(100*time.Millisecond, l.measureFreshness)
	}
	return group, ctx
}

func (l *balancedLoad) logDurations(t *testing.T, phase string) {
	line := fmt.Sprintf("%-12s", phase)
	for _, kind := range []string{"ingest", "query", "freshness"} {
		if sorted := slices.Sorted(slices.Values(l.durations[[2]string{phase, kind}])); len(sorted) > 0 {
			line += fmt.Sprintf(" | %s n=%d median %d ms, max %d ms", kind, len(sorted), sorted[len(sorted)/2].Milliseconds(), sorted[len(sorted)-1].Milliseconds())
		}
	}
	t.Log(line)
}

// With -v it logs the latencies, by the role that was being restarted.
func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3, "--split-bytes=4MiB")
	l := newBalancedLoad(d)
	clients, ctx := l.startClients(t.Context())
	t.Cleanup(func() { _ = clients.Wait() }) // The test's context has ended by then.
	waitForProgress := func(changeCount int) {
		expectedCount := l.acknowledgedCount.Load() + int64(changeCount)
		waitUntil(t, "more changes are acknowledged", func() bool {
			require.NoError(t, context.Cause(ctx))
			return l.acknowledgedCount.Load() >= expectedCount
		})
	}
	waitForProgress(*rollingRateFlag)
	l.setPhase("no restart")
	waitForProgress(5 * *rollingRateFlag)
	for _, p := range d.listProcesses() {
		l.setPhase(p.role)
		if *rollingKillFlag && p.role != "gateway" {
			p.stop(syscall.SIGKILL)
		} else {
			require.Zero(t, p.stop(syscall.SIGTERM), "exit code of %s", p.name)
		}
		p.start()
		waitUntilReady(p)
		if index := slices.Index(d.gateways, p); index >= 0 {
			waitUntil(t, "the load balancer uses "+p.name, func() bool {
				require.NoError(t, context.Cause(ctx))
				return l.isHealthy[index].Load()
			})
		}
		// Nothing but readiness separates the restarts of one role.
		if slices.Contains([]*process{d.coordinators[2], d.stores[2], d.workers[1], d.gateways[1]}, p) {
			waitForProgress(3 * *rollingRateFlag)
		}
	}
	l.isStopping.Store(true)
	require.NoError(t, clients.Wait())
	for _, phase := range []string{"no restart", "coordinator", "store", "worker", "gateway"} {
		l.logDurations(t, phase)
	}
	d.requireGeneratedCrawl(t, *seedFlag, l.claimedCount.Load())
}
