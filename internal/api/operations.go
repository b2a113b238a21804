package api

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/scheduler"
)

// VerifyOptions configures Client.Verify.
type VerifyOptions struct {
	// CompareReplicas also compares the replicas of every shard.
	CompareReplicas bool
	// Repair first corrects every row that differs.
	Repair bool
}

// RowCounts holds the number of rows of each export file.
type RowCounts struct {
	Pages        int64 `json:"pages"`
	Inlinks      int64 `json:"inlinks"`
	InlinkCounts int64 `json:"inlink_counts"`
	Clusters     int64 `json:"clusters"`
	Domains      int64 `json:"domains"`
}

// Difference is one row whose stored value is not the recomputed one.
type Difference struct {
	// View is pages, inlinks, inlink_counts, cluster_members, cluster_sizes, domains, redirects, hidden_links or sightings.
	View string `json:"view"`
	Row  string `json:"row"`
	// Expected is empty for an extra row.
	Expected string `json:"expected"`
	// Actual is empty for a missing row.
	Actual string `json:"actual"`
}

// VerifyResponse is the result of a verification that ran to its end.
type VerifyResponse struct {
	// OK reports that no row and no replica differs.
	OK bool `json:"ok"`
	// Processed is the watermark: every source version committed at or below it
	// must be indexed.
	Processed client.Timestamp `json:"processed"`
	RowCounts RowCounts        `json:"row_counts"`
	// PendingPages counts the pages whose source version is above the watermark
	// and not yet indexed, which is no error.
	PendingPages int64        `json:"pending_pages"`
	Differences  []Difference `json:"differences"`
	// DifferencesTruncated reports that more rows differ than are listed.
	DifferencesTruncated bool                    `json:"differences_truncated"`
	ReplicaMismatches    []admin.ReplicaMismatch `json:"replica_mismatches,omitempty"`
	// RepairedCount counts the corrections of a repair, and Repaired has the first ones.
	RepairedCount int64        `json:"repaired_count,omitempty"`
	Repaired      []Difference `json:"repaired,omitempty"`
	Snapshot
}

// VerifyStepResponse has either a Checkpoint or a Result.
type VerifyStepResponse struct {
	// Checkpoint is the body of the next request, to any gateway.
	Checkpoint string `json:"checkpoint,omitempty"`
	// Pass is 1, or greater while differences are being located. Fraction estimates how
	// much of it is complete.
	Pass      int             `json:"pass"`
	Fraction  float64         `json:"fraction"`
	RowCounts RowCounts       `json:"row_counts"`
	Result    *VerifyResponse `json:"result,omitempty"`
}

// RunVerifyStep does some seconds of the work of Verify. An empty checkpoint begins a new
// verification. The call is safe to repeat.
func (c *Client) RunVerifyStep(ctx context.Context, checkpoint string, compareReplicas bool) (*VerifyStepResponse, error) {
	return call[VerifyStepResponse](ctx, c, http.MethodPost, "/v1/verify/step", url.Values{"replicas": {strconv.FormatBool(compareReplicas)}}, strings.NewReader(checkpoint))
}

// BlockedRow is a page that holds the watermark back.
type BlockedRow struct {
	URL   string `json:"url"`
	Cause string `json:"cause"`
	// Quarantined is true if the observer fails on the page, and false if the
	// page waits for an unavailable shard.
	Quarantined bool `json:"quarantined"`
}

// IndexStatus reports the progress of the link index's observer.
type IndexStatus struct {
	// Processed is the watermark: the views reflect every change at or below it.
	Processed client.Timestamp `json:"processed"`
	// LagMilliseconds is how far Processed is behind the oracle.
	LagMilliseconds int64 `json:"lag_ms"`
	// IsLagLowerBound is set while the timestamps are ahead of the clock, and so measure no time.
	IsLagLowerBound bool `json:"lag_is_lower_bound,omitempty"`
	// Backlog counts the pages that wait to be indexed, apart from quarantined ones.
	Backlog int `json:"backlog"`
	// BlockedCount counts all blocked pages, of which BlockedRows has the oldest.
	BlockedCount     int          `json:"blocked_count"`
	QuarantinedCount int          `json:"quarantined_count"`
	BlockedRows      []BlockedRow `json:"blocked_rows"`
	RankingStatus
}

// IngestStatus holds the ingest counters of one gateway since it started.
type IngestStatus struct {
	Committed    int64 `json:"committed"`
	Unchanged    int64 `json:"unchanged"`
	Skipped      int64 `json:"skipped"`
	Rejected     int64 `json:"rejected"`
	DroppedLinks int64 `json:"dropped_links"`
	Transactions int64 `json:"transactions"`
	// RefusedRequests counts the requests answered with status 429.
	RefusedRequests int64 `json:"refused_requests"`
	// QueuedBytes is the current size of the changes accepted and not committed.
	QueuedBytes int64 `json:"queued_bytes"`
}

// StatusResponse describes the cluster, the index and the answering gateway.
type StatusResponse struct {
	Cluster *admin.Status `json:"cluster"`
	// Index is nil if the watermark could not be read; IndexError then says why.
	Index      *IndexStatus `json:"index"`
	IndexError string       `json:"index_error,omitempty"`
	// Observers has those that programs have registered, unless ObserversError is set.
	Observers      []ObserverStatus `json:"observers,omitempty"`
	ObserversError string           `json:"observers_error,omitempty"`
	Ingest         IngestStatus     `json:"ingest"`
	// Jobs is as in JobsResponse. It is empty if the shard of the metadata is unavailable.
	Jobs []scheduler.Progress `json:"jobs,omitempty"`
	// RecoveryWaits lists the restarted nodes that wait for one that does not answer.
	RecoveryWaits []admin.RecoveryWait `json:"recovery_waits,omitempty"`
	// Usage is that of the gateway that answered.
	Usage admin.ProcessUsage `json:"usage"`
}

// DrainResponse answers a drain with dry_run.
type DrainResponse struct {
	// Store is the result of client.Client.ResolveStoreName.
	Store string `json:"store,omitempty"`
}
