package client

import (
	"bytes"

	"github.com/cutwater/cutwater/proto/pb"
)

// minCheckpointBoundLength is the length to which the bounds of a range checkpoint are cut, if possible.
const minCheckpointBoundLength = 16

// extendCheckpoint returns checkpoint with nearly all rows of [start, end), which contains it. Those bounds can
// have several KB, so it uses prefixes. Their lengths are powers of two, so that most checkpoints get the same.
func extendCheckpoint(checkpoint *pb.RangeCheckpoint, start, end []byte) *pb.RangeCheckpoint {
	for length := minCheckpointBoundLength; length < len(start); length *= 2 {
		if prefixEnd := []byte(NewPrefixRange("", string(start[:length])).End); len(prefixEnd) > 0 && bytes.Compare(prefixEnd, checkpoint.Start) <= 0 {
			start = prefixEnd
		}
	}
	for length := minCheckpointBoundLength; length < len(end); length *= 2 {
		if bytes.Compare(checkpoint.End, end[:length]) <= 0 {
			end = end[:length]
		}
	}
	return &pb.RangeCheckpoint{Start: start, End: end, Timestamp: checkpoint.Timestamp}
}
