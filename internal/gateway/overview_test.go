package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	largeStoreCount = 400
	largeShardCount = 20_000
	// Every store has this many replicas, and store-7 is dead.
	largeReplicasPerStore = 3 * largeShardCount / largeStoreCount
)

// startLargeCluster starts a cluster whose coordinator reports largeStoreCount
// stores and largeShardCount shards. The real shards answer the probes.
func startLargeCluster(t *testing.T) *clustertest.Cluster {
	intercept := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		response, err := handle(ctx, request)
		if status, isStatus := response.(*pb.ClusterStatus); isStatus && err == nil && len(status.Shards) > 1 {
			status.Stores, status.Shards = buildLargeTopology()
		}
		return response, err
	}
	return clustertest.Start(t, clustertest.Options{GetServerOptions: func(string) []grpc.ServerOption {
		return []grpc.ServerOption{grpc.ChainUnaryInterceptor(intercept)}
	}})
}

func buildLargeTopology() (stores []*pb.StoreStatus, shards []*pb.ShardStatus) {
	for nodeID := uint64(1); nodeID <= largeStoreCount; nodeID++ {
		stores = append(stores, &pb.StoreStatus{State: "live", UptimeMs: 9e8, Store: &pb.StoreRecord{
			NodeId: nodeID, Name: fmt.Sprint("store-", nodeID), Address: fmt.Sprintf("node-%d.example:7410", nodeID), FailureDomain: fmt.Sprint("rack-", nodeID%20),
		}})
	}
	stores[6].State = "dead"
	random := rand.New(rand.NewPCG(1, 2))
	formatKey := func(index uint64) []byte { return fmt.Appendf(nil, "ln:com.site%05d/", index) }
	for index := range uint64(largeShardCount) {
		nodeIDs := []uint64{index%largeStoreCount + 1, (index+1)%largeStoreCount + 1, (index+2)%largeStoreCount + 1}
		shards = append(shards, &pb.ShardStatus{LeaderNodeId: nodeIDs[0], Report: &pb.ShardReport{
			Shard:     &pb.ShardDescriptor{Id: index + 1, Start: formatKey(index), End: formatKey(index + 1), Membership: pb.NewMembership(nodeIDs)},
			ByteCount: 200<<20 + random.Int64N(300<<20), Load: 200 * random.ExpFloat64(),
		}})
	}
	shards[12_344].Report.ByteCount = 1 << 30
	return stores, shards
}

func getJSON[Response any](g *testGateway, target string) (response Response) {
	g.t.Helper()
	statusCode, body := g.sendRaw(http.MethodGet, target, "")
	require.Equal(g.t, http.StatusOK, statusCode, body)
	require.NoError(g.t, json.Unmarshal([]byte(body), &response))
	return response
}

func TestOverviewCountsTheIngestOfAnotherGateway(t *testing.T) {
	writer, cluster := startSystem(t)
	viewer := startGateway(t, cluster, defaultIngestLimits)
	var overview api.OverviewResponse
	fetchSecond := 0
	waitUntil(t, func() bool {
		fetchSecond++
		writer.indexLines(formatLine("http://a.com/", fetchSecond, linkToTarget))
		overview = getJSON[api.OverviewResponse](viewer, "/v1/overview")
		rates := overview.Samples[len(overview.Samples)-1].PerSecond
		return rates != nil && rates.Ingested > 0 && rates.Indexed > 0 && rates.Commits > 0
	})
	require.Equal(t, map[string]int{api.ShardHealthy: overview.Shards.Count}, overview.Shards.CountByState)
	later := getJSON[api.OverviewResponse](viewer, fmt.Sprint("/v1/overview?since_ms=", overview.Samples[0].UnixMilliseconds))
	require.Equal(t, overview.Samples[1], later.Samples[0])
}

func TestShardListOfLargeCluster(t *testing.T) {
	gateway := startGateway(t, startLargeCluster(t), defaultIngestLimits)
	overview := getJSON[api.OverviewResponse](gateway, "/v1/overview")
	require.Equal(t, []int64{largeStoreCount, 5000}, []int64{int64(len(overview.Stores)), overview.IntervalMilliseconds})
	require.Equal(t, map[string]int{api.ShardDegraded: largeReplicasPerStore, api.ShardHealthy: largeShardCount - largeReplicasPerStore}, overview.Shards.CountByState)

	for query, expected := range map[string][]uint64{
		"limit=2":                            {largeShardCount, 1, 2},
		"offset=19999":                       {largeShardCount, 20_000},
		"offset=30000":                       {largeShardCount},
		"order=size&limit=1":                 {largeShardCount, 12_345},
		"order=state&limit=4":                {largeShardCount, 5, 6, 7, 405},
		"state=degraded&offset=2&limit=2":    {largeReplicasPerStore, 7, 405},
		"filter=store-40&limit=1":            {largeReplicasPerStore, 38},
		"filter=ln:com.site0001&limit=2":     {11, 10, 11},
		"filter=ln:com.site00010/page":       {1, 11},
		"filter=77":                          {1, 77},
		"filter=store-100&state=unavailable": {0},
	} {
		response := getJSON[api.ShardsResponse](gateway, "/v1/shards?"+query)
		actual := []uint64{uint64(response.MatchCount)}
		for _, shard := range response.Shards {
			actual = append(actual, shard.ID)
		}
		require.Equal(t, expected, actual, "the match count and the IDs for %s", query)
	}
	for query, expected := range map[string]string{"order=name": "key, load", "state=": "unavailable", "offset=-1": "offset"} {
		require.Contains(t, gateway.requireRefusal(api.CodeInvalidRequest, http.MethodGet, "/v1/shards?"+query, "").Message, expected)
	}
}

func TestShardFilterFindsTheShardThatHoldsAKey(t *testing.T) {
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits)
	shards := getJSON[api.ShardsResponse](gateway, "/v1/shards").Shards
	for filter, expectedStart := range map[string]string{"pg:com.example": "pg:", "pg:com.m": "pg:com.m", `pg:com.z\x00`: "pg:com.m", "zz:": shards[len(shards)-1].Start} {
		matches := getJSON[api.ShardsResponse](gateway, "/v1/shards?filter="+url.QueryEscape(filter)).Shards
		require.Len(t, matches, 1, filter)
		require.Equal(t, expectedStart, matches[0].Start, filter)
	}
}

func TestLostStoreIsNotMistakenForItsReplacement(t *testing.T) {
	newShard := func(isAvailable bool, storeID string, learners ...string) admin.ShardStatus {
		return admin.ShardStatus{
			Available: isAvailable, Leader: "a", Replicas: []string{"a"}, ReplicaStoreIDs: []string{storeID}, Learners: learners, SizeBytes: 10, RowsPerSecond: 1,
		}
	}
	overview, shards := summarizeStatus(&api.StatusResponse{Cluster: &admin.Status{
		Stores: []admin.StoreStatus{{ID: "1", Name: "a", State: "lost"}, {ID: "2", Name: "a", State: "live"}},
		Shards: []admin.ShardStatus{newShard(false, "2"), newShard(true, "1", "b"), newShard(true, "2", "b"), newShard(true, "2")},
	}})
	for index, shard := range shards {
		require.Equal(t, shardStates[index], shard.State)
	}
	require.Equal(t, []any{int64(10), int64(30), 3.0}, []any{overview.Stores[0].SizeBytes, overview.Stores[1].SizeBytes, overview.Stores[1].RowsPerSecond})
}

func TestQuarantinedPagesAreCountedPastThoseListed(t *testing.T) {
	const pageCount = 25
	gateway, cluster := startSystem(t)
	writeCells(t, cluster, func(transaction client.ReadWriter) {
		for index := range pageCount {
			transaction.Set(client.Key{Table: "pg", Row: fmt.Sprint("org.b/h/", index), Column: "s"}, []byte("corrupt"))
		}
	})
	var index *api.IndexStatus
	waitUntil(t, func() bool {
		index = gateway.getStatus().Index
		return index != nil && index.QuarantinedCount == pageCount
	})
	require.Equal(t, []int{pageCount, 20, 0}, []int{index.BlockedCount, len(index.BlockedRows), index.Backlog})
}

func TestOverviewKeepsQuarantinedRowsPastItsLimit(t *testing.T) {
	quarantined := api.BlockedRow{URL: "z", Quarantined: true}
	limited := limitBlockedRows(&api.IndexStatus{BlockedRows: append(make([]api.BlockedRow, api.MaxOverviewBlockedRows), quarantined)})
	require.Len(t, limited.BlockedRows, api.MaxOverviewBlockedRows)
	require.Equal(t, quarantined, limited.BlockedRows[0])
}
