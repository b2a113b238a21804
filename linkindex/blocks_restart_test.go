package linkindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// endCursor stores the cursor of a sweep that has notified all pages, and notifies none.
func (f *fixture) endCursor(state BlockState) {
	f.writeCells((&blocklist.StoredBlock{BlockStatus: BlockStatus{Block: spamBlock, State: state}}).WriteCell)
}

func TestSweepRestartsInNewHistory(t *testing.T) {
	for name, test := range map[string]struct {
		state                            BlockState
		isAbandoned, isRunningBeforeLoss bool
		expectedLinkCount                int
	}{
		"block":           {state: BlockApplying, expectedLinkCount: 2},
		"running block":   {state: BlockApplying, isRunningBeforeLoss: true, expectedLinkCount: 2},
		"abandoned block": {state: BlockApplying, isAbandoned: true, expectedLinkCount: 2},
		"unblock":         {state: BlockRemoving, expectedLinkCount: 3},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
				f := openFixture(t, cluster)
				f.startWorker()
				f.indexChanges(parseChange(t, referrerURL, 1, linksToSpam))
				if test.state == BlockRemoving {
					f.addBlockAndBeginRemoval(spamBlock)
				} else {
					require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
				}
				f.endCursor(test.state)
				sweep := f.index.sweeper.NewSweep(BlockStatus{Block: spamBlock, State: test.state})
				if test.isRunningBeforeLoss {
					require.NoError(t, sweep.RunStep(t.Context()))
				}
				cluster.RebuildCoordinators()
				if test.isAbandoned {
					f.startMaintenance()
					f.waitForBlockState(spamBlock, BlockActive)
				}
				for !sweep.IsComplete {
					require.NoError(t, sweep.RunStep(t.Context()))
				}
				require.Len(t, f.listVerifiedLinks(), test.expectedLinkCount)
			})
		})
	}
}

func TestRepairRestartsSweepThatHasPassedAMissingLink(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		snapshot := f.indexChanges(parseChange(t, referrerURL, 1, linksToSpam))
		rows, err := Filter{Domain: spamBlock.Pattern}.getRange(schema.InlinkTable)
		require.NoError(t, err)
		f.writeCells(func(transaction client.ReadWriter) {
			for _, cell := range requireRows(t, snapshot.Scan(t.Context(), rows)) {
				transaction.Delete(cell.Key)
			}
		})
		require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
		f.endCursor(BlockApplying)
		require.EqualValues(t, 1, f.repairIndex().RepairedCount)

		repairTimestamp := f.takeSnapshot().Timestamp()
		f.repairIndex()
		stored, err := blocklist.ReadBlock(t.Context(), f.takeSnapshot(), spamBlock)
		require.NoError(t, err)
		require.Less(t, stored.Timestamp, repairTimestamp, "a repair without corrections leaves the cursor")

		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		require.Len(t, f.listVerifiedLinks(), 2)
	})
}
