package notification

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
)

// newSpilledShard returns a shard with spilled rows and an empty queue.
func newSpilledShard(t *testing.T) *testShard {
	s := newTestShard(t)
	for index := range 4 * testBacklog {
		s.notifyRow(fmt.Sprint("cold", index))
	}
	s.runSpills()
	s.finishAllRows("")
	require.True(t, s.getProgress().IsSpilled)
	return s
}

func TestWritesToClaimedRowDoNotStopReloads(t *testing.T) {
	t.Parallel()
	for _, writeCount := range []int{testBacklog / 2, 4 * testBacklog} {
		s := newSpilledShard(t)
		s.notifyRow("hot")
		s.claimRows(1)
		for range writeCount {
			s.notifyRow("hot")
		}
		for range 4 * testBacklog {
			s.runSpills()
			for _, step := range s.PlanSpills() {
				require.Empty(t, step.Rows, "a reload has caused a spill")
			}
			s.finishClaim(s.claimRows(testBacklog), "")
		}
		require.False(t, s.getProgress().IsSpilled, "writeCount %d", writeCount)
	}
}

func TestWritesToClaimedLongRowDoNotStopBackfill(t *testing.T) {
	t.Parallel()
	s, hotRow := newTestShard(t), strings.Repeat("r", longKeyBytes)
	s.SetMemoryLimit(memoryPerWeight * minWeightLimit)
	s.Columns[0].BackfillRow = []byte("a")
	s.notifyRow(hotRow)
	s.claimRows(1)
	for range minWeightLimit / 4 / longKeyBytes {
		s.notifyRow(hotRow)
	}
	require.Len(t, s.PlanBackfills(), 1)
}

func TestManyClaimedRowsDoNotStopReloads(t *testing.T) {
	t.Parallel()
	s := newSpilledShard(t)
	notifyHotRows := func() {
		for index := range testBacklog/reloadDivisor + 1 {
			s.notifyRow(fmt.Sprint("hot", index))
		}
	}
	notifyHotRows()
	for range 4 * testBacklog {
		claim := s.claimRows(testBacklog)
		notifyHotRows()
		s.runSpills()
		s.finishClaim(claim, "")
		s.runSpills()
	}
	knownbug.ExpectFailure(t, "many-hot-rows-starve-spilled-rows", func(t require.TestingT) { require.False(t, s.getProgress().IsSpilled) })
}
