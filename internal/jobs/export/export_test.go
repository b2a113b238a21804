package export

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
	"github.com/cutwater/cutwater/test/knownbug"
)

var denyRequest = s3test.RefuseRequest(http.StatusForbidden, "AccessDenied")

// interceptIf applies interceptor to the requests that isSelected accepts.
func interceptIf(isSelected func(*http.Request) bool, interceptor s3test.Interceptor) s3test.Interceptor {
	return func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if isSelected(request) {
			interceptor(response, request, forward)
		} else {
			forward.ServeHTTP(response, request)
		}
	}
}

// interruptExport leaves the first two segments of the domains staged.
func (g *testGateway) interruptExport(t *testing.T, directory location.Directory) {
	isLastSegment := func(request *http.Request) bool { return request.URL.Query().Get("range") == "2" }
	g.setInterceptor(interceptIf(isLastSegment, denyRequest))
	job := g.newJob(t, directory, true, api.FileDomains)
	_, err := job.Run(t.Context())
	require.Error(t, err)
	require.InDelta(t, 2.0/3, job.GetProgress().Fraction, 0.01)
	g.setInterceptor(s3test.ForwardRequest)
	g.snapshot.Add(2)
}

// Failure: --resume publishes the segments of an earlier release, or writes outside the directory.
func TestOnlyIntactCheckpointOfThisReleaseIsResumed(t *testing.T) {
	editRecord := func(edit func(*checkpoint)) func([]byte) []byte {
		return func(content []byte) []byte {
			var saved checkpoint
			require.NoError(t, json.Unmarshal(content, &saved))
			edit(&saved)
			content, err := fileio.MarshalRecord(saved)
			require.NoError(t, err)
			return content
		}
	}
	for name, edit := range map[string]func([]byte) []byte{
		"intact":          bytes.Clone,
		"earlier release": editRecord(func(saved *checkpoint) { saved.Version-- }),
		"planned path":    editRecord(func(saved *checkpoint) { saved.Plan.Files[0].Name = "../outside" }),
		"staged path":     editRecord(func(saved *checkpoint) { saved.Files[0].Name = "../outside" }),
		"flipped bit": func(content []byte) []byte {
			return bytes.Replace(content, []byte(`"SegmentCount":2`), []byte(`"SegmentCount":3`), 1)
		},
	} {
		gateway, directory := startGateway(t), location.Local(t.TempDir())
		gateway.interruptExport(t, directory)
		content, err := location.ReadFile(t.Context(), directory, location.CheckpointName)
		require.NoError(t, err)
		require.NoError(t, location.WriteBytes(t.Context(), directory, location.CheckpointName, edit(content)))
		result := requireExport(t, gateway.newJob(t, directory, true, api.FileDomains))
		require.Equal(t, name == "intact", uint64(result.Token.Timestamp()) < gateway.snapshot.Load(), name)
	}
}

func TestStalledSegmentIsRequestedAgain(t *testing.T) {
	original := transferOptions
	transferOptions.MinStallTimeout = 100 * time.Millisecond
	defer func() { transferOptions = original }()
	gateway := startGateway(t)
	var hasStalled atomic.Bool
	gateway.setInterceptor(interceptIf(
		func(request *http.Request) bool {
			return request.URL.Query().Get("range") == "1" && !hasStalled.Swap(true)
		},
		func(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() }))
	requireExport(t, gateway.newJob(t, location.Local(t.TempDir()), false, api.FileDomains))
}

// Failure: the command exits with 0, and the next --resume publishes the same snapshot.
func TestS3CheckpointThatOutlastsItsExportIsVoid(t *testing.T) {
	server, gateway, directory := s3test.Start(t), startGateway(t), openPrefix(t, "export")
	server.SetInterceptor(interceptIf(func(request *http.Request) bool {
		return request.Method == http.MethodDelete && strings.HasSuffix(request.URL.Path, location.CheckpointName)
	}, denyRequest))
	first := requireExport(t, gateway.newJob(t, directory, true, api.FileDomains))
	_, err := location.ReadFile(t.Context(), directory, location.CheckpointName)
	require.NoError(t, err)
	gateway.snapshot.Add(2)
	require.NotEqual(t, first.Token, requireExport(t, gateway.newJob(t, directory, true, api.FileDomains)).Token)
}

// Failure: the pin of the snapshot ends while the command reads the earlier export, or publishes the new one.
func TestS3ExportRenewsPinDuringAndAfterPublication(t *testing.T) {
	server, gateway := s3test.Start(t), startGateway(t)
	var isPublished, isRenewedAfterPublication atomic.Bool
	renewed := make(chan struct{})
	reportRenewal := sync.OnceFunc(func() { close(renewed) })
	gateway.setInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.URL.Query().Get("range") == api.EmptySegmentRange {
			isRenewedAfterPublication.Store(isPublished.Load())
			reportRenewal()
		}
		forward.ServeHTTP(response, request)
	})
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, RecordName) {
			select {
			case <-renewed:
			case <-time.After(4 * pinRenewalInterval):
				assert.Fail(t, "the pin was not renewed during the publication")
			}
		} else if request.Method == http.MethodDelete && strings.HasSuffix(request.URL.Path, location.CheckpointName) {
			isPublished.Store(true)
		}
		forward.ServeHTTP(response, request)
	})
	requireExport(t, gateway.newJob(t, openPrefix(t, "export"), false, api.FileDomains))
	require.True(t, isRenewedAfterPublication.Load())
}

// delayFirstRequest answers the first request that isSelected accepts with fault. The result delivers it.
func delayFirstRequest(
	t *testing.T, server *s3test.Server, isSelected func(*http.Request) bool, fault s3test.Interceptor,
) (deliver func()) {
	deliveries := make(chan func(), 1)
	delay := func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		server.SetInterceptor(nil)
		body, _ := io.ReadAll(request.Body)
		delayed := request.Clone(t.Context())
		delayed.Body = io.NopCloser(bytes.NewReader(body))
		deliveries <- func() { forward.ServeHTTP(httptest.NewRecorder(), delayed) }
		fault(response, request, forward)
	}
	server.SetInterceptor(interceptIf(isSelected, delay))
	return func() {
		require.Len(t, deliveries, 1)
		(<-deliveries)()
	}
}

// isDomainsRequest selects deletions of the domains, or with POST the completions of their uploads.
func isDomainsRequest(method string) func(*http.Request) bool {
	return func(request *http.Request) bool {
		return request.Method == method && strings.HasSuffix(request.URL.Path, api.FileDomains) &&
			request.URL.Query().Has("uploadId") == (method == http.MethodPost)
	}
}

// Failure: a file of an earlier snapshot, or a placeholder, appears among those of a complete export.
func TestS3DelayedUploadChangesNoLaterExport(t *testing.T) {
	server, gateway := s3test.Start(t), startGateway(t)
	for _, laterFile := range []string{api.FileClusters, api.FileDomains} {
		directory := openPrefix(t, laterFile)
		// The first delayed upload is that of a file, and the second may be that of its placeholder.
		for range 2 {
			deliver := delayFirstRequest(t, server, isDomainsRequest(http.MethodPost), denyRequest)
			_, err := gateway.newJob(t, directory, false, api.FileDomains).Run(t.Context())
			require.Error(t, err)
			gateway.snapshot.Add(2)
			result := requireExport(t, gateway.newJob(t, directory, false, laterFile))
			deliver()
			require.True(t, hasResult(t, directory, result))
		}
	}
}

// The server may execute a deletion at any time after it has accepted it.
func TestS3StalledDeletionRemovesNoLaterFile(t *testing.T) {
	server, gateway, directory := s3test.Start(t), startGateway(t), openPrefix(t, "export")
	requireExport(t, gateway.newJob(t, directory, false, api.FileClusters, api.FileDomains))
	timeout := s3test.RefuseRequest(http.StatusGatewayTimeout, "GatewayTimeout")
	deliver := delayFirstRequest(t, server, isDomainsRequest(http.MethodDelete), timeout)
	// A replaced file is not deleted, but an omitted one is.
	requireExport(t, gateway.newJob(t, directory, false, api.FileClusters, api.FileDomains))
	requireExport(t, gateway.newJob(t, directory, false, api.FileClusters))
	result := requireExport(t, gateway.newJob(t, directory, false, api.FileClusters))

	_, err := gateway.newJob(t, directory, false, api.FileClusters, api.FileDomains).Run(t.Context())
	require.ErrorContains(t, err, "an earlier deletion of s3://bucket/export/domains.jsonl got no response")
	deliver()
	require.True(t, hasResult(t, directory, result))
}

// interruptDeletion runs an export that omits the domains, and interrupts it at its deletion of them. The result
// is that of an export that has the domains again.
func interruptDeletion(t *testing.T, isKilled bool) error {
	server, gateway, directory := s3test.Start(t), startGateway(t), openPrefix(t, "export")
	requireExport(t, gateway.newJob(t, directory, false, api.FileDomains))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interrupt := func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if cancel(); isKilled {
			server.SetInterceptor(denyRequest)
		}
		forward.ServeHTTP(response, request)
	}
	server.SetInterceptor(interceptIf(isDomainsRequest(http.MethodDelete), interrupt))
	_, err := gateway.newJob(t, directory, false, api.FileClusters).Run(ctx)
	require.Error(t, err)
	server.SetInterceptor(nil)
	_, err = gateway.newJob(t, directory, false, api.FileDomains).Run(t.Context())
	return err
}

func TestS3SignalDuringDeletionLeavesItsNameUsable(t *testing.T) {
	require.NoError(t, interruptDeletion(t, false))
}

func TestS3KillDuringDeletionLeavesItsNameUsable(t *testing.T) {
	err := interruptDeletion(t, true)
	knownbug.ExpectFailure(t, "killed-s3-deletion-blocks-name", func(t require.TestingT) { require.NoError(t, err) })
}

// A paused run of the same export continues, and replaces a part with its own order of the rows.
func TestS3ReplacedPartLeavesEarlierExportAndIsTransferredAgain(t *testing.T) {
	server, gateway, directory := s3test.Start(t), startGateway(t), openPrefix(t, "export")
	earlier := requireExport(t, gateway.newJob(t, directory, false, api.FileInlinks))
	gateway.snapshot.Add(2)
	replacePart := func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		server.SetInterceptor(nil)
		forward.ServeHTTP(response, request)
		_, err := server.Client.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: new(s3test.Bucket), Key: new("export/" + api.FileInlinks), PartNumber: new(int32(1)),
			UploadId: new(request.URL.Query().Get("uploadId")), Body: bytes.NewReader(make([]byte, 6<<20)),
		})
		assert.NoError(t, err)
	}
	isPart := func(request *http.Request) bool { return request.URL.Query().Has("partNumber") }
	server.SetInterceptor(interceptIf(isPart, replacePart))
	_, err := gateway.newJob(t, directory, true, api.FileInlinks).Run(t.Context())
	require.ErrorIs(t, err, location.ErrLocked)
	require.True(t, hasResult(t, directory, earlier))
	requireExport(t, gateway.newJob(t, directory, true, api.FileInlinks))
}

func TestS3ThrottledDeletionLeavesItsNameUsable(t *testing.T) {
	server, gateway, directory := s3test.Start(t), startGateway(t), openPrefix(t, "export")
	server.SetInterceptor(s3test.FailFirstAttempts(s3test.RefuseRequest(http.StatusServiceUnavailable, "SlowDown")))
	for _, name := range []string{api.FileDomains, api.FileClusters, api.FileDomains} {
		requireExport(t, gateway.newJob(t, directory, false, name))
		require.Zero(t, server.CountUploads(t, "export/"+name))
	}
}

// Without the abort, a delayed upload could add an omitted file to the export.
func TestS3ExportFailsUnchangedIfItCannotAbortUploads(t *testing.T) {
	server, gateway, directory := s3test.Start(t), startGateway(t), openPrefix(t, "export")
	result := requireExport(t, gateway.newJob(t, directory, false, api.FileDomains))
	server.SetInterceptor(interceptIf(func(request *http.Request) bool {
		return request.Method == http.MethodGet && request.URL.Query().Has("uploads")
	}, denyRequest))
	_, err := gateway.newJob(t, directory, false, api.FileClusters).Run(t.Context())
	require.ErrorContains(t, err, "s3:ListBucketMultipartUploads")
	require.True(t, hasResult(t, directory, result))
}

// Failure: the earlier export aborts the uploads of the later one, or keeps copies of its files as edited ones.
func TestS3ExportThatIsOvertakenFailsWithoutEffect(t *testing.T) {
	server, gateway := s3test.Start(t), startGateway(t)
	var readCount atomic.Int64
	for name, isHeld := range map[string]func(*http.Request) bool{
		"staging": func(request *http.Request) bool {
			return strings.HasSuffix(request.URL.Path, location.CheckpointName)
		},
		"reading": func(request *http.Request) bool {
			isRead := request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, api.FileInlinkCounts)
			return isRead && readCount.Add(1) == 2
		},
		"aborting": func(request *http.Request) bool {
			return request.Method == http.MethodGet && request.URL.Query().Has("uploads")
		},
	} {
		directory, results := openPrefix(t, name), make(chan *Result, 1)
		requireExport(t, gateway.newJob(t, directory, false, api.FileDomains))
		overtake := func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			server.SetInterceptor(nil)
			gateway.snapshot.Add(2)
			result, err := gateway.newJob(t, directory, false, api.FileDomains).Run(t.Context())
			assert.NoError(t, err)
			results <- result
			// A third export has begun.
			fileSet, err := directory.OpenFileSet(t.Context())
			if assert.NoError(t, err) {
				_, err = fileSet.BeginFile(t.Context(), api.FileClusters)
				assert.NoError(t, err)
			}
			forward.ServeHTTP(response, request)
		}
		server.SetInterceptor(interceptIf(isHeld, overtake))
		_, err := gateway.newJob(t, directory, false, api.FileDomains).Run(t.Context())
		require.ErrorIs(t, err, location.ErrLocked, name)
		require.True(t, hasResult(t, directory, <-results), name)
		require.Equal(t, 2, server.CountUploads(t, name+"/"+api.FileClusters), name)
	}
}
