package gateway

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

const countRequest = "GET /v1/count?url=" + targetURL

// tokenRequests has each parameter that takes a token, with a verb in its place.
var tokenRequests = []string{
	countRequest + "&snapshot=%s", countRequest + "&min_snapshot=%s", countRequest + "&indexed_through=%s",
	countRequest + "&fresh=true&min_snapshot=%s", countRequest + "&fresh=true&indexed_through=%s",
	"GET /v1/scan?table=pg&snapshot=%s", "POST /v1/wait?through=%s", "POST /v1/check-ingest?checkpoint=%s",
	"GET /v1/changes?until=now&since=%s", "GET /v1/export?snapshot=%s", "POST /v1/backup/plan?since=%[1]s&snapshot=%[1]s",
}

// Each request is the first that its gateway serves after the rollback.
func TestLostTokenIsRejectedAfterUndetectedRollback(t *testing.T) {
	for name, clockSteps := range map[string]struct{ beforeCopy, afterCopy, beforeRollback time.Duration }{
		"below the ceiling of the copy":          {},
		"above the ceiling of the copy":          {0, 3 * time.Second, time.Second},
		"above the timestamp limit of the copy":  {0, 5 * time.Minute, time.Second},
		"oracle ahead of its clock":              {-120 * time.Second, 30 * time.Second, 95 * time.Second},
		"clock behind the token at the rollback": {0, 3 * time.Second, -3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startRollbackFixture(t, 1)
				stopWorker := startWorker(t, f.cluster)
				indexID, keptCheckpoint := f.service.index.GetCreationTimestamp(), f.createCheckpoint()
				f.stepClock(clockSteps.beforeCopy)
				rollBack := f.copyRunningCluster()
				f.stepClock(clockSteps.afterCopy)
				// The stores raise the timestamp limit in this time.
				time.Sleep(5 * time.Second)
				survivorByRequest := map[string]*service{}
				for _, token := range []client.Token{f.createCheckpoint(), f.allocateToken()} {
					cursor := encodeCursor(api.ViewInlinks, targetURL, api.Snapshot{Token: token}, targetURL)
					requestLines := []string{"GET /v1/inlinks?url=" + targetURL + "&cursor=" + cursor, fmt.Sprintf("GET /v1/changes?since=%s&until=%s", keptCheckpoint, token)}
					for _, format := range tokenRequests {
						requestLines = append(requestLines, fmt.Sprintf(format, token))
					}
					for _, requestLine := range requestLines {
						f.restartService()
						f.requireAccepted("%s", requestLine)
						survivorByRequest[requestLine] = f.service
					}
				}
				stopWorker()
				f.stepClock(clockSteps.beforeRollback)
				rollBack()
				startWorker(t, f.cluster)
				f.restartService()
				restarted := f.service
				f.stepClock(10 * time.Second)
				f.createCheckpoint()
				require.Equal(t, indexID, restarted.index.GetCreationTimestamp())
				// These also make the gateway cache a watermark above the lost tokens.
				for _, format := range tokenRequests {
					f.requireAccepted(format, keptCheckpoint)
				}
				for requestLine, survivor := range survivorByRequest {
					for _, f.service = range []*service{survivor, survivor, restarted} {
						f.requireRejected("%s", requestLine)
					}
				}
			})
		})
	}
}

// Failure: a watermark of the lost timeline is above the new commit, so the query does not wait.
func TestCachedWatermarkEndsWithItsTimeline(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		stopWorker := startWorker(t, f.cluster)
		rollBack := f.copyRunningCluster()
		f.stepClock(time.Minute)
		// The stores raise the timestamp limit in this time.
		time.Sleep(5 * time.Second)
		lostSnapshot := findToken(t, f.requireAccepted("POST /v1/wait"), "snapshot")
		stopWorker()
		f.stepClock(-time.Minute)
		rollBack()
		f.allocateToken()
		commitToken := findToken(t, f.ingestLink("http://a.com/", ""), "commit_timestamp")
		require.Less(t, commitToken.Timestamp(), lostSnapshot.Timestamp())

		defaultSnapshot := findToken(t, f.requireAccepted(countRequest), "snapshot")
		require.Less(t, defaultSnapshot.Timestamp(), f.allocateToken().Timestamp())
		require.Contains(t, f.serveRequest(countRequest+"&timeout=5s&indexed_through="+commitToken.String(), nil, nil), api.CodeTimeout)
		startWorker(t, f.cluster)
		require.Contains(t, f.requireAccepted(countRequest+"&indexed_through=%s", commitToken), `"count":1`)
	})
}

// Failure: a query is checked only before its reads, which are retried.
func TestRunningQueryFailsOnlyAfterUndetectedRollback(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		for _, allocatesTimestamp := range []bool{true, false} {
			t.Run(fmt.Sprintf("isLost=%t,allocatesTimestamp=%t", isLost, allocatesTimestamp), func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := startRollbackFixture(t, 1)
					changeTerm := f.copyRunningCluster()
					if !isLost {
						changeTerm = f.restartCoordinator
					}
					changeTerm = sync.OnceFunc(changeTerm)
					_, err := f.service.readViews(t.Context(), api.ReadOptions{Exact: f.allocateToken()}, func(reader client.Reader) error {
						if changeTerm(); allocatesTimestamp {
							f.allocateToken()
						}
						_, err := reader.Get(t.Context(), lockedKey)
						return err
					})
					if isLost {
						require.ErrorIs(t, err, client.ErrTimelineMismatch)
					} else {
						require.NoError(t, err)
					}
				})
			})
		}
	}
}

func (f *rollbackFixture) restartCoordinator() {
	f.cluster.CoordinatorNodes[0].Stop()
	f.cluster.CoordinatorNodes[0].Start()
}

func TestRunningFeedEndsAfterUndetectedRollback(t *testing.T) {
	for lineType, expectedCheckpointCount := range map[string]int{api.EventBegin: 0, api.EventCheckpoint: 1} {
		t.Run("after "+lineType, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startRollbackFixture(t, 1)
				rollBack := sync.OnceFunc(f.copyRunningCluster())
				response := f.serveRequest("GET /v1/changes?timeout=1m", nil, func(content []byte) {
					if bytes.Contains(content, []byte(`"type":"`+lineType)) {
						rollBack()
					}
				})
				require.Equal(t, expectedCheckpointCount, strings.Count(response, `"type":"checkpoint"`))
				require.Contains(t, response, api.CodeSnapshotTooOld)
			})
		})
	}
}

// A bulk scan waits on a mutex, which would stop virtual time.
func TestRunningExportFailsAfterUndetectedRollback(t *testing.T) {
	t.Parallel()
	f := &rollbackFixture{t: t, cluster: clustertest.Start(t, clustertest.Options{})}
	f.restartService()
	rollBack := copyCluster(f.cluster)
	response := f.serveRequest("GET /v1/export/pages.jsonl?row_count=true", nil, func(content []byte) {
		if content == nil {
			rollBack()
		}
	})
	require.NotContains(t, response, "row_count")
	require.Contains(t, response, api.CodeSnapshotTooOld)
}

// The snapshot is a new one, so its reads do not fail.
func TestExportRejectsLostLowerBoundAfterRollback(t *testing.T) {
	t.Parallel()
	f := &rollbackFixture{t: t, cluster: clustertest.Start(t, clustertest.Options{})}
	rollBack := copyCluster(f.cluster)
	f.restartService()
	lostToken := f.allocateToken()
	rollBack()
	f.requireRejected("GET /v1/export/pages.jsonl?min_snapshot=%s", lostToken)
}

func TestBackupChunkRefusesLostSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		var backup api.BackupResponse
		require.NoError(t, json.Unmarshal([]byte(f.requireAccepted("POST /v1/backup/begin")), &backup))
		rollBack := f.copyRunningCluster()
		lostCheckpoint := f.createCheckpoint()
		rollBack()
		const format = "GET /v1/backup/chunk?cursor=%s&since=%s&snapshot=%s"
		f.requireRejected(format, backup.Cursors[0], backup.Snapshot, lostCheckpoint)
		f.requireAccepted(format, backup.Cursors[0], backup.Snapshot, f.createCheckpoint())
	})
}

// eofHook calls itself at the end of a body.
type eofHook func()

func (h eofHook) Read([]byte) (int, error) {
	h()
	return 0, io.EOF
}

// Failure: the token of the response is of the new timeline, and so covers the lost commits.
func TestIngestThatSpansRollbackIsNotAcknowledged(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		rollBack := f.copyRunningCluster()
		var lines strings.Builder
		for index := range 2000 {
			lines.WriteString(formatLine(fmt.Sprintf("http://a.com/%d", index), 1, linkToTarget) + "\n")
		}
		body := io.MultiReader(strings.NewReader(lines.String()), eofHook(sync.OnceFunc(func() {
			time.Sleep(time.Second)
			assert.Contains(t, f.serveRequest("GET /v1/scan?table=pg", nil, nil), `"row"`)
			rollBack()
			f.allocateToken()
		})))
		require.Contains(t, f.serveRequest("POST /v1/ingest", body, nil), `"code":"unavailable","message":"a new timeline began`)
	})
}

func TestIngestCheckpointDoesNotCoverCommitsOfEarlierTimeline(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		ingestRecord := func(afterCommit func()) (*api.IngestResponse, error) {
			incoming := &request{parameters: url.Values{api.ParameterCreateCheckpoint: {"true"}}}
			return f.service.ingestWithCheckpoint(t.Context(), incoming, true, func(context.Context, *request) (*api.IngestResponse, error) {
				afterCommit()
				return &api.IngestResponse{Committed: 1}, nil
			})
		}
		_, err := ingestRecord(f.copyRunningCluster())
		require.Error(t, err)
		require.Equal(t, api.CodeUnavailable, classifyError(t.Context(), err).Code)
		response, err := ingestRecord(f.restartCoordinator)
		require.NoError(t, err)
		f.requireAccepted("POST /v1/check-ingest?checkpoint=%s", response.Checkpoint)
	})
}

func TestVerificationDoesNotResumeAtLostSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		rollBack := f.copyRunningCluster()
		verification, err := f.service.index.BeginVerification(t.Context())
		require.NoError(t, err)
		state, err := verification.EncodeCheckpoint()
		require.NoError(t, err)
		verification.Close()
		token := f.service.cluster.GetTimeline().NewToken(verification.GetProgress().Snapshot)
		rollBack()
		// The first is the checkpoint of an earlier release.
		for _, suffix := range []string{"", verifyTokenSeparator + token.String()} {
			body := strings.NewReader(base64.StdEncoding.EncodeToString(state) + suffix)
			require.Contains(t, f.serveRequest("POST /v1/verify/step", body, nil), api.CodeSnapshotTooOld)
		}
	})
}
