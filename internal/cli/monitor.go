package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/security"
)

const debugUsage = "also serve /debug/pprof/ on the monitoring address"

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
	const readHeaderTimeout = 10 * time.Second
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
	listener, handler := security.ProtectMonitoring(listener, m.newRoutes(), options.security.tlsConfig)
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: readHeaderTimeout,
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

func (m *monitorOptions) newRoutes() *http.ServeMux {
	const mutexProfileFraction = 100
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	if m.isDebug {
		runtime.SetMutexProfileFraction(mutexProfileFraction)
		routes.HandleFunc("/debug/pprof/", pprof.Index)
		routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
		routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return routes
}
