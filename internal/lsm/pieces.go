package lsm

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/lsm/kv"
)

// Piece estimates the keys and values from Lower to the next piece. Lower may be only a
// prefix of a key, and is valid while its partitions are retained.
type Piece struct {
	Lower     []byte
	ByteCount int64
}

// CutPieces cuts the keys [lower, upper) into at most maxCount pieces of about equal size,
// and of at least minBytes except for the last. It reads no file.
func (p Partitions) CutPieces(lower, upper []byte, minBytes, maxCount int64) []Piece {
	var sections []Piece
	var totalBytes int64
	for _, partition := range p {
		firstIndex := len(sections)
		for _, run := range partition.Runs {
			for section := range run.DescribeSections(lower, upper) {
				if start := kv.GetMaxKey(section.Lower, lower); bytes.Compare(start, kv.GetMinKey(run.Upper, upper)) < 0 {
					sections, totalBytes = append(sections, Piece{start, section.Usage.ByteCount}), totalBytes+section.Usage.ByteCount
				}
			}
		}
		slices.SortFunc(sections[firstIndex:], func(first, second Piece) int { return bytes.Compare(first.Lower, second.Lower) })
	}
	pieces, pieceBytes := []Piece{{Lower: lower}}, max(minBytes, totalBytes/maxCount+1)
	for _, section := range sections {
		if last := &pieces[len(pieces)-1]; last.ByteCount < pieceBytes {
			last.ByteCount += section.ByteCount
		} else {
			pieces = append(pieces, section)
		}
	}
	return pieces
}
