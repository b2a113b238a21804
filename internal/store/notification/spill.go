package notification

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// An observer that does not throttle writes can lag without limit. Beyond the backlog limit,
// its notifications are spilled: they leave the memory of every replica, and become one
// record in each row. A pass over the spilled rows reloads them at the pace of the workers.
// One that throttles writes spills only what its own writes add beyond its memory limit, and the
// failing rows that would stop its backfill.
//
// Invariant: each record that is not discarded is in a span of its observer's pb.Spill whose
// OldestTimestamp and FirstVersion are at most its own.

const (
	// noTimestamp is the OldestTimestamp of a span that has only discarded records.
	noTimestamp = math.MaxUint64
	// A reload adds 1/reloadDivisor of the limit in rows, of two notifications each, to a queue
	// that has at most as many notifications, and so causes no spill. A longer queue gets one only as
	// a reservedStep.
	reloadDivisor = 4
)

// SpillStep moves notifications of Observer: Rows out of memory, or else up to
// ReloadRowCount rows into it.
type SpillStep struct {
	Observer string
	// Rows is sorted, and has only Row and Timestamps set.
	Rows           []*pb.SpilledRow
	ReloadRowCount int
	// ReloadBytes bounds the size of those rows too.
	ReloadBytes int
}

// PlanSpills returns a step for each queue that is too long, or has spilled rows and capacity for a reload.
func (s *Queues) PlanSpills() (steps []SpillStep) {
	limit := max(s.maxBacklog, reloadDivisor)
	for observer, q := range s.byObserver {
		readyLimit, blockedLimit := queueSize{limit, s.getReadyWeightLimit()}, queueSize{limit * blockedBacklogFactor, s.getBlockedWeightLimit()}
		if column := registration.FindColumn(s.Columns, observer); column.GetThrottlesWrites() {
			if !s.IsFull(observer) {
				delete(s.isLimitBypassed, observer)
			}
			if s.isBackfillStoppedByFailures(column, q) {
				blockedLimit = q.blockedSize.getHalf()
			} else if s.Spills.GetByObserver()[observer] == nil && (!s.isLimitBypassed[observer] || q.weight <= s.getThrottlingWeightLimit()) {
				continue
			}
			// Refused writes do not bound the reloads of an earlier spill, so the rows that fail spill again.
			if readyLimit = (queueSize{math.MaxInt, math.MaxInt}); s.isLimitBypassed[observer] {
				readyLimit.weight = s.getThrottlingWeightLimit()
			}
		}
		if rows := s.selectExcess(observer, q, readyLimit, blockedLimit); len(rows) > 0 {
			steps = append(steps, SpillStep{Observer: observer, Rows: rows})
		}
	}
	for observer := range s.Spills.GetByObserver() {
		if q := s.byObserver[observer]; q == nil || q.reloadStep.isComplete() || s.hasReloadCapacity(q) {
			stepBytes := s.getStepKeyBytes()
			steps = append(steps, SpillStep{Observer: observer, ReloadRowCount: min(limit/reloadDivisor, stepBytes/notificationOverhead), ReloadBytes: stepBytes})
		}
	}
	return steps
}

func (s *Queues) hasReloadCapacity(q *queue) bool {
	return q.measureRunnable().count <= max(s.maxBacklog/reloadDivisor, 1) && s.hasWeightCapacity(q)
}

// selectExcess returns unclaimed rows whose spill leaves half of the limit of the ready or the
// blocked notifications, if those are above it. Ready rows are taken from the back.
func (s *Queues) selectExcess(observer string, q *queue, readyLimit, blockedLimit queueSize) (selected []*pb.SpilledRow) {
	selectRows := func(rows []*notifiedRow, size, limit queueSize) {
		isFinishing := s.listFinishingRows(observer)
		for _, row := range slices.Backward(rows) {
			if !size.exceedsLimit(limit.getHalf()) || row.claim != nil || isFinishing[row.key] {
				continue
			}
			timestamps := slices.Clone(row.timestamps)
			if row.step != nil {
				// The row keeps its position and its oldest notification, which holds the watermark back.
				timestamps = row.listRedundant()
			}
			if len(timestamps) > 0 {
				selected = append(selected, &pb.SpilledRow{Row: []byte(row.key), Timestamps: timestamps})
				size.count, size.weight = size.count-len(timestamps), size.weight-row.getWeight(len(timestamps))
			}
		}
	}
	unclaimedLimit := readyLimit
	if s.Spills.GetByObserver()[observer] != nil && q.reloadStep.isComplete() {
		// A reload follows this spill, and needs the other half.
		unclaimedLimit = readyLimit.getHalf()
	}
	// The first test spares a queue that is within its limits the visit of its rows.
	if q.getUnblockedSize().exceedsLimit(unclaimedLimit) &&
		(q.measureUnreserved().exceedsLimit(readyLimit) || q.measureUnclaimed().exceedsLimit(unclaimedLimit)) {
		selectRows(q.ready, q.measureRunnable(), readyLimit)
	}
	if q.blockedSize.exceedsLimit(blockedLimit) {
		selectRows(q.blocked.Items(), q.blockedSize, blockedLimit)
	}
	slices.SortFunc(selected, func(first, second *pb.SpilledRow) int { return bytes.Compare(first.Row, second.Row) })
	return selected
}

// BuildSpillCommand evaluates step. reader covers the shard, and was opened after state was
// read. maxBytes bounds the rows of a reload.
func BuildSpillCommand(state *pb.SpillState, reader *mvcc.Reader, step SpillStep, maxBytes int) *pb.SpillCommand {
	command := &pb.SpillCommand{Observer: step.Observer, PreviousVersion: state.GetVersion(), Rows: step.Rows, IsReload: step.Rows == nil}
	spill := state.GetByObserver()[step.Observer]
	for _, row := range step.Rows {
		row.OldestTimestamp, row.NewestTimestamp = slices.Min(row.Timestamps), slices.Max(row.Timestamps)
		if !containsRow(spill.GetCurrentPass(), row.Row) && !containsRow(spill.GetNextPass(), row.Row) {
			continue
		}
		if existing := reader.GetSpilledRow(step.Observer, row.Row); existing.GetVersion() > spill.DiscardedVersion {
			row.OldestTimestamp, row.NewestTimestamp = min(row.OldestTimestamp, existing.OldestTimestamp), max(row.NewestTimestamp, existing.NewestTimestamp)
		}
	}
	if command.IsReload && spill != nil {
		command.Rows, command.NextRow = reader.ScanSpilledRows(step.Observer, spill.CurrentPass, step.ReloadRowCount, min(step.ReloadBytes, maxBytes))
	}
	return command
}

// ListSpilled returns the spilled notifications of the reader's rows, which must be as of
// the same log index as state. If it stops early, it has all those before resumeRow.
func ListSpilled(state *pb.SpillState, reader *mvcc.Reader, maxRowCount, maxBytes int) (notifications []mvcc.Notification, resumeRow []byte) {
	for observer, spill := range state.GetByObserver() {
		rows, nextRow := reader.ScanSpilledRows(observer, uniteSpans(spill.CurrentPass, spill.NextPass), maxRowCount, maxBytes)
		if nextRow != nil && (resumeRow == nil || bytes.Compare(nextRow, resumeRow) < 0) {
			resumeRow = nextRow
		}
		notifications = append(notifications, listNotifications(observer, spill, rows)...)
	}
	return notifications, resumeRow
}

// listNotifications returns the notifications of the rows that are not discarded.
func listNotifications(observer string, spill *pb.Spill, rows []*pb.SpilledRow) (notifications []mvcc.Notification) {
	for _, row := range rows {
		if row.Version > spill.DiscardedVersion {
			for _, timestamp := range slices.Compact([]uint64{row.OldestTimestamp, row.NewestTimestamp}) {
				notifications = append(notifications, mvcc.Notification{Observer: observer, Row: row.Row, Timestamp: timestamp})
			}
		}
	}
	return notifications
}

// SpillResult is the effect of a pb.SpillCommand.
type SpillResult struct {
	// State is the shard's next pb.SpillState.
	State    *pb.SpillState
	observer string
	spilled  []*pb.SpilledRow
	reloaded []mvcc.Notification
}

// ApplySpill applies command to writer, unless state.Spills has changed since the command
// was built. The result refers to the bytes of command.
func ApplySpill(state *pb.ShardState, writer *mvcc.Writer, command *pb.SpillCommand) SpillResult {
	observer := command.Observer
	if command.PreviousVersion != state.Spills.GetVersion() || (command.IsReload && state.Spills.GetByObserver()[observer] == nil) {
		return SpillResult{State: state.Spills}
	}
	next := cloneSpills(state.Spills)
	// Versions follow the timestamps, so that collection and the timestamp filters of runs work on them.
	next.Version = max(next.Version+1, state.SafePoint+1, state.MaxTimestamp)
	result, spill := SpillResult{State: next, observer: observer}, cmp.Or(next.ByObserver[observer], &pb.Spill{})
	if command.IsReload {
		for _, row := range command.Rows {
			writer.DeleteSpilledRow(observer, row.Row, next.Version)
		}
		if registration.FindColumn(state.ObservedColumns, observer) != nil {
			result.reloaded = slices.DeleteFunc(listNotifications(observer, spill, command.Rows), func(notification mvcc.Notification) bool { return !writer.AddNotification(notification) })
		}
		if spill.CurrentPass.Start = command.NextRow; len(command.NextRow) == 0 {
			spill.CurrentPass = nil
		}
	} else {
		result.spilled = command.Rows
		for _, row := range command.Rows {
			writer.SpillRow(observer, row, next.Version)
			addToPass(spill, row, next.Version)
		}
	}
	if spill.CurrentPass == nil {
		spill.CurrentPass, spill.NextPass = spill.NextPass, nil
	}
	if next.ByObserver[observer] = spill; spill.CurrentPass == nil {
		delete(next.ByObserver, observer)
	}
	return result
}

// addToPass never extends the current pass, so that each pass ends and the watermark advances.
func addToPass(spill *pb.Spill, row *pb.SpilledRow, version uint64) {
	pass := &spill.NextPass
	if containsRow(spill.CurrentPass, row.Row) {
		pass = &spill.CurrentPass
	}
	*pass = uniteSpans(*pass, &pb.SpillSpan{Start: row.Row, End: rowcodec.GetSuccessor(row.Row), OldestTimestamp: row.OldestTimestamp, FirstVersion: version})
}

// FollowSpill mirrors an applied pb.SpillCommand.
func (s *Queues) FollowSpill(result SpillResult, now time.Time) {
	s.Spills = result.State
	s.Add(result.reloaded, now)
	q := s.byObserver[result.observer]
	for _, notification := range result.reloaded {
		q.findRow(notification.Row).isClaimComplete = false
	}
	if len(result.reloaded) > 0 {
		q.reloadStep.replaceRows(q, result.reloaded)
	}
	if q == nil || len(result.spilled) == 0 {
		return
	}
	for _, spilled := range result.spilled {
		if row := q.findRow(spilled.Row); row != nil {
			q.remove(row, spilled.Timestamps)
		}
	}
	// Without a worker, nothing else drops these rows from the list.
	q.ready = slices.DeleteFunc(q.ready, func(row *notifiedRow) bool { return len(row.timestamps) == 0 })
}

// DiscardSpill returns state after the removal of observer. A last pass deletes its records.
func DiscardSpill(state *pb.SpillState, observer string) *pb.SpillState {
	state = cloneSpills(state)
	// This also voids a command in flight.
	state.Version++
	if spill := state.ByObserver[observer]; spill != nil {
		span := uniteSpans(spill.CurrentPass, spill.NextPass)
		span.OldestTimestamp = noTimestamp
		state.ByObserver[observer] = &pb.Spill{CurrentPass: span, DiscardedVersion: state.Version}
	}
	return state
}

// MergeSpills returns the state of two shards that merge.
func MergeSpills(left, right *pb.SpillState) *pb.SpillState {
	merged := cloneSpills(left)
	merged.Version = max(merged.Version, right.GetVersion())
	for observer, spill := range right.GetByObserver() {
		if other := merged.ByObserver[observer]; other != nil {
			spill = &pb.Spill{
				CurrentPass: uniteSpans(uniteSpans(spill.CurrentPass, spill.NextPass), uniteSpans(other.CurrentPass, other.NextPass)),
				// The greater one could discard live records of the other side. This costs redundant runs at worst.
				DiscardedVersion: min(spill.DiscardedVersion, other.DiscardedVersion),
			}
		}
		merged.ByObserver[observer] = spill
	}
	return merged
}

// cloneSpills returns a deep copy of state, which may be nil, with a map that is not nil.
func cloneSpills(state *pb.SpillState) *pb.SpillState {
	clone := &pb.SpillState{Version: state.GetVersion(), ByObserver: map[string]*pb.Spill{}}
	maps.Copy(clone.ByObserver, state.CloneVT().GetByObserver())
	return clone
}

// getOldestSpilled returns a lower bound of the observer's spilled notifications, or noTimestamp.
func getOldestSpilled(state *pb.SpillState, observer string) uint64 {
	if spill := state.GetByObserver()[observer]; spill != nil {
		return uniteSpans(spill.CurrentPass, spill.NextPass).OldestTimestamp
	}
	return noTimestamp
}

func containsRow(span *pb.SpillSpan, row []byte) bool {
	return span != nil && bytes.Compare(row, span.Start) >= 0 && bytes.Compare(row, span.End) < 0
}

// uniteSpans returns the least span that covers both. Either may be nil.
func uniteSpans(first, second *pb.SpillSpan) *pb.SpillSpan {
	if first == nil || second == nil {
		return cmp.Or(first, second)
	}
	return &pb.SpillSpan{
		Start: rowcodec.GetLesserRow(first.Start, second.Start), End: rowcodec.GetGreatestRow(first.End, second.End),
		OldestTimestamp: min(first.OldestTimestamp, second.OldestTimestamp), FirstVersion: min(first.FirstVersion, second.FirstVersion),
	}
}
