package concurrency

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatRow(number int) string { return fmt.Sprintf("%05d", number) }

func TestLargeLocksExcludeWritersAndBlockReadersWithOrWithoutTheCellIndex(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	holders := make([]uint64, 40*minUnindexedCellCount)
	// Each transaction is older than the last, and so waits for any lock that it meets.
	for startTimestamp := uint64(2000); startTimestamp > 0; startTimestamp-- {
		rowCount := []int{1, 3, minUnindexedCellCount}[random.IntN(3)]
		firstNumber, isFree := random.IntN(len(holders)-2*rowCount), true
		var rows []string
		for index := range rowCount {
			rows, isFree = append(rows, "="+formatRow(firstNumber+2*index)), isFree && holders[firstNumber+2*index] == 0
		}
		if prewrite := f.prewrite(startTimestamp, "p", rows...); isFree {
			prewrite.expectSteps(fmt.Sprintf("lock %s-%s", rows[0][1:], rows[rowCount-1][1:])).applyChange()
			for index := range rowCount {
				holders[firstNumber+2*index] = startTimestamp
			}
		} else {
			prewrite.expectSteps("wait")
		}
		number := random.IntN(len(holders))
		holder := holders[number]
		require.Equal(t, holder != 0, f.isCellBlocked(formatRow(number), 3000))
		if holder != 0 {
			f.resolve(holder, "0", "a", 0).expectSteps("roll back").applyChange()
			for index := slices.Index(holders, holder); index < len(holders) && holders[index] == holder; index += 2 {
				holders[index] = 0
			}
		}
	}
}

func TestConflictNamesTheCellOfAnUnindexedLock(t *testing.T) {
	f := newFixture(t)
	var rows []string
	for number := range minUnindexedCellCount {
		rows = append(rows, "="+formatRow(number))
	}
	f.prewrite(1, "p", rows...).expectSteps("lock 00000-00255").applyChange()
	require.Zero(t, f.locks.byCell.count)
	f.prewrite(2, "p", "=00255", "=00256").expectSteps("check 1", "fail CONFLICT 00255")
}
