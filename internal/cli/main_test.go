package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/test/environment"
)

const (
	// runMainVariable makes a child of the test binary act as the cutwater binary.
	runMainVariable = "CUTWATER_TEST_RUN_MAIN"
	// conditionTimeout only ends a test that would hang.
	conditionTimeout = 2 * time.Minute
	pollInterval     = 20 * time.Millisecond
)

func TestMain(m *testing.M) {
	// A fuzzing worker is a child too.
	if os.Getenv(runMainVariable) != "" && !slices.Contains(os.Args, "-test.fuzzworker") {
		os.Exit(Main())
	}
	if err := os.Setenv(runMainVariable, "1"); err != nil {
		panic(err)
	}
	environment.ClearClientVariables()
	m.Run()
}

type commandResult struct {
	exitCode       int
	stdout, stderr string
}

func runCommandWithInput(ctx context.Context, stdin io.Reader, arguments ...string) commandResult {
	var stdout, stderr strings.Builder
	exitCode := Run(ctx, arguments, stdin, &stdout, &stderr)
	return commandResult{exitCode, stdout.String(), stderr.String()}
}

func runCommand(t *testing.T, arguments ...string) commandResult {
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	return runCommandWithInput(ctx, strings.NewReader(""), arguments...)
}

func (r commandResult) requireExitCode(t *testing.T, expected int) commandResult {
	t.Helper()
	require.Equal(t, expected, r.exitCode, "stdout:\n%s\nstderr:\n%s", r.stdout, r.stderr)
	return r
}

func decodeResult[Value any](t *testing.T, result commandResult) (value Value) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(result.stdout), &value), "stdout:\n%s\nstderr:\n%s", result.stdout, result.stderr)
	return value
}

// findFreeAddress returns a loopback address on which nothing listens.
func findFreeAddress(t *testing.T) string {
	port, err := launcher.FindFreeBasePort(launcher.Config{})
	require.NoError(t, err)
	return fmt.Sprintf("127.0.0.1:%d", port)
}

// startNode runs a node command in this process until the test ends.
func startNode(t *testing.T, arguments ...string) {
	ctx, cancel := context.WithCancel(context.Background())
	exitCode := make(chan int)
	go func() { exitCode <- Run(ctx, arguments, nil, io.Discard, t.Output()) }()
	t.Cleanup(func() {
		cancel()
		require.Equal(t, exitSuccess, <-exitCode, "exit code of %v", arguments)
	})
}

// testGateway is the endpoint of a gateway.
type testGateway struct {
	endpoint     string
	coordinators string
}

// startGateway starts a cluster and a gateway, but no worker.
func startGateway(t *testing.T) testGateway {
	return startGatewayFor(t, strings.Join(clustertest.Start(t, clustertest.Options{}).Coordinators(), ","))
}

func startGatewayFor(t *testing.T, coordinators string, flags ...string) testGateway {
	address := findFreeAddress(t)
	startNode(t, append([]string{"gateway", "--listen", address, "--coordinators", coordinators, "--shutdown-delay", "0"}, flags...)...)
	gateway := testGateway{endpoint: "http://" + address, coordinators: coordinators}
	client, err := api.NewClient(gateway.endpoint)
	require.NoError(t, err)
	defer client.Close()
	require.Eventually(t, func() bool { return client.CheckReady(t.Context()) == nil }, conditionTimeout, pollInterval)
	return gateway
}

// startIndex starts a cluster, a gateway and a worker.
func startIndex(t *testing.T) testGateway {
	gateway := startGateway(t)
	gateway.startWorker(t)
	return gateway
}

func (g testGateway) startWorker(t *testing.T) {
	startNode(t, "worker", "--coordinators", g.coordinators)
}

func (g testGateway) runCommand(t *testing.T, arguments ...string) commandResult {
	return runCommand(t, append(arguments, "--endpoint", g.endpoint)...)
}

func (g testGateway) requireSuccess(t *testing.T, arguments ...string) commandResult {
	t.Helper()
	return g.runCommand(t, arguments...).requireExitCode(t, exitSuccess)
}

// indexLines ingests lines and waits until queries show them.
func (g testGateway) indexLines(t *testing.T, lines ...string) {
	t.Helper()
	g.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", strings.Join(lines, "\n")))
	g.requireSuccess(t, "wait")
}

// interceptRequests returns a proxy of g in which intercept handles the requests
// whose path starts with pathPrefix. forward passes a request to g.
func (g testGateway) interceptRequests(t *testing.T, pathPrefix string, intercept func(response http.ResponseWriter, request *http.Request, forward http.Handler)) testGateway {
	target, err := url.Parse(g.endpoint)
	require.NoError(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, pathPrefix) {
			intercept(response, request, forward)
		} else {
			forward.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	g.endpoint = server.URL
	return g
}

func writeErrorResponse(response http.ResponseWriter, failure api.Error) {
	response.WriteHeader(api.GetStatusCode(failure.Code))
	_ = json.NewEncoder(response).Encode(api.ErrorResponse{Error: &failure})
}

func writeInputFile(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

// formatPageLine returns a change of the page source that links to targets.
func formatPageLine(source string, targets ...string) string {
	links, _ := json.Marshal(append([]string{}, targets...))
	return fmt.Sprintf(`{"url":%q,"fetched_at":"2020-01-01T00:00:00Z","links":%s}`, source, links)
}

// formatPageLines returns the changes of pageCount pages that each link to target.
func formatPageLines(pageCount int, target string) []string {
	lines := make([]string, pageCount)
	for index := range lines {
		lines[index] = formatPageLine(fmt.Sprintf("https://source.example/%05d", index), target)
	}
	return lines
}
