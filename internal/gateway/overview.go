package gateway

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

var shardStates = []string{api.ShardUnavailable, api.ShardDegraded, api.ShardMoving, api.ShardHealthy}

// compareShardsByOrder has the values of the parameter order. Ties stay in key order.
var compareShardsByOrder = map[string]func(first, second *api.ShardOverview) int{
	"key": func(_, _ *api.ShardOverview) int { return 0 },
	"state": func(first, second *api.ShardOverview) int {
		return cmp.Compare(slices.Index(shardStates, first.State), slices.Index(shardStates, second.State))
	},
	"size": func(first, second *api.ShardOverview) int { return cmp.Compare(second.SizeBytes, first.SizeBytes) },
	"load": func(first, second *api.ShardOverview) int {
		return cmp.Compare(second.RowsPerSecond, first.RowsPerSecond)
	},
	"locks": func(first, second *api.ShardOverview) int { return cmp.Compare(second.LockCount, first.LockCount) },
}

func (s *adminService) handleOverview(ctx context.Context, incoming *request) (any, error) {
	since, err := incoming.getInteger("since_ms", 0, 0, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	sample, err := s.sampler.getSample(ctx)
	if err != nil {
		return nil, err
	}
	response := sample.overview
	response.Samples = listSamplesAfter(response.Samples, since)
	response.RefreshAfterMilliseconds = max(0, time.Until(sample.expiry).Milliseconds()+1)
	return response, nil
}

func (s *adminService) handleShards(ctx context.Context, incoming *request) (any, error) {
	order, err := incoming.getChoice("order", slices.Sorted(maps.Keys(compareShardsByOrder)))
	if err != nil {
		return nil, err
	}
	state, err := incoming.getChoice("state", shardStates)
	if err != nil {
		return nil, err
	}
	offset, err := incoming.getInteger("offset", 0, 0, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	limit, err := incoming.getInteger("limit", api.DefaultListLimit, 1, api.MaxListLimit)
	if err != nil {
		return nil, err
	}
	sample, err := s.sampler.getSample(ctx)
	if err != nil {
		return nil, err
	}
	var matches []*api.ShardOverview
	filter := newShardFilter(incoming.parameters.Get("filter"))
	for index := range sample.shards {
		if shard := &sample.shards[index]; (state == "" || shard.State == state) && filter.matchesShard(&shard.ShardStatus) {
			matches = append(matches, shard)
		}
	}
	slices.SortStableFunc(matches, compareShardsByOrder[cmp.Or(order, "key")])
	response := api.ShardsResponse{MatchCount: len(matches), Shards: []api.ShardOverview{}}
	for index := offset; index < min(offset+limit, int64(len(matches))); index++ {
		response.Shards = append(response.Shards, *matches[index])
	}
	return response, nil
}

// shardFilter is a shard's ID, the name of a store, or a prefix of row keys.
type shardFilter struct {
	text string
	// rowKey is empty unless text has the form table:row. Any ID or name would otherwise
	// also select the shard between whose bounds it sorts.
	rowKey string
}

func newShardFilter(text string) shardFilter {
	if !strings.Contains(text, ":") {
		return shardFilter{text: text}
	}
	return shardFilter{text, parseRowKey(text)}
}

func (f shardFilter) matchesShard(shard *admin.ShardStatus) bool {
	return strings.HasPrefix(shard.Start, f.text) || strconv.FormatUint(shard.ID, 10) == f.text ||
		slices.Contains(shard.Replicas, f.text) || slices.Contains(shard.Learners, f.text) ||
		(f.rowKey != "" && parseRowKey(shard.Start) <= f.rowKey && f.rowKey < parseRowKey(shard.End))
}

// parseRowKey inverts pb.FormatRowKey, whose escapes do not preserve the order. It returns
// any other text unchanged, such as an escape that is still being typed.
func parseRowKey(text string) string {
	if rowKey, err := strconv.Unquote(`"` + text + `"`); err == nil {
		return rowKey
	}
	return text
}

// summarizeStatus returns an overview without its samples and intervals.
func summarizeStatus(status *api.StatusResponse) (api.OverviewResponse, []api.ShardOverview) {
	cluster := status.Cluster
	overview := api.OverviewResponse{
		Coordinators: cluster.Coordinators, Stores: make([]api.StoreOverview, len(cluster.Stores)),
		Shards:    api.ShardTotals{Count: len(cluster.Shards), CountByState: map[string]int{}},
		SafePoint: cluster.SafePoint, Index: limitBlockedRows(status.Index), IndexError: status.IndexError,
		Observers: status.Observers, IsLeaderNew: cluster.IsLeaderNew, LinkFaults: cluster.LinkFaults,
	}
	storeByID := map[string]*api.StoreOverview{}
	for index, store := range cluster.Stores {
		overview.Stores[index].StoreStatus = store
		storeByID[store.ID] = &overview.Stores[index]
	}
	shards := make([]api.ShardOverview, len(cluster.Shards))
	for index, shard := range cluster.Shards {
		state := api.ShardHealthy
		if len(shard.Learners) > 0 {
			state = api.ShardMoving
		}
		for replicaIndex, storeID := range shard.ReplicaStoreIDs {
			store := cmp.Or(storeByID[storeID], &api.StoreOverview{})
			if store.SizeBytes += shard.SizeBytes; shard.Replicas[replicaIndex] == shard.Leader {
				store.RowsPerSecond += shard.RowsPerSecond
			}
			if store.State != "live" && store.State != "draining" && store.State != "unknown" {
				state = api.ShardDegraded
			}
		}
		if shard.IsUnderReplicated {
			state = api.ShardDegraded
		}
		if !shard.Available {
			state = api.ShardUnavailable
		}
		shards[index] = api.ShardOverview{ShardStatus: shard, State: state}
		overview.Shards.CountByState[state]++
		overview.Shards.SizeBytes += shard.SizeBytes
		overview.Shards.LockCount += shard.LockCount
	}
	return overview, shards
}

// limitBlockedRows returns a copy of index, which may be nil, whose blocked rows
// are bounded and in an order that does not change between samples.
func limitBlockedRows(index *api.IndexStatus) *api.IndexStatus {
	if index == nil {
		return nil
	}
	limited := *index
	limited.BlockedRows = slices.Clone(index.BlockedRows)
	slices.SortFunc(limited.BlockedRows, func(first, second api.BlockedRow) int {
		switch {
		case first.Quarantined == second.Quarantined:
			return cmp.Compare(first.URL, second.URL)
		case first.Quarantined:
			return -1
		}
		return 1
	})
	limited.BlockedRows = limited.BlockedRows[:min(len(limited.BlockedRows), api.MaxOverviewBlockedRows)]
	return &limited
}
