package linkindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
)

// The values of Difference.View.
const (
	ViewPages          = "pages"
	ViewInlinks        = "inlinks"
	ViewInlinkCounts   = "inlink_counts"
	ViewClusterMembers = "cluster_members"
	ViewClusterSizes   = "cluster_sizes"
	ViewDomains        = "domains"
)

// MaxDifferences bounds Report.Differences.
const MaxDifferences = 100

// defaultMaxCollectedRows bounds the expected number of rows that Verify holds
// in memory in order to name the differing ones.
const defaultMaxCollectedRows = 200_000

// Difference is one row whose stored value is not the recomputed one.
type Difference struct {
	// View is one of the View constants.
	View string
	// Row names the row for a human reader.
	Row string
	// Expected is empty for an extra row.
	Expected string
	// Actual is empty for a missing row.
	Actual string
}

// RowCounts holds the numbers of stored rows.
type RowCounts struct {
	Pages, Inlinks, InlinkCounts, Clusters, Domains int64
}

// Report is the result of Verify. The index is correct if Differences is empty.
type Report struct {
	// Snapshot is the timestamp at which all tables were read.
	Snapshot client.Timestamp
	// Processed is the watermark that the source versions were checked against.
	Processed client.Timestamp
	RowCounts RowCounts
	// PendingPages counts the source versions above Processed that are not indexed.
	PendingPages int64
	// Differences is sorted by view and row.
	Differences []Difference
	// IsTruncated reports that more rows differ than Differences lists.
	IsTruncated bool
}

// Verify recomputes all views from the indexed page versions at one pinned
// snapshot and compares them with the stored views. It also reports each page
// that has an unindexed source version at or below the watermark. It works under
// load, scans shards in parallel, and its memory does not grow with the data.
func (x *Index) Verify(ctx context.Context) (report *Report, err error) {
	err = x.withPinnedSnapshot(ctx, func(snapshot *client.Snapshot, processed client.Timestamp) error {
		report, err = x.verifySnapshot(ctx, snapshot, processed, defaultMaxCollectedRows)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("verify: %w", err)
	}
	return report, nil
}

// withPinnedSnapshot runs check on a new snapshot, which reflects every change up to processed.
func (x *Index) withPinnedSnapshot(ctx context.Context, check func(snapshot *client.Snapshot, processed client.Timestamp) error) error {
	watermark, err := observer.GetWatermark(ctx, x.cluster, x.Observer())
	if err != nil {
		return fmt.Errorf("read watermark: %w", err)
	}
	if err := x.Refresh(ctx); err != nil {
		return err
	}
	// A timestamp allocated now is above watermark.Visible.
	snapshot, err := x.cluster.NewSnapshot(ctx)
	if err != nil {
		return err
	}
	release, err := snapshot.Pin(ctx)
	if err != nil {
		return fmt.Errorf("pin snapshot %s: %w", snapshot.Timestamp(), err)
	}
	defer release()
	if err := check(snapshot, watermark.Processed); err != nil {
		return fmt.Errorf("snapshot %s: %w", snapshot.Timestamp(), err)
	}
	return nil
}

func (x *Index) verifySnapshot(ctx context.Context, snapshot *client.Snapshot, processed client.Timestamp, maxCollectedRows int64) (*Report, error) {
	scanner := &viewScanner{index: x, snapshot: snapshot, processed: processed}
	digest := newDigest()
	report, err := scanner.scanViews(ctx, digest, true)
	if err != nil {
		return nil, err
	}
	if buckets := digest.listDifferingBuckets(); len(buckets) > 0 {
		if err := nameDifferences(ctx, scanner, digest, scanner.estimateRowCount(report.RowCounts), maxCollectedRows, report); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(report.Differences, func(a, b Difference) int {
		return cmp.Or(cmp.Compare(a.View, b.View), cmp.Compare(a.Row, b.Row))
	})
	return report, nil
}

// nameDifferences adds to report the rows that make buckets of digest differ.
// While a single bucket has too many rows to hold in memory, it digests the first
// differing bucket again at a finer resolution.
func nameDifferences(ctx context.Context, scanner *viewScanner, digest *digest, rowCount, maxCollectedRows int64, report *Report) error {
	buckets := digest.listDifferingBuckets()
	rowsPerBucket := rowCount/bucketCount + 1
	for ; rowsPerBucket > maxCollectedRows && len(buckets) > 0; rowsPerBucket = rowsPerBucket/bucketCount + 1 {
		report.IsTruncated = report.IsTruncated || len(buckets) > 1
		digest = digest.refineBucket(buckets[0])
		if _, err := scanner.scanViews(ctx, digest, false); err != nil {
			return err
		}
		buckets = digest.listDifferingBuckets()
	}
	if limit := int(min(maxCollectedRows/rowsPerBucket, MaxDifferences)); len(buckets) > limit {
		buckets, report.IsTruncated = buckets[:limit], true
	}
	collector := newRowCollector(newBucketFilter(digest, buckets))
	if _, err := scanner.scanViews(ctx, collector, false); err != nil {
		return err
	}
	rows := collector.listDifferingRows()
	if len(rows) == 0 {
		return errors.New("row digests differ, but a second scan of the same snapshot found no differing row")
	}
	for _, row := range rows {
		report.addDifference(row.describe())
	}
	return nil
}

func (r *Report) addDifference(difference Difference) {
	if len(r.Differences) == MaxDifferences {
		r.IsTruncated = true
		return
	}
	r.Differences = append(r.Differences, difference)
}

// merge adds the counts and differences of part.
func (r *Report) merge(part *Report) {
	r.RowCounts.Pages += part.RowCounts.Pages
	r.RowCounts.Inlinks += part.RowCounts.Inlinks
	r.RowCounts.InlinkCounts += part.RowCounts.InlinkCounts
	r.RowCounts.Clusters += part.RowCounts.Clusters
	r.RowCounts.Domains += part.RowCounts.Domains
	r.PendingPages += part.PendingPages
	r.IsTruncated = r.IsTruncated || part.IsTruncated
	for _, difference := range part.Differences {
		r.addDifference(difference)
	}
}
