package verify

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/indexer"
	"github.com/cutwater/cutwater/linkindex/internal/metadata"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
)

// The values of Difference.View.
const (
	ViewPages              = "pages"
	ViewInlinks            = "inlinks"
	ViewInlinkCounts       = "inlink_counts"
	ViewClusterMembers     = "cluster_members"
	ViewClusterSizes       = "cluster_sizes"
	ViewDomains            = "domains"
	ViewRedirects          = "redirects"
	ViewNotModifiedRecords = "sightings"
	ViewHiddenLinks        = "hidden_links"
	// ViewRankingRows is for a row of the ranking views that is malformed or contradicts another. A
	// wrong number in those views has a name of its own, such as "link_features.anchors".
	ViewRankingRows = "ranking_rows"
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

// Verifier verifies and repairs one index. It is safe for concurrent use.
type Verifier struct {
	cluster  *client.Client
	metadata *metadata.Cache
	indexer  *indexer.Indexer
	ranking  *ranking.Views
}

// New returns the verifier of the index of cluster. Only a repair uses pages.
func New(cluster *client.Client, cache *metadata.Cache, pages *indexer.Indexer, rankingViews *ranking.Views) *Verifier {
	return &Verifier{cluster: cluster, metadata: cache, indexer: pages, ranking: rankingViews}
}

// Verify runs a whole verification at a new snapshot.
func (x *Verifier) Verify(ctx context.Context) (*Report, error) {
	verification, err := x.BeginVerification(ctx)
	if err != nil {
		return nil, err
	}
	defer verification.Close()
	return verification.RunUntil(ctx, time.Time{})
}

func (r *Report) addDifference(difference Difference) {
	if len(r.Differences) == MaxDifferences {
		r.IsTruncated = true
		return
	}
	r.Differences = append(r.Differences, difference)
}

func (c *RowCounts) addCounts(part RowCounts) {
	c.Pages += part.Pages
	c.Inlinks += part.Inlinks
	c.InlinkCounts += part.InlinkCounts
	c.Clusters += part.Clusters
	c.Domains += part.Domains
}
