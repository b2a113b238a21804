package location

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/location/s3test"
	"github.com/cutwater/cutwater/test/knownbug"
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
	if err != nil {
		require.Error(t, ctx.Err(), "the deletion failed without having expired: %v", err)
	}
	knownbug.ExpectFailure(t, "s3-deletions-expire-at-high-latency", func(t require.TestingT) { require.NoError(t, err) })
}
