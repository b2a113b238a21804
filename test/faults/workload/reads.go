package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/faults/history"
)

// maxSnapshotAge exceeds the retention of a fault run, so that some reads race
// with garbage collection.
const maxSnapshotAge = 5 * time.Second

// chooseRead returns a get or a scan of cells or counters.
func chooseRead(random *rand.Rand) history.Read {
	switch random.IntN(7) {
	case 0, 1:
		return history.Read{Range: &history.Range{Table: bankTable.name}}
	case 2:
		return history.Read{Range: &history.Range{Table: counterTable.name}, IsCounter: true}
	case 3:
		return history.Read{Keys: append(chooseKeys(random, counterTable, 3), chooseKeys(random, registerTable, 2)...), IsCounter: true}
	case 4:
		return history.Read{Keys: append(chooseKeys(random, registerTable, 5), chooseKeys(random, sourceTable, 3)...)}
	case 5:
		start := random.IntN(registerTable.rowCount)
		return history.Read{Range: &history.Range{Table: registerTable.name, Start: formatRow(start), End: formatRow(start + 1 + random.IntN(20)), Column: valueColumn}}
	default:
		tableName, row := ChooseRow(random)
		return history.Read{Range: &history.Range{Table: tableName, Start: row, Limit: 1 + random.IntN(20)}}
	}
}

// readSnapshot reads at a fresh timestamp, and sometimes again once it is old.
func (s *Storage) readSnapshot(ctx context.Context, random *rand.Rand) error {
	timestamp, err := s.allocateTimestamp(ctx)
	if err != nil {
		return err
	}
	snapshot, err := s.Client.NewSnapshotAt(ctx, timestamp)
	if err != nil {
		return err
	}
	if _, err := s.recordRead(ctx, snapshot, timestamp, chooseRead(random)); err != nil || random.IntN(25) != 0 {
		return err
	}
	if err := rpc.Sleep(ctx, drawDuration(random, 0, maxSnapshotAge)); err != nil {
		return err
	}
	for range 5 {
		if _, err := s.recordRead(ctx, snapshot, timestamp, chooseRead(random)); err != nil {
			return err
		}
	}
	return nil
}

// readView reads at a stable timestamp, sometimes with a fresh minimum.
func (s *Storage) readView(ctx context.Context, random *rand.Rand) (err error) {
	var minimum client.Timestamp
	if random.IntN(4) == 0 {
		if minimum, err = s.allocateTimestamp(ctx); err != nil {
			return err
		}
	}
	_, err = s.recordView(ctx, minimum, chooseRead(random), chooseRead(random))
	return err
}

// recordView performs and records reads in one View, and returns its snapshot.
func (s *Storage) recordView(ctx context.Context, minimum client.Timestamp, reads ...history.Read) (client.Timestamp, error) {
	snapshot, err := s.Client.View(ctx, minimum, func(reader client.Reader) (err error) {
		for index := 0; index < len(reads) && err == nil; index++ {
			reads[index], err = executeRead(ctx, reader, reads[index])
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	for _, read := range reads {
		read.Snapshot, read.Minimum = uint64(snapshot), uint64(minimum)
		s.Recorder.Record(history.Event{Read: &read})
	}
	return snapshot, nil
}

// RecordFinalState scans the cells and counters of every table at one fresh
// snapshot. Call it after every client and worker has exited.
func (s *Storage) RecordFinalState(ctx context.Context) error {
	return s.recordAllTables(ctx, history.Read{IsFinal: true})
}

// RecordRestoredState scans every table of a cluster that has no write but the restore
// of the backup at backupSnapshot.
func (s *Storage) RecordRestoredState(ctx context.Context, backupSnapshot client.Timestamp) error {
	return s.recordAllTables(ctx, history.Read{Snapshot: uint64(backupSnapshot), IsRestored: true})
}

// recordAllTables records copies of read, at read.Snapshot unless that is zero.
func (s *Storage) recordAllTables(ctx context.Context, read history.Read) error {
	snapshot, err := s.Client.NewSnapshot(ctx)
	if err != nil {
		return err
	}
	for _, t := range tables {
		for _, isCounter := range []bool{false, true} {
			read.Range, read.IsCounter = &history.Range{Table: t.name}, isCounter
			if _, err := s.recordRead(ctx, snapshot, cmp.Or(client.Timestamp(read.Snapshot), snapshot.Timestamp()), read); err != nil {
				return err
			}
		}
	}
	return nil
}
