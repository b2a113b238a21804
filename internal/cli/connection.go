package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

const (
	endpointVariable = "CUTWATER_ENDPOINT"
	defaultEndpoint  = "http://" + defaultGatewayAddress
	// httpsOnlyResponse is in the body with which net/http answers clear text on a TLS port.
	httpsOnlyResponse = "HTTP request to an HTTPS server"

	// defaultConnectTimeout outlasts the restart of a gateway by "up".
	defaultConnectTimeout = 3 * time.Second
	// minProbeTimeout bounds a first request that gets neither a reply nor a refusal.
	minProbeTimeout     = 10 * time.Second
	defaultRetryTimeout = 5 * time.Minute
	defaultQueryTimeout = 30 * time.Second

	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	// Retries are reported once they have lasted retryNoticeDelay, and then at most
	// once per retryNoticeInterval, if their cause has changed.
	retryNoticeDelay    = 2 * time.Second
	retryNoticeInterval = 10 * time.Second
)

// pauseError is a failure that --retry-timeout does not limit, like backpressure.
type pauseError struct{ error }

func (e pauseError) Unwrap() error { return e.error }

// errRequestTimeout marks an attempt that got no response in time. It is retried.
var errRequestTimeout = errors.New("the gateway did not respond")

// connectionOptions holds the flags of every command that calls a gateway.
type connectionOptions struct {
	endpoint       string
	credentials    api.Credentials
	isJSON         bool
	connectTimeout time.Duration
	retryTimeout   time.Duration
	// timeout bounds one call, retries included. Zero means no bound.
	timeout time.Duration
}

// connection calls one gateway on behalf of one command. It is safe for concurrent use.
type connection struct {
	connectionOptions
	gateway *api.Client
	stdout  io.Writer
	stderr  *console
	// lastNoticeTime is when a retry was last reported, in Unix nanoseconds.
	lastNoticeTime atomic.Int64
}

// clientAction is the body of a command that calls a gateway.
type clientAction func(ctx context.Context, connection *connection, arguments []string) error

// newClientCommand adds the connection flags to command and makes it run action.
// The caller may call addTimeoutFlag of the returned options.
func newClientCommand(command *cobra.Command, action clientAction) (*cobra.Command, *connectionOptions) {
	options := &connectionOptions{connectTimeout: defaultConnectTimeout, retryTimeout: defaultRetryTimeout}
	command.Flags().StringVar(&options.endpoint, "endpoint", "", "`URL` of the gateway (default $"+endpointVariable+", or "+defaultEndpoint+")")
	var credentials credentialFlags
	credentials.addFlags(command)
	command.Flags().BoolVar(&options.isJSON, "json", false, "print the result as JSON")
	addDurationFlag(command, &options.connectTimeout, "connect-timeout", "how long to try for a first response from the gateway")
	addDurationFlag(command, &options.retryTimeout, "retry-timeout", "how long to retry a request that fails later")
	if command.ValidArgsFunction == nil {
		command.ValidArgsFunction = cobra.NoFileCompletions
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if command.Context().Value(withoutCredentialsKey{}) == nil {
			if options.credentials, err = credentials.loadCredentials(); err != nil {
				return usageError{err}
			}
		}
		connection, err := openConnection(command.Context(), *options, command.OutOrStdout(), newConsole(command.ErrOrStderr()))
		if err != nil {
			return err
		}
		defer connection.gateway.Close()
		return action(command.Context(), connection, arguments)
	}
	return command, options
}

// addTimeoutFlag adds --timeout, whose default is defaultTimeout. Zero means never.
func (o *connectionOptions) addTimeoutFlag(command *cobra.Command, defaultTimeout time.Duration) {
	usage := "fail after this long; 0 means never"
	if o.timeout = defaultTimeout; defaultTimeout == 0 {
		usage = "fail after this long (default: never)"
	}
	addDurationFlag(command, &o.timeout, "timeout", usage)
}

// Dialer opens a connection to a gateway.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

type dialerKey struct{}

// WithDialer returns a context in which the commands of Run reach their gateway through dial instead of TCP.
func WithDialer(ctx context.Context, dial Dialer) context.Context {
	return context.WithValue(ctx, dialerKey{}, dial)
}

// openConnection returns once the gateway has responded, ready or not.
func openConnection(ctx context.Context, options connectionOptions, stdout io.Writer, stderr *console) (*connection, error) {
	options.endpoint = addDefaultScheme(cmp.Or(options.endpoint, os.Getenv(endpointVariable), defaultGatewayAddress), options.credentials)
	gateway, err := api.NewClientWithCredentials(options.endpoint, options.credentials)
	if err != nil {
		return nil, usageError{err}
	}
	if dial, isSet := ctx.Value(dialerKey{}).(Dialer); isSet {
		gateway.SetDialer(dial)
	}
	result := &connection{connectionOptions: options, gateway: gateway, stdout: stdout, stderr: stderr}
	if err := result.probeGateway(ctx); err != nil {
		gateway.Close()
		return nil, err
	}
	return result, nil
}

func (c *connection) probeGateway(ctx context.Context) error {
	probeTimeout := max(c.connectTimeout, minProbeTimeout)
	if c.timeout > 0 {
		probeTimeout = min(probeTimeout, c.timeout)
	}
	deadline := time.Now().Add(min(c.connectTimeout, probeTimeout))
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for {
		err := c.gateway.CheckReady(probeContext)
		if refusal, hasResponded := errors.AsType[*api.Error](err); hasResponded && strings.Contains(refusal.Message, httpsOnlyResponse) {
			return fmt.Errorf("%s serves only TLS; use an https:// endpoint with --ca-file and --token-file, or %s and %s", c.endpoint, caFileVariable, tokenVariable)
		} else if hasResponded && !api.IsRetryable(err) {
			return fmt.Errorf("%s is not a usable Cutwater gateway: %w", c.endpoint, err)
		} else if hasResponded || err == nil {
			return nil
		}
		if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
			return fmt.Errorf("%w\nGive --ca-file or %s the file client/ca.crt of 'cutwater cert', and use one of its --gateway-hosts", err, caFileVariable)
		} else if errors.Is(err, http.ErrSchemeMismatch) {
			return fmt.Errorf("%s does not serve TLS; use an http:// endpoint, or start the gateway with --tls-dir", c.endpoint)
		}
		if time.Now().Before(deadline) && rpc.Sleep(probeContext, minRetryDelay) == nil {
			continue
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		cause := fmt.Errorf("no response within %s", probeTimeout)
		if failure, ok := errors.AsType[*api.ConnectionError](err); ok {
			cause = failure.Cause
		}
		return fmt.Errorf("no gateway is reachable at %s: %w\nStart a cluster with 'cutwater up --data-dir D', or set --endpoint or %s", c.endpoint, cause, endpointVariable)
	}
}

// callGateway repeats attempt until it succeeds, fails permanently, has failed for
// c.retryTimeout, or c.timeout has passed. Backpressure does not count as a failure.
func callGateway[Response any](ctx context.Context, c *connection, attempt func(context.Context) (Response, error)) (Response, error) {
	callContext := ctx
	if c.timeout > 0 {
		var cancel context.CancelFunc
		callContext, cancel = context.WithTimeout(ctx, c.timeout)
		defer cancel()
	}
	var lastErr error
	var reportedCause string
	var firstRetryTime, firstFailureTime time.Time
	backoff := rpc.Backoff{Initial: minRetryDelay, Max: maxRetryDelay}
	for {
		response, err := attempt(callContext)
		switch {
		case err == nil:
			return response, nil
		case ctx.Err() != nil:
			return response, context.Cause(ctx)
		case callContext.Err() != nil && lastErr != nil:
			return response, fmt.Errorf("timed out after %s; last error: %w", c.timeout, lastErr)
		case callContext.Err() != nil:
			return response, fmt.Errorf("timed out after %s", c.timeout)
		case hasErrorCode(err, api.CodeUnauthorized):
			return response, fmt.Errorf("%w\nGive --token-file or %s a token of 'cutwater cert'", err, tokenVariable)
		case !api.IsRetryable(err) && !hasErrorCode(err, api.CodeTimeout) && !errors.Is(err, errRequestTimeout):
			return response, err
		}

		lastErr = err
		now := time.Now()
		if firstRetryTime.IsZero() {
			firstRetryTime = now
		}
		if _, isPause := errors.AsType[pauseError](err); isPause || hasErrorCode(err, api.CodeOverloaded) {
			firstFailureTime = time.Time{}
		} else if firstFailureTime.IsZero() {
			firstFailureTime = now
		}
		if !firstFailureTime.IsZero() && now.Sub(firstFailureTime) >= c.retryTimeout {
			return response, fmt.Errorf("still failing after --retry-timeout %s: %w", c.retryTimeout, err)
		}
		if cause := maskNumbers(err.Error()); now.Sub(firstRetryTime) >= retryNoticeDelay && cause != reportedCause && c.reportRetry(now, err) {
			reportedCause = cause
		}
		// The next attempt reports the end of callContext.
		_ = rpc.Sleep(callContext, api.GetRetryAfter(err)+backoff.TakeDelay())
	}
}

// limitTotalTime applies --timeout to a command that makes several calls.
func (c *connection) limitTotalTime(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.timeout == 0 {
		return context.WithCancel(ctx)
	}
	// The timeout of the first call expires earlier, and names its last error.
	return context.WithTimeoutCause(ctx, c.timeout+maxRetryDelay, fmt.Errorf("timed out after %s", c.timeout))
}

// sendRequest is callGateway for a request that has no result.
func (c *connection) sendRequest(ctx context.Context, attempt func(context.Context) error) error {
	_, err := callGateway(ctx, c, func(ctx context.Context) (struct{}, error) { return struct{}{}, attempt(ctx) })
	return err
}

func (c *connection) reportRetry(now time.Time, cause error) (isReported bool) {
	last := c.lastNoticeTime.Load()
	if now.Sub(time.Unix(0, last)) >= retryNoticeInterval && c.lastNoticeTime.CompareAndSwap(last, now.UnixNano()) {
		c.stderr.printLine("retrying: %s", escapeText(cause.Error()))
		return true
	}
	return false
}

var numberPattern = regexp.MustCompile(`[0-9]+`)

// maskNumbers makes causes equal that differ only in timestamps, counts or shard IDs.
func maskNumbers(cause string) string { return numberPattern.ReplaceAllString(cause, "0") }

func hasErrorCode(err error, code string) bool {
	failure, ok := errors.AsType[*api.Error](err)
	return ok && failure.Code == code
}

func (c *connection) printResult(result any, addRows func(table)) error {
	return writeResult(c.stdout, c.isJSON, result, addRows)
}
