package concurrency

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxNamedConflicts is how many cells a shard's conflict error names. It is meant to
// cover the rows that an observer's batch has in one shard.
const maxNamedConflicts = 64

const laterCommitReason = "another transaction committed after it started"

// prewrite locks rows for a transaction.
type prewrite struct {
	primaryAccess
	requested *Lock
	// firstStartTimestamp is the start timestamp of the transaction's first attempt.
	firstStartTimestamp uint64
	streamDone          <-chan struct{}
	// admitted has the rows of requested that the transaction did not hold. Once it is
	// set, it is in the index.
	admitted *Lock
	// engineConflict is the result of checking admitted against the engine.
	engineConflict error
	// checkedHolder is the last lock whose primary has been asked about it.
	checkedHolder *Lock
}

// NewPrewrite returns the operation that locks the rows of record, which are either the
// primary row alone or secondary rows. Rows that the transaction holds already stay as
// they are, so the request can be repeated, whole or in parts. hasher must have all
// those rows. firstStartTimestamp is zero unless the transaction is a retry. streamDone
// is closed when the request's stream ends.
func NewPrewrite(record *mvcc.Lock, hasher CellHasher, firstStartTimestamp uint64, streamDone <-chan struct{}) Operation {
	return &prewrite{
		primaryAccess: primaryAccess{primaryRow: record.PrimaryRow, startTimestamp: record.StartTimestamp},
		requested:     newLockOfCells(record, hasher.cells), firstStartTimestamp: cmp.Or(firstStartTimestamp, record.StartTimestamp), streamDone: streamDone,
	}
}

func (p *prewrite) Advance(m *Manager, inputs Inputs) Step {
	step := p.evaluate(m, inputs)
	// An operation that waits for a lock holds nothing, so that it cannot deadlock.
	if step.Action != ActionRead && step.Action != ActionPropose {
		p.Abort(m)
	}
	return step
}

func (p *prewrite) Abort(m *Manager) {
	if p.admitted != nil {
		m.locks.remove(p.admitted)
		p.admitted = nil
	}
	p.releaseLatch(m)
}

func (p *prewrite) evaluate(m *Manager, inputs Inputs) Step {
	switch {
	case p.engineConflict != nil:
		return newFailureStep(p.engineConflict)
	case p.admitted != nil:
		return Step{Action: ActionPropose, Change: Change{Lock: p.admitted}}
	case !p.requested.IsPrimary():
		return p.acquireLock(m, inputs)
	}
	// An outcome record rejects a primary lock that comes late or twice.
	switch released := p.acquireLatch(m); {
	case released != nil:
		return newWaitStep(released)
	case p.mustReadOutcome(m, inputs):
		return p.newOutcomeRead()
	case p.outcome == nil:
		return p.acquireLock(m, inputs)
	case p.outcome.Outcome == pb.DecideResponse_COMMITTED:
		return Step{Action: ActionReply}
	default:
		return newFailureStep(pb.NewFailure(pb.Failure_CONFLICT, "its locks expired, and it was rolled back"))
	}
}

// acquireLock adds the rows that the transaction does not hold yet to the index, unless they
// conflict with a commit or a lock.
func (p *prewrite) acquireLock(m *Manager, inputs Inputs) Step {
	lock := p.requested
	for _, own := range m.locks.byTransaction[p.startTimestamp] {
		if !own.Overlaps(lock.FirstRow, rowcodec.GetSuccessor(lock.LastRow)) {
			continue
		}
		switch rest, hasCommonRow := lock.Rows.Exclude(own.Rows); {
		case !hasCommonRow:
		case !own.isApplied:
			return newWaitStep(own.getSettledSignal())
		case len(rest) == 0:
			return Step{Action: ActionReply}
		default:
			lock = newLock(lock.WithRows(rest))
		}
	}
	mayMeetReadLocks := m.maxReadLockTimestamp > p.startTimestamp
	isCommitted := func(cell cellHash, isWrite bool) bool {
		return m.recentCommits.findSince(cell, p.startTimestamp+1) != 0 ||
			(isWrite && mayMeetReadLocks && m.recentCommits.findSince(cell.asReadLock(), p.startTimestamp+1) != 0)
	}
	if m.recentCommits.getMaxTimestamp() > p.startTimestamp && (slices.ContainsFunc(lock.writtenCells, func(cell cellHash) bool { return isCommitted(cell, true) }) ||
		slices.ContainsFunc(lock.readCells, func(cell cellHash) bool { return isCommitted(cell, false) })) {
		return newFailureStep(newConflict(laterCommitReason, lock, isCommitted))
	}
	mustYield := func(cell cellHash, isWrite bool) bool { return m.mustYield(cell, isWrite, p.firstStartTimestamp) }
	if slices.ContainsFunc(lock.readCells, func(cell cellHash) bool { return mustYield(cell, false) }) ||
		len(m.retryQueues) > 0 && slices.ContainsFunc(lock.writtenCells, func(cell cellHash) bool { return mustYield(cell, true) }) {
		return newFailureStep(newConflict("a writer that retries has reserved the cell", lock, mustYield))
	}
	if holder := m.locks.findHolder(lock.RowSpan, lock.lockedCells); holder != nil {
		return p.yieldToHolder(m, holder)
	}
	// The commit timestamp is allocated after this lock is applied, and so after
	// every timestamp so far. The stable timestamp alone would pass the lag of older
	// locks on to this one.
	lock.Bound = max(p.startTimestamp, m.timestamps.Confirmed, inputs.LastTimestamp)
	lock.streamDone, lock.firstStartTimestamp = p.streamDone, p.firstStartTimestamp
	m.locks.add(lock)
	if p.admitted = lock; !m.recentCommits.isComplete(p.startTimestamp) {
		return p.newConflictRead(mayMeetReadLocks)
	}
	return Step{Action: ActionPropose, Change: Change{Lock: lock}}
}

// yieldToHolder waits for a lock that is younger, decided or of a conditional write, and
// otherwise fails. As only older transactions wait for younger ones, they cannot deadlock.
func (p *prewrite) yieldToHolder(m *Manager, holder *Lock) Step {
	switch {
	case holder.StartTimestamp > p.startTimestamp || holder.isDecided || holder.IsConditionalWrite():
		return newWaitStep(holder.released)
	case !holder.IsPrimary() && holder != p.checkedHolder:
		p.checkedHolder = holder
		return Step{Action: ActionCheckHolder, Holder: holder}
	default:
		return newFailureStep(newConflict("an older transaction holds the lock", p.requested, func(cell cellHash, isWrite bool) bool {
			return m.locks.isExcluded(cell, isWrite, holder)
		}))
	}
}

// newConflictRead is for a transaction older than the commit cache. Its lock is in the
// index, so no commit to its cells can be in flight.
func (p *prewrite) newConflictRead(mayMeetReadLocks bool) Step {
	lock := p.admitted
	step := Step{Action: ActionRead, Start: lock.FirstRow, End: rowcodec.GetSuccessor(lock.LastRow), ItemCount: len(lock.writtenCells) + len(lock.readCells)}
	var conflicting atomic.Pointer[cellHash]
	step.FinishRead = func() {
		if found := conflicting.Load(); found != nil {
			p.engineConflict = newConflict(laterCommitReason, lock, func(cell cellHash, _ bool) bool { return cell == *found })
		}
	}
	step.Read = func(versions Versions, claim ClaimItem) {
		versions.OmitVersionsThrough(lock.StartTimestamp)
		index := -1
		for row, mutation := range listLockedCells(lock.Lock) {
			if index++; conflicting.Load() != nil {
				return
			} else if !claim(index) {
				continue
			}
			isCommitted := func(family rowcodec.Family) bool {
				return versions.GetLatestCommit(family, row, mutation.Column) > lock.StartTimestamp
			}
			if isCommitted(rowcodec.FamilyCell) || (mayMeetReadLocks && mutation.WritesCell() && isCommitted(mvcc.FamilyReadLock)) {
				conflicting.Store(new(hashCell(row, mutation.Column)))
			}
		}
	}
	return step
}

// newConflict returns a failure that names the cells of lock that match.
func newConflict(reason string, lock *Lock, matches func(cell cellHash, isWrite bool) bool) error {
	failure := &pb.Failure{Code: pb.Failure_CONFLICT, Message: reason}
	for row, mutation := range listLockedCells(lock.Lock) {
		if len(failure.Conflicts) == maxNamedConflicts {
			break
		}
		if matches(hashCell(row, mutation.Column), mutation.WritesCell()) {
			failure.Conflicts = append(failure.Conflicts, &pb.Cell{Row: bytes.Clone(row), Column: mutation.Column})
		}
	}
	return failure
}
