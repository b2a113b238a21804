package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// MaintenanceWindow is a period in which a failure domain leads nothing, and its replicas are not rebuilt.
type MaintenanceWindow struct {
	FailureDomain string    `json:"failure_domain"`
	EndTime       time.Time `json:"end_time"`
	StoreCount    int       `json:"store_count"`
	// LeaderCount counts the shards that its running stores lead, and the coordinators' leader.
	LeaderCount int `json:"leader_count"`
}

// SetMaintenance makes the window of failureDomain end after duration, of at most 7 days, or now if that
// is zero. It returns all windows once the domain has no leader. A store without a failure domain is
// one with its own name. A window that would cost a group its quorum gets ErrRefused.
func (c *Client) SetMaintenance(ctx context.Context, failureDomain string, duration time.Duration) ([]MaintenanceWindow, error) {
	request := &pb.MaintenanceRequest{FailureDomain: failureDomain, DurationMs: duration.Milliseconds()}
	if _, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.SetMaintenance, request); err != nil {
		return nil, convertRefusal(err)
	}
	var windows []MaintenanceWindow
	if _, err := c.waitForStatus(ctx, func(cluster *pb.ClusterStatus) bool {
		windows = convertMaintenanceWindows(cluster)
		return !slices.ContainsFunc(windows, func(window MaintenanceWindow) bool {
			return window.FailureDomain == failureDomain && window.LeaderCount > 0
		})
	}); err != nil {
		return nil, fmt.Errorf("the window is set, but failure domain %q may still have leaders: %w", failureDomain, err)
	}
	return windows, nil
}

// ListMaintenanceWindows returns those that have not ended.
func (c *Client) ListMaintenanceWindows(ctx context.Context) ([]MaintenanceWindow, error) {
	cluster, err := c.getClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	return cluster.MaintenanceWindows, nil
}

func convertMaintenanceWindows(cluster *pb.ClusterStatus) []MaintenanceWindow {
	leaderCounts := map[uint64]int{}
	for _, shard := range cluster.Shards {
		leaderCounts[shard.LeaderNodeId]++
	}
	windows := make([]MaintenanceWindow, len(cluster.MaintenanceWindows))
	for index, stored := range cluster.MaintenanceWindows {
		window := &windows[index]
		window.FailureDomain, window.EndTime = stored.FailureDomain, time.UnixMilli(stored.EndMs).UTC()
		for _, store := range cluster.Stores {
			if store.Store.ResolveFailureDomain() == window.FailureDomain {
				if window.StoreCount++; store.IsRunning() {
					window.LeaderCount += leaderCounts[store.Store.NodeId]
				}
			}
		}
		for _, coordinator := range cluster.Coordinators {
			if coordinator.FailureDomain == window.FailureDomain && coordinator.State == "leader" {
				window.LeaderCount++
			}
		}
	}
	return windows
}
