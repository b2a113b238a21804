package client

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrBareTimestamp reports a decimal timestamp where a Token is expected.
var ErrBareTimestamp = errors.New("expected a token TIMESTAMP.SUFFIX as the cluster returned it; " +
	"'cutwater convert-checkpoint NUMBER --index-id ID' converts a checkpoint of an earlier release")

// tokenKind selects the checkpoint of an ancestor timeline that bounds a token.
type tokenKind byte

const (
	snapshotToken tokenKind = iota
	commitToken
)

// A suffix is, in base64url: the kind, the timeline ID, and a CRC-64 of the timestamp and both.
const tokenSuffixBytes = 1 + len(routing.TimelineID{}) + crc64.Size

// Token is a Timestamp with the ID of its Timeline, for a position that a program stores or passes
// to another process. Unlike a Timestamp, it is rejected by every other cluster, and by its own
// once that may have lost commits at or below it.
//
// Its text is TIMESTAMP.SUFFIX, with an opaque, URL-safe suffix. That of the zero Token is "0".
type Token struct {
	timestamp  Timestamp
	timelineID routing.TimelineID
	kind       tokenKind
	// ranges is nil unless LimitToRanges has set it.
	ranges *[]Range
}

// ParseToken is the inverse of Token.String. Its checksum detects accidental changes, and
// Client.CheckToken a timestamp that was never allocated.
func ParseToken(text string) (Token, error) {
	number, suffix, hasSuffix := strings.Cut(text, ".")
	timestamp, err := ParseTimestamp(number)
	if err == nil && timestamp != 0 && !hasSuffix {
		return Token{}, fmt.Errorf("%s is a bare timestamp, %w", timestamp, ErrBareTimestamp)
	}
	var token Token
	if content, _ := base64.RawURLEncoding.DecodeString(suffix); len(content) == tokenSuffixBytes && tokenKind(content[0]) <= commitToken {
		token = Token{timestamp: timestamp, timelineID: routing.TimelineID(content[1:]), kind: tokenKind(content[0])}
	}
	if token.String() != text {
		return Token{}, fmt.Errorf("token %.100q is malformed or modified, expected TIMESTAMP.SUFFIX as the cluster returned it", text)
	}
	return token, nil
}

// Timestamp returns the timestamp, which orders the tokens of one cluster.
func (t Token) Timestamp() Timestamp { return t.timestamp }

// IsZero reports whether t is the zero Token, which precedes all commits of every timeline.
func (t Token) IsZero() bool { return t.timestamp == 0 }

// HasSameTimeline reports whether no timeline began between t and other.
func (t Token) HasSameTimeline(other Token) bool { return t.timelineID == other.timelineID }

// SubtractDuration returns the token of the snapshot that precedes t by duration, which must not be
// negative. It returns the zero Token if there is none.
func (t Token) SubtractDuration(duration time.Duration) Token {
	difference := Timestamp(duration.Milliseconds()) << pb.TimestampCounterBits
	if duration < 0 || difference >= t.timestamp {
		return Token{}
	}
	return Token{timestamp: t.timestamp - difference, timelineID: t.timelineID}
}

// LimitToRanges returns t for a caller whose results depend only on the rows of ranges. CommitCheckpoint
// then needs only their shards, and CheckToken accepts such a checkpoint. Without ranges, the
// checkpoint of any range suffices. The text of a token has no limit.
func (t Token) LimitToRanges(ranges ...Range) Token {
	if !t.IsZero() {
		t.ranges = new(slices.Clone(ranges))
	}
	return t
}

// SelectLaterToken returns the token with the greater timestamp.
func SelectLaterToken(first, second Token) Token {
	if second.timestamp > first.timestamp {
		return second
	}
	return first
}

// String returns the text of t.
func (t Token) String() string {
	if t.IsZero() {
		return "0"
	}
	const timestampBytes = 8
	content := binary.BigEndian.AppendUint64(make([]byte, 0, timestampBytes+tokenSuffixBytes), uint64(t.timestamp))
	content = append(append(content, byte(t.kind)), t.timelineID[:]...)
	content = binary.BigEndian.AppendUint64(content, crc64.Checksum(content, crc64.MakeTable(crc64.ECMA)))
	return t.timestamp.String() + "." + base64.RawURLEncoding.EncodeToString(content[timestampBytes:])
}

// MarshalText implements encoding.TextMarshaler.
func (t Token) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Token) UnmarshalText(text []byte) (err error) {
	*t, err = ParseToken(string(text))
	return err
}

// MarshalBinary implements encoding.BinaryMarshaler, which encoding/gob requires.
func (t Token) MarshalBinary() ([]byte, error) { return t.MarshalText() }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *Token) UnmarshalBinary(encoded []byte) error { return t.UnmarshalText(encoded) }
