package store

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// A backfill fills a shard's queue up to maxBackfillRows, and up to a fraction of the
// backlog limit, so that it follows the workers' pace and never causes a refused write.
const (
	maxBackfillRows        = 1024
	backfillBacklogDivisor = 4
)

// observe adds an observed column to the shard's replicated state.
func (l *leader) observe(column *pb.ObservedColumn) error {
	if existing := findObservedColumn(l.replica.state.Load().ObservedColumns, column.Observer); existing != nil && !isSameSubscription(existing, column) {
		return pb.NewFailure(pb.Failure_INVALID, "observer %q is already registered for column %q of %q", column.Observer, existing.Column, existing.TablePrefix)
	} else if isCovered(column, existing) {
		// A deposed leader may have missed the observer's removal.
		return l.confirm()
	}
	return l.propose(&pb.Command{Effect: &pb.Command_Observe{Observe: column}}, nil)
}

func findObservedColumn(columns []*pb.ObservedColumn, observer string) *pb.ObservedColumn {
	for _, column := range columns {
		if column.Observer == observer {
			return column
		}
	}
	return nil
}

func isSameSubscription(first, second *pb.ObservedColumn) bool {
	return first.Observer == second.Observer && bytes.Equal(first.TablePrefix, second.TablePrefix) && bytes.Equal(first.Column, second.Column)
}

// findSubscription returns the element of columns for the same subscription, or nil.
func findSubscription(columns []*pb.ObservedColumn, column *pb.ObservedColumn) *pb.ObservedColumn {
	if index := slices.IndexFunc(columns, func(other *pb.ObservedColumn) bool { return isSameSubscription(column, other) }); index >= 0 {
		return columns[index]
	}
	return nil
}

// isCovered reports whether existing, which may be nil, notifies of all that column would.
func isCovered(column, existing *pb.ObservedColumn) bool {
	return existing != nil && (existing.BackfillTimestamp != 0 || column.BackfillTimestamp == 0)
}

// putObservedColumn returns a copy of columns in which column replaces its subscription.
func putObservedColumn(columns []*pb.ObservedColumn, column *pb.ObservedColumn) []*pb.ObservedColumn {
	return append(slices.DeleteFunc(slices.Clone(columns), func(other *pb.ObservedColumn) bool { return isSameSubscription(column, other) }), column)
}

func addObservedColumn(columns []*pb.ObservedColumn, column *pb.ObservedColumn) []*pb.ObservedColumn {
	if isCovered(column, findSubscription(columns, column)) {
		return columns
	}
	return putObservedColumn(columns, column)
}

// mergeObservedColumns returns the columns of two shards that merge. A backfill continues
// from the first row that either has not notified.
func mergeObservedColumns(left, right *pb.ShardState) (merged []*pb.ObservedColumn) {
	for _, column := range slices.Concat(left.ObservedColumns, right.ObservedColumns) {
		combined := &pb.ObservedColumn{Observer: column.Observer, TablePrefix: column.TablePrefix, Column: column.Column}
		var pendingRows [][]byte
		for _, side := range [...]*pb.ShardState{left, right} {
			own := findSubscription(side.ObservedColumns, column)
			if own.GetBackfillTimestamp() > combined.BackfillTimestamp {
				combined.BackfillTimestamp, combined.BackfillColumn = own.BackfillTimestamp, own.BackfillColumn
			}
			// The registration has not reached a side that has no backfill timestamp.
			if own.GetBackfillTimestamp() == 0 || len(own.BackfillRow) > 0 {
				if start, end := getBackfillSpan(side.Shard, column.TablePrefix, own.GetBackfillRow()); bytes.Compare(start, end) < 0 {
					pendingRows = append(pendingRows, start)
				}
			}
		}
		if combined.BackfillTimestamp != 0 && len(pendingRows) > 0 {
			combined.BackfillRow = pendingRows[0]
		}
		merged = putObservedColumn(merged, combined)
	}
	return merged
}

// getBackfillSpan returns the shard's rows of a table from firstRow on. start may be above end.
func getBackfillSpan(shard *pb.ShardDescriptor, tablePrefix, firstRow []byte) (start, end []byte) {
	return slices.MaxFunc([][]byte{shard.Start, tablePrefix, firstRow}, bytes.Compare), routing.MinRow(shard.End, getTableEnd(tablePrefix))
}

func getTableEnd(tablePrefix []byte) []byte {
	if len(tablePrefix) == 0 {
		return mvcc.MaxRow
	}
	end := bytes.Clone(tablePrefix)
	end[len(end)-1]++
	return end
}

func (a *applier) setObservedColumns(columns []*pb.ObservedColumn) {
	a.state.ObservedColumns = columns
	a.updateLeader(func(l *leader) { l.observedColumns = columns })
}

func (a *applier) applyRemoveObserver(observer string) {
	a.setObservedColumns(slices.DeleteFunc(slices.Clone(a.state.ObservedColumns), func(column *pb.ObservedColumn) bool { return column.Observer == observer }))
	a.writer.RemoveNotifications(observer)
	a.updateLeader(func(l *leader) { delete(l.notifications, observer) })
}

// startBackfill continues each backfill whose queue has room. The caller holds the mutex.
func (l *leader) startBackfill() {
	var steps []func()
	targetCount := max(min(maxBackfillRows, l.store.config.MaxBacklog/backfillBacklogDivisor), 1)
	for _, column := range l.observedColumns {
		if len(column.BackfillRow) == 0 || l.store.isCompactionLagging.Load() {
			continue
		}
		if queuedCount := l.notifications[column.Observer].countRows(); queuedCount <= targetCount/2 {
			steps = append(steps, func() { l.backfillRows(column, targetCount-queuedCount) })
		}
	}
	if len(steps) > 0 {
		l.recordRequest()
		l.startJob(&l.isBackfilling, func() {
			for _, step := range steps {
				step()
			}
		})
	}
}

// backfillRows notifies the next rows that have the observed cell. A lock that was
// released before the column was registered is in the engine, and any other notifies
// by itself. After a failure, the next maintenance round starts at the same row.
func (l *leader) backfillRows(column *pb.ObservedColumn, maxRowCount int) {
	command := &pb.BackfillCommand{Column: column}
	if start, end := getBackfillSpan(l.shard, column.TablePrefix, column.BackfillRow); bytes.Compare(start, end) < 0 {
		var cells []*pb.Cell
		scannedColumn := column.Column
		if len(column.BackfillColumn) > 0 {
			if !l.isStableAboveRegistration(column) {
				return
			}
			scannedColumn = column.BackfillColumn
		}
		err := l.readEngine(start, end, 0, func(reader *mvcc.Reader) {
			// A scan of one column never stops inside a row.
			var resume mvcc.Position
			cells, resume = reader.Scan(mvcc.ScanOptions{
				Family: mvcc.FamilyCell, Column: scannedColumn, Timestamp: math.MaxUint64, MaxCells: maxRowCount, MaxBytes: maxResponseBytes,
			})
			command.NextRow = resume.Row
		})
		if err != nil {
			return
		}
		for _, cell := range cells {
			command.Rows = append(command.Rows, cell.Row)
		}
	}
	_ = l.propose(&pb.Command{Effect: &pb.Command_Backfill{Backfill: command}}, nil)
}

// registrationID tells an observer from an earlier one of the same name.
type registrationID struct {
	observer          string
	backfillTimestamp uint64
}

// registrationCache has, for each registration, a timestamp that was allocated after
// every shard of its table had it. The leaders of a store share it.
type registrationCache struct {
	mutex      sync.Mutex
	timestamps map[registrationID]uint64
}

// isStableAboveRegistration reports whether the engine has every commit that may have
// notified nobody. A cell in BackfillColumn does not notify by itself, and its transaction's
// notification can be in another shard, which is registered and unlocked at other times.
func (l *leader) isStableAboveRegistration(column *pb.ObservedColumn) bool {
	timestamp, err := l.store.getRegistrationTimestamp(l.ctx, column)
	l.readMutex.Lock()
	defer l.readMutex.Unlock()
	return err == nil && l.stableTimestamp >= timestamp
}

// getRegistrationTimestamp fails while a shard of the table lacks column.
func (s *store) getRegistrationTimestamp(ctx context.Context, column *pb.ObservedColumn) (uint64, error) {
	cache, id := &s.registrations, registrationID{column.Observer, column.BackfillTimestamp}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if timestamp, exists := cache.timestamps[id]; exists {
		return timestamp, nil
	}
	request := &pb.Request{Body: &pb.Request_Progress{Progress: &pb.ProgressRequest{Observer: column.Observer}}}
	if err := s.router.CallSpan(ctx, column.TablePrefix, getTableEnd(column.TablePrefix), request, nil); err != nil {
		return 0, err
	}
	timestamp, err := s.router.AllocateTimestamp(ctx)
	if err == nil {
		cache.timestamps[id] = timestamp
	}
	return timestamp, err
}

func (a *applier) applyBackfill(command *pb.BackfillCommand) {
	column := findSubscription(a.state.ObservedColumns, command.Column)
	if !column.EqualVT(command.Column) {
		return
	}
	column = column.CloneVT()
	column.BackfillRow = bytes.Clone(command.NextRow)
	a.setObservedColumns(putObservedColumn(a.state.ObservedColumns, column))
	var added []mvcc.Notification
	for _, row := range command.Rows {
		if notification := (mvcc.Notification{Observer: column.Observer, Row: row, Timestamp: column.BackfillTimestamp}); a.writer.AddNotification(notification) {
			added = append(added, notification)
		}
	}
	a.updateLeader(func(l *leader) {
		l.addNotifications(added)
		l.store.events.recordForObserver(pb.EventNotifiedChanges, column.Observer, len(added))
	})
}
