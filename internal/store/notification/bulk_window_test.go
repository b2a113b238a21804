package notification

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatedShards share workers that process rows in order of admission. A row leaves
// its backlog simulatedLatency after its turn.
type simulatedShards struct {
	now, workersBusyUntil time.Time
	windows               []BulkWindow
	backlogs              [][]simulatedWrite
}

type simulatedWrite struct{ admissionTime, finishTime time.Time }

const (
	simulatedLatency   = 600 * time.Millisecond
	simulatedTargetAge = 950 * time.Millisecond
	simulatedRowCount  = 10
)

// measureLoad offers unlimited bulk writes for 20 s to workers with rowsPerSecond to spare.
func (s *simulatedShards) measureLoad(rowsPerSecond int) (utilization float64, maxAge time.Duration) {
	const duration, tick = 20 * time.Second, 75 * time.Millisecond
	serviceTime := simulatedRowCount * time.Second / time.Duration(rowsPerSecond)
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(tick) {
		for index, writes := range s.backlogs {
			for len(writes) > 0 && writes[0].finishTime.Before(s.now) {
				writes = writes[1:]
			}
			backlog := Backlog{RowCount: len(writes) * simulatedRowCount}
			if len(writes) > 0 {
				backlog.MaxAge = s.now.Sub(writes[0].admissionTime)
			}
			for s.windows[index].Update(backlog, simulatedTargetAge, s.now); s.windows[index].TryAdmit(simulatedRowCount); {
				s.workersBusyUntil = s.now.Add(max(s.workersBusyUntil.Sub(s.now), 0) + serviceTime)
				writes = append(writes, simulatedWrite{s.now, s.workersBusyUntil.Add(simulatedLatency)})
				utilization += serviceTime.Seconds() / duration.Seconds()
			}
			s.backlogs[index], maxAge = writes, max(maxAge, backlog.MaxAge)
		}
	}
	return utilization, maxAge
}

func TestBulkWindowsFillTheSpareCapacityAtAnyClusterSize(t *testing.T) {
	for shardCount, rowsPerSecond := range map[int]int{1: 1000, 3: 12_000, 400: 200_000} {
		shards := &simulatedShards{now: time.Unix(1, 0), windows: make([]BulkWindow, shardCount), backlogs: make([][]simulatedWrite, shardCount)}
		// Live traffic takes three quarters of the capacity, and returns it.
		for _, spareRate := range []int{rowsPerSecond, rowsPerSecond / 4, rowsPerSecond} {
			shards.measureLoad(spareRate)
			utilization, maxAge := shards.measureLoad(spareRate)
			require.Greater(t, utilization, 0.95, "%d shards, %d rows/s", shardCount, spareRate)
			require.Less(t, maxAge, simulatedTargetAge*5/4, "%d shards, %d rows/s", shardCount, spareRate)
		}
	}
}
