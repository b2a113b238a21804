package metadata

import (
	"math"
)

// GetTimestampLimit returns the greatest timestamp that may be allocated.
func (s *State) GetTimestampLimit() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.stored.LastShardId == 0 {
		// No quorum can store a limit before the first shard exists.
		return math.MaxUint64
	}
	return s.stored.TimestampLimit
}

// GetRequestedTimestampLimit returns the greatest limit that a store has reported, or may have been asked to store.
func (s *State) GetRequestedTimestampLimit() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return max(s.stored.RequestedTimestampLimit, s.stored.TimestampLimit)
}

// GetTimestampCeiling returns a timestamp that no allocation has exceeded.
func (s *State) GetTimestampCeiling() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.stored.TimestampCeiling
}
