package mvcc

import (
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// minSavedStepCount is the work, a few milliseconds, that a new leader may have to repeat.
	minSavedStepCount = 16 * minGapSteps
	// maxSavedGapBytes holds maxGapCount gaps with keys of 250 bytes. Each checkpoint stores them.
	maxSavedGapBytes = 64 << 10
)

// TakeUnsaved returns the records of the newest gaps, or nil if finding those that have been
// added since its last result took little work.
func (g *Gaps) TakeUnsaved() (records []*pb.Gap) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.unsavedStepCount < minSavedStepCount {
		return nil
	}
	g.unsavedStepCount = 0
	byteCount := 0
	for _, saved := range slices.Backward(g.gaps) {
		if byteCount += len(saved.lower) + len(saved.upper); byteCount <= maxSavedGapBytes {
			records = append(records, saved.encodeRecord())
		}
	}
	slices.Reverse(records)
	return records
}

// Load replaces the gaps by those of records.
func (g *Gaps) Load(records []*pb.Gap) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.gaps, g.unsavedStepCount = nil, 0
	for _, record := range records {
		g.gaps = append(g.gaps, decodeGap(record))
	}
}

// ClipGaps returns the parts of state's gaps that are in its shard.
func ClipGaps(state *pb.ShardState) (records []*pb.Gap) {
	lower, upper := KeyspaceData.GetSpan(state.Shard.Start, state.Shard.End)
	for _, record := range state.Gaps {
		if saved := decodeGap(record); saved.overlaps(saved.selector, lower, upper) {
			saved.clip(lower, upper)
			records = append(records, saved.encodeRecord())
		}
	}
	return records
}

func (g *gap) encodeRecord() *pb.Gap {
	return &pb.Gap{Selector: []byte(g.selector), Lower: g.lower, Upper: g.upper, FirstTimestamp: g.firstTimestamp, LastTimestamp: g.lastTimestamp}
}

func decodeGap(record *pb.Gap) gap {
	return gap{string(record.Selector), record.Lower, record.Upper, record.FirstTimestamp, record.LastTimestamp}
}
