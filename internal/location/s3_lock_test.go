package location

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/location/s3test"
	"github.com/cutwater/cutwater/test/knownbug"
)

// Failure: requests that were delayed past the expiry of their lock replace the objects of its next owner.
func TestS3ExpiredLockChangesNoObjectOfItsSuccessor(t *testing.T) {
	server := s3test.Start(t)
	directory := openTestPrefix(t, "locked")
	staleContext, unlockStale, err := directory.Lock(t.Context())
	require.NoError(t, err)
	defer unlockStale()

	// One renewal and one upload stay in transit, whatever their sender does. Later renewals fail.
	var isRenewalHeld, isUploadHeld, isOutageOver atomic.Bool
	var delayedRequests sync.WaitGroup
	delayedRequests.Add(2)
	renewalArrived, uploadArrived, outageEnded := make(chan struct{}), make(chan struct{}), make(chan struct{})
	ownerID, err := ReadFile(t.Context(), directory, lockObjectName)
	require.NoError(t, err)
	ownerID, _, _ = bytes.Cut(ownerID, []byte(" "))
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		switch isRenewal := bytes.HasPrefix(body, ownerID); {
		case isRenewal && !isRenewalHeld.Swap(true):
			close(renewalArrived)
		case string(body) == "stale" && !isUploadHeld.Swap(true):
			close(uploadArrived)
		case isRenewal && !isOutageOver.Load():
			panic(http.ErrAbortHandler)
		default:
			forward.ServeHTTP(response, request)
			return
		}
		defer delayedRequests.Done()
		<-outageEnded
		forward.ServeHTTP(httptest.NewRecorder(), request.WithContext(context.WithoutCancel(request.Context())))
		s3test.RefuseRequest(http.StatusServiceUnavailable, "SlowDown")(response, request, forward)
	})
	staleResult := make(chan error, 1)
	go func() { staleResult <- WriteBytes(staleContext, directory, "file", []byte("stale")) }()
	<-renewalArrived
	<-uploadArrived

	ctx, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	require.NoError(t, WriteBytes(ctx, directory, "file", []byte("current")))
	unlock()
	isOutageOver.Store(true)
	close(outageEnded)
	delayedRequests.Wait()
	require.Error(t, <-staleResult)
	require.ErrorIs(t, context.Cause(staleContext), ErrLocked)
	require.ErrorIs(t, directory.RemoveFile(context.WithoutCancel(staleContext), "file"), ErrLocked)
	requireContent(t, directory, "file", []byte("current"))
}

func TestS3LockOutlastsOutageWithoutAnotherWriter(t *testing.T) {
	server := s3test.Start(t)
	directory := openTestPrefix(t, "locked")
	ctx, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	defer unlock()
	heldLease := ctx.Value(leaseKey{}).(*lease)
	leaseEnded := make(chan struct{})
	endOutage := sync.OnceFunc(func() { close(leaseEnded) })
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if strings.HasSuffix(request.URL.Path, lockObjectName) && heldLease.isValid() {
			s3test.RefuseRequest(http.StatusForbidden, "AccessDenied")(response, request, forward)
			return
		}
		server.SetInterceptor(nil)
		endOutage()
		forward.ServeHTTP(response, request)
	})
	<-leaseEnded
	require.NoError(t, WriteBytes(ctx, directory, "file", []byte("content")))
}

// The condition of a deletion is the entity tag, which depends only on the content. MinIO ignores it.
func TestS3DelayedDeletionKeepsLaterObject(t *testing.T) {
	server, content := s3test.Start(t), []byte("unchanged rows")
	directory := openTestPrefix(t, "export")
	require.NoError(t, WriteBytes(t.Context(), directory, "file", content))
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodDelete {
			assert.NoError(t, WriteBytes(t.Context(), directory, "file", content))
		}
		forward.ServeHTTP(response, request)
	})
	require.NoError(t, directory.RemoveFile(t.Context(), "file"))
	_, err := ReadFile(t.Context(), directory, "file")
	knownbug.ExpectFailure(t, "delayed-s3-deletion-removes-exported-file", func(t require.TestingT) { require.NoError(t, err) })
}
