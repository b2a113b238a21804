package api

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex"
)

// RevertOptions identifies a revert.
type RevertOptions struct {
	// Exactly one of To and BackupID is set.
	To       client.Token
	BackupID string
	// BackupIndexID, unless zero, refuses a cluster that does not descend from that index.
	BackupIndexID     client.Timestamp
	Domain, URLPrefix string
	// Partition selects a range of the pages. It requires To.
	Partition client.Partition
	// Division, unless empty, is GROUP:DIGEST. The partitions of a revert to a backup share GROUP, and
	// are refused unless they also share DIGEST, which identifies their boundaries.
	Division string
	// CommittedThrough is that of linkindex.Revert. Each value identifies another revert.
	CommittedThrough client.Timestamp
	// RestartID, if it is new, begins the revert again at a new snapshot.
	RestartID string
	// Start, unless zero, is the RevertSummary.Snapshot of the revert that the step must continue.
	Start    client.Token
	IsDryRun bool
}

// RevertSummary has the totals of all steps of a revert so far, by linkindex.RevertAction.
type RevertSummary struct {
	Restored int64 `json:"restored"`
	Removed  int64 `json:"removed"`
	Kept     int64 `json:"kept"`
	Blocked  int64 `json:"blocked"`
	// Snapshot is that at which the revert began, and whose versions it revokes.
	Snapshot client.Token `json:"snapshot"`
}

// RevertResponse is the state of a revert after one step.
type RevertResponse struct {
	RevertSummary
	IsComplete bool `json:"complete"`
	// WasComplete reports that an earlier request has completed the revert.
	WasComplete bool `json:"already_complete"`
	// The filter has the rows [StartRow, EndRow) of the page table. Those before NextRow are reverted.
	StartRow []byte `json:"start_row"`
	NextRow  []byte `json:"next_row"`
	EndRow   []byte `json:"end_row"`
	// MissingRows asks for the same request with the values of these pages.
	MissingRows [][]byte `json:"missing_rows,omitempty"`
	// Pages and Cursor are set only in a dry run, whose state the cluster does not store.
	Pages  []linkindex.RevertedPage `json:"pages,omitempty"`
	Cursor string                   `json:"cursor,omitempty"`
}

// RevertPagesRequest has all pages of a backup in the rows [StartRow, EndRow), in order.
type RevertPagesRequest struct {
	StartRow []byte                 `json:"start_row"`
	EndRow   []byte                 `json:"end_row"`
	Pages    []linkindex.StoredPage `json:"pages"`
	// NotModifiedRecords is nil in the requests of v0.4.0, which then revert none. Its gateways ignore it.
	NotModifiedRecords []linkindex.StoredNotModifiedRecord `json:"not_modified_records,omitzero"`
	// BackupTimestamp is that of linkindex.Revert. The gateways of v0.4.0 ignore it.
	BackupTimestamp client.Timestamp `json:"backup_timestamp,omitzero"`
	// IsLast says that the backup, which may be one partition, covers no later row.
	IsLast bool `json:"last"`
}

func (o RevertOptions) encodeQuery(cursor string) url.Values {
	query := url.Values{"dry_run": {strconv.FormatBool(o.IsDryRun)}}
	setToken(query, "to", o.To)
	setTimestamp(query, "backup_index_id", o.BackupIndexID)
	setTimestamp(query, "committed_through", o.CommittedThrough)
	if !o.Partition.IsWhole() {
		query.Set("partition", o.Partition.String())
	}
	setToken(query, "snapshot", o.Start)
	for name, value := range map[string]string{"backup": o.BackupID, "domain": o.Domain, "url_prefix": o.URLPrefix, "restart": o.RestartID, "cursor": cursor, "division": o.Division} {
		if value != "" {
			query.Set(name, value)
		}
	}
	return query
}

// RevertPages begins a revert if necessary, and runs its next step if it has options.To.
func (c *Client) RevertPages(ctx context.Context, options RevertOptions, cursor string) (*RevertResponse, error) {
	return call[RevertResponse](ctx, c, http.MethodPost, "/v1/revert", options.encodeQuery(cursor), nil)
}

// RevertToPages runs the next step of a revert to a backup, which may cover only some of its rows.
func (c *Client) RevertToPages(ctx context.Context, options RevertOptions, cursor string, request *RevertPagesRequest) (*RevertResponse, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return call[RevertResponse](ctx, c, http.MethodPost, "/v1/revert/pages", options.encodeQuery(cursor), bytes.NewReader(body))
}
