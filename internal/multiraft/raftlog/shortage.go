package raftlog

// The slack and the spare files of a log are several segments, which can exceed what a nearly full
// disk has left. During a shortage of space a log therefore has short segments, and keeps neither.

const (
	// shortSegmentDivisor divides limits.segmentBytes during a shortage.
	shortSegmentDivisor = 8
	// shortageSlackDivisor divides it into the garbage that a log without entries may then keep.
	shortageSlackDivisor = 64
	// checkpointBytesPerID is more than an ID takes in the checkpoint at the start of a segment.
	checkpointBytesPerID = 128
)

// WithShortageCheck makes the log as small as it can be while isShortOfSpace holds. That must not block.
func WithShortageCheck(isShortOfSpace func() bool) Option {
	return func(l *Log) { l.isShortOfSpace = isShortOfSpace }
}

// GetLiveBytes returns the size of the stored entries of all IDs.
func (l *Log) GetLiveBytes() int64 {
	l.indexMutex.RLock()
	defer l.indexMutex.RUnlock()
	return l.index.usage.totalLiveBytes
}

func (l *Log) hasShortage() bool { return l.isShortOfSpace != nil && l.isShortOfSpace() }

// getRotationBytes returns the length from which the next record starts a new segment.
func (l *Log) getRotationBytes() uint32 {
	if l.hasShortage() {
		return uint32(min(int64(l.limits.segmentBytes/shortSegmentDivisor), l.getShortageLimitBytes()))
	}
	return l.limits.segmentBytes
}

// isWorthRelocatingInShortage is isWorthRelocating if the copies must be small, and most of segments garbage.
func (l *Log) isWorthRelocatingInShortage(segments []*segment) bool {
	usage, shortBytes := &l.index.usage, int64(l.limits.segmentBytes/shortSegmentDivisor)
	var sealedBytes int64
	for _, s := range segments[:len(segments)-1] {
		sealedBytes += s.fileBytes
	}
	return usage.liveBytes[segments[0].number] <= 2*shortBytes && sealedBytes > l.getShortageLimitBytes()
}

// getShortageLimitBytes returns the size above which segments are mostly garbage.
func (l *Log) getShortageLimitBytes() int64 {
	return 2*l.index.usage.totalLiveBytes + int64(l.limits.segmentBytes/shortageSlackDivisor) + int64(checkpointBytesPerID*len(l.index.groups))
}
