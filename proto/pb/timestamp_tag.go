package pb

// The oracle allocates no timestamp whose counter is in the third quarter of its range.
// Such a timestamp is a valid snapshot, and its low 16 bits are a tag that its creator chose.
// The fourth quarter is untagged, because it has the predecessors of allocated timestamps.
const (
	timestampsPerMillisecond = 1 << TimestampCounterBits
	timestampTagCount        = 1 << 16
	firstTaggedCounter       = 2 * timestampTagCount
)

// GetTimestampTag returns the tag of timestamp, if it has one.
func GetTimestampTag(timestamp uint64) (tag uint16, isTagged bool) {
	return uint16(timestamp), timestamp%timestampsPerMillisecond-firstTaggedCounter < timestampTagCount
}

// GetNextTaggedTimestamp returns the least timestamp at or above minimum that has tag.
func GetNextTaggedTimestamp(minimum uint64, tag uint16) uint64 {
	return minimum + (firstTaggedCounter+uint64(tag)-minimum)%timestampsPerMillisecond
}

// SkipTaggedTimestamps returns the least start, at or above first, of count consecutive
// timestamps without a tag. A count above 196,608 has no such start, and includes tags.
func SkipTaggedTimestamps(first, count uint64) uint64 {
	if lastTagged := GetNextTaggedTimestamp(first, timestampTagCount-1); lastTagged < first+count+timestampTagCount-1 {
		return lastTagged + 1
	}
	return first
}
