package export

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
)

var modelSeedCount = flag.Uint64("export-seeds", 3, "number of seeds of the models of exports")

// markerPattern matches the object that the refusal of a deleted name tells the operator to delete.
var markerPattern = regexp.MustCompile(`\.cutwater-export-deletions/\S+`)

// A fault happens at one request of an export, to the gateway or to S3.
type fault string

const (
	faultKillAfterRequest fault = "kill after the request"
	// faultDelayAndKill and faultDelayAndRetry keep a request to S3 for deliverDelayedRequests.
	faultDelayAndKill  fault = "delay the request, and kill"
	faultDelayAndRetry fault = "delay the request, and report a timeout"
	faultLoseResponse  fault = "lose the response"
	// faultOverlap holds the request while another export runs.
	faultOverlap        fault = "overlap"
	faultFillDisk       fault = "fill the disk"
	faultReplaceCluster fault = "replace the cluster"
)

var faults = []fault{
	faultKillAfterRequest, faultDelayAndKill, faultDelayAndKill, faultDelayAndRetry, faultDelayAndRetry,
	faultLoseResponse, faultOverlap, faultOverlap, faultFillDisk, faultReplaceCluster,
}

// exportModel runs faulty exports to one directory. That never has files of two snapshots, or a partial
// one. After an export has succeeded, it has exactly its files, until another begins.
type exportModel struct {
	t         *testing.T
	random    *rand.Rand
	gateway   *testGateway
	server    *s3test.Server
	directory location.Directory
	// maxRequestCount is about the number of requests of an export.
	maxRequestCount int64
	isDiskFull      atomic.Bool

	mutex           sync.Mutex
	delayedRequests []func()
}

func TestLocalExportsAgreeWithModel(t *testing.T) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &exportModel{t: t, maxRequestCount: 10}
			m.directory = fillableDirectory{location.Local(t.TempDir()), &m.isDiskFull}
			m.runExports(seed)
		})
	}
}

func TestS3ExportsAgreeWithModel(t *testing.T) {
	server := s3test.Start(t)
	t.Setenv("AWS_MAX_ATTEMPTS", "3")
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &exportModel{t: t, server: server, directory: openPrefix(t, fmt.Sprint(seed)), maxRequestCount: 60}
			m.runExports(seed)
		})
	}
}

func (m *exportModel) runExports(seed uint64) {
	m.random, m.gateway = rand.New(rand.NewPCG(seed, 0)), startGateway(m.t)
	for range 12 {
		fileNames := m.selectFiles()
		for range m.random.IntN(3) {
			m.runFaultyExport(fileNames)
		}
		result, err := m.newJob(fileNames).Run(m.t.Context())
		for err != nil && markerPattern.MatchString(err.Error()) {
			// The operator follows the error's advice.
			m.deliverDelayedRequests(1)
			require.NoError(m.t, m.directory.RemoveFile(m.t.Context(), markerPattern.FindString(err.Error())))
			result, err = m.newJob(fileNames).Run(m.t.Context())
		}
		require.NoError(m.t, err)
		m.deliverDelayedRequests(0.5)
		require.True(m.t, hasResult(m.t, m.directory, result))
	}
}

func (m *exportModel) selectFiles() []string {
	return [][]string{
		{api.FileInlinks, api.FileDomains}, {api.FileClusters, api.FileDomains}, {api.FileDomains},
	}[m.random.IntN(3)]
}

func (m *exportModel) newJob(fileNames []string) *Job {
	m.gateway.snapshot.Add(1)
	return m.gateway.newJob(m.t, m.directory, m.random.IntN(3) > 0, fileNames...)
}

func (m *exportModel) setInterceptors(forGateway, forServer s3test.Interceptor) {
	if m.gateway.setInterceptor(forGateway); m.server != nil {
		m.server.SetInterceptor(forServer)
	}
}

func (m *exportModel) runFaultyExport(fileNames []string) {
	ctx, cancel := context.WithCancel(m.t.Context())
	defer cancel()
	job, otherJob := m.newJob(fileNames), m.newJob(m.selectFiles())
	fault, position := faults[m.random.IntN(len(faults))], 1+m.random.Int64N(m.maxRequestCount)
	var requestCount atomic.Int64
	otherResults := make(chan *Result, 1)
	newInterceptor := func(isServer bool) s3test.Interceptor {
		return func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			// Reads of S3 have no effect, so a fault at one equals a fault at the next request.
			isRead := isServer && request.Method == http.MethodGet
			switch {
			case ctx.Err() != nil:
				s3test.RefuseRequest(http.StatusForbidden, "AccessDenied")(response, request, forward)
			case isServer && m.isDiskFull.Load() && request.Method == http.MethodPut:
				s3test.RefuseRequest(http.StatusInsufficientStorage, "XMinioStorageFull")(response, request, forward)
			case isRead || requestCount.Add(1) != position:
				forward.ServeHTTP(response, request)
			case fault == faultOverlap:
				result, err := otherJob.Run(m.t.Context())
				m.t.Logf("the export beside %s %s has ended with %v", request.Method, request.URL.Path, err)
				otherResults <- result
				forward.ServeHTTP(response, request)
			default:
				m.t.Logf("%s at %s %s", fault, request.Method, request.URL)
				m.injectFault(fault, cancel, isServer)(response, request, forward)
			}
		}
	}
	m.setInterceptors(newInterceptor(false), newInterceptor(true))
	result, err := job.Run(ctx)
	m.t.Logf("the export of %v has ended with %v", fileNames, err)
	results := []*Result{result}
	if fault == faultOverlap && requestCount.Load() >= position {
		results = append(results, <-otherResults)
	}
	m.setInterceptors(s3test.ForwardRequest, nil)
	m.isDiskFull.Store(false)
	m.deliverDelayedRequests(0.3)
	readExport(m.t, m.directory)
	if results = slices.DeleteFunc(results, func(result *Result) bool { return result == nil }); len(results) > 0 {
		isPresent := func(result *Result) bool { return hasResult(m.t, m.directory, result) }
		require.True(m.t, slices.ContainsFunc(results, isPresent))
	}
}

func (m *exportModel) injectFault(fault fault, kill func(), isServer bool) s3test.Interceptor {
	return func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		switch fault {
		case faultFillDisk, faultReplaceCluster:
			if m.isDiskFull.Store(fault == faultFillDisk); fault == faultReplaceCluster {
				m.gateway.indexID.Add(1)
			}
			forward.ServeHTTP(response, request)
			return
		case faultDelayAndKill, faultDelayAndRetry:
			if isServer {
				m.delayRequest(request, forward)
			}
		default:
			forward.ServeHTTP(httptest.NewRecorder(), request)
		}
		if fault == faultKillAfterRequest || fault == faultDelayAndKill {
			kill()
		}
		s3test.RefuseRequest(http.StatusGatewayTimeout, "GatewayTimeout")(response, request, forward)
	}
}

func (m *exportModel) delayRequest(request *http.Request, forward http.Handler) {
	body, _ := io.ReadAll(request.Body)
	delayed := request.Clone(m.t.Context())
	delayed.Body = io.NopCloser(bytes.NewReader(body))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delayedRequests = append(m.delayedRequests, func() {
		recorder := httptest.NewRecorder()
		forward.ServeHTTP(recorder, delayed)
		m.t.Logf("the delayed %s %s got %d", delayed.Method, delayed.URL.Path, recorder.Code)
	})
}

func (m *exportModel) deliverDelayedRequests(probability float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delayedRequests = slices.DeleteFunc(m.delayedRequests, func(deliver func()) bool {
		isDelivered := m.random.Float64() < probability
		if isDelivered {
			deliver()
		}
		return isDelivered
	})
}

// fillableDirectory writes only the start of what is appended while isFull is set.
type fillableDirectory struct {
	location.Local
	isFull *atomic.Bool
}

type fillableFileSet struct {
	location.FileSet
	isFull *atomic.Bool
}

func (d fillableDirectory) OpenFileSet(ctx context.Context) (location.FileSet, error) {
	fileSet, err := d.Local.OpenFileSet(ctx)
	return fillableFileSet{fileSet, d.isFull}, err
}

func (s fillableFileSet) AppendFile(
	ctx context.Context, staged location.Staged, content io.Reader,
) (location.Staged, error) {
	if s.isFull.Load() {
		content = io.MultiReader(io.LimitReader(content, 10), iotest.ErrReader(syscall.ENOSPC))
	}
	return s.FileSet.AppendFile(ctx, staged, content)
}
