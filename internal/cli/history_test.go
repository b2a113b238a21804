package cli

import (
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/loader"
)

// Failure: the ingest exits with 0, and its checkpoint skips records that the cluster lacks.
func TestIngestAndItsCheckpointEndWithTheHistory(t *testing.T) {
	t.Parallel()
	const pageCount = api.MaxReportedRejections + 1
	for name, testCase := range map[string]struct {
		storeCount int
		endHistory func(testSystem, *testing.T)
	}{
		"replaced cluster":  {1, func(s testSystem, _ *testing.T) { s.cluster.ReplaceAllNodes() }},
		"lost coordinators": {1, func(s testSystem, _ *testing.T) { s.cluster.Recover(s.cluster.StoreNodes...) }},
		"recovered shards":  {3, func(s testSystem, _ *testing.T) { s.cluster.Recover(s.cluster.StoreNodes[2]) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			system := startSystem(t, clustertest.Options{StoreCount: testCase.storeCount})
			system.startWorker(t)
			ingest := []string{"ingest", writePagesFile(t, pageCount), "--concurrency", "1"}
			resumableIngest := slices.Concat(ingest, []string{"--checkpoint", filepath.Join(t.TempDir(), "checkpoint")})
			var requestCount atomic.Int64
			proxy := system.interceptRequests(t, "/v1/ingest", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
				if requestCount.Add(1) == 2 {
					testCase.endHistory(system, t)
				}
				forward.ServeHTTP(response, request)
			})
			earlier := system.takeSnapshot(t).Token().String()
			require.Contains(t, proxy.runCommand(t, resumableIngest...).requireExitCode(t, exitFailure).stderr, "may lack the records")
			require.Contains(t, system.runCommand(t, resumableIngest...).requireExitCode(t, exitFailure).stderr, "but the gateway serves index")
			require.Contains(t, system.runCommand(t, "count", testTarget, "--snapshot", earlier).requireExitCode(t, exitFailure).stderr, "precedes")
			require.Contains(t, system.runCommand(t, "watch", "--since", earlier).requireExitCode(t, exitFailure).stderr, "export the views again")

			// The gateway and the worker go on without a restart.
			system.requireSuccess(t, ingest...)
			system.requireSuccess(t, "wait")
			if name == "recovered shards" {
				system.requireSuccess(t, "verify", "--repair")
			}
			system.requireInlinkCount(t, pageCount)
		})
	}
}

func TestIdleGatewayRefusesTheCheckpointOfAReplacedCluster(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{})
	ingest := []string{"ingest", writePagesFile(t, 1), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
	system.requireSuccess(t, ingest...)
	system.cluster.ReplaceAllNodes()
	require.Contains(t, system.runCommand(t, ingest...).requireExitCode(t, exitFailure).stderr, "but the gateway serves index")
}

// Failure: a gateway answers from the watermark that it cached before the restore.
func TestOtherGatewaysWaitForTheRestoredNotifications(t *testing.T) {
	t.Parallel()
	source := startGateway(t)
	committed := decodeResult[loader.Summary](t, source.requireSuccess(t, "ingest", writePagesFile(t, 100), "--json")).CommitTimestamp
	directory, _ := source.writeBackup(t)

	// The target has no worker, so the pages stay unindexed.
	target := startSystem(t, clustertest.Options{})
	senderByPath := map[string]func(client.Token) (statusCode int){}
	for path, method := range map[string]string{
		"/v1/wait?through=":                                 http.MethodPost,
		"/v1/export/inlinks.jsonl?indexed_through=":         http.MethodGet,
		"/v1/count?url=" + testTarget + "&indexed_through=": http.MethodGet,
	} {
		other := startGatewayFor(t, target.coordinators)
		other.requireSuccess(t, "wait")
		senderByPath[path] = func(token client.Token) int {
			request, err := http.NewRequestWithContext(t.Context(), method, other.endpoint+path+token.String()+"&timeout=300ms", nil)
			require.NoError(t, err)
			request.Close = true
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			return response.StatusCode
		}
	}
	earlier := target.takeSnapshot(t).Token()
	target.requireSuccess(t, "restore", "--input-dir", directory)
	target.takeSnapshot(t) // The client learns of the new timeline.
	restored := target.client.GetTimeline().NewToken(committed.Timestamp())
	for path, sendRequest := range senderByPath {
		require.Equal(t, http.StatusGatewayTimeout, sendRequest(restored), path)
	}
	for _, token := range []client.Token{committed, earlier} {
		require.Contains(t, target.runCommand(t, "count", testTarget, "--min-snapshot", token.String()).requireExitCode(t, exitFailure).stderr, "HTTP 410")
	}
}

// Failure: a scan in progress continues in the new history, and ends as if it were complete.
func TestSnapshotAndTransactionEndWithTheHistory(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{StoreCount: 3})
	key := client.Key{Table: "other", Row: "row", Column: "column"}
	system.writeCells(t, func(transaction client.ReadWriter) { transaction.Set(key, nil) })
	snapshot := system.takeSnapshot(t)
	system.cluster.Recover(system.cluster.StoreNodes[2])
	_, err := snapshot.Get(t.Context(), key)
	require.ErrorIs(t, err, client.ErrClusterReplaced)

	system.client = system.cluster.NewClient()
	transaction, err := system.client.Begin(t.Context())
	require.NoError(t, err)
	system.cluster.ReplaceAllNodes()
	system.requireSuccess(t, "ingest", writePagesFile(t, 1))
	_, err = transaction.Get(t.Context(), key)
	require.ErrorContains(t, err, "the cluster was replaced")
	transaction.Set(key, nil)
	_, err = transaction.Commit(t.Context())
	require.ErrorIs(t, err, client.ErrClusterReplaced)
}
