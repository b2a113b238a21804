package admin_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
)

const zoneDeadStoreTimeout = 10 * time.Second

// zoneFixture has three coordinators and six stores. Node N is in zone-N, and store-N+3 too.
type zoneFixture struct {
	*admin.Client
	t          *testing.T
	cluster    *clustertest.Cluster
	connection *client.Client
	zones      map[string]string
}

func runWithZoneFixture(t *testing.T, test func(*testing.T, *zoneFixture)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := &zoneFixture{t: t, zones: map[string]string{}}
		for index := range 6 {
			zone := fmt.Sprint("zone-", index%3+1)
			f.zones[fmt.Sprint("store-", index+1)], f.zones[fmt.Sprint("coordinator-", index+1)] = zone, zone
		}
		f.cluster = clustertest.Start(t, clustertest.Options{
			Network: new(memnet.Network), CoordinatorCount: 3, StoreCount: 6, FailureDomains: f.zones, DeadStoreTimeout: zoneDeadStoreTimeout,
		})
		f.connection = f.cluster.NewClient()
		f.Client = admin.New(f.connection)
		// The first shard moves if the first three stores were of two zones.
		time.Sleep(10 * time.Second)
		test(t, f)
	})
}

func (f *zoneFixture) getStatus() *admin.Status {
	status, err := f.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func (f *zoneFixture) findShardLeader() *clustertest.Node {
	name := f.getStatus().Shards[0].Leader
	return f.cluster.StoreNodes[slices.IndexFunc(f.cluster.StoreNodes, func(node *clustertest.Node) bool { return node.Name == name })]
}

func (f *zoneFixture) findCoordinatorLeader() *clustertest.Node {
	coordinators := f.getStatus().Coordinators
	leader := coordinators[slices.IndexFunc(coordinators, func(coordinator admin.CoordinatorStatus) bool { return coordinator.State == "leader" })]
	return f.cluster.CoordinatorNodes[slices.Index(f.cluster.Coordinators(), leader.Address)]
}

func (f *zoneFixture) setMaintenance(zone string, duration time.Duration) []admin.MaintenanceWindow {
	windows, err := f.SetMaintenance(f.t.Context(), zone, duration)
	require.NoError(f.t, err)
	return windows
}

func (f *zoneFixture) listEvents(kind string, sinceTime time.Time) []admin.Event {
	log, err := f.ListEvents(f.t.Context(), admin.EventFilter{Kind: kind, SinceTime: sinceTime})
	require.NoError(f.t, err)
	return log.Events
}

func TestMaintenanceMovesLeadersOfShardsAndCoordinators(t *testing.T) {
	runWithZoneFixture(t, func(t *testing.T, f *zoneFixture) {
		for _, findLeader := range []func() *clustertest.Node{f.findShardLeader, f.findCoordinatorLeader} {
			zone, startTime := f.zones[findLeader().Name], time.Now()
			windows := f.setMaintenance(zone, time.Hour)
			require.Equal(t, []admin.MaintenanceWindow{{FailureDomain: zone, EndTime: windows[0].EndTime, StoreCount: 2}}, windows)
			require.WithinDuration(t, startTime.Add(time.Hour), windows[0].EndTime, 5*time.Second)
			require.NotContains(t, []string{f.zones[f.findShardLeader().Name], f.zones[f.findCoordinatorLeader().Name]}, zone)
			require.Empty(t, f.setMaintenance(zone, 0))
		}
	})
}

func TestMaintenanceSuspendsRebuildsAcrossRestartOfCoordinators(t *testing.T) {
	runWithZoneFixture(t, func(t *testing.T, f *zoneFixture) {
		store := f.findShardLeader()
		endTime := f.setMaintenance(f.zones[store.Name], 4*zoneDeadStoreTimeout)[0].EndTime
		store.Stop()
		for _, coordinator := range f.cluster.CoordinatorNodes {
			coordinator.Stop()
		}
		for _, coordinator := range f.cluster.CoordinatorNodes {
			coordinator.Start()
		}
		time.Sleep(time.Until(endTime) + zoneDeadStoreTimeout/2)
		require.Contains(t, f.getStatus().Shards[0].Replicas, store.Name)
		require.Empty(t, f.getStatus().MaintenanceWindows)
		time.Sleep(2 * zoneDeadStoreTimeout)
		require.NotContains(t, f.getStatus().Shards[0].Replicas, store.Name)
		require.Regexp(t, "^shard 1 moved from .*"+store.Name+".* to ", f.listEvents("move", endTime)[0].Message)
	})
}

func TestMaintenanceKeepsEveryQuorum(t *testing.T) {
	runWithZoneFixture(t, func(t *testing.T, f *zoneFixture) {
		requireRefusal := func(zone string, duration time.Duration, message string) {
			_, err := f.SetMaintenance(t.Context(), zone, duration)
			require.ErrorIs(t, err, admin.ErrRefused)
			require.ErrorContains(t, err, message)
		}
		requireRefusal("zone-4", time.Hour, `expected one of ["zone-1" "zone-2" "zone-3"]`)
		requireRefusal("zone-1", 169*time.Hour, "at most 168h")
		f.setMaintenance("zone-1", time.Hour)
		requireRefusal("zone-2", time.Hour, "the coordinators have no quorum")
		f.setMaintenance("zone-1", 0)
		f.cluster.StoreNodes[0].Stop()
		f.cluster.StoreNodes[3].Stop()
		time.Sleep(5 * time.Second)
		requireRefusal("zone-2", time.Hour, "shard 1 has no quorum")
		require.Len(t, f.setMaintenance("zone-1", time.Hour), 1)
	})
}

func TestEventsRecordFailureOfStoreTogetherWithCoordinatorLeader(t *testing.T) {
	runWithZoneFixture(t, func(t *testing.T, f *zoneFixture) {
		store, coordinator, startTime := f.findShardLeader(), f.findCoordinatorLeader(), time.Now()
		store.Stop()
		coordinator.Stop()
		time.Sleep(8 * time.Second)
		store.Start()
		time.Sleep(3 * time.Second)
		var states, leaders []string
		for _, event := range f.listEvents("node_state", startTime) {
			states = append(states, event.Store+event.Coordinator+" "+event.State)
		}
		require.Equal(t, []string{coordinator.Address + " down", store.Name + " suspect", store.Name + " live"}, states)
		for _, event := range f.listEvents("election", startTime) {
			leaders = append(leaders, event.Store+event.Coordinator)
		}
		require.Equal(t, []string{f.findCoordinatorLeader().Address, f.findShardLeader().Name}, leaders)
	})
}

func TestEventsRecordOneSpanOfLagWithItsShardAndStore(t *testing.T) {
	runWithZoneFixture(t, func(t *testing.T, f *zoneFixture) {
		require.NoError(t, f.connection.Subscribe(t.Context(), client.Subscription{Observer: "stopped", Table: "t", Column: "c", ThrottlesWrites: true}))
		_, err := f.connection.Update(t.Context(), func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: "t", Row: "r", Column: "c"}, []byte("value"))
			return nil
		})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		require.True(t, f.listEvents("lag", time.Time{})[0].IsUnfinished)
		require.NoError(t, f.connection.Unsubscribe(t.Context(), "stopped"))
		time.Sleep(10 * time.Second)

		log, err := f.ListEvents(t.Context(), admin.EventFilter{Kind: "lag"})
		require.NoError(t, err)
		require.Len(t, log.Events, 1)
		span := log.Events[0]
		require.Equal(t, []any{uint64(1), f.findShardLeader().Name, false}, []any{span.ShardID, span.Store, span.IsUnfinished})
		require.InDelta(t, 10_000, span.MaxLagMilliseconds, 1500)
		require.InDelta(t, 8000, span.DurationMilliseconds, 2000)
		require.Equal(t, span.MaxLagMilliseconds, log.LagSamples[len(log.LagSamples)-1].MaxLagMilliseconds)
	})
}
