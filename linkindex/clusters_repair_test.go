package linkindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// The sizes of the lost clusters fill the first transaction of the repair.
func TestScanClustersSucceedsBetweenCommitsOfRepair(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		pages := make([]*crawl.Change, maxRepairBatchRows)
		for index := range pages {
			pages[index] = parseChange(t, fmt.Sprint(sourceA, index), 1, fmt.Sprintf(`"content_hash":"h%d","links":[]`, index))
		}
		f.indexChanges(pages...)
		f.writeCells(func(transaction client.ReadWriter) {
			for _, page := range pages {
				moveClusterMember(transaction, page.URL, page.ContentHash, "")
			}
		})
		require.Empty(t, requireRows(t, ScanClusters(t.Context(), f.takeSnapshot())))
		f.repairIndex()

		member, err := f.takeSnapshot().Get(t.Context(), buildMemberKey(pages[0].ContentHash, pages[0].URL))
		require.NoError(t, err)
		snapshot, err := f.cluster.NewSnapshotAt(t.Context(), member.Timestamp-1)
		require.NoError(t, err)
		_, err = collectRows(ScanClusters(t.Context(), snapshot))
		require.NoError(t, err)
	})
}

// Small partitions separate the sizes from their members. Half of the clusters are lost, and
// the others have moved to a hash that no page has.
func TestEveryCommitOfRepairLeavesEachSizeWithMember(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		pages := make([]*crawl.Change, 3*partitionBlockRows)
		for index := range pages {
			pages[index] = parseChange(t, fmt.Sprint(sourceA, index), 1, fmt.Sprintf(`"content_hash":"h%d","links":[]`, index))
		}
		f.indexChanges(pages...)
		f.writeCells(func(transaction client.ReadWriter) {
			for index, page := range pages {
				moveClusterMember(transaction, page.URL, page.ContentHash, []string{"", "extra " + page.ContentHash}[index%2])
			}
		})
		report, err := f.index.verifier.repairWithLimit(t.Context(), partitionBlockRows)
		require.NoError(t, err)
		require.Empty(t, report.Differences)

		commitCount := 0
		for snapshot := f.takeSnapshot(); ; commitCount++ {
			requireRows(t, ScanClusters(t.Context(), snapshot))
			token, err := snapshot.Get(t.Context(), repairTokenKey)
			require.NoError(t, err)
			if !token.Exists {
				break
			}
			snapshot, err = f.cluster.NewSnapshotAt(t.Context(), token.Timestamp-1)
			require.NoError(t, err)
		}
		require.Greater(t, commitCount, 3)
	})
}
