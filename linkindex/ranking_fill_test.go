package linkindex

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/scheduler"
)

// Release v0.5.0 has left the cursor of one range, and the second stage is not running yet.
func TestFillOfEarlierReleaseReportsItsProgressAndCompletes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		stopFirstStage := f.startWorker()
		random := rand.New(rand.NewPCG(3, 3))
		f.indexChanges(drawRankedPages(t, random, 200, 150, 1)...)
		f.enableRankingViews()
		f.indexChanges(drawRankedPages(t, random, 200, 20, 2)...)
		f.writeCells(func(transaction client.ReadWriter) {
			key := client.Key{Table: MetadataTable, Row: "ranking_fill/", Column: schema.ValueColumn}
			transaction.Delete(key)
			key.Row += "com.m"
			transaction.Set(key, []byte("com.a"))
		})
		result := make(chan error, 1)
		go func() { result <- f.index.FillRankingViews(t.Context()) }()
		listProgress := func() []scheduler.Progress {
			list, err := NewScheduler(f.cluster).ListProgress(t.Context())
			require.NoError(t, err)
			return list
		}
		waitForProgress := func(isExpected func(scheduler.Progress) bool) {
			deadline := time.Now().Add(time.Minute)
			require.NoError(t, indexwait.PollUntil(t.Context(), time.Second, func() (bool, error) {
				list := listProgress()
				require.True(t, time.Now().Before(deadline), list)
				return len(list) == 1 && list[0].Name == RankingFillJobName && isExpected(list[0]), nil
			}))
		}
		waitForProgress(func(progress scheduler.Progress) bool { return progress.Phase == "applying the queue" })
		require.True(t, f.applyFirstRankingCells())
		waitForProgress(func(progress scheduler.Progress) bool {
			return progress.Fraction > 0 && progress.Rate > 0 && progress.RemainingMilliseconds > 0
		})

		stopFirstStage()
		f.startBothStages()
		require.NoError(t, <-result)
		f.requireExactRankingViews()
		require.Empty(t, listProgress())
	})
}
