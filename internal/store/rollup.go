package store

import (
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxPendingRollups bounds the counters that wait for a rollup in one shard.
const maxPendingRollups = 1024

type counterAddress struct{ row, column string }

// requestRollup notes a counter that has, or may have, many deltas.
func (l *leader) requestRollup(row, column []byte) {
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	if len(l.rollups) < maxPendingRollups {
		l.rollups[counterAddress{string(row), string(column)}] = struct{}{}
	}
}

// writeRollups records the sums of the requested counters at the stable timestamp. Those
// that exceed one entry wait for the next call.
func (l *leader) writeRollups() {
	l.readMutex.Lock()
	var requested []*pb.Cell
	for address := range l.rollups {
		requested = append(requested, &pb.Cell{Row: []byte(address.row), Column: []byte(address.column)})
	}
	stable := l.stableTimestamp
	l.rollups = map[counterAddress]struct{}{}
	l.readMutex.Unlock()
	// A sum of part of a backup would hide the rest. If a restore begins later, it imports above stable.
	if isRestoring(l.replica.state.Load()) {
		return
	}
	command := &pb.MaintenanceCommand{ReadTimestamp: stable}
	err := l.readEngine(l.shard.Start, l.shard.End, stable, func(reader *mvcc.Reader) {
		byteCount := 0
		for _, counter := range requested {
			if byteCount >= maxSharedEntryBytes {
				l.requestRollup(counter.Row, counter.Column)
			} else if rollup := reader.ComputeRollup(counter.Row, counter.Column, stable); rollup != nil {
				command.Rollups, byteCount = append(command.Rollups, rollup), byteCount+rollup.SizeVT()
			}
		}
	})
	if err == nil && len(command.Rollups) > 0 && l.submitMaintenance(command, true) == nil {
		l.store.events.record(eventRollup, len(command.Rollups))
	}
}
