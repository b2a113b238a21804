package raftlog

// The slack and the spare files of a log are several segments, which can exceed what a nearly full
// disk has left. During a shortage of space a log therefore has short segments, and keeps neither.

// shortSegmentDivisor divides limits.segmentBytes during a shortage.
const shortSegmentDivisor = 8

// WithShortageCheck makes the log as small as it can be while isShortOfSpace holds. That must not block.
func WithShortageCheck(isShortOfSpace func() bool) Option {
	return func(l *Log) { l.isShortOfSpace = isShortOfSpace }
}

func (l *Log) hasShortage() bool { return l.isShortOfSpace != nil && l.isShortOfSpace() }

// getRotationBytes returns the length from which the next record starts a new segment.
func (l *Log) getRotationBytes() uint32 {
	if l.hasShortage() {
		return l.limits.segmentBytes / shortSegmentDivisor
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
	return usage.liveBytes[segments[0].number] <= 2*shortBytes && sealedBytes > 2*usage.totalLiveBytes+shortBytes
}
