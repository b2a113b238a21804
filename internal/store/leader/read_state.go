package leader

import (
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/store/concurrency"
)

// readState is all that a read at the stable timestamp needs, so that it does not wait while the
// locks of a large transaction are added or released.
type readState struct {
	// mutex is taken after that of the Leader.
	mutex sync.Mutex
	// These are copies of the concurrency.Timestamps, written with both mutexes held.
	stableTimestamp, confirmedTimestamp uint64
	// confirmedBound had been allocated before a confirmation of leadership began, so no read at or below it needs another.
	confirmedBound routing.Maximum[uint64]
	// confirmedViewTimestamp covers no lower timestamp, since it may be of a lost timeline.
	confirmedViewTimestamp atomic.Uint64
	// lastUpdateStart is when the latest confirmed update of the stable timestamp requested its timestamp.
	lastUpdateStart time.Time
	// viewFloor is pb.ReadResponse.ViewFloor.
	viewFloor routing.Maximum[uint64]
	// overdueConfirmationCount counts the confirmations in flight that have exceeded viewConfirmationTimeout.
	overdueConfirmationCount atomic.Int32
	// overdueExcessConfirmationCount counts those that have exceeded excessConfirmationTimeout.
	overdueExcessConfirmationCount atomic.Int32
	rollups                        map[counterAddress]struct{}
	// sampledCounters has the hashes of the counters of recent samples, each in one possible slot.
	sampledCounters [256]atomic.Uint32
	load            loadMeter
}

// publishTimestamps shows readers the timestamps of the lock manager. The caller holds
// the leader's mutex.
func (s *readState) publishTimestamps(timestamps concurrency.Timestamps) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stableTimestamp, s.confirmedTimestamp = timestamps.Stable, timestamps.Confirmed
}

// sampleDelta requests a rollup from the second recent sample of a counter on. Most samples are of
// counters with few deltas, and a sum of those would still read a block of each run.
func (s *readState) sampleDelta(row, column []byte) {
	hash := crc32.Update(crc32.ChecksumIEEE(row), crc32.IEEETable, column)
	if s.sampledCounters[hash%uint32(len(s.sampledCounters))].Swap(hash) == hash {
		s.requestRollup(row, column)
	}
}

// requestRollup notes a counter that has, or may have, many deltas.
func (s *readState) requestRollup(row, column []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.rollups) < maxPendingRollups {
		s.rollups[counterAddress{string(row), string(column)}] = struct{}{}
	}
}
