// Package tokentest builds tokens for tests that have no cluster.
package tokentest

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc64"
	"regexp"

	"github.com/cutwater/cutwater/client"
)

// NewToken returns a token of the timeline whose ID has timelineNumber as its only nonzero byte.
func NewToken(timelineNumber byte, timestamp client.Timestamp) client.Token {
	kindAndTimelineID := [17]byte{1: timelineNumber}
	content := append(binary.BigEndian.AppendUint64(nil, uint64(timestamp)), kindAndTimelineID[:]...)
	suffix := binary.BigEndian.AppendUint64(kindAndTimelineID[:], crc64.Checksum(content, crc64.MakeTable(crc64.ECMA)))
	token, err := client.ParseToken(timestamp.String() + "." + base64.RawURLEncoding.EncodeToString(suffix))
	if err != nil {
		panic(err)
	}
	return token
}

var feedPositionPattern = regexp.MustCompile(`((?:since|until|checkpoint)(?:":"|=))(\d+)`)

// ExpandFeedPositions replaces the numbers of since, until and checkpoint, in the lines of a feed or
// in a query string, by tokens of timeline 1.
func ExpandFeedPositions(text string) string {
	return feedPositionPattern.ReplaceAllStringFunc(text, func(match string) string {
		groups := feedPositionPattern.FindStringSubmatch(match)
		timestamp, err := client.ParseTimestamp(groups[2])
		if err != nil {
			panic(err)
		}
		return groups[1] + NewToken(1, timestamp).String()
	})
}
