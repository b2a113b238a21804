package cli

import (
	"bytes"
	"context"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cutwater/cutwater/internal/api"
)

// A jobFault happens at one request of a command.
type jobFault string

const (
	faultNone              jobFault = "none"
	faultKillBeforeRequest jobFault = "kill before the request"
	faultKillAfterRequest  jobFault = "kill after the request"
	faultLoseResponse      jobFault = "lose the response"
	faultDuplicateRequest  jobFault = "duplicate the request"
	// faultDelayRequest kills the command, and keeps the request for deliverDelayedRequests.
	faultDelayRequest jobFault = "delay the request"
	// faultOverlap holds the request while the same command runs a second time.
	faultOverlap jobFault = "overlap"
	// faultReplaceCluster is possible only while a cluster is filled.
	faultReplaceCluster jobFault = "replace the cluster"
)

// overlapTimeout ends an overlapping command, which may wait for the one that is held.
const overlapTimeout = 3 * time.Second

// faultyRunner runs commands as child processes, through a proxy that injects faults.
type faultyRunner struct {
	t *testing.T

	mutex sync.Mutex
	// gateway receives each request that is not delayed.
	gateway         testGateway
	delayedRequests []delayedRequest
}

type delayedRequest struct {
	*http.Request
	body []byte
}

func (r *faultyRunner) getGateway() testGateway {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.gateway
}

func (r *faultyRunner) replaceCluster() {
	gateway := startIndex(r.t)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.gateway = gateway
}

func runChildProcess(ctx context.Context, endpoint string, arguments []string) commandResult {
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, os.Args[0], slices.Concat(arguments, []string{"--endpoint", endpoint})...)
	command.Stdout, command.Stderr = &stdout, &stderr
	_ = command.Run() // A command that did not start, or was killed, has the exit code -1.
	return commandResult{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// forwardRequest sends a copy of request to the current gateway.
func (r *faultyRunner) forwardRequest(ctx context.Context, response http.ResponseWriter, request *http.Request, body []byte) {
	request = request.Clone(ctx)
	request.Body = io.NopCloser(bytes.NewReader(body))
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(r.getGateway().endpoint, "http://")})
	proxy.ErrorLog = log.New(r.t.Output(), "", 0)
	proxy.ServeHTTP(response, request)
}

// faultPathsByCommand has the requests that get faults. A prefix that is listed twice gets twice as many.
var faultPathsByCommand = map[string][]string{
	"ingest":  {"/v1/initial-load/pages", "/v1/initial-load/derive", "/v1/initial-load/advance"},
	"backup":  {"/v1/backup/begin", "/v1/backup/chunk", "/v1/backup/chunk", "/v1/feeds"},
	"restore": {"/v1/restore/begin", "/v1/restore/chunk", "/v1/restore/chunk", "/v1/restore/receipt", "/v1/restore/finish"},
	"export":  {"/v1/export", "/v1/export/", "/v1/export-claim", "/v1/export-claim"},
	"block":   {"/v1/block"},
	"unblock": {"/v1/unblock"},
	"revert":  {"/v1/revert", "/v1/revert/pages"},
}

// faultPosition selects the request with the number requestNumber, from 1, among those with pathPrefix.
type faultPosition struct {
	pathPrefix    string
	requestNumber int64
}

// runAttempt injects fault at position, if the command sends such a request.
func (r *faultyRunner) runAttempt(fault jobFault, position faultPosition, arguments []string) commandResult {
	ctx, killCommand := context.WithTimeout(r.t.Context(), conditionTimeout)
	defer killCommand()
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		if strings.HasPrefix(request.URL.Path, position.pathPrefix) && requestCount.Add(1) == position.requestNumber {
			r.t.Logf("%s at %s %s", fault, request.Method, request.URL.Path)
			if fault == faultKillAfterRequest || fault == faultLoseResponse || fault == faultDuplicateRequest {
				r.forwardRequest(ctx, httptest.NewRecorder(), request, body)
			}
			switch fault {
			case faultDelayRequest:
				r.mutex.Lock()
				r.delayedRequests = append(r.delayedRequests, delayedRequest{request.Clone(ctx), body})
				r.mutex.Unlock()
				fallthrough
			case faultKillBeforeRequest, faultKillAfterRequest:
				killCommand()
				fallthrough
			case faultLoseResponse:
				writeErrorResponse(response, api.Error{Code: api.CodeUnavailable, Message: "the response was dropped"})
				return
			case faultOverlap:
				overlapContext, cancel := context.WithTimeout(ctx, overlapTimeout)
				defer cancel()
				runChildProcess(overlapContext, r.getGateway().endpoint, arguments)
			case faultReplaceCluster:
				r.replaceCluster()
			case faultNone, faultDuplicateRequest:
			}
		}
		r.forwardRequest(request.Context(), response, request, body)
	}))
	defer server.Close()
	result := runChildProcess(ctx, server.URL, arguments)
	r.t.Logf("%v exited with %d: %s", arguments, result.exitCode, result.stderr)
	return result
}

// deliverDelayedRequests sends some of the requests of killed commands to the current gateway.
func (r *faultyRunner) deliverDelayedRequests(random *rand.Rand) {
	r.mutex.Lock()
	requests := r.delayedRequests
	r.mutex.Unlock()
	for _, request := range requests {
		if random.IntN(2) == 0 {
			ctx, cancel := context.WithTimeout(r.t.Context(), overlapTimeout)
			response := httptest.NewRecorder()
			r.forwardRequest(ctx, response, request.Request, request.body)
			cancel()
			r.t.Logf("the delayed %s %s got %d", request.Method, request.URL.Path, response.Code)
		}
	}
}
