package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/linkindex"
)

// Failure: the cached list has a greater snapshot than any of the new timeline, and so is never replaced.
func TestCachedBlockListFollowsRollbackWithEarlierClock(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const blockedURL = "https://blocked.example/"
		f := startRollbackFixture(t, 1)
		isBlockedInCache := func() bool {
			_, err := f.service.index.ReadBlockFilter(t.Context())
			require.NoError(t, err)
			return f.service.index.IsBlocked(blockedURL)
		}
		rollBack := copyCluster(f.cluster)
		f.stepClock(time.Hour)
		require.NoError(t, f.service.index.AddBlock(t.Context(), linkindex.Block{Kind: linkindex.BlockURL, Pattern: blockedURL}))
		require.True(t, isBlockedInCache())

		f.stepClock(-time.Hour)
		rollBack()
		time.Sleep(30 * time.Second)
		require.False(t, isBlockedInCache())
	})
}
