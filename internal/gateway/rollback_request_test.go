package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
)

// hookedRecorder calls afterWrite, if that is not nil, with the content of each write.
type hookedRecorder struct {
	*httptest.ResponseRecorder
	afterWrite func(content []byte)
}

func (r hookedRecorder) SetWriteDeadline(time.Time) error { return nil }

func (r hookedRecorder) Write(content []byte) (int, error) {
	if r.afterWrite != nil {
		defer r.afterWrite(content)
	}
	return r.ResponseRecorder.Write(content)
}

func buildRecordedRequest(t *testing.T, afterWrite func([]byte), query string, arguments ...any) (*request, *bytes.Buffer) {
	parameters, err := url.ParseQuery(fmt.Sprintf(query, arguments...))
	require.NoError(t, err)
	recorder := hookedRecorder{httptest.NewRecorder(), afterWrite}
	return &request{Request: httptest.NewRequestWithContext(t.Context(), "GET", "/", nil), writer: recorder, parameters: parameters}, recorder.Body
}

// copyBeforeClockStep returns a rollback that loses the timestamps between the two calls. It keeps
// the gateway running.
func (f *rollbackFixture) copyBeforeClockStep() (rollBack func()) {
	restoreCopy, survivor := f.copyRunningCluster(), f.service
	f.stepClock(3 * time.Second)
	return func() {
		f.stepClock(time.Second)
		restoreCopy()
		f.service = survivor
	}
}

func (f *rollbackFixture) restartCoordinator() {
	f.cluster.CoordinatorNodes[0].Stop()
	f.cluster.CoordinatorNodes[0].Start()
}

func TestFeedCatchesUpInComputedSteps(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const second = 1000 << pb.TimestampCounterBits
		f := startRollbackFixture(t)
		since := f.createCheckpoint()
		f.stepClock(3 * time.Second)
		f.restartCoordinator()
		f.allocateTimestamp()
		f.stepClock(3 * time.Second)
		// The steps end above the last checkpoint, between the terms, and in the second term.
		for _, step := range []client.Timestamp{second / 2, 2 * second, second + 12345, second + 70000} {
			incoming, body := buildRecordedRequest(t, nil, "since=%s&until=%s", since, since+step)
			_, err := f.service.handleChanges(t.Context(), incoming)
			require.NoError(t, err)
			since += step
			require.Contains(t, body.String(), fmt.Sprintf(`"checkpoint":"%s"`, since))
		}
		f.restartCoordinator()
		f.restartService()
		require.False(t, f.isRefused(since))

		incoming, _ := buildRecordedRequest(t, nil, "since=%s&until=%s", since, since+3600*second)
		_, err := f.service.handleChanges(t.Context(), incoming)
		require.ErrorIs(t, err, client.ErrFutureTimestamp)
	})
}

func TestLowerBoundOfLostCommitsIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		startWorker(t, f.cluster)
		keptTimestamp := f.allocateTimestamp()
		rollBack := f.copyBeforeClockStep()
		lostTimestamp := f.allocateTimestamp()
		rollBack()
		f.restartService()
		sendRequests := func(timestamp client.Timestamp) (errs []error) {
			for _, options := range []api.ReadOptions{
				{Minimum: timestamp}, {IndexedThrough: timestamp}, {Minimum: timestamp, Fresh: true}, {IndexedThrough: timestamp, Fresh: true},
			} {
				_, err := f.service.readViews(t.Context(), options, func(client.Reader) error { return nil })
				errs = append(errs, err)
			}
			incoming, _ := buildRecordedRequest(t, nil, "through=%s", timestamp)
			_, err := f.service.handleWait(t.Context(), incoming)
			return append(errs, err)
		}
		// These also make the gateway cache a watermark above lostTimestamp.
		for _, timestamp := range []client.Timestamp{7, keptTimestamp, lostTimestamp >> pb.TimestampCounterBits << pb.TimestampCounterBits, f.allocateTimestamp()} {
			require.Equal(t, make([]error, 5), sendRequests(timestamp))
		}
		for _, err := range sendRequests(lostTimestamp) {
			requireSnapshotTooOld(t, err)
		}
	})
}

func TestRunningFeedEndsAfterUndetectedRollback(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		rollBack := f.copyBeforeClockStep()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		checkpointCount := 0
		incoming, body := buildRecordedRequest(t, func(content []byte) {
			if !bytes.Contains(content, []byte(`"type":"checkpoint"`)) {
				return
			}
			if checkpointCount++; checkpointCount == 1 {
				rollBack()
			} else {
				cancel()
			}
		}, "interval=1s")
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { _, _ = f.service.handleChanges(ctx, incoming) })
		require.Equal(t, 1, checkpointCount)
		require.Contains(t, body.String(), api.CodeSnapshotTooOld)
	})
}

// A bulk scan waits on a mutex, which would stop virtual time.
func TestRunningExportFailsAfterUndetectedRollback(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	clusterClient, _ := openTestIndex(t, cluster)
	survivor := startService(t.Context(), t, clusterClient)
	rollBack := copyCluster(cluster)
	incoming, body := buildRecordedRequest(t, func(content []byte) {
		if content == nil {
			rollBack()
		}
	}, "row_count=true")
	incoming.SetPathValue("file", "pages.jsonl")
	require.PanicsWithValue(t, http.ErrAbortHandler, func() { _, _ = survivor.handleExport(t.Context(), incoming) })
	require.NotContains(t, body.String(), "row_count")
	require.Contains(t, body.String(), api.CodeSnapshotTooOld)
}

func TestBackupChunkRefusesLostSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		response, err := f.service.handleBeginBackup(t.Context(), nil)
		require.NoError(t, err)
		backup := response.(api.BackupResponse)
		rollBack := f.copyBeforeClockStep()
		lostCheckpoint := f.createCheckpoint()
		rollBack()
		requestChunk := func(snapshot client.Timestamp) error {
			incoming, _ := buildRecordedRequest(t, nil, "cursor=%s&since=%s&snapshot=%s", backup.Cursors[0], backup.Snapshot, snapshot)
			_, err := f.service.handleBackupChunk(t.Context(), incoming)
			return err
		}
		require.NoError(t, requestChunk(f.createCheckpoint()))
		requireSnapshotTooOld(t, requestChunk(lostCheckpoint))
	})
}

func TestIngestCheckpointDoesNotCoverCommitsOfEarlierTerm(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		rollBack := f.copyBeforeClockStep()
		ingestRecord := func(afterCommit func()) (*api.IngestResponse, error) {
			incoming, _ := buildRecordedRequest(t, nil, "create_checkpoint=true")
			return f.service.ingestWithCheckpoint(t.Context(), incoming, func(context.Context, *request) (*api.IngestResponse, error) {
				defer afterCommit()
				return &api.IngestResponse{Committed: 1, CommitTimestamp: f.allocateTimestamp(), IndexID: f.service.index.GetCreationTimestamp()}, nil
			})
		}
		_, err := ingestRecord(rollBack)
		require.Error(t, err)
		require.Equal(t, api.CodeUnavailable, classifyError(t.Context(), err).Code)
		response, err := ingestRecord(func() {})
		require.NoError(t, err)
		require.False(t, f.isRefused(response.Checkpoint))
	})
}

func TestGatewayForgetsEpochOfLostTerm(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		rollBack := f.copyBeforeClockStep()
		f.restartCoordinator()
		lostTimestamp := f.allocateTimestamp()
		// The epoch after the rollback starts below the lost one, and then passes lostTimestamp.
		f.stepClock(-4 * time.Second)
		rollBack()
		f.stepClock(4 * time.Second)
		require.Greater(t, f.allocateTimestamp(), lostTimestamp)
		isRefusedBySurvivor := f.isRefused(lostTimestamp)
		survivorTagMask := f.service.cluster.GetCheckpointTagMask()
		// The counters of the two epochs overlap by chance, so a new gateway gives the expected result.
		f.restartService()
		require.Equal(t, f.isRefused(lostTimestamp), isRefusedBySurvivor)
		require.Equal(t, f.service.cluster.GetCheckpointTagMask(), survivorTagMask)
	})
}

// A consumer could have computed the same value of parameter until.
func TestRepeatedBatchThatSpansCopyIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		keptCheckpoint := f.createCheckpoint()
		rollBack := f.copyBeforeClockStep()
		lostCheckpoint := f.createCheckpoint()
		rollBack()
		incoming, _ := buildRecordedRequest(t, nil, "since=%s&until=%s", keptCheckpoint, lostCheckpoint)
		_, err := f.service.handleChanges(t.Context(), incoming)
		knownbug.ExpectFailure(t, "rollback-accepts-snapshot-near-copy", func(t require.TestingT) { require.Error(t, err) })
	})
}

// Failure: a query is checked only before its reads, which are retried.
func TestRunningQueryFailsAfterUndetectedRollback(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		rollBack := f.copyBeforeClockStep()
		_, err := f.service.readViews(t.Context(), api.ReadOptions{Exact: f.allocateTimestamp()}, func(reader client.Reader) error {
			rollBack()
			_, err := reader.Get(t.Context(), lockedKey)
			require.NoError(t, err)
			return nil
		})
		requireSnapshotTooOld(t, err)
	})
}

// Failure: the query is not checked again, although the gateway has learnt of the new term.
func TestRunningQueryIsCheckedAgainInNewTerm(t *testing.T) {
	for _, isLost := range []bool{true, false} {
		t.Run(fmt.Sprintf("isLost=%t", isLost), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startRollbackFixture(t)
				changeTerm := f.copyBeforeClockStep()
				if !isLost {
					changeTerm = f.restartCoordinator
				}
				changeTerm = sync.OnceFunc(changeTerm)
				_, err := f.service.readViews(t.Context(), api.ReadOptions{Exact: f.allocateTimestamp()}, func(reader client.Reader) error {
					changeTerm()
					f.allocateTimestamp()
					_, err := reader.Get(t.Context(), lockedKey)
					require.NoError(t, err)
					return nil
				})
				if isLost {
					requireSnapshotTooOld(t, err)
				} else {
					require.NoError(t, err)
				}
			})
		})
	}
}
