package pb

import "time"

// TimestampCounterBits is the width of the counter below the milliseconds of a
// timestamp.
const TimestampCounterBits = 18

// GetTimestampTime returns the approximate time at which timestamp was allocated.
func GetTimestampTime(timestamp uint64) time.Time {
	return time.UnixMilli(int64(timestamp >> TimestampCounterBits))
}
