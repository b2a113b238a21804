package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/security"
	"github.com/cutwater/cutwater/internal/network/socket"
	"github.com/cutwater/cutwater/internal/process/monitor"
)

const debugUsage = "also serve /debug/pprof/ on the monitoring address"

const (
	// maxMonitorConnections keeps file descriptors for the node's own work. A further connection replaces the oldest.
	maxMonitorConnections = 256
	monitorHeaderTimeout  = 10 * time.Second
	monitorIdleTimeout    = 2 * time.Minute
)

// monitorOptions holds the flags of the HTTP listener that every role has.
type monitorOptions struct {
	address string
	isDebug bool
}

func (m *monitorOptions) addFlags(command *cobra.Command) {
	addAddressFlag(command, &m.address, "monitor-listen", "address of /metrics, /healthz and /readyz (default: none)")
	command.Flags().BoolVar(&m.isDebug, "debug", false, debugUsage)
}

// startServer serves the monitoring routes until stop is called. Without an
// address it does nothing.
func (m *monitorOptions) startServer(options nodeOptions) (stop func(), err error) {
	if m.address == "" {
		if m.isDebug {
			return nil, newUsageError("--debug needs --monitor-listen")
		}
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", m.address)
	if err != nil {
		return nil, fmt.Errorf("--monitor-listen: %w", err)
	}
	listener, handler := security.ProtectMonitoring(socket.NewLimitListener(listener, maxMonitorConnections), m.newRoutes(options), options.security.tlsConfig)
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: monitorHeaderTimeout,
		IdleTimeout:       monitorIdleTimeout,
		ErrorLog:          slog.NewLogLogger(options.logger.Handler(), slog.LevelWarn),
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			options.logger.Error("the monitoring server failed", "error", err)
		}
	}()
	options.logger.Info("serving monitoring routes", "address", listener.Addr().String())
	return func() { _ = server.Close() }, nil
}

func (m *monitorOptions) newRoutes(options nodeOptions) *http.ServeMux {
	const mutexProfileFraction = 100
	routes := http.NewServeMux()
	options.monitor.AddRoutes(routes, options.logger)
	if m.isDebug {
		runtime.SetMutexProfileFraction(mutexProfileFraction)
		routes.HandleFunc("/debug/pprof/", pprof.Index)
		routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
		routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return routes
}

// newNodeMonitor returns a monitor with the metrics that all roles have.
func newNodeMonitor(ctx context.Context, role string, options nodeOptions) *monitor.Monitor {
	m, version := monitor.New(ctx), readBuildInfo().Version
	m.AddSource(func(scrape monitor.Scrape) {
		usage := rpc.ReadUsage()
		scrape.AddGauge("node_info", "Always 1.", 1, "role", role, "name", options.name, "version", version)
		scrape.AddGauge("memory_budget_bytes", "The value of --memory.", float64(options.budget))
		scrape.AddCounter("sent_messages_total", "Messages sent to other nodes.", float64(usage.SentMessageCount))
		scrape.AddCounter("sent_bytes_total", "Payload sent to other nodes.", float64(usage.SentBytes))
		scrape.AddCounter("disk_written_bytes_total", "Bytes written to disk.", float64(usage.DiskBytesWritten))
	})
	return m
}
