package cli

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/test/tokentest"
)

// respondWith returns a proxy of g that answers the requests for path with value.
func (g testGateway) respondWith(t *testing.T, path string, value any) testGateway {
	return g.interceptRequests(t, path, func(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
		_ = json.NewEncoder(response).Encode(value)
	})
}

func TestVerifyAndStatusOfAHealthyCluster(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, sampleLines...)

	stdout := gateway.requireSuccess(t, "verify", "--replicas").stdout
	require.Contains(t, stdout, "checked 3 pages, 3 links, 2 inlink counts, 1 cluster, 2 domains")
	require.Contains(t, stdout, "the replicas of every shard are equal")
	require.True(t, decodeResult[api.VerifyResponse](t, gateway.requireSuccess(t, "verify", "--json")).OK)

	stdout = gateway.requireSuccess(t, "status", "--shards").stdout
	for _, expected := range []string{"0 quarantined", "3 changes committed", gateway.coordinators, "live", "ROWS/S"} {
		require.Contains(t, stdout, expected)
	}
	require.Len(t, decodeResult[api.StatusResponse](t, gateway.requireSuccess(t, "status", "--json")).Cluster.Stores, 1)
}

func TestVerifyNamesDifferencesAndFails(t *testing.T) {
	t.Parallel()
	proxy := startGateway(t).respondWith(t, "/v1/verify", api.VerifyStepResponse{Result: &api.VerifyResponse{
		Differences:       []api.Difference{{View: "inlink_counts", Row: testTarget, Expected: "2", Actual: "3"}, {View: "inlinks", Row: "a\x1bb", Expected: "anchor"}},
		ReplicaMismatches: []admin.ReplicaMismatch{{ShardID: 7, Checksums: map[string]string{"store-2": "bb", "store-1": "aa"}}},
		Snapshot:          api.Snapshot{Token: tokentest.NewToken(1, 42)},
	}})
	result := proxy.runCommand(t, "verify", "--replicas").requireExitCode(t, exitFailure)
	require.Equal(t, `inlink_counts: https://target.example/: expected 2, found 3
inlinks: a\x1bb: expected anchor, found no row
replicas: shard 7: checksums differ: store-1 has aa, store-2 has bb
`, result.stdout)
	require.Equal(t, "cutwater: verification failed at snapshot "+tokentest.NewToken(1, 42).String()+": 2 differing rows, 1 shard with differing replicas\n", result.stderr)
	require.Len(t, decodeResult[api.VerifyResponse](t, proxy.runCommand(t, "verify", "--json").requireExitCode(t, exitFailure)).Differences, 2)
}

func TestStatusShowsUnavailableShardsAndBlockedPages(t *testing.T) {
	t.Parallel()
	proxy := startGateway(t).respondWith(t, "/v1/status", api.StatusResponse{
		Cluster: &admin.Status{
			Coordinators: []admin.CoordinatorStatus{{Address: "127.0.0.1:1", State: "leader"}},
			Stores:       []admin.StoreStatus{{Name: "store-1", Address: "127.0.0.1:2", State: "suspect", ReplicaCount: 2, LeaderCount: 1}},
			Shards: []admin.ShardStatus{
				{ID: 1, Leader: "store-1", Available: true, SizeBytes: 1 << 20, LockCount: 4},
				{ID: 2, Start: "page:" + strings.Repeat("x", 40), Replicas: []string{"store-1"}, Learners: []string{"store-2"}},
			},
		},
		Index: &api.IndexStatus{LagMilliseconds: 2500, Backlog: 1200, QuarantinedCount: 1, BlockedRows: []api.BlockedRow{{URL: "https://a.example/", Cause: "corrupt version", Quarantined: true}}},
	})
	require.Equal(t, `index    lag 2.5 s, backlog 1,200 pages, 1 quarantined
workers  no worker is running
shards   1 of 2 available, 1.0 MiB, 4 locks
gateway  0 changes committed, 0 rejected, 0 requests refused since its start

COORDINATOR  STATE
127.0.0.1:1  leader

STORE    ADDRESS      STATE    REPLICAS  LEADERS  FAILURE DOMAIN
store-1  127.0.0.1:2  suspect  2         1        -

SHARD  START                             LEADER       REPLICAS          SIZE  ROWS/S  LOCKS
2      page:xxxxxxxxxxxxxxxxxxxxxxxxxx…  unavailable  store-1 +store-2  0 B   0       0

BLOCKED PAGE        STATE        CAUSE
https://a.example/  quarantined  corrupt version
`, proxy.requireSuccess(t, "status").stdout)
}

// The cluster of this test consists of the four node commands.
func TestDrainMovesDataAndUnknownStoresAreNamed(t *testing.T) {
	t.Parallel()
	coordinatorAddress := findFreeAddress(t)
	startNode(t, "coordinator", "--data-dir", t.TempDir(), "--listen", coordinatorAddress, "--replicas", "1")
	startStore := func(name string) {
		startNode(t, "store", "--name", name, "--data-dir", t.TempDir(), "--listen", findFreeAddress(t), "--coordinators", coordinatorAddress, "--memory", "512MiB")
	}
	startStore("old")
	gateway := startGatewayFor(t, coordinatorAddress)
	gateway.startWorker(t)
	gateway.indexLines(t, sampleLines...)

	for _, commandName := range []string{"drain", "declare-lost"} {
		require.Contains(t, gateway.runCommand(t, commandName, "missing").requireExitCode(t, exitFailure).stderr, commandName+`: no store is named "missing"`)
	}

	startStore("new")
	require.Eventually(t, func() bool {
		// A store is listed once it has registered, and live only after a heartbeat.
		return regexp.MustCompile(`\nnew .*\blive\b`).MatchString(gateway.runCommand(t, "status").stdout)
	}, conditionTimeout, pollInterval)
	require.Equal(t, "old is drained\n", gateway.requireSuccess(t, "drain", "old", "--timeout", conditionTimeout.String()).stdout)
	for _, shard := range decodeResult[api.StatusResponse](t, gateway.requireSuccess(t, "status", "--json")).Cluster.Shards {
		require.Equal(t, []string{"new"}, shard.Replicas)
	}
	gateway.requireInlinkCount(t, 2)
}

func TestJSONLogIncludesTheExitError(t *testing.T) {
	dataDirectory := filepath.Join(os.DevNull, "store")
	result := runCommand(t, "store", "--log-json", "--data-dir", dataDirectory, "--listen", findFreeAddress(t), "--coordinators", findFreeAddress(t)).requireExitCode(t, exitFailure)
	var record struct{ Level, Error string }
	for line := range strings.Lines(result.stderr) {
		require.NoError(t, json.Unmarshal([]byte(line), &record), line)
	}
	require.Equal(t, "ERROR", record.Level)
	require.Contains(t, record.Error, os.DevNull)
}
