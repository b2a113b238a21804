package linkindex

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/scheduler"
)

// runSweepWithoutEffect stores that the sweep of spamBlock has notified all pages, and notifies none.
func (f *fixture) runSweepWithoutEffect() {
	errInterrupted := errors.New("interrupted")
	require.ErrorIs(f.t, NewScheduler(f.cluster).Execute(f.t.Context(), scheduler.Job{
		ID: "block domain " + spamBlock.Pattern,
		ReadVersion: func(ctx context.Context, reader client.Reader) (string, error) {
			stored, err := blocklist.ReadBlock(ctx, reader, spamBlock)
			return stored.Timestamp.String(), err
		},
		NewPhases:    func() []scheduler.Phase { return nil },
		AwaitEffects: func(context.Context) error { return errInterrupted },
	}), errInterrupted)
}

// This shows that the other tests would fail without a restart.
func TestSweepDoesNotRepeatItsCompletePhases(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, referrerURL, 1, linksToSpam))
		require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
		f.runSweepWithoutEffect()
		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		require.Len(t, f.readViews(f.takeSnapshot()).inlinks, 3)
	})
}

func TestSweepOfEarlierReleaseCompletes(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(parseChange(t, referrerURL, 1, linksToSpam), parseChange(t, spamURL, 1, `"links":[]`))
		f.startMaintenance()
		key := client.Key{Table: schema.BlockTable, Row: "domain spam.com", Column: schema.ValueColumn}
		for _, test := range []struct {
			value             string
			state             BlockState
			expectedLinkCount int
		}{
			{"applying pg com.spam.zzz", BlockApplying, 2}, {"removing hl ", BlockRemoving, 3},
			{"applying ln com.spam.zzz", BlockApplying, 2}, {"removing  ", BlockRemoving, 3},
		} {
			require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, test.state))
			f.writeCells(func(transaction client.ReadWriter) { transaction.Set(key, []byte(test.value)) })
			f.waitForBlockState(spamBlock, map[BlockState]BlockState{BlockApplying: BlockActive}[test.state])
			require.Len(t, f.listVerifiedLinks(), test.expectedLinkCount, test.value)
		}
	})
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
				stopWorker := f.startWorker()
				f.indexChanges(parseChange(t, referrerURL, 1, linksToSpam))
				if test.state == BlockRemoving {
					f.addBlockAndBeginRemoval(spamBlock)
				} else {
					require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
				}
				f.runSweepWithoutEffect()
				result := make(chan error, 1)
				completeChange := func() (err error) {
					sweeper := f.index.sweeper
					for err = client.ErrUnavailable; client.IsTransient(err); {
						err = sweeper.CompleteChange(t.Context(), BlockStatus{Block: spamBlock, State: test.state})
					}
					return err
				}
				stopWorker()
				if test.isRunningBeforeLoss {
					// The sweep passes its phases, and waits for this page.
					f.writeChanges(parseChange(t, "https://b.com/", 1, `"links":[]`))
					go func() { result <- completeChange() }()
					require.NoError(t, indexwait.Sleep(t.Context(), 10*time.Second))
					require.Empty(t, result)
				}
				f.recoverCluster(cluster)
				f.startWorker()
				if test.isRunningBeforeLoss {
					require.ErrorIs(t, <-result, client.ErrClusterReplaced)
				} else if test.isAbandoned {
					f.startMaintenance()
					f.waitForBlockState(spamBlock, BlockActive)
				}
				require.NoError(t, completeChange())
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
		f.runSweepWithoutEffect()
		require.EqualValues(t, 1, f.repairIndex().RepairedCount)

		repairTimestamp := f.takeSnapshot().Timestamp()
		f.repairIndex()
		stored, err := blocklist.ReadBlock(t.Context(), f.takeSnapshot(), spamBlock)
		require.NoError(t, err)
		require.Less(t, stored.Timestamp, repairTimestamp, "a repair without corrections leaves the sweep")

		require.NoError(t, f.index.AddBlock(t.Context(), spamBlock))
		require.Len(t, f.listVerifiedLinks(), 2)
	})
}
