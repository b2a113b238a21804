package concurrency

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/patch"
	"github.com/cutwater/cutwater/proto/pb"
)

var (
	claimedColumns     = [][]byte{[]byte("ack"), []byte(testColumn)}
	observedColumn     = &pb.ObservedColumn{Observer: "o", Column: []byte(testColumn)}
	oldValue, newValue = encodeValue(1, strings.Repeat("shared text ", 20)), encodeValue(2, strings.Repeat("shared text ", 20))
)

// newPrefetchFixture has oldValue in row "a" since 10, the stable timestamp 15, and expects claims.
func newPrefetchFixture(t *testing.T, maxBytes int64) *fixture {
	f := newFixture(t)
	f.writeConditionally(valuesByRow{"a": oldValue}).compareAt(10).expectSteps("write a-a").applyChange()
	f.callTimestamp = f.AdvanceStableTimestamp(15)
	f.ExpectClaims(observedColumn, claimedColumns, maxBytes, f.Now)
	return f
}

func (f *fixture) startPrefetchingWrite() *request {
	return f.writeConditionally(valuesByRow{"a": newValue}).compareAt(20).expectSteps("write a-a")
}

func (f *fixture) lockColumn(startTimestamp uint64, column string) {
	rows := rowcodec.Batch{}.Append(nil, []byte("a"), rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationDelete, Column: []byte(column)}))
	f.prewriteBatch(startTimestamp, "p", rows).expectSteps("lock a-a").applyChange()
}

func (f *fixture) commitColumn(startTimestamp uint64, column string) {
	f.lockColumn(startTimestamp, column)
	f.resolve(startTimestamp, "a", "b", startTimestamp+1).expectSteps("commit").applyChange()
}

func (f *fixture) takeCells(timestamp uint64, columns [][]byte) []*pb.Cell {
	row := &pb.NotifiedRow{Row: []byte("a")}
	f.AdvanceStableTimestamp(30)
	f.TakePrefetchedCells(&pb.ClaimRequest{Observer: "o", Columns: columns, Timestamp: timestamp}, []*pb.NotifiedRow{row})
	return row.Cells
}

func TestClaimGetsPrefetchedCellsOnceWithThePatchOfTheWrite(t *testing.T) {
	f := newPrefetchFixture(t, 1<<20)
	f.startPrefetchingWrite().applyChange()
	require.Nil(t, f.takeCells(30, claimedColumns[1:]))
	cells := f.takeCells(30, claimedColumns)
	require.True(t, cells[1].IsPatch)
	require.NoError(t, patch.DecodeCells(cells))
	require.Equal(t, []*pb.Cell{{Value: oldValue, Timestamp: 10}, {Value: newValue, Timestamp: 20}}, cells)
	require.Nil(t, f.takeCells(30, claimedColumns))
	require.Zero(t, f.prefetched.byteCount)
}

func TestClaimGetsNoPrefetchedCellsThatMayDifferFromItsSnapshot(t *testing.T) {
	doNothing := func(*fixture) {}
	for name, test := range map[string]struct {
		beforeApply, afterApply func(*fixture)
		claimTimestamp          uint64
	}{
		"snapshot before the write":     {doNothing, doNothing, 19},
		"unconfirmed snapshot":          {doNothing, doNothing, 31},
		"locked ack":                    {doNothing, func(f *fixture) { f.lockColumn(21, "ack") }, 30},
		"locked source":                 {doNothing, func(f *fixture) { f.lockColumn(21, testColumn) }, 30},
		"ack committed below the write": {func(f *fixture) { f.commitColumn(16, "ack") }, doNothing, 30},
		"ack committed later":           {doNothing, func(f *fixture) { f.commitColumn(21, "ack") }, 30},
		"source committed later":        {doNothing, func(f *fixture) { f.commitColumn(21, testColumn) }, 30},
		"commit evicted from the cache": {doNothing, func(f *fixture) {
			f.commitColumn(21, "ack")
			f.recentCommits.rotateGenerations(f.Now)
			f.recentCommits.rotateGenerations(f.Now)
		}, 30},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPrefetchFixture(t, 1<<20)
			write := f.startPrefetchingWrite()
			test.beforeApply(f)
			write.applyChange()
			test.afterApply(f)
			require.NotZero(t, f.prefetched.byteCount)
			require.Nil(t, f.takeCells(test.claimTimestamp, claimedColumns))
		})
	}
}

func TestRejectedWriteLeavesNoPrefetchedCells(t *testing.T) {
	f := newPrefetchFixture(t, 1<<20)
	f.ApplyWrite(f.startPrefetchingWrite().step.Change.Write, true, f.Now)
	require.Nil(t, f.takeCells(30, claimedColumns))
}

func TestPrefetchedCellsAreBoundedInSizeAndAge(t *testing.T) {
	f := newPrefetchFixture(t, int64(len(newValue)))
	f.startPrefetchingWrite().applyChange()
	require.Empty(t, f.prefetched.rows)

	f = newPrefetchFixture(t, 1<<20)
	f.startPrefetchingWrite().applyChange()
	require.NotEmpty(t, f.prefetched.rows)
	for range 3 {
		f.ExpireOldCommits(f.Now)
		f.Now = f.Now.Add(cacheGenerationDuration)
	}
	require.Empty(t, f.prefetched.rows)
	require.Empty(t, f.prefetched.plans)
	require.Zero(t, f.prefetched.byteCount)
}
