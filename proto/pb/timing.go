package pb

import "time"

// Both ends of the protocol rely on these values. No safety property does.
const (
	// LockTTL is how long a primary lock lives after its last KEEP_ALIVE.
	LockTTL = 2 * time.Second
	// ClaimTTL is how long a claim lives after its last renewal.
	ClaimTTL = 2 * time.Second
	// PinTTL is how long a snapshot pin lives after its last renewal.
	PinTTL = 10 * time.Second
	// RenewalInterval is how often locks and claims are renewed.
	RenewalInterval = 500 * time.Millisecond
)

// TimestampCounterBits is the width of the counter below the milliseconds of a
// timestamp.
const TimestampCounterBits = 18

// GetTimestampTime returns the approximate time at which timestamp was allocated.
func GetTimestampTime(timestamp uint64) time.Time {
	return time.UnixMilli(int64(timestamp >> TimestampCounterBits))
}
