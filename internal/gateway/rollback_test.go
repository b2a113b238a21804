package gateway

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/loader"
)

// copyCluster restarts all nodes, and returns a function that reboots them on their disks of that moment.
func copyCluster(cluster *clustertest.Cluster) (rollBack func()) {
	nodes, disks := slices.Concat(cluster.StoreNodes, cluster.CoordinatorNodes), map[string]*vfs.MemFS{}
	restartNodes := func(update func(*clustertest.Node)) {
		for _, node := range nodes {
			node.Stop()
			update(node)
		}
		for _, node := range nodes {
			node.Start()
		}
	}
	restartNodes(func(node *clustertest.Node) { disks[node.Name] = node.CopyDisk() })
	return func() {
		restartNodes(func(node *clustertest.Node) { node.Disk, node.Memory = disks[node.Name], vfs.NewMem() })
	}
}

func TestIngestCheckpointIsRefusedAfterUndetectedRollback(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway, directory := startGateway(t, cluster, defaultIngestLimits), t.TempDir()
	ingestFile := func(name string) (*loader.Summary, error) {
		load, err := loader.Open(t.Context(), loader.Config{
			Paths: []string{filepath.Join(directory, name)}, CheckpointPath: filepath.Join(directory, name+".checkpoint"), Concurrency: 1,
			GetIndexID: gateway.GetIndexID,
			CheckCommits: func(ctx context.Context, checkpoint client.Token) error {
				_, err := gateway.CheckIngestCheckpoint(ctx, checkpoint)
				return err
			},
			Send: func(ctx context.Context, body []byte) (*api.IngestResponse, int, error) {
				response, err := gateway.IngestWithPriority(api.WithCheckpointCreation(ctx), body, api.PriorityLive)
				return response, 1, err
			},
		})
		if err != nil {
			return nil, err
		}
		defer func() { require.NoError(t, load.Close()) }()
		return load.Run(t.Context())
	}
	ingestNewFile := func(name string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(formatLine("http://example.com/"+name, 1, `"links":[]`)), 0o600))
		waitUntil(t, func() bool { _, err := ingestFile(name); return err == nil })
	}
	ingestNewFile("kept.jsonl")
	rollBack := copyCluster(cluster)
	ingestNewFile("lost.jsonl")
	gateway.stop()
	rollBack()
	gateway = startGateway(t, cluster, defaultIngestLimits)
	ingestNewFile("later.jsonl")

	_, err := ingestFile("lost.jsonl")
	requireSnapshotTooOld(t, err)
	summary, err := ingestFile("kept.jsonl")
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.ResumedRecords)
}

// rollbackFixture has a cluster with one store, whose clock changes only by stepClock.
type rollbackFixture struct {
	t           *testing.T
	cluster     *clustertest.Cluster
	clockOffset atomic.Int64
	service     *service
}

func startRollbackFixture(t *testing.T, coordinatorCount int) *rollbackFixture {
	f, startTime := &rollbackFixture{t: t}, time.Now()
	f.cluster = clustertest.Start(t, clustertest.Options{
		CoordinatorCount: coordinatorCount, Network: new(memnet.Network), Clock: func() time.Time { return startTime.Add(time.Duration(f.clockOffset.Load())) },
	})
	f.restartService()
	return f
}

// restartService starts no background task, so the service learns of a timeline only from a request.
func (f *rollbackFixture) restartService() {
	clusterClient, index := openTestIndex(f.t, f.cluster)
	ctx := f.t.Context()
	require.NoError(f.t, index.ConfigureRankingViews(ctx, true))
	f.service = newService(ctx, ctx, clusterClient, index, index.GetCreationTimestamp(), defaultIngestLimits, slog.New(slog.DiscardHandler))
}

func (f *rollbackFixture) stepClock(step time.Duration) { f.clockOffset.Add(int64(step)) }

func (f *rollbackFixture) createCheckpoint() client.Token {
	snapshot, err := f.service.cluster.NewCheckpoint(f.t.Context())
	require.NoError(f.t, err)
	return snapshot.Token()
}

func (f *rollbackFixture) allocateToken() client.Token {
	snapshot, err := f.service.cluster.NewSnapshot(f.t.Context())
	require.NoError(f.t, err)
	return snapshot.Token()
}

// copyRunningCluster is copyCluster without the first restart, so that the oracle's term continues.
func (f *rollbackFixture) copyRunningCluster() (rollBack func()) {
	// The virtual clock advances only while all nodes are idle, and no timer of theirs ends at this instant.
	time.Sleep(time.Second + time.Nanosecond)
	store, coordinator := f.cluster.StoreNodes[0], f.cluster.CoordinatorNodes[0]
	storeDisk, coordinatorDisk := store.CopyDisk(), coordinator.CopyDisk()
	return func() {
		store.Stop()
		coordinator.Stop()
		store.Disk, store.Memory, coordinator.Disk, coordinator.Memory = storeDisk, vfs.NewMem(), coordinatorDisk, vfs.NewMem()
		coordinator.Start()
		store.Start()
	}
}

func rebootNode(node *clustertest.Node) {
	node.Stop()
	node.Memory = vfs.NewMem()
	node.Start()
}

// hookedRecorder calls afterWrite, if that is not nil, with the content of each write.
type hookedRecorder struct {
	*httptest.ResponseRecorder
	afterWrite func(content []byte)
}

func (r hookedRecorder) SetReadDeadline(time.Time) error  { return nil }
func (r hookedRecorder) SetWriteDeadline(time.Time) error { return nil }

func (r hookedRecorder) Write(content []byte) (int, error) {
	if r.afterWrite != nil {
		defer r.afterWrite(content)
	}
	return r.ResponseRecorder.Write(content)
}

// serveRequest returns the body of the response, which for an aborted stream ends with its error.
// requestLine is a method and a target.
func (f *rollbackFixture) serveRequest(requestLine string, body io.Reader, afterWrite func([]byte)) (response string) {
	method, target, _ := strings.Cut(requestLine, " ")
	recorder := hookedRecorder{httptest.NewRecorder(), afterWrite}
	defer func() {
		require.Contains(f.t, []any{nil, http.ErrAbortHandler}, recover())
		response = recorder.Body.String()
	}()
	var current currentService
	current.Store(f.service)
	newHandler(&current, accessPolicy{}, newRequestMetrics(nil), f.service.logger).ServeHTTP(recorder, httptest.NewRequestWithContext(f.t.Context(), method, target, body))
	return ""
}

func (f *rollbackFixture) requireAccepted(format string, arguments ...any) string {
	f.t.Helper()
	response := f.serveRequest(fmt.Sprintf(format, arguments...), nil, nil)
	require.NotContains(f.t, response, `"error"`, format)
	return response
}

func (f *rollbackFixture) requireRejected(format string, arguments ...any) {
	f.t.Helper()
	require.Regexp(f.t, `^\{"error":\{"code":"`+api.CodeSnapshotTooOld, f.serveRequest(fmt.Sprintf(format, arguments...), nil, nil), format)
}

// findToken returns the last value of a field in response.
func findToken(t *testing.T, response, fieldName string) client.Token {
	t.Helper()
	matches := regexp.MustCompile(`"`+fieldName+`":"([^"]+)"`).FindAllStringSubmatch(response, -1)
	require.NotEmpty(t, matches, response)
	token, err := client.ParseToken(matches[len(matches)-1][1])
	require.NoError(t, err)
	return token
}

// ingestLink returns the response to an ingest of one page that links to targetURL.
func (f *rollbackFixture) ingestLink(source, query string) string {
	return f.serveRequest("POST /v1/ingest?"+query, strings.NewReader(formatLine(source, 1, linkToTarget)), nil)
}
