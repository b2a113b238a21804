package cli

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

// rebootNodes stops all nodes, passes each to changeDisk, and starts them without their memory.
func (s testSystem) rebootNodes(changeDisk func(*clustertest.Node)) {
	nodes := append([]*clustertest.Node{s.cluster.StoreNodes[0]}, s.cluster.CoordinatorNodes...)
	for _, node := range nodes {
		node.Stop()
	}
	for _, node := range nodes {
		changeDisk(node)
		node.Memory = vfs.NewMem()
		node.Start()
	}
}

// copyDisks reboots all nodes. rollBack reboots them on the disks of that time.
func (s testSystem) copyDisks() (rollBack func()) {
	disks := map[*clustertest.Node]*vfs.MemFS{}
	s.rebootNodes(func(node *clustertest.Node) { disks[node] = node.CopyDisk() })
	return func() { s.rebootNodes(func(node *clustertest.Node) { node.Disk = disks[node] }) }
}

// switchGateway returns a proxy of g that forwards to next from the first request for which isTrigger holds.
func (g testGateway) switchGateway(t *testing.T, next testGateway, isTrigger func(*http.Request) bool) testGateway {
	nextURL, err := url.Parse(next.endpoint)
	require.NoError(t, err)
	var hasSwitched atomic.Bool
	return g.interceptRequests(t, "/", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if hasSwitched.Load() || isTrigger(request) {
			hasSwitched.Store(true)
			forward = httputil.NewSingleHostReverseProxy(nextURL)
		}
		forward.ServeHTTP(response, request)
	})
}

func isPartitionReceipt(request *http.Request) bool {
	name := request.URL.Query().Get("name")
	return strings.HasPrefix(name, "2/2") && !strings.HasPrefix(name, "2/2/")
}

func TestRestoreFailsInAReplacedCluster(t *testing.T) {
	t.Parallel()
	_, directory := writeSmallBackup(t)
	original, replacement := startGateway(t), startIndex(t)
	for _, target := range []testGateway{original, replacement} {
		target.requireSuccess(t, "restore", "--input-dir", directory, "--partition", "1/2")
	}
	result := original.switchGateway(t, replacement, isPartitionReceipt).runCommand(t, "restore", "--input-dir", directory, "--partition", "2/2")
	require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "replaced or rolled back")
	replacement.requireSuccess(t, "restore", "--input-dir", directory, "--partition", "2/2")
	replacement.requireSuccess(t, "verify")
}

func TestRestoreFailsIfARollbackHasLostItsFiles(t *testing.T) {
	t.Parallel()
	source, directory := writeSmallBackup(t)
	target := startSystem(t, clustertest.Options{})
	target.requireSuccess(t, "restore", "--input-dir", directory, "--partition", "1/2")
	copyOnce, hasRolledBack := sync.OnceValue(target.copyDisks), new(atomic.Bool)
	faulty := target.interceptRequests(t, "/v1/restore/", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodPost {
			if rollBack := copyOnce(); isPartitionReceipt(request) && !hasRolledBack.Swap(true) {
				rollBack()
			}
		}
		forward.ServeHTTP(response, request)
	})
	// The reboot for the copy makes the run list the receipts again. The rollback loses that listing's checkpoint.
	result := faulty.runCommand(t, "restore", "--input-dir", directory, "--partition", "2/2")
	require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "replaced or rolled back")
	target.requireSuccess(t, "restore", "--input-dir", directory, "--partition", "2/2")
	require.True(t, hasRolledBack.Load())
	target.startWorker(t)
	requireEqualViews(t, source, target.testGateway)
}

func TestRestoreContinuesAfterARebootOfAllNodes(t *testing.T) {
	t.Parallel()
	source, directory := writeSmallBackup(t)
	target := startSystem(t, clustertest.Options{})
	rebootOnce := sync.OnceValue(target.copyDisks)
	faulty := target.interceptRequests(t, "/v1/restore/finish", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		rebootOnce()
		forward.ServeHTTP(response, request)
	})
	faulty.requireSuccess(t, "restore", "--input-dir", directory)
	target.startWorker(t)
	requireEqualViews(t, source, target.testGateway)
}

func TestRestoreDoesNotJoinTheSharesOfAChainAndItsMergedCopy(t *testing.T) {
	t.Parallel()
	source, root := startSystem(t, clustertest.Options{}), t.TempDir()
	full, increment, merged := filepath.Join(root, "0"), filepath.Join(root, "1"), filepath.Join(root, "merged")
	source.startWorker(t)
	source.indexLines(t, formatPageLines(restoredPageCount, backupTarget)...)
	// Only the chain has this value, which moves the boundary between its shares.
	key := client.Key{Table: "zz", Row: "r", Column: "c"}
	source.writeCells(t, func(transaction client.ReadWriter) {
		value := make([]byte, 500<<10)
		_, _ = rand.Read(value)
		transaction.Set(key, value)
	})
	source.writeBackupTo(t, full, "--retain-changes", "1h")
	source.writeCells(t, func(transaction client.ReadWriter) { transaction.Delete(key) })
	source.writeBackupTo(t, increment, "--base", full)
	runCommand(t, "backup", "merge", "--input-dir", increment, "--output-dir", merged).requireExitCode(t, exitSuccess)

	target := startIndex(t)
	target.requireSuccess(t, "restore", "--input-dir", merged, "--partition", "1/2")
	result := target.runCommand(t, "restore", "--input-dir", increment, "--partition", "2/2")
	require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "partition 1/2 was restored from another copy")
	target.requireSuccess(t, "restore", "--input-dir", increment, "--partition", "1/2")
	requireEqualViews(t, source.testGateway, target)
}

func TestInitialLoadFailsInAReplacedCluster(t *testing.T) {
	t.Parallel()
	path := writeInputFile(t, "pages.jsonl", formatPageLine("https://stale.example/", backupTarget))
	for name, isTrigger := range map[string]func(*http.Request) bool{
		"pages":      func(request *http.Request) bool { return strings.HasSuffix(request.URL.Path, "/pages") },
		"input ID":   func(request *http.Request) bool { return request.URL.Query().Has("input_id") },
		"derivation": func(request *http.Request) bool { return strings.HasSuffix(request.URL.Path, "/derive") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replacement := startGateway(t)
			gateway := replacement.newAPIClient(t)
			_, err := gateway.AdvanceInitialLoad(t.Context(), client.Partition{}, "")
			if require.NoError(t, err); name == "derivation" {
				_, err = gateway.AdvanceInitialLoad(t.Context(), client.Partition{}, "other")
				require.NoError(t, err)
			}
			result := startGateway(t).switchGateway(t, replacement, isTrigger).runCommand(t, "ingest", "--initial-load", path)
			require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "replaced or rolled back")
		})
	}
}

func TestInitialLoadFailsIfARollbackHasLostItsPages(t *testing.T) {
	t.Parallel()
	target, path := startSystem(t, clustertest.Options{}), writeInputFile(t, "pages.jsonl", formatPageLine("https://source.example/", backupTarget))
	copyOnce := sync.OnceValue(target.copyDisks)
	rollBackOnce := sync.OnceFunc(func() { copyOnce()() })
	faulty := target.interceptRequests(t, "/v1/initial-load/", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/pages") {
			copyOnce()
		} else if request.URL.Query().Has("input_id") {
			rollBackOnce()
		}
		forward.ServeHTTP(response, request)
	})
	require.Contains(t, faulty.runCommand(t, "ingest", "--initial-load", path).requireExitCode(t, exitFailure).stderr, "replaced or rolled back")
	target.requireSuccess(t, "ingest", "--initial-load", path)
	require.EqualValues(t, 1, target.getCount(t, backupTarget))
}

func TestPausedInitialLoadFailsIfAnotherRunHasCompletedWithOtherInput(t *testing.T) {
	t.Parallel()
	target := startSystem(t, clustertest.Options{})
	copyOnce := sync.OnceValue(target.copyDisks)
	completeOnce := sync.OnceValue(func() commandResult {
		copyOnce()()
		return target.runCommand(t, "ingest", "--initial-load", writeInputFile(t, "empty.jsonl", ""))
	})
	paused := target.interceptRequests(t, "/v1/initial-load/", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/pages") {
			copyOnce()
		} else if request.URL.Query().Has("input_id") {
			completeOnce()
		}
		forward.ServeHTTP(response, request)
	})
	result := paused.runCommand(t, "ingest", "--initial-load", writeInputFile(t, "pages.jsonl", formatPageLine("https://source.example/", backupTarget)))
	completeOnce().requireExitCode(t, exitSuccess)
	require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "with other input")
}

func TestMalformedImportAttemptIsRejected(t *testing.T) {
	t.Parallel()
	endpoint := startGateway(t).endpoint
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprint(endpoint, "/v1/restore/progress?backup=b"), nil)
	require.NoError(t, err)
	request.Header.Set("Cutwater-Import-Attempt", "1 2")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, api.GetStatusCode(api.CodeInvalidRequest), response.StatusCode)
}
