package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

// maxShardKeyLength bounds the start key that a row of the shard table shows.
const maxShardKeyLength = 32

func newStatusCommand() *cobra.Command {
	var listsAllShards bool
	command, options := newClientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show nodes, shards, lag, backlog, locks and quarantined pages",
		Long: `Show the index and other observers, the coordinators, the stores and the shards that
are unavailable. Workers are counted, and gateways are not listed. The exit code is 0
whenever the status could be read, healthy or not.

States of a store:
  live       it sends heartbeats
  suspect    no heartbeat for 2 s
  dead       no heartbeat for --dead-store-timeout, or another store has its address
  draining   'cutwater drain' is moving its replicas
  drained    it has no replica, and may be stopped
  lost       its disk is gone, and its replicas are not rebuilt yet
  unknown    the coordinators' leader is new, and has no heartbeat from it yet

A backlog omits quarantined rows, and notifications that an observer keeps on disk.
"pinned" names what keeps a snapshot past --gc-retention.`,
		Args: requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		status, err := callGateway(ctx, connection, connection.gateway.GetStatus)
		if err != nil {
			return err
		}
		return connection.printResult(status, func(rows table) {
			addSummaryRows(rows, status)
			if feeds := status.Cluster.Feeds; len(feeds) > 0 {
				rows.addRow()
				addFeedRows(rows, feeds...)
			}
			if windows := status.Cluster.MaintenanceWindows; len(windows) > 0 {
				rows.addRow()
				addMaintenanceRows(rows, windows)
			}
			addNodeRows(rows, status.Cluster)
			addLinkRows(rows, status.Cluster)
			addShardRows(rows, status.Cluster.Shards, listsAllShards)
			addBlockedRows(rows, status.Index)
		})
	})
	options.addTimeoutFlag(command, defaultQueryTimeout)
	command.Flags().BoolVar(&listsAllShards, "shards", false, "list every shard")
	return command
}

func addSummaryRows(rows table, status *api.StatusResponse) {
	if index := status.Index; index == nil {
		rows.addRow("index", "unknown: "+status.IndexError)
	} else {
		lag := formatDuration(time.Duration(index.LagMilliseconds) * time.Millisecond)
		if index.IsLagLowerBound {
			lag = "unknown (timestamps are ahead of the clock)"
		}
		rows.addRow("index", fmt.Sprintf("lag %s, backlog %s, %d quarantined", lag, formatCount(index.Backlog, "page"), index.QuarantinedCount))
	}
	addObserverRows(rows, status)
	addRankingRow(rows, status.Index)
	for _, job := range status.Jobs {
		rows.addRow("job", job.Name+", "+formatJobProgress(job))
	}

	var unavailableCount, underReplicatedCount, lockCount int
	var sizeBytes int64
	for _, shard := range status.Cluster.Shards {
		sizeBytes += shard.SizeBytes
		lockCount += shard.LockCount
		if !shard.Available {
			unavailableCount++
		}
		if shard.IsUnderReplicated {
			underReplicatedCount++
		}
	}
	rows.addRow("shards", fmt.Sprintf("%d of %d available, %s, %s",
		len(status.Cluster.Shards)-unavailableCount, len(status.Cluster.Shards), humanize.IBytes(uint64(max(sizeBytes, 0))), formatCount(lockCount, "lock")))
	if underReplicatedCount > 0 {
		rows.addRow("degraded", formatCount(underReplicatedCount, "shard")+" with fewer running replicas than --replicas")
	}
	for _, store := range status.Cluster.Stores {
		if store.StallCause != "" {
			rows.addRow("stalled", store.Name+": "+store.StallCause)
		}
	}
	for _, wait := range status.RecoveryWaits {
		rows.addRow("waiting", wait.Description)
	}
	if safePoint := status.Cluster.SafePoint; safePoint != 0 {
		rows.addRow("safe point", formatTimestamp(safePoint))
	}
	addDiskRows(rows, status.Cluster)
	rows.addRow("gateway", fmt.Sprintf("%s committed, %s rejected, %s refused since its start",
		formatCount(status.Ingest.Committed, "change"), humanize.Comma(status.Ingest.Rejected), formatCount(status.Ingest.RefusedRequests, "request")))
}

// addDiskRows adds the pins that hold the safe point back, and the stores that lack space.
func addDiskRows(rows table, cluster *admin.Status) {
	for _, pin := range cluster.Pins {
		rows.addRow("pinned", fmt.Sprintf("%s by %s", formatTimestamp(pin.Snapshot), pin.Holder))
	}
	for _, store := range cluster.Stores {
		if disk := store.Disk; disk != nil && disk.Level != "ok" {
			rows.addRow("disk "+disk.Level, describeDisk(store.Name, disk))
		}
	}
}

func describeDisk(storeName string, disk *admin.DiskStatus) string {
	description := fmt.Sprintf("%s has %s available, and a reserve of %s", storeName, humanize.IBytes(uint64(disk.AvailableBytes)), humanize.IBytes(uint64(disk.ReserveBytes)))
	if disk.Shortage != "" {
		description += ", but " + disk.Shortage
	}
	return description
}

func addNodeRows(rows table, cluster *admin.Status) {
	rows.addRow()
	rows.addRow("COORDINATOR", "STATE")
	for _, coordinator := range cluster.Coordinators {
		state := coordinator.State
		if coordinator.StallCause != "" {
			state += ", stalled: " + coordinator.StallCause
		}
		if coordinator.DiskWarning != "" {
			state += ", " + coordinator.DiskWarning
		}
		rows.addRow(coordinator.Address, state)
	}
	if tolerance := cluster.CoordinatorTolerance; tolerance.VoterCount > 0 {
		rows.addRow(fmt.Sprintf("The group of %d tolerates %d down, and %d resumed from a memory snapshot.", tolerance.VoterCount, tolerance.DownCount, tolerance.RollbackCount))
	}
	rows.addRow()
	rows.addRow("STORE", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "FAILURE DOMAIN")
	for _, store := range cluster.Stores {
		rows.addRow(store.Name, store.Address, store.State, store.ReplicaCount, store.LeaderCount, cmp.Or(store.FailureDomain, "-"))
	}
	eventNames := slices.DeleteFunc(slices.Sorted(maps.Keys(cluster.Events)), func(name string) bool { return cluster.Events[name] == 0 })
	if len(eventNames) > 0 {
		rows.addRow()
		rows.addRow("EVENT", "COUNT")
		for _, name := range eventNames {
			rows.addRow(name, cluster.Events[name])
		}
	}
}

// addLinkRows lists the links that are cut and the stores that are slow, if any.
func addLinkRows(rows table, cluster *admin.Status) {
	if len(cluster.LinkFaults) > 0 {
		rows.addRow()
		rows.addRow("CUT LINK FROM", "TO", "STATE", "THROUGH")
	}
	for _, fault := range cluster.LinkFaults {
		rows.addRow(fault.From, fault.To, fault.State, cmp.Or(fault.Through, "-"))
	}
	slowStores := slices.DeleteFunc(slices.Clone(cluster.Stores), func(store admin.StoreStatus) bool { return store.SlowCause == "" })
	if len(slowStores) > 0 {
		rows.addRow()
		rows.addRow("SLOW STORE", "CAUSE")
	}
	for _, store := range slowStores {
		rows.addRow(store.Name, store.SlowCause)
	}
}

func addShardRows(rows table, shards []admin.ShardStatus, listsAllShards bool) {
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard admin.ShardStatus) bool { return shard.Available && !listsAllShards })
	if len(shards) == 0 {
		return
	}
	rows.addRow()
	rows.addRow("SHARD", "START", "LEADER", "REPLICAS", "SIZE", "ROWS/S", "LOCKS")
	for _, shard := range shards {
		start, leader, replicas := truncateText(cmp.Or(shard.Start, "-"), maxShardKeyLength), shard.Leader, strings.Join(shard.Replicas, ",")
		if !shard.Available {
			leader = "unavailable"
		}
		if len(shard.Learners) > 0 {
			replicas += " +" + strings.Join(shard.Learners, ",")
		}
		rows.addRow(shard.ID, start, leader, replicas, humanize.IBytes(uint64(max(shard.SizeBytes, 0))), int64(shard.RowsPerSecond), shard.LockCount)
	}
}

func addBlockedRows(rows table, index *api.IndexStatus) {
	if index == nil || len(index.BlockedRows) == 0 {
		return
	}
	rows.addRow()
	rows.addRow("BLOCKED PAGE", "STATE", "CAUSE")
	for _, row := range index.BlockedRows {
		state := "waiting"
		if row.Quarantined {
			state = "quarantined"
		}
		rows.addRow(row.URL, state, row.Cause)
	}
}
