package dispatch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// startBackfill continues each backfill whose queue has capacity. The caller has locked the indexes.
func (d *Dispatcher) startBackfill(l *leader.Leader, queues *notification.Queues) {
	if steps := queues.PlanBackfills(); len(steps) > 0 && d.Admission.IsAdmitting(admission.Bulk) {
		l.RecordRequest()
		l.StartJob(leader.JobBackfill, func() {
			for _, step := range steps {
				d.backfillRows(l, step)
			}
		})
	}
}

// backfillRows notifies the next rows that have the observed cell. A lock that was
// released before the column was registered is in the engine, and any other notifies
// by itself. After a failure, the next maintenance pass starts at the same row.
func (d *Dispatcher) backfillRows(l *leader.Leader, step notification.BackfillStep) {
	column := step.Column
	command := &pb.BackfillCommand{Column: column}
	if start, end := registration.GetBackfillSpan(l.Shard, column.TablePrefix, column.BackfillRow); bytes.Compare(start, end) < 0 {
		var cells []*pb.Cell
		// The store has learned of its timeline's start with its first stable timestamp.
		scannedColumn, minStableTimestamp, maxChangeTimestamp := column.Column, uint64(1), uint64(math.MaxUint64)
		if len(column.BackfillColumn) > 0 {
			// A cell in BackfillColumn does not notify by itself, and its transaction's notification
			// can be in another shard, which is registered and unlocked at other times. So the engine
			// must have every commit that may have notified nobody.
			timestamp, err := d.getRegistrationTimestamp(l.Context, column)
			if err != nil {
				return
			}
			scannedColumn, minStableTimestamp, maxChangeTimestamp = column.BackfillColumn, timestamp, timestamp
		}
		if l.GetStableTimestamp() < minStableTimestamp {
			return
		}
		err := l.ReadEngine(start, end, 0, func(reader *mvcc.Reader) {
			// A scan of one column never stops inside a row.
			var resume mvcc.Position
			cells, resume = reader.Scan(mvcc.ScanOptions{
				Family: rowcodec.FamilyCell, Column: scannedColumn, Timestamp: math.MaxUint64, MaxCells: step.MaxRowCount, MaxBytes: leader.MaxResponseBytes,
			})
			command.NextRow = resume.Row
		})
		if err != nil {
			return
		}
		if count := queue.CountPrefix(cells, step.MaxKeyBytes, func(cell *pb.Cell) int { return len(cell.Row) }); count < len(cells) {
			cells, command.NextRow = cells[:count], cells[count].Row
		}
		// A cell that is newer than the backfill's notification gets one of its own, so that its run
		// reads a snapshot that has it. A restored cell has the timestamp of its import, not of a change.
		coveredTimestamp := max(registration.GetNotificationTimestamp(column), d.Router.GetHistoryStart())
		for _, cell := range cells {
			changeTimestamp := min(cell.Timestamp, maxChangeTimestamp)
			if changeTimestamp <= coveredTimestamp {
				changeTimestamp = 0
			}
			command.Rows, command.ChangeTimestamps = append(command.Rows, cell.Row), append(command.ChangeTimestamps, changeTimestamp)
		}
	}
	_ = l.Propose(&pb.Command{Effect: &pb.Command_Backfill{Backfill: command}})
}

var errPartlyRegistered = errors.New("a shard of the table lacks the registration")

// registrationID tells an observer from an earlier one of the same name.
type registrationID struct {
	observer                                 string
	backfillTimestamp, registrationTimestamp uint64
}

// registrationCache has, for each registration, a timestamp that was allocated after
// every shard of its table had it. The leaders of a store share it.
type registrationCache struct {
	mutex      queue.LongMutex
	timestamps map[registrationID]uint64
}

// getRegistrationTimestamp fails while a shard of the table lacks column. An earlier registration of
// the observer does not count, since a removal that precedes column can still end it.
func (d *Dispatcher) getRegistrationTimestamp(ctx context.Context, column *pb.ObservedColumn) (uint64, error) {
	cache, id := &d.registrations, registrationID{column.Observer, column.BackfillTimestamp, migration.GetRegistrationTimestamp(column)}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if timestamp, exists := cache.timestamps[id]; exists {
		return timestamp, nil
	}
	isRegistered, request := true, &pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{}}}
	err := d.Router.CallSpan(ctx, column.TablePrefix, registration.GetTableEnd(column.TablePrefix), request, func(response *pb.Response) {
		other := registration.FindSubscription(response.Inspect.GetObservedColumns(), column)
		isRegistered = isRegistered && max(migration.GetRegistrationTimestamp(other), other.GetLastCallTimestamp()) >= id.registrationTimestamp
	})
	if err != nil || !isRegistered {
		return 0, cmp.Or(err, errPartlyRegistered)
	}
	timestamp, err := d.Router.AllocateTimestamp(ctx)
	if err == nil {
		cache.timestamps[id] = timestamp
	}
	return timestamp, err
}
