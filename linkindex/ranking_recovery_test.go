package linkindex

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const rankedTarget = "https://target.org/"

// rollBackTables gives the cells of tables their values at earlier, as a recovery of their shards can.
func (f *fixture) rollBackTables(earlier *client.Snapshot, tables ...string) {
	current := f.takeSnapshot()
	f.writeCells(func(transaction client.ReadWriter) {
		for _, table := range tables {
			rows := client.Range{Table: table, Column: schema.ValueColumn}
			for _, cell := range requireRows(f.t, current.Scan(f.t.Context(), rows)) {
				transaction.Delete(cell.Key)
			}
			for _, cell := range requireRows(f.t, earlier.Scan(f.t.Context(), rows)) {
				transaction.Set(cell.Key, cell.Value)
			}
		}
		// A recovery starts a new timeline, which invalidates the workers' caches as this cell does.
		transaction.Set(client.Key{Table: "xb", Row: "repair", Column: schema.ValueColumn}, nil)
	})
}

// buildAnchorPages returns the pages with indexes from start to end, each of which links to rankedTarget with its own anchor.
func buildAnchorPages(t *testing.T, start, end int) (changes []*crawl.Change) {
	for index := start; index < end; index++ {
		changes = append(changes, parseChange(t, fmt.Sprint("https://source.com/", index), 1, fmt.Sprintf(`"links":[{"url":%q,"anchor":"%02d"}]`, rankedTarget, index)))
	}
	return changes
}

func buildEmptyPage(t *testing.T, index int) *crawl.Change {
	return parseChange(t, fmt.Sprint("https://source.com/", index), 2, `"links":[]`)
}

// duplicateLastAnchor leaves an anchor both in the summary of rankedTarget and in an overflow row, and no second stage running.
func (f *fixture) duplicateLastAnchor() {
	f.enableRankingViews()
	stopWorker := f.startBothStages()
	f.writeChanges(buildAnchorPages(f.t, 0, MaxAnchors+1)...)
	earlier := f.waitForAllViews()
	f.writeChanges(buildEmptyPage(f.t, 0))
	f.waitForAllViews()
	stopWorker()
	f.rollBackTables(earlier, "xa")
}

// loseTargetTable leaves three links to rankedTarget without their summary, and no second stage running.
func (f *fixture) loseTargetTable() {
	f.enableRankingViews()
	stopWorker := f.startBothStages()
	earlier := f.waitForAllViews()
	f.writeChanges(buildAnchorPages(f.t, 0, 3)...)
	f.waitForAllViews()
	stopWorker()
	f.rollBackTables(earlier, ranking.TargetTable)
}

func TestRepairVerifiesTheResultOfItsRankingCorrections(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, f *fixture) {
		f.duplicateLastAnchor()
		f.repairIndex()
		f.startBothStages()
		f.requireExactRankingViews()
	})
}

func TestVerifyReportsRankingCorrectionsOfInterruptedRepair(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.duplicateLastAnchor()
		overflowKind, _ := ranking.FindKind("link_features.overflow_anchors")
		f.writeCells(func(transaction client.ReadWriter) {
			require.NoError(t, ranking.CorrectQuantities(t.Context(), transaction, f.index.metadata.GetDomains(), []ranking.Correction{
				{Quantity: ranking.Quantity{Kind: ranking.KindPageState, Key: rankedTarget}},
				{Quantity: ranking.Quantity{Kind: ranking.KindAnchorLinks, Key: rankedTarget, Subkey: fmt.Sprint(MaxAnchors)}, Amount: -1},
				{Quantity: ranking.Quantity{Kind: overflowKind, Key: rankedTarget}, Amount: 1},
			}))
		})
		require.NotEmpty(t, f.verifyIndex().Differences)
		f.repairIndex()
		f.startBothStages()
		f.requireExactRankingViews()
	})
}

func TestDamagedDomainSummaryQuarantinesNoBucket(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.enableRankingViews()
		f.startBothStages()
		earlier := f.waitForAllViews()
		f.writeChanges(append(buildAnchorPages(t, 0, 1), parseChange(t, pageURL, 1, `"links":["https://other.org/"]`))...)
		f.waitForAllViews()
		f.rollBackTables(earlier, ranking.ReferrerCountTable)
		f.writeChanges(buildEmptyPage(t, 0))
		f.waitForAllViews()
		require.NotEmpty(t, f.verifyIndex().Differences)
		f.repairIndex()
		f.requireExactRankingViews()
	})
}

func TestRepairCorrectsRankingAmountsBesideDefects(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.loseTargetTable()
		// Under load, the damaged table has a new defect in every iteration.
		f.writeCells(func(transaction client.ReadWriter) {
			transaction.Set(client.Key{Table: ranking.TargetTable, Row: schema.EncodeURLKey(pageURL), Column: schema.ValueColumn}, []byte{0xff})
		})
		verification, err := f.index.BeginVerification(t.Context())
		require.NoError(t, err)
		defer verification.Close()
		require.NoError(t, f.index.verifier.RepairVerification(t.Context(), verification, &RepairReport{}))
		features, err := GetFeatures(t.Context(), f.takeSnapshot(), []string{rankedTarget})
		require.NoError(t, err)
		require.EqualValues(t, 3, features[0].ExternalInlinks)
	})
}

func TestOneRepairUnderLoadCorrectsRolledBackRankingTables(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fixture) {
				const pageCount = 200
				random := rand.New(rand.NewPCG(4, seed))
				f.enableRankingViews()
				f.startBothStages()
				snapshots := []*client.Snapshot{f.waitForAllViews()}
				for fetchSecond := range int64(3) {
					f.writeChanges(drawRankedPages(t, random, pageCount, 150, 1+fetchSecond)...)
					snapshots = append(snapshots, f.waitForAllViews())
				}
				for _, table := range ranking.Tables {
					f.rollBackTables(snapshots[random.IntN(len(snapshots))], table)
				}
				results := make(chan error, 1)
				var report *RepairReport
				go func() {
					var err error
					report, err = f.index.Repair(t.Context())
					results <- err
				}()
				for fetchSecond := int64(10); len(results) == 0; fetchSecond++ {
					f.indexChanges(drawRankedPages(t, random, pageCount, 10, fetchSecond)...)
				}
				require.NoError(t, <-results)
				require.Empty(t, report.Differences)
				f.requireExactRankingViews()
			})
		})
	}
}

func TestVerifyAndRepairCoverRankingViewsThatLostTheirPhase(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.loseTargetTable()
		f.writeCells(func(transaction client.ReadWriter) { transaction.Delete(schema.RankingPhaseKey) })
		var err error
		f.index, err = Open(t.Context(), f.cluster)
		require.NoError(t, err)
		require.NotEmpty(t, f.verifyIndex().Differences)
		f.repairIndex()
		f.enableRankingViews()
		f.startBothStages()
		f.requireExactRankingViews()
	})
}

func TestVerifyAcceptsQueueWithoutNotificationsDuringFill(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		f.indexChanges(buildAnchorPages(t, 0, 1)...)
		f.enableRankingViews()
		// As in an initial load, nothing notifies the buckets.
		f.writeCells(func(transaction client.ReadWriter) {
			require.NoError(t, f.index.indexer.IndexPages(t.Context(), silentWriter{transaction}, []string{schema.EncodeURLKey("https://source.com/0")}))
		})
		f.waitUntilIndexed(f.takeSnapshot().Timestamp())
		require.Empty(t, f.verifyIndex().Differences)
		f.startBothStages()
		require.NoError(t, f.index.FillRankingViews(t.Context()))
		f.requireExactRankingViews()
	})
}

// silentWriter drops notifications.
type silentWriter struct{ client.ReadWriter }

func (silentWriter) Notify(client.Key) {}

func TestFillCountsIndexedVersionOfQuarantinedPage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.startBothStages()
		f.indexChanges(buildAnchorPages(t, 0, 3)...)
		f.writeCells(func(transaction client.ReadWriter) {
			transaction.Set(client.Key{Table: schema.PageTable, Row: schema.EncodeURLKey("https://source.com/0"), Column: schema.SourceColumn}, []byte("malformed"))
		})
		f.enableRankingViews()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, f.index.FillRankingViews(ctx))
		features, err := GetFeatures(ctx, f.takeSnapshot(), []string{rankedTarget})
		require.NoError(t, err)
		require.EqualValues(t, 3, features[0].ExternalInlinks)
		f.repairIndex()
		f.writeChanges(buildEmptyPage(t, 0))
		f.requireExactRankingViews()
	})
}
