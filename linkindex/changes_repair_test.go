package linkindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// repairAndListChanges returns the pages and clusters that a feed reports for the repair of corrupt.
func (f *fixture) repairAndListChanges(corrupt corruption) (pages []*crawl.Change, clusters []Cluster, err error) {
	since := f.writeCells(func(transaction client.ReadWriter) { corrupt(transaction, false) })
	f.repairIndex()
	query := ChangeQuery{Views: LinkChanges | CountChanges | ClusterChanges | DomainChanges | PageChanges, ReadsTotals: true}
	err = f.index.VisitChanges(f.t.Context(), f.takeSnapshot(), since, query, ChangeHandlers{
		OnLink:   func(*LinkChange) error { return nil },
		OnCount:  func([]byte, int64, int64) error { return nil },
		OnDomain: func(_, _ DomainSummary) error { return nil },
		OnCluster: func(cluster Cluster) error {
			clusters = append(clusters, cluster)
			return nil
		},
		OnPage: func(page *crawl.Change) error {
			pages = append(pages, page)
			return nil
		},
	})
	return pages, clusters, err
}

func TestChangesPassEachKindOfCorrection(t *testing.T) {
	f, corruptions := newIndexedFixture(t), listCorruptions(t)
	corruptions["malformed member key"] = replaceCell(client.Key{Table: schema.ClusterMemberTable, Row: "h", Column: schema.ValueColumn}, nil, []byte{})
	corruptions["malformed indexed key"] = replaceCell(client.Key{Table: schema.PageTable, Row: "no host", Column: schema.IndexedColumn}, nil, []byte("x"))
	corruptions["domain in another column"] = addToCounter(client.Key{Table: schema.DomainTable, Row: "a.com", Column: "w"}, 1)
	for name, corrupt := range corruptions {
		_, _, err := f.repairAndListChanges(corrupt)
		require.NoError(t, err, name)
	}
}

func combineCorruptions(first, second corruption) corruption {
	return func(transaction client.ReadWriter, isUndo bool) {
		first(transaction, isUndo)
		second(transaction, isUndo)
	}
}

// A malformed page is no candidate for the preferred URL.
func TestChangesReportTheClusterOfARepairedPage(t *testing.T) {
	_, clusters, err := newIndexedFixture(t).repairAndListChanges(replaceCell(buildPageKey(sourceA, schema.IndexedColumn), nil, []byte("x")))
	require.NoError(t, err)
	require.Equal(t, []Cluster{{ContentHash: "h", Size: 2, CanonicalURL: sourceA, PreferredURL: sourceA}}, clusters)
}

func TestChangesReportCorrectedSizeAndRemovedPage(t *testing.T) {
	f := newIndexedFixture(t)
	_, clusters, err := f.repairAndListChanges(addToCounter(schema.BuildSizeKey("h"), 5))
	require.NoError(t, err)
	require.Equal(t, []Cluster{{ContentHash: "h", Size: 2, CanonicalURL: sourceA, PreferredURL: sourceA}}, clusters)

	pages, _, err := f.repairAndListChanges(combineCorruptions(
		replaceCell(buildPageKey(sourceB, schema.SourceColumn), nil, []byte("x")), replaceCell(buildPageKey(sourceB, schema.IndexedColumn), nil, []byte("x"))))
	require.NoError(t, err)
	require.Equal(t, []*crawl.Change{{URL: sourceB, Kind: crawl.KindDeleted}}, pages)
}

// A repair commits the size of a lost cluster before its member.
func TestChangesReportRepairedClusterOnceItHasMember(t *testing.T) {
	f := newIndexedFixture(t)
	var clusters []Cluster
	for _, correct := range []func(client.ReadWriter){
		func(transaction client.ReadWriter) {
			transaction.Add(schema.BuildSizeKey("lost"), 1)
			transaction.Delete(schema.BuildSizeCorrectionKey("lost"))
		},
		func(transaction client.ReadWriter) { transaction.Set(schema.BuildMemberKey("lost", sourceA), nil) },
	} {
		since := f.takeSnapshot().Timestamp()
		f.writeCells(correct)
		require.NoError(t, f.index.VisitChanges(t.Context(), f.takeSnapshot(), since, ChangeQuery{Views: ClusterChanges}, ChangeHandlers{
			OnCluster: func(cluster Cluster) error {
				clusters = append(clusters, cluster)
				return nil
			},
		}))
	}
	require.Equal(t, []Cluster{{ContentHash: "lost", Size: 1, CanonicalURL: sourceA}}, clusters)
}
