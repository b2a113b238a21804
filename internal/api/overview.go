package api

import (
	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/scheduler"
)

// Rates holds cluster-wide events per second, summed over the stores.
type Rates struct {
	// Ingested counts the page changes written, through any gateway or client.
	Ingested float64 `json:"ingested"`
	// Indexed counts the page changes that workers have finished.
	Indexed float64 `json:"indexed"`
	// Commits counts transactions, and Conflicts the prewrites refused for one.
	Commits   float64 `json:"commits"`
	Conflicts float64 `json:"conflicts"`
}

// Sample is one point of the console's charts.
type Sample struct {
	// UnixMilliseconds is the time of the sample by the gateway's clock.
	UnixMilliseconds int64 `json:"time_ms"`
	// PerSecond is nil if no sample precedes this one closely enough.
	PerSecond *Rates `json:"per_second,omitempty"`
	// LagMilliseconds and Backlog are nil if the watermark could not be read.
	LagMilliseconds *int64 `json:"lag_ms,omitempty"`
	Backlog         *int   `json:"backlog,omitempty"`
}

// The values of ShardOverview.State, from worst to best.
const (
	// ShardUnavailable means that no leader answered.
	ShardUnavailable = "unavailable"
	// ShardDegraded means that a voter is on a store that is not heard from, or that voters are missing.
	ShardDegraded = "degraded"
	// ShardMoving means that a learner is catching up.
	ShardMoving  = "moving"
	ShardHealthy = "healthy"
)

// ShardOverview is a shard with its state.
type ShardOverview struct {
	admin.ShardStatus
	State string `json:"state"`
}

// StoreOverview is a store with the totals of its shards.
type StoreOverview struct {
	admin.StoreStatus
	// SizeBytes sums its voters, and RowsPerSecond the shards that it leads.
	SizeBytes     int64   `json:"size_bytes"`
	RowsPerSecond float64 `json:"rows_per_second"`
}

// ShardTotals sums all shards, counting each once.
type ShardTotals struct {
	Count        int            `json:"count"`
	CountByState map[string]int `json:"count_by_state"`
	SizeBytes    int64          `json:"size_bytes"`
	LockCount    int            `json:"lock_count"`
}

// OverviewResponse describes the cluster in a size that does not depend on the
// number of shards.
type OverviewResponse struct {
	// IntervalMilliseconds is the least time between two samples, and
	// RefreshAfterMilliseconds the time until a request takes the next.
	IntervalMilliseconds     int64 `json:"interval_ms"`
	RefreshAfterMilliseconds int64 `json:"refresh_after_ms"`
	// Samples is in time order. The other fields are as of the newest sample.
	Samples      []Sample                  `json:"samples"`
	Coordinators []admin.CoordinatorStatus `json:"coordinators"`
	Workers      []admin.WorkerStatus      `json:"workers"`
	Stores       []StoreOverview           `json:"stores"`
	Shards       ShardTotals               `json:"shards"`
	SafePoint    client.Timestamp          `json:"safe_point"`
	// Index is as in StatusResponse, with at most MaxOverviewBlockedRows rows,
	// the quarantined ones first.
	Index      *IndexStatus `json:"index"`
	IndexError string       `json:"index_error,omitempty"`
	// Jobs and Observers are as in StatusResponse, and the others are as in admin.Status.
	Jobs        []scheduler.Progress `json:"jobs,omitempty"`
	Observers   []ObserverStatus     `json:"observers,omitempty"`
	IsLeaderNew bool                 `json:"leader_is_new"`
	LinkFaults  []admin.LinkFault    `json:"link_faults,omitempty"`
}

// MaxOverviewBlockedRows bounds OverviewResponse.Index.BlockedRows.
const MaxOverviewBlockedRows = 1000

// ShardsResponse is one page of the shards that match a filter.
type ShardsResponse struct {
	// MatchCount counts the matching shards in all pages.
	MatchCount int             `json:"match_count"`
	Shards     []ShardOverview `json:"shards"`
}
