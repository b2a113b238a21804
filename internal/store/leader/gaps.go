package leader

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// GapProbeLag is how far below the stable timestamp a probe reads: 300 ms. A gap serves no
// scan below its newest deletion, and a scan of several shards has the stable timestamp of
// the first, which may be an update or two older.
const GapProbeLag = 300 << pb.TimestampCounterBits

// saveGaps replicates the gaps that would take a later leader long to find again.
func (l *Leader) saveGaps() {
	if records := l.FindUnsavedGaps(); len(records) > 0 {
		_ = l.ProposeMaintenance(&pb.MaintenanceCommand{Gaps: records})
	}
}

// FindUnsavedGaps probes the recent deletions, and returns the result of Gaps.TakeUnsaved.
func (l *Leader) FindUnsavedGaps() []*pb.Gap {
	gaps := &l.Replica.Gaps
	generation := gaps.GetGeneration()
	l.reads.mutex.Lock()
	stable := l.reads.stableTimestamp
	l.reads.mutex.Unlock()
	timestamp := stable - min(stable, GapProbeLag)
	err := gaps.Probe(timestamp, func(start, end []byte) (stopRow []byte, hasCell bool, err error) {
		start, end = slices.MaxFunc([][]byte{start, l.Shard.Start}, bytes.Compare), slices.MinFunc([][]byte{end, l.Shard.End}, bytes.Compare)
		if bytes.Compare(start, end) >= 0 {
			return nil, false, nil
		}
		err = l.ReadEngine(start, end, timestamp, func(reader *mvcc.Reader) {
			reader.MaxValueBytes = 1
			cells, resume := reader.Scan(mvcc.ScanOptions{
				Family: rowcodec.FamilyCell, Timestamp: timestamp, MaxCells: 1, MaxBytes: 1, Gaps: gaps, GapGeneration: generation, StableTimestamp: stable,
			})
			if stopRow, hasCell = resume.Row, len(cells) > 0; hasCell {
				stopRow = cells[0].Row
			}
		})
		return stopRow, hasCell, err
	})
	// A gap that was found during a restore may lack imported rows. If a restore begins
	// later, it imports above the timestamps of these gaps.
	records := gaps.TakeUnsaved()
	if err != nil || replica.IsRestoring(l.Replica.GetState()) || gaps.GetGeneration() != generation {
		return nil
	}
	return records
}
