package location

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
)

// Only the read of the lock and the deletion are delayed, so the result does not depend on the age of the last renewal.
func TestS3DeletionDoesNotExpireAtHighLatency(t *testing.T) {
	const latency = 4 * time.Second
	server := s3test.Start(t)
	directory := openTestPrefix(t, "latency")
	ctx, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	defer unlock()
	require.NoError(t, WriteBytes(ctx, directory, "file", []byte("content")))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodDelete {
			time.Sleep(latency)
		}
		recorder := httptest.NewRecorder()
		forward.ServeHTTP(recorder, request)
		if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, lockObjectName) {
			time.Sleep(latency)
		} else if strings.Contains(recorder.Body.String(), "Request has expired") {
			cancel() // Each further attempt has the same latency.
		}
		maps.Copy(response.Header(), recorder.Header())
		response.WriteHeader(recorder.Code)
		_, _ = recorder.Body.WriteTo(response)
	})
	err = directory.RemoveFile(ctx, "file")
	server.SetInterceptor(nil)
	require.NoError(t, err)
}

// At this latency, a lease of 8 s has ended by the time its renewal is confirmed.
func TestS3LockIsUsableAndReleasedAtHighLatency(t *testing.T) {
	const latency = 3200 * time.Millisecond
	server := s3test.Start(t)
	directory := openTestPrefix(t, "latency")
	require.NoError(t, WriteBytes(t.Context(), directory, "file", []byte("content")))
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		time.Sleep(latency)
		forward.ServeHTTP(response, request)
	})
	ctx, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	err = directory.RemoveFile(ctx, "file")
	unlock()
	require.NoError(t, err)
	server.SetInterceptor(nil)
	objects, err := directory.(*prefix).listObjects(t.Context(), nil)
	require.NoError(t, err)
	require.Empty(t, objects)
}

// A deletion that expires extends the lease. The next one is in transit when its owner stops.
func TestS3NextOwnerWaitsForDeletionOfExtendedLease(t *testing.T) {
	server, content := s3test.Start(t), []byte("unchanged rows")
	directory := openTestPrefix(t, "extended")
	ctx, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	require.NoError(t, WriteBytes(ctx, directory, "file", content))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var deletionCount atomic.Int64
	deliverDeletion := make(chan func(), 1)
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		switch {
		case request.Method != http.MethodDelete:
			forward.ServeHTTP(response, request)
		case request.URL.Query().Get("X-Amz-Expires") == "7" && deletionCount.Add(1) < defaultAttemptCount:
			time.Sleep(2 * renewalInterval)
			response.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(response, "<Error><Code>AccessDenied</Code><Message>Request has expired</Message></Error>")
		default:
			server.SetInterceptor(nil)
			delayed := request.Clone(t.Context())
			deliverDeletion <- func() { forward.ServeHTTP(httptest.NewRecorder(), delayed) }
			cancel()
			s3test.RefuseRequest(http.StatusGatewayTimeout, "GatewayTimeout")(response, request, forward)
		}
	})
	require.ErrorIs(t, directory.RemoveFile(ctx, "file"), context.Canceled)
	unlock()
	require.Less(t, deletionCount.Load(), int64(defaultAttemptCount), "the validity of the deletions was not extended")

	ctx, unlock, err = directory.Lock(t.Context())
	require.NoError(t, err)
	defer unlock()
	require.NoError(t, WriteBytes(ctx, directory, "file", content))
	(<-deliverDeletion)()
	requireContent(t, directory, "file", content)
}

// Failure: the first version of the lock states 8 s, which ends before its first renewal at this latency.
func TestS3FirstVersionOfLockCoversLatency(t *testing.T) {
	server := s3test.Start(t)
	directory := openTestPrefix(t, "latency")
	var firstContent atomic.Pointer[string]
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodGet && firstContent.Load() == nil {
			time.Sleep(3 * time.Second)
		} else if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, lockObjectName) {
			content, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(strings.NewReader(string(content)))
			firstContent.CompareAndSwap(nil, new(string(content)))
		}
		forward.ServeHTTP(response, request)
	})
	_, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	defer unlock()
	duration, err := time.ParseDuration(strings.Fields(*firstContent.Load())[2])
	require.NoError(t, err)
	require.GreaterOrEqual(t, duration, 16*time.Second)
}
