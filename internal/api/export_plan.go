package api

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/cutwater/cutwater/client"
)

// Filter selects links and counts by their target, and pages by their URL. At most one field is set.
type Filter struct{ Domain, URLPrefix string }

func (f Filter) encodeQuery(query url.Values) url.Values {
	for name, value := range map[string]string{"domain": f.Domain, "url_prefix": f.URLPrefix} {
		if value != "" {
			query.Set(name, value)
		}
	}
	return query
}

// ExportOptions selects an export.
type ExportOptions struct {
	ReadOptions
	Filter    Filter
	Format    ExportFormat
	Partition client.Partition
	// Files, unless it is empty, has the names of the files to write, with commas between them.
	Files string
}

// ExportPlan lists the requests that make up an export.
type ExportPlan struct {
	Files []PlannedFile `json:"files"`
	Snapshot
	RankingStatus
}

// PlannedFile is the concatenation of its segments, of which it has at least one.
type PlannedFile struct {
	Name     string    `json:"name"`
	Segments []Segment `json:"segments"`
}

// Segment is some consecutive rows.
type Segment struct {
	// Range is opaque.
	Range string `json:"range"`
	// ByteCount estimates their uncompressed size in the stores.
	ByteCount int64 `json:"bytes"`
}

// EmptySegmentRange is the Range of a segment without rows. It starts and ends at the same row.
const EmptySegmentRange = "AA.AA"

// SegmentClaim has no Segment once the partition has received all of its own.
type SegmentClaim struct {
	Segment *Segment `json:"segment,omitempty"`
}

// ClaimSegment returns the segment with index among those that the partition of options has of a file, or nil
// if there are no more. The partitions together get each row once, and every run of one gets the same answers.
func (c *Client) ClaimSegment(
	ctx context.Context, fileName string, index int, options ExportOptions,
) (*Segment, error) {
	query := options.Filter.encodeQuery(url.Values{
		"file": {fileName}, "index": {strconv.Itoa(index)},
		"partition": {options.Partition.String()}, "snapshot": {options.Exact.String()},
	})
	claim, err := call[SegmentClaim](ctx, c, http.MethodPost, "/v1/export-claim", query, nil)
	if err != nil {
		return nil, err
	}
	return claim.Segment, nil
}

// PlanExport selects a snapshot, which stays pinned while its segments are requested. A Parquet file may
// have several segments, each of which is a Parquet file.
func (c *Client) PlanExport(ctx context.Context, options ExportOptions) (*ExportPlan, error) {
	query := options.Filter.encodeQuery(url.Values{"format": {string(options.Format)}, "partition": {options.Partition.String()}})
	query.Set("split_parquet", "true")
	if options.Files != "" {
		query.Set("files", options.Files)
	}
	return call[ExportPlan](ctx, c, http.MethodGet, "/v1/export", options.encodeQuery(query), nil)
}

// OpenSegment is OpenExport for one segment of a plan.
func (c *Client) OpenSegment(ctx context.Context, fileName string, segment Segment, snapshot client.Token, filter Filter) (*ExportStream, error) {
	return c.openExportStream(ctx, fileName, filter.encodeQuery(url.Values{"range": {segment.Range}, "snapshot": {snapshot.String()}}))
}
