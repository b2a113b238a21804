package lsm

import (
	"bytes"
	"slices"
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
			start, end := getMaxKey(run.Lower, lower), getMinKey(run.Upper, upper)
			for index := run.file.findSection(start); index < len(run.file.sections); index++ {
				s := &run.file.sections[index]
				section := Piece{getMaxKey(s.separator, start), min(s.usage.ByteCount, run.Summary.Total.ByteCount)}
				if bytes.Compare(section.Lower, end) >= 0 {
					break
				}
				sections, totalBytes = append(sections, section), totalBytes+section.ByteCount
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
