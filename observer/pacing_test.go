package observer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
)

// newTestGatherer returns a gatherer of store 1 that is not running.
func newTestGatherer(t *testing.T, concurrency int) *gatherer {
	t.Helper()
	c, err := client.Open(client.Config{Coordinators: []string{"127.0.0.1:0"}})
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	w := &worker{client: workerclient.New(c), slots: make(slotPool, concurrency), observerBoundWindow: concurrency}
	g := newGatherer(w, Observer{MaxBatchRows: 3000})
	g.setStores([]workerclient.StoreID{1})
	g.flow.probeEnd = time.Time{}
	return g
}

func TestWorkerIsSaturatedOnlyIfItsObserverIsTheLimit(t *testing.T) {
	t.Parallel()
	g, now := newTestGatherer(t, 1), time.Now()
	g.sources[1].remainingCount = 100_000
	g.slotWaitStart = now.Add(-2 * stallTimeout)
	stores, _, _ := g.measureDemand(now)
	require.Zero(t, stores[0].Load, "the slot is waiting for a commit")

	g.flow.isObserverBound = true
	stores, _, _ = g.measureDemand(now)
	require.EqualValues(t, saturatedLoad, stores[0].Load)
}

func TestWorkerWithoutFreeSlotIsBacklogged(t *testing.T) {
	t.Parallel()
	g, now := newTestGatherer(t, 1), time.Now()
	g.slotWaitStart = now
	for slotWait, expected := range map[time.Duration]bool{drainTime / 2: false, 2 * drainTime: true} {
		_, _, isBacklogged := g.measureDemand(now.Add(slotWait))
		require.Equal(t, expected, isBacklogged, slotWait)
	}
}

func TestOccupiedSlotsCountAsLoad(t *testing.T) {
	t.Parallel()
	g, now := newTestGatherer(t, 2), time.Now()
	g.sources[1].recordClaim(&workerclient.Claim{Rows: make([]workerclient.NotifiedRow, g.maxBatchRows)}, now)
	for batchDuration, expectedLoad := range map[time.Duration]float64{time.Second: 0.5, time.Minute: maxOccupancyLoad} {
		g.batchDuration = batchDuration
		stores, _, _ := g.measureDemand(now)
		require.InDelta(t, expectedLoad, stores[0].Load, 0.001)
	}
}

func TestBatchesGrowIfRowsWouldWait(t *testing.T) {
	t.Parallel()
	g := newTestGatherer(t, 4)
	rowCount := 4 * g.getTargetBatchRows()
	require.Equal(t, 4, g.countBatches(rowCount))
	require.True(t, g.acquireSlot(t.Context()))
	require.Equal(t, 3, g.countBatches(rowCount))
	g.sources[1].remainingCount = rowCount
	require.Equal(t, 2, g.countBatches(rowCount))
}

func TestHeavyRowHasItsOwnBatch(t *testing.T) {
	t.Parallel()
	g, weights := newTestGatherer(t, 1), map[string]float64{"a": 2, "e": 0.6, "f": 0.6}
	g.maxBatchRows, g.observer.GetRowWeight = 4, func(row string) float64 { return weights[row] }
	var rows []claimedRow
	for _, name := range "abcdefghijkl" {
		rows = append(rows, claimedRow{NotifiedRow: workerclient.NotifiedRow{Row: string(name)}})
	}
	var batches []string
	for _, batch := range g.divideRows(rows) {
		batches = append(batches, strings.Join(listRowNames(batch), ""))
	}
	require.Equal(t, []string{"a", "bcde", "fghi", "jkl"}, batches)
}

func TestRoundIntervalIsDividedAmongTheRoundsThatCoverAllRows(t *testing.T) {
	t.Parallel()
	g, now := newTestGatherer(t, 1), time.Now()
	g.observer.GetRoundInterval = func() time.Duration { return time.Second }
	g.lastRoundTime = now.Add(-400 * time.Millisecond)
	for share, expected := range map[float64]bool{0: false, 0.5: false, 0.75: true} {
		g.unclaimedShare = share
		require.Equal(t, expected, g.hasIntervalPassed(now), share)
	}
}

func TestStoreOfAnObserverWithAnIntervalIsSharedOnlyForLackOfSlots(t *testing.T) {
	t.Parallel()
	g, now := newTestGatherer(t, 1), time.Now()
	g.observer.GetRoundInterval, g.batchDuration = func() time.Duration { return 0 }, time.Minute
	g.sources[1].recordClaim(&workerclient.Claim{Rows: make([]workerclient.NotifiedRow, g.maxBatchRows), RemainingRowCount: 100_000}, now)
	stores, _, _ := g.measureDemand(now)
	require.Less(t, stores[0].Load+stores[0].Backlog, 1.0)

	g.slotWaitStart = now.Add(-time.Second)
	stores, _, _ = g.measureDemand(now)
	require.Greater(t, stores[0].Backlog, 1.0)
}
