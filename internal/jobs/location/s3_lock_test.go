package location

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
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
	for _, laterWriter := range []string{"same owner", "next owner"} {
		t.Run(laterWriter, func(t *testing.T) {
			directory := openTestPrefix(t, "export")
			ctx, unlock, err := directory.Lock(t.Context())
			require.NoError(t, err)
			require.NoError(t, WriteBytes(ctx, directory, "file", content))
			// The first attempt stays in transit, and its sender gets an error.
			deliverDeletion, deletionContext, cancelDeletion := make(chan func(), 1), ctx, context.CancelFunc(func() {})
			if laterWriter == "next owner" {
				deletionContext, cancelDeletion = context.WithCancel(ctx)
			}
			defer cancelDeletion()
			server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
				if request.Method != http.MethodDelete {
					forward.ServeHTTP(response, request)
					return
				}
				server.SetInterceptor(nil)
				delayed := request.Clone(t.Context())
				deliverDeletion <- func() { forward.ServeHTTP(httptest.NewRecorder(), delayed) }
				cancelDeletion()
				s3test.RefuseRequest(http.StatusGatewayTimeout, "GatewayTimeout")(response, request, forward)
			})
			if err = directory.RemoveFile(deletionContext, "file"); laterWriter == "next owner" {
				require.ErrorIs(t, err, context.Canceled)
				unlock()
				ctx, unlock, err = directory.Lock(t.Context())
			}
			require.NoError(t, err)
			defer unlock()
			require.NoError(t, WriteBytes(ctx, directory, "file", content))
			(<-deliverDeletion)()
			requireContent(t, directory, "file", content)
		})
	}
}

// A proxy such as nginx replaces the Date header with the time of its own clock.
func TestS3DeletionIgnoresClockOfProxy(t *testing.T) {
	server := s3test.Start(t)
	directory := openTestPrefix(t, "proxied")
	ctx, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	defer unlock()
	for _, clockOffset := range []time.Duration{-time.Minute, time.Minute} {
		require.NoError(t, WriteBytes(ctx, directory, "file", []byte("content")))
		server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if signingTime, err := time.Parse("20060102T150405Z", request.URL.Query().Get("X-Amz-Date")); err == nil {
				assert.False(t, signingTime.After(time.Now()), "the deletion outlasts its lock")
			}
			response.Header().Set("Date", time.Now().Add(clockOffset).UTC().Format(http.TimeFormat))
			forward.ServeHTTP(response, request)
		})
		require.NoError(t, directory.RemoveFile(ctx, "file"))
	}
}

// The server has checked the signature, and executes the deletion after that has expired.
func TestS3StalledDeletionKeepsLaterObject(t *testing.T) {
	server, content := s3test.Start(t), []byte("unchanged rows")
	directory := openTestPrefix(t, "stalled")
	ctx, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	defer unlock()
	require.NoError(t, WriteBytes(ctx, directory, "file", content))
	conditions := make(chan string, 1)
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method != http.MethodDelete {
			forward.ServeHTTP(response, request)
			return
		}
		server.SetInterceptor(nil)
		conditions <- request.Header.Get("If-Match")
		s3test.RefuseRequest(http.StatusGatewayTimeout, "GatewayTimeout")(response, request, forward)
	})
	require.NoError(t, directory.RemoveFile(ctx, "file"))
	require.NoError(t, WriteBytes(ctx, directory, "file", content))
	later, err := directory.(*prefix).getVersion(t.Context(), "file")
	require.NoError(t, err)
	if condition := <-conditions; condition == "" || condition == strings.Trim(*later.entityTag, `"`) {
		require.NoError(t, directory.RemoveFile(t.Context(), "file"))
	}
	_, err = ReadFile(t.Context(), directory, "file")
	knownbug.ExpectFailure(t, "stalled-s3-deletion-removes-file-of-later-backup", func(t require.TestingT) {
		require.NoError(t, err)
	})
}

func TestS3ExpiredDeletionIsRepeated(t *testing.T) {
	server := s3test.Start(t)
	directory := openTestPrefix(t, "expired")
	ctx, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	defer unlock()
	// The key needs escapes in the signature.
	const name = "a b+c=ü.jsonl"
	require.NoError(t, WriteBytes(ctx, directory, name, []byte("content")))
	var readCount, deletionCount atomic.Int64
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodDelete {
			deletionCount.Add(1)
		} else if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, lockObjectName) && readCount.Add(1) == 1 {
			// The response has been in transit for a minute.
			response.Header().Set("Last-Modified", time.Now().Add(-time.Minute).UTC().Format(http.TimeFormat))
		}
		forward.ServeHTTP(response, request)
	})
	require.NoError(t, directory.RemoveFile(ctx, name))
	require.GreaterOrEqual(t, deletionCount.Load(), int64(2))
	_, err = ReadFile(ctx, directory, name)
	require.ErrorIs(t, err, fs.ErrNotExist)

	// A denial is final.
	require.NoError(t, WriteBytes(ctx, directory, name, []byte("content")))
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodDelete {
			s3test.RefuseRequest(http.StatusForbidden, "AccessDenied")(response, request, forward)
			return
		}
		forward.ServeHTTP(response, request)
	})
	require.ErrorIs(t, directory.RemoveFile(ctx, name), fs.ErrPermission)
}
