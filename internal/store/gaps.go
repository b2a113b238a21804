package store

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// gapProbeLag is how far below the stable timestamp a probe reads: 300 ms. A gap serves no
// scan below its newest deletion, and a scan of several shards has the stable timestamp of
// the first, which may be a round or two older.
const gapProbeLag = 300 << pb.TimestampCounterBits

func (l *leader) maintainGaps() {
	if l.replica.gaps.HasWork() {
		l.startJob(&l.isSavingGaps, l.saveGaps)
	}
}

// saveGaps replicates the gaps that would take a later leader long to find again.
func (l *leader) saveGaps() {
	if records := l.findUnsavedGaps(); len(records) > 0 {
		_ = l.proposeMaintenance(&pb.MaintenanceCommand{Gaps: records})
	}
}

// findUnsavedGaps probes the recent deletions, and returns the result of Gaps.TakeUnsaved.
func (l *leader) findUnsavedGaps() []*pb.Gap {
	gaps := &l.replica.gaps
	generation := gaps.GetGeneration()
	l.readMutex.Lock()
	stable := l.stableTimestamp
	l.readMutex.Unlock()
	timestamp := stable - min(stable, gapProbeLag)
	err := gaps.Probe(timestamp, func(start, end []byte) (stopRow []byte, hasCell bool, err error) {
		start, end = slices.MaxFunc([][]byte{start, l.shard.Start}, bytes.Compare), slices.MinFunc([][]byte{end, l.shard.End}, bytes.Compare)
		if bytes.Compare(start, end) >= 0 {
			return nil, false, nil
		}
		err = l.readEngine(start, end, timestamp, func(reader *mvcc.Reader) {
			reader.MaxValueBytes = 1
			cells, resume := reader.Scan(mvcc.ScanOptions{
				Family: mvcc.FamilyCell, Timestamp: timestamp, MaxCells: 1, MaxBytes: 1, Gaps: gaps, GapGeneration: generation, StableTimestamp: stable,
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
	if err != nil || isRestoring(l.replica.state.Load()) || gaps.GetGeneration() != generation {
		return nil
	}
	return records
}
