package linkindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/linkindex/internal/verify"
)

// The sizes of the lost clusters fill the first transaction of the repair.
func TestScanClustersSucceedsBetweenCommitsOfRepair(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		pages := make([]*crawl.Change, verify.MaxRepairBatchRows)
		for index := range pages {
			pages[index] = parseChange(t, fmt.Sprint(sourceA, index), 1, fmt.Sprintf(`"content_hash":"h%d","links":[]`, index))
		}
		f.indexChanges(pages...)
		f.writeCells(func(transaction client.ReadWriter) {
			for _, page := range pages {
				(&schema.ClusterWriter{Transaction: transaction}).MoveMember(page.URL, page.ContentHash, "")
			}
		})
		require.Empty(t, requireRows(t, ScanClusters(t.Context(), f.takeSnapshot())))
		f.repairIndex()

		member, err := f.takeSnapshot().Get(t.Context(), schema.BuildMemberKey(pages[0].ContentHash, pages[0].URL))
		require.NoError(t, err)
		snapshot, err := f.cluster.NewSnapshotAt(t.Context(), member.Timestamp-1)
		require.NoError(t, err)
		_, err = schema.CollectRows(ScanClusters(t.Context(), snapshot))
		require.NoError(t, err)
	})
}

// Small partitions separate the sizes from their members. Half of the clusters are lost, and
// the others have moved to a hash that no page has.
func TestEveryCommitOfRepairLeavesEachSizeWithMember(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		pages := make([]*crawl.Change, 3*verify.PartitionBatchRows)
		for index := range pages {
			pages[index] = parseChange(t, fmt.Sprint(sourceA, index), 1, fmt.Sprintf(`"content_hash":"h%d","links":[]`, index))
		}
		f.indexChanges(pages...)
		f.writeCells(func(transaction client.ReadWriter) {
			for index, page := range pages {
				(&schema.ClusterWriter{Transaction: transaction}).MoveMember(page.URL, page.ContentHash, []string{"", "extra " + page.ContentHash}[index%2])
			}
		})
		report, err := f.index.verifier.RepairWithLimit(t.Context(), verify.PartitionBatchRows)
		require.NoError(t, err)
		require.Empty(t, report.Differences)

		commitCount := 0
		for snapshot := f.takeSnapshot(); ; commitCount++ {
			requireRows(t, ScanClusters(t.Context(), snapshot))
			marker, err := snapshot.Get(t.Context(), schema.RepairMarkerKey)
			require.NoError(t, err)
			if !marker.Exists {
				break
			}
			snapshot, err = f.cluster.NewSnapshotAt(t.Context(), marker.Timestamp-1)
			require.NoError(t, err)
		}
		require.Greater(t, commitCount, 3)
	})
}
