// Package api holds the JSON types of the gateway's HTTP API and a client for
// it. docs/reference/http-api.md is the reference.
package api

import (
	"time"

	"github.com/cutwater/cutwater/client"
)

// Limits on queries. A request past one fails with CodeInvalidRequest.
const (
	// DefaultListLimit is the number of list items returned when no limit is given.
	DefaultListLimit = 100
	// MaxListLimit bounds the items of one response, over all its lists.
	MaxListLimit = 10_000
	// MaxLookupURLs bounds LookupRequest.URLs.
	MaxLookupURLs = 1000
	// MaxReportedRejections bounds IngestResponse.Rejections.
	MaxReportedRejections = 1000
)

// Snapshot identifies the snapshot that an answer was read from.
type Snapshot struct {
	Token client.Token `json:"snapshot"`
	// IndexID is the ReadyResponse.IndexID of the index that Token is a snapshot of.
	IndexID client.Timestamp `json:"index_id"`
	// AgeMilliseconds is the age of Token by the gateway's clock.
	AgeMilliseconds int64 `json:"snapshot_age_ms"`
}

// ReadOptions selects the snapshot of a query. The zero value selects the newest
// snapshot that needs no wait for a lock. Exact excludes the other options but IndexID.
type ReadOptions struct {
	// Fresh reads at a timestamp allocated after the request arrived.
	Fresh bool
	// Minimum reads at this timestamp or a later one.
	Minimum client.Token
	// Exact reads at this timestamp.
	Exact client.Token
	// IndexedThrough first waits until the views reflect every change committed
	// at or below this timestamp, such as IngestResponse.CommitTimestamp.
	IndexedThrough client.Token
	// IndexID refuses any other index, unless it is zero.
	IndexID client.Timestamp
}

// ListOptions selects one page of a list.
type ListOptions struct {
	ReadOptions
	// Limit bounds the items returned. Zero means DefaultListLimit.
	Limit int
	// Cursor is the NextCursor of the previous page. It fixes the snapshot, so
	// ReadOptions is then ignored.
	Cursor string
}

// Rejection describes one invalid record.
type Rejection struct {
	// Line is the 1-based line number in a JSON Lines body.
	Line int64 `json:"line,omitempty"`
	// Record is the 1-based record number in a WARC or WAT body.
	Record int64 `json:"record,omitempty"`
	// Reason is one of the Reason constants of package crawl.
	Reason string `json:"reason"`
	Cause  string `json:"cause"`
}

// Priority is the priority of an ingest request.
type Priority string

// The priorities.
const (
	// PriorityLive is the default: a request is admitted unless the cluster is overloaded.
	PriorityLive Priority = "live"
	// PriorityBulk admits a request only as fast as earlier ones are indexed, so that
	// live requests stay fresh. The body has a known length of at most MaxBulkBodyBytes.
	PriorityBulk Priority = "bulk"
)

// MaxBulkBodyBytes bounds the body of a request with PriorityBulk.
const MaxBulkBodyBytes = 60 << 20

// ReadyResponse reports that the gateway has opened the index.
type ReadyResponse struct {
	// IndexID is the timestamp at which the index was created, restored or recovered from
	// a lost quorum. While it is the same, no commit is lost.
	IndexID client.Timestamp `json:"index_id"`
	// IsConfirmed is false if the coordinators did not answer. IndexID may then be stale.
	IsConfirmed bool `json:"confirmed"`
}

// IngestResponse reports a request whose valid records are all committed.
type IngestResponse struct {
	// CommitTimestamp is a timestamp at which every valid record, or a version
	// that wins over it, is committed. It is zero if there was no valid record.
	CommitTimestamp client.Token `json:"commit_timestamp"`
	// IndexID is the ReadyResponse.IndexID of the index that has the valid records, if there are any.
	IndexID client.Timestamp `json:"index_id,omitzero"`
	// Checkpoint is set for ParameterCreateCheckpoint, if there are valid records.
	Checkpoint client.Token `json:"checkpoint,omitzero"`
	// BlocksUnchecked reports that the block list was not readable, so Committed may count blocked pages.
	// Without ParameterCreateCheckpoint, it may also do so for a block that the gateway has yet to read.
	BlocksUnchecked bool `json:"blocks_unchecked,omitempty"`
	// Committed counts the valid page changes.
	Committed int64 `json:"committed"`
	// Unchanged counts those of Committed that needed no write, because the same
	// or a winning version was stored or was submitted concurrently.
	Unchanged int64 `json:"unchanged"`
	// Skipped counts the valid records that describe no page change.
	Skipped int64 `json:"skipped"`
	// Rejected counts the invalid records.
	Rejected int64 `json:"rejected"`
	// DroppedLinks counts the links whose target was unusable or past a limit.
	DroppedLinks     int64            `json:"dropped_links"`
	SkippedByReason  map[string]int64 `json:"skipped_by_reason"`
	RejectedByReason map[string]int64 `json:"rejected_by_reason"`
	// Rejections lists the first MaxReportedRejections invalid records.
	Rejections []Rejection `json:"rejections"`
}

// WaitResponse reports that the views reflect every change committed at or
// below Processed, at Snapshot and every later snapshot.
type WaitResponse struct {
	Processed client.Timestamp `json:"processed"`
	Snapshot
}

// CountResponse is the number of links to Target.
type CountResponse struct {
	Target string `json:"target"`
	Count  int64  `json:"count"`
	// Redirects is nil unless the query follows redirects.
	Redirects *FollowedRedirects `json:"redirects,omitempty"`
	Snapshot
}

// Inlink is one link to a target.
type Inlink struct {
	Source string   `json:"source"`
	Anchor string   `json:"anchor"`
	Rel    []string `json:"rel"`
	// Via is the URL that the link names, if that redirects to the target.
	Via string `json:"via,omitempty"`
}

// InlinkList is one page of the links to a target.
type InlinkList struct {
	// Count is the number of links in all pages.
	Count   int64    `json:"count"`
	Inlinks []Inlink `json:"inlinks"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
}

// InlinksResponse is one page of the links to Target.
type InlinksResponse struct {
	Target string `json:"target"`
	InlinkList
	// Redirects is nil unless the query follows redirects.
	Redirects *FollowedRedirects `json:"redirects,omitempty"`
	Snapshot
}

// Cluster is a duplicate cluster with one page of its members. Size is zero,
// and the strings are empty, for a URL that is in no cluster.
type Cluster struct {
	ContentHash  string `json:"content_hash"`
	Size         int64  `json:"size"`
	CanonicalURL string `json:"canonical_url"`
	// PreferredURL is the result of linkindex.GetPreferredURL.
	PreferredURL string `json:"preferred_url"`
	// Members is ordered by length, then bytewise.
	Members []string `json:"members"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
}

// DuplicatesResponse is the cluster of URL.
type DuplicatesResponse struct {
	URL string `json:"url"`
	Cluster
	Snapshot
}

// DomainSummary holds the totals of one registrable domain.
type DomainSummary struct {
	Domain          string `json:"domain"`
	Pages           int64  `json:"pages"`
	Outlinks        int64  `json:"outlinks"`
	Inlinks         int64  `json:"inlinks"`
	ExternalInlinks int64  `json:"external_inlinks"`
}

// DomainResponse is the summary of one domain.
type DomainResponse struct {
	RankedDomain
	Snapshot
	RankingStatus
}

// The values of PageSummary.State.
const (
	StateLive     = "live"
	StateRedirect = "redirect"
	StateDeleted  = "deleted"
	// StateAbsent means that no version of the page is indexed.
	StateAbsent = "absent"
)

// PageSummary describes the indexed version of a page.
type PageSummary struct {
	State       string    `json:"state"`
	FetchedAt   time.Time `json:"fetched_at,omitzero"`
	LastSeenAt  time.Time `json:"last_seen_at,omitzero"`
	RedirectTo  string    `json:"redirect_to,omitempty"`
	ContentHash string    `json:"content_hash,omitempty"`
	LinkCount   int       `json:"link_count"`
	Truncated   bool      `json:"truncated,omitempty"`

	DeclaredCanonicalURL string `json:"declared_canonical_url,omitempty"`
	Noindex              bool   `json:"noindex,omitempty"`
	Metadata             string `json:"metadata,omitempty"`
	Revision             int64  `json:"revision,omitempty"`
	DeletionReason       string `json:"deletion_reason,omitempty"`
	// RevokedThrough is the fetch time up to which a revert has revoked the versions of the page.
	RevokedThrough time.Time `json:"revoked_through,omitzero"`
	// Pending reports that a newer version is committed and not yet indexed.
	Pending bool `json:"pending"`
}

// Link is one outgoing link of a page.
type Link struct {
	URL    string   `json:"url"`
	Anchor string   `json:"anchor"`
	Rel    []string `json:"rel"`
}

// PageResponse is the indexed version of the page URL.
type PageResponse struct {
	URL string `json:"url"`
	PageSummary
	Links []Link `json:"links"`
	Snapshot
}

// The values of LookupRequest.Views.
const (
	ViewCount      = "count"
	ViewInlinks    = "inlinks"
	ViewDuplicates = "duplicates"
	ViewDomain     = "domain"
	ViewPage       = "page"
	ViewFeatures   = "features"
)

// LookupRequest asks for several views of several URLs at one snapshot.
type LookupRequest struct {
	URLs []string `json:"urls"`
	// Views holds View constants. Empty means ViewCount alone.
	Views []string `json:"views,omitempty"`
	// Limit bounds each list. Zero means DefaultListLimit, or less if the lists
	// together would exceed MaxListLimit.
	Limit int `json:"limit,omitempty"`
	// FollowRedirects makes ViewCount, ViewInlinks and ViewFeatures include the URLs that redirect to each URL.
	FollowRedirects bool `json:"follow_redirects,omitempty"`
}

// LookupResult holds the requested views of one URL; the others are nil.
type LookupResult struct {
	// URL is normalized, unless Error is set.
	URL string `json:"url"`
	// Error says why URL is invalid. No view is then set.
	Error      string        `json:"error,omitempty"`
	Count      *int64        `json:"count,omitempty"`
	Inlinks    *InlinkList   `json:"inlinks,omitempty"`
	Duplicates *Cluster      `json:"duplicates,omitempty"`
	Domain     *RankedDomain `json:"domain,omitempty"`
	Page       *PageSummary  `json:"page,omitempty"`
	Features   *Features     `json:"features,omitempty"`
	// Redirects is nil unless the lookup follows redirects.
	Redirects *FollowedRedirects `json:"redirects,omitempty"`
}

// LookupResponse has one result per requested URL, in request order.
type LookupResponse struct {
	Results []LookupResult `json:"results"`
	Snapshot
	// RankingStatus is set for ViewFeatures and ViewDomain.
	RankingStatus
}
