// Package timestamphistory measures the age of timestamps that are ahead of the clock.
package timestamphistory

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// maxHistoryLength covers five minutes of heartbeats. A full history drops every second sample.
const maxHistoryLength = 512

// History records when a node first knew each timestamp. After a reboot of all coordinators, or
// a backward step of their clock, timestamps are ahead of the clock, and their time part hides their age.
// The zero value is ready, and it is safe for concurrent use.
type History struct {
	mutex sync.Mutex
	// samples ascend in both fields.
	samples []timestampSample
}

type timestampSample struct {
	timestamp uint64
	time      time.Time
}

// RecordTimestamp adds a sample, unless an earlier one has reached timestamp.
func (h *History) RecordTimestamp(timestamp uint64, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.samples) > 0 && timestamp <= h.samples[len(h.samples)-1].timestamp {
		return
	}
	if len(h.samples) == maxHistoryLength {
		for index := range maxHistoryLength / 2 {
			h.samples[index] = h.samples[2*index+1]
		}
		h.samples = h.samples[:maxHistoryLength/2]
	}
	h.samples = append(h.samples, timestampSample{timestamp, now})
}

// EstimateAllocationTime returns the time part of timestamp, or the time of the first sample that
// has reached timestamp if that is earlier.
func (h *History) EstimateAllocationTime(timestamp uint64) time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	allocationTime := pb.GetTimestampTime(timestamp)
	if index := h.countSamplesBelow(timestamp); index < len(h.samples) && h.samples[index].time.Before(allocationTime) {
		return h.samples[index].time
	}
	return allocationTime
}

// FindLastTimeBelow returns the time of the last sample that is below timestamp.
func (h *History) FindLastTimeBelow(timestamp uint64) (_ time.Time, isFound bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if sampleCount := h.countSamplesBelow(timestamp); sampleCount > 0 {
		return h.samples[sampleCount-1].time, true
	}
	return time.Time{}, false
}

// countSamplesBelow requires h.mutex.
func (h *History) countSamplesBelow(timestamp uint64) int {
	index, _ := slices.BinarySearchFunc(h.samples, timestamp, func(sample timestampSample, target uint64) int { return cmp.Compare(sample.timestamp, target) })
	return index
}
