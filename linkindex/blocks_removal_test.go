package linkindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
)

func TestTimestampOfRemovedBlockCoversOnlyItsRemovalAndUntrackedChanges(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithOptions(t, clustertest.Options{Network: new(memnet.Network)})
		f.startWorker()
		block, otherBlock := Block{Kind: BlockDomain, Pattern: "a.com"}, Block{Kind: BlockDomain, Pattern: "b.com"}
		addAndRemoveBlock := func(changed Block) client.Timestamp {
			require.NoError(t, f.index.AddBlock(t.Context(), changed))
			require.NoError(t, f.index.RemoveBlock(t.Context(), changed))
			version, err := GetBlockListVersion(t.Context(), f.takeSnapshot())
			require.NoError(t, err)
			return version
		}
		getTimestamp := func() client.Timestamp {
			timestamp, err := f.index.GetBlockTimestamp(t.Context(), block)
			require.NoError(t, err)
			return timestamp
		}
		removalTimestamp := addAndRemoveBlock(block)
		addAndRemoveBlock(otherBlock)
		require.Equal(t, removalTimestamp, getTimestamp())

		// A removal by v0.4.0 leaves only this cell.
		untrackedTimestamp := f.writeCells(func(transaction client.ReadWriter) { transaction.Set(blocklist.BlockListVersionKey, nil) })
		require.Equal(t, untrackedTimestamp, getTimestamp())
		addAndRemoveBlock(otherBlock)
		upperBound := getTimestamp()
		require.GreaterOrEqual(t, upperBound, untrackedTimestamp)
		addAndRemoveBlock(otherBlock)
		require.Equal(t, upperBound, getTimestamp())
	})
}
