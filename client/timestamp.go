package client

import (
	"fmt"
	"strconv"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// Timestamp orders all transactions of a cluster. It is the milliseconds of the
// coordinator's clock followed by a counter, and a decimal string in JSON.
type Timestamp uint64

// ParseTimestamp is the inverse of Timestamp.String.
func ParseTimestamp(text string) (Timestamp, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("timestamp %q is not an unsigned 64-bit decimal integer", text)
	}
	return Timestamp(value), nil
}

// Time returns the approximate time at which t was allocated. It can be a
// second or so ahead after a failover of the coordinator.
func (t Timestamp) Time() time.Time { return pb.GetTimestampTime(uint64(t)) }

// String returns t in decimal.
func (t Timestamp) String() string { return strconv.FormatUint(uint64(t), 10) }

// MarshalText implements encoding.TextMarshaler.
func (t Timestamp) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Timestamp) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTimestamp(string(text))
	return err
}
