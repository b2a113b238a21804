// Package gateway serves the link index over HTTP: ingest, queries, export,
// verification and status. It keeps no durable state. docs/reference/http-api.md is the
// reference, and package api has the types and a client.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api/transfer"
	"github.com/cutwater/cutwater/internal/base/sealed"
	"github.com/cutwater/cutwater/internal/network/security"
	"github.com/cutwater/cutwater/internal/network/socket"
	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/process/monitor"
)

const (
	maxConnections    = 8192
	maxHeaderBytes    = 64 << 10
	readHeaderTimeout = 10 * time.Second
	// idleTimeout closes a connection that has no request, and fails a request
	// whose peer neither sends its body nor reads the response.
	idleTimeout            = 2 * time.Minute
	defaultShutdownTimeout = 30 * time.Second
	// acceptedRequestTimeout is how long after its port has closed a gateway still reads requests.
	acceptedRequestTimeout = time.Second
)

// Config configures Run.
type Config struct {
	// Name identifies the gateway to operators. The default is the host name and the listener's address.
	Name string
	// ListenAddress is the host and port to serve on.
	ListenAddress string
	// Listener, if not nil, replaces ListenAddress. Run closes it.
	Listener net.Listener
	// Coordinators holds the addresses of the cluster's coordinators.
	Coordinators []string
	// DialOptions apply to every connection to a node.
	DialOptions []grpc.DialOption
	// Credentials, if not nil, make the gateway serve HTTPS and require tokens.
	Credentials *security.GatewayCredentials
	// ShutdownDelay is how long the gateway goes on serving, as not ready, after the
	// context of Run has ended, so that a load balancer can stop sending it requests.
	ShutdownDelay time.Duration
	// ShutdownTimeout is how long the requests in flight may take after that. The default is 30 s.
	ShutdownTimeout time.Duration
	// OmitsRankingViews leaves a new or upgraded index without the ranking views.
	OmitsRankingViews bool
	// Logger receives the log. nil means slog.Default().
	Logger *slog.Logger
	// MemoryBudget sizes the queues and the admission limits.
	MemoryBudget memory.Budget
	// Monitor, if not nil, receives the metrics and the readiness.
	Monitor *monitor.Monitor
}

// Run serves the HTTP API until ctx ends, and then returns nil. It listens at
// once and answers 503 until the index is open. It returns an error if it cannot
// listen, or if the cluster's schema, protocol version or TLS settings are incompatible.
func Run(ctx context.Context, config Config) error {
	return runWithLimits(ctx, config, defaultIngestLimits.scaleTo(config.MemoryBudget))
}

func runWithLimits(ctx context.Context, config Config, limits ingestLimits) error {
	logger := cmp.Or(config.Logger, slog.Default())
	listener := config.Listener
	if listener == nil {
		var err error
		if listener, err = new(net.ListenConfig).Listen(ctx, "tcp", config.ListenAddress); err != nil {
			return fmt.Errorf("gateway: %w", err)
		}
	}
	defer listener.Close()

	// Requests outlive ctx by up to ShutdownDelay and ShutdownTimeout, so that ingests can finish.
	requestContext, cancelRequests := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancelRequests(errShuttingDown)
	policy := accessPolicy{isLoopback: security.IsLoopback(listener.Addr().String())}
	listener = socket.NewLimitListener(transfer.NewListener(listener), maxConnections)
	if config.Credentials != nil {
		listener, policy.tokens = tls.NewListener(listener, config.Credentials.TLS), config.Credentials.Tokens
	}
	running, endStreams := context.WithCancel(requestContext)
	defer endStreams()
	var current currentService
	config.Monitor.AddSource(current.readMetrics)
	config.Monitor.SetReadinessCheck(current.checkOpen)
	server := &http.Server{
		Handler:           newHandler(&current, policy, newRequestMetrics(config.Monitor), logger),
		BaseContext:       func(net.Listener) context.Context { return requestContext },
		ConnContext:       socket.WithConnection,
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	logger.Info("gateway is listening", "address", listener.Addr().String())

	group, groupContext := errgroup.WithContext(ctx)
	// The first request finds a client, which declare-lost needs.
	startServer := sync.OnceFunc(func() {
		group.Go(func() error {
			if err := server.Serve(listener); groupContext.Err() == nil {
				return fmt.Errorf("gateway: %w", err)
			}
			return nil
		})
	})
	group.Go(func() error {
		clientConfig := client.Config{Coordinators: config.Coordinators, DialOptions: config.DialOptions}
		err := client.RunWithClient(requestContext, clientConfig, func(ctx context.Context, cluster *client.Client) error {
			current.Store(newUnopenedService(cluster, logger))
			go reportBuild(sealed.GetContent(cluster).GetRouter(), config.Name, listener.Addr())
			startServer()
			return current.serveCluster(ctx, running, cluster, limits, !config.OmitsRankingViews, logger)
		})
		if requestContext.Err() != nil {
			return nil
		}
		return fmt.Errorf("gateway: %w", err)
	})
	<-groupContext.Done()
	if service := current.Load(); service.isOpen() && ctx.Err() != nil {
		service.isStopping.Store(true)
		time.Sleep(config.ShutdownDelay)
		// Shutdown closes an accepted connection without a response if its request is still in transit.
		_ = listener.Close()
		time.Sleep(min(config.ShutdownDelay, acceptedRequestTimeout))
	}
	endStreams()
	shutdownContext, cancelShutdown := context.WithTimeout(requestContext, cmp.Or(config.ShutdownTimeout, defaultShutdownTimeout))
	defer cancelShutdown()
	isIdle := server.Shutdown(shutdownContext) == nil
	cancelRequests(errShuttingDown)
	if !isIdle {
		_ = server.Close()
	}
	return group.Wait()
}
