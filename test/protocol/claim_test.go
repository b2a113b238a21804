package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/base/sealed"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
)

// findLeaderNode returns the store that leads the shard of row.
func (f *fixture) findLeaderNode(row string) *clustertest.Node {
	shardID := f.findShard(row).Id
	time.Sleep(2 * timing.StoreHeartbeatInterval)
	status, err := admin.New(f.client).GetStatus(f.ctx)
	require.NoError(f.t, err)
	shardIndex := slices.IndexFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.ID == shardID })
	isLeader := func(node *clustertest.Node) bool { return node.Name == status.Shards[shardIndex].Leader }
	return f.cluster.StoreNodes[slices.IndexFunc(f.cluster.StoreNodes, isLeader)]
}

// A new leader that offered the rows of a running claim would start a second run of
// them, and one of the two transactions would abort.
func TestRunningClaimSurvivesLeaderChange(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		replicaCount int
		changeLeader func(*fixture)
	}{
		"split":    {3, func(f *fixture) { f.splitAt("t:m", "t:o") }},
		"merge":    {3, func(f *fixture) { f.mergeAt("t:a", "t:l") }},
		"transfer": {3, func(f *fixture) { f.rotateLeader("t:m") }},
		"move":     {1, func(f *fixture) { f.moveOnlyReplica("t:m") }},
		"crash":    {3, func(f *fixture) { f.findLeaderNode("t:m").Kill() }},
		"partition": {3, func(f *fixture) {
			leaderNames := []string{f.findLeaderNode("t:m").Name}
			allNames := []string{"client", "coordinator-1", "store-1", "store-2", "store-3"}
			f.network.Block(leaderNames, allNames)
			f.network.Block(allNames, leaderNames)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 3, ReplicaCount: test.replicaCount})
				f.splitAt("t:l")
				f.subscribe()
				// Like an active worker, the client has a stream to each store.
				sealed.GetContent(f.client).GetRouter().StartWarmUp()
				f.setCells("x", "t:m", "t:p")
				f.waitForAllStable()
				running := f.claimRows(10)
				require.Len(t, running.Rows, 2)
				committed := f.setCells("x", "t:n")
				offers := f.startClaimingOnAllStores()

				test.changeLeader(f)
				time.Sleep(3 * timing.ClaimTTL)
				offered := offers.takeRows()
				require.NotEmpty(t, offered)
				require.Subset(t, []string{"n"}, offered)

				f.reportResult(running, workerclient.RowResult{Row: "m", ProcessedThrough: committed})
				running.Finish()
				time.Sleep(2 * timing.ClaimTTL)
				require.Equal(t, []string{"p"}, offers.takeRows(), "the claim has expired")
			})
		})
	}
}

// offeredRows has the rows that a competing worker has claimed, and keeps claimed.
type offeredRows chan string

// startClaimingOnAllStores claims whatever any store offers, until the test ends.
func (f *fixture) startClaimingOnAllStores() offeredRows {
	offers, competitor := make(offeredRows, 100), workerclient.New(f.cluster.NewClient())
	storeIDs, err := competitor.ListStores(f.ctx)
	require.NoError(f.t, err)
	for _, storeID := range storeIDs {
		go func() {
			for rpc.Sleep(f.ctx, 10*time.Millisecond) == nil {
				if claim, _ := competitor.ClaimRows(f.ctx, storeID, subscription, 10); claim != nil {
					for _, row := range claim.Rows {
						offers <- row.Row
					}
				}
			}
		}()
	}
	return offers
}

func (o offeredRows) takeRows() (rows []string) {
	for len(o) > 0 {
		rows = append(rows, <-o)
	}
	return rows
}
