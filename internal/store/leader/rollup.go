package leader

import (
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/commit"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxPendingRollups bounds the counters that wait for a rollup in one shard.
const maxPendingRollups = 1024

type counterAddress struct{ row, column string }

// getSumOptions is for a view that was opened after its arguments were read, and before the call.
func (l *Leader) getSumOptions(stableTimestamp, gapGeneration uint64) mvcc.SumOptions {
	state := l.Replica.GetState()
	// The view may have part of a backup. The end of a restore changes the generation.
	if replica.IsRestoring(state) {
		return mvcc.SumOptions{}
	}
	return mvcc.SumOptions{Cache: l.set.sums, Scope: mvcc.SumScope{LeaderID: l.id, RestoreGeneration: gapGeneration}, StableTimestamp: stableTimestamp, SafePoint: state.SafePoint}
}

// writeRollups records the sums of the requested counters at the stable timestamp. Those
// that exceed one entry wait for the next call.
func (l *Leader) writeRollups() {
	l.reads.mutex.Lock()
	var requested []*pb.Cell
	for address := range l.reads.rollups {
		requested = append(requested, &pb.Cell{Row: []byte(address.row), Column: []byte(address.column)})
	}
	stable := l.reads.stableTimestamp
	l.reads.rollups = map[counterAddress]struct{}{}
	l.reads.mutex.Unlock()
	// A sum of part of a backup would hide the rest. If a restore begins later, it imports above stable.
	if replica.IsRestoring(l.Replica.GetState()) {
		return
	}
	gapGeneration := l.Replica.Gaps.GetGeneration()
	command := &pb.MaintenanceCommand{ReadTimestamp: stable}
	err := l.ReadEngine(l.Shard.Start, l.Shard.End, stable, func(reader *mvcc.Reader) {
		reader.Sums = l.getSumOptions(stable, gapGeneration)
		byteCount := 0
		for _, counter := range requested {
			if byteCount >= commit.MaxSharedEntryBytes {
				l.reads.requestRollup(counter.Row, counter.Column)
			} else if rollup := reader.ComputeRollup(counter.Row, counter.Column, stable); rollup != nil {
				command.Rollups, byteCount = append(command.Rollups, rollup), byteCount+rollup.SizeVT()
			}
		}
	})
	if err == nil && len(command.Rollups) > 0 && l.set.Pipeline.SubmitAndWait(&l.target, &commit.Change{Maintenance: command}, commit.Background) == nil {
		l.set.Events.Record(events.Rollup, len(command.Rollups))
	}
}
