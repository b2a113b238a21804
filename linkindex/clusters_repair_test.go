package linkindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/test/knownbug"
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
		knownbug.ExpectFailure(t, "cluster-export-fails-during-repair", func(t require.TestingT) { require.NoError(t, err) })
	})
}
