package cli

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
)

// interceptAfterPublication passes the requests that follow the completion of the upload of pages.jsonl to intercept.
func interceptAfterPublication(intercept s3test.Interceptor) s3test.Interceptor {
	var isPublished atomic.Bool
	return func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if isPublished.Load() && !strings.Contains(request.URL.Path, ".cutwater-lock") {
			intercept(response, request, forward)
			return
		}
		if request.Method == http.MethodPost && request.URL.Query().Has("uploadId") && strings.HasSuffix(request.URL.Path, api.FilePages) {
			isPublished.Store(true)
		}
		forward.ServeHTTP(response, request)
	}
}

// Failure: the command exits with 0, and the next --resume publishes the same snapshot.
func TestS3ExportThatSucceedsLeavesNoCheckpoint(t *testing.T) {
	server, gateway := s3test.Start(t), startIndex(t)
	gateway.indexLines(t, sampleLines[0])
	arguments := []string{"export", "--json", "--fresh", "--resume", "--files", "pages", "--output-dir", testBucketURL + "/export", "--endpoint", gateway.endpoint}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server.SetInterceptor(interceptAfterPublication(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		cancel()
		forward.ServeHTTP(response, request)
	}))
	runCommandWithInput(ctx, strings.NewReader(""), arguments...).requireExitCode(t, exitSuccess)
	require.Error(t, ctx.Err())
	server.SetInterceptor(nil)
	gateway.indexLines(t, sampleLines...)
	require.EqualValues(t, len(sampleLines), decodeResult[exportResult](t, runCommand(t, arguments...).requireExitCode(t, exitSuccess)).RowCounts[api.FilePages])

	server.SetInterceptor(interceptAfterPublication(s3test.RefuseRequest(http.StatusForbidden, "AccessDenied")))
	require.Contains(t, runCommand(t, arguments...).requireExitCode(t, exitFailure).stderr, "--resume")
	server.SetInterceptor(nil)
	runCommand(t, arguments...).requireExitCode(t, exitSuccess)
}

// Failure: the pin of the snapshot ends while the command reads the earlier export, or publishes the new one.
func TestS3ExportRenewsPinDuringAndAfterPublication(t *testing.T) {
	server, gateway := s3test.Start(t), startIndex(t)
	gateway.indexLines(t, sampleLines...)
	var isPublished, isRenewedAfterPublication atomic.Bool
	renewed := make(chan struct{})
	reportRenewal := sync.OnceFunc(func() { close(renewed) })
	proxy := gateway.interceptRequests(t, "/v1/export/", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Query().Get("range") == emptySegmentRange {
			isRenewedAfterPublication.Store(isPublished.Load())
			reportRenewal()
		}
		forward.ServeHTTP(response, request)
	})
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, exportRecordName) {
			select {
			case <-renewed:
			case <-time.After(4 * exportPinRenewalInterval):
				assert.Fail(t, "the pin was not renewed during the publication")
			}
		} else if request.Method == http.MethodDelete && strings.HasSuffix(request.URL.Path, exportCheckpointName) {
			isPublished.Store(true)
		}
		forward.ServeHTTP(response, request)
	})
	proxy.requireSuccess(t, "export", "--output-dir", testBucketURL+"/export")
	require.True(t, isRenewedAfterPublication.Load())
}

func TestExportRenewsPinWithEachFileAndFilter(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, sampleLines...)
	for _, flags := range [][]string{
		{"--format", "parquet"}, {"--files", "clusters"}, {"--files", "domain_links"},
		{"--files", "pages", "--url-prefix", "https://example.com/a"}, {"--files", "inlinks", "--domain", "example.com"}, {"--files", "domains", "--domain", "example.com"},
	} {
		result := gateway.requireSuccess(t, append([]string{"export", "--output-dir", t.TempDir()}, flags...)...)
		require.NotContains(t, result.stderr, "change feed", flags)
	}
}
