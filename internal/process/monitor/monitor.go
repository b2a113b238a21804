// Package monitor is what a node tells its operator: metrics, readiness, and the
// logs of its libraries. docs/reference/metrics.md lists every metric.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// maxConcurrentScrapes bounds the work that scrapers can cause, since a scrape
// visits every shard of the node.
const maxConcurrentScrapes = 4

var (
	errStarting = errors.New("the node is starting")
	errStopping = errors.New("the node is stopping")
)

// Monitor holds the metrics and the readiness check of one node. A nil Monitor discards
// what is added to it or set.
type Monitor struct {
	// Registry starts with the metrics of the process and of the Go runtime.
	Registry *prometheus.Registry

	ctx            context.Context
	readinessCheck atomic.Pointer[func() error]

	mutex          sync.Mutex
	warningSources []func() []string
}

// New returns the monitor of a node that begins to stop when ctx ends.
func New(ctx context.Context) *Monitor {
	m := &Monitor{Registry: prometheus.NewRegistry(), ctx: ctx}
	m.Register(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.AddSource(func(scrape Scrape) {
		scrape.AddFlag("ready", "Whether /readyz returns 200.", m.checkReadiness() == nil)
	})
	return m
}

// Register adds metrics that are updated as events occur.
func (m *Monitor) Register(metrics ...prometheus.Collector) {
	if m != nil {
		m.Registry.MustRegister(metrics...)
	}
}

// AddSource makes each scrape call read, which must be safe for concurrent use, also
// while the node stops.
func (m *Monitor) AddSource(read func(Scrape)) { m.Register(source(read)) }

// SetReadinessCheck ends the node's start. check returns why the node is not ready,
// and must not block.
func (m *Monitor) SetReadinessCheck(check func() error) {
	if m != nil {
		m.readinessCheck.Store(&check)
	}
}

// SetReady ends the start of a node that has no further condition for being ready.
func (m *Monitor) SetReady() { m.SetReadinessCheck(func() error { return nil }) }

// AddWarnings adds a source of ListWarnings. list must not block.
func (m *Monitor) AddWarnings(list func() []string) {
	if m != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.warningSources = append(m.warningSources, list)
	}
}

// ListWarnings describes the faults that the node works around. They leave it ready: a
// load balancer or a rolling restart that excluded it would make matters worse.
func (m *Monitor) ListWarnings() (warnings []string) {
	if m == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, list := range m.warningSources {
		warnings = append(warnings, list()...)
	}
	return warnings
}

func (m *Monitor) checkReadiness() error {
	switch check := m.readinessCheck.Load(); {
	case m.ctx.Err() != nil:
		return errStopping
	case check == nil:
		return errStarting
	default:
		return (*check)()
	}
}

// AddRoutes adds /metrics, /healthz and /readyz to routes.
func (m *Monitor) AddRoutes(routes *http.ServeMux, logger *slog.Logger) {
	routes.Handle("GET /metrics", promhttp.HandlerFor(m.Registry, promhttp.HandlerOpts{
		ErrorLog:            slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		ErrorHandling:       promhttp.ContinueOnError,
		MaxRequestsInFlight: maxConcurrentScrapes,
	}))
	routes.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	routes.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := m.checkReadiness(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(writer, "ok")
		}
		for _, warning := range m.ListWarnings() {
			fmt.Fprintln(writer, "warning:", warning)
		}
	})
}
