// Package concurrency holds the commit rules of one shard's leader: its locks, its
// recent commits and its stable timestamp.
//
// The package does no I/O, starts no goroutine and reads no clock. A request is an
// [Operation], which its caller advances until it ends. Each [Step] names what the
// caller must do first, such as to read the engine or to replicate a [Change]. The
// caller reports the log's effects with [Manager.ApplyLock] and [Manager.ApplyRelease].
//
// The rules keep three invariants:
//
//   - A cell has one exclusive lock, or any number of read locks. A lock counts from
//     the moment that it is proposed.
//   - A transaction has one outcome. Operations on its primary row take turns, each
//     from its first look at the outcome record until its change is applied.
//   - Nothing commits at or below the stable timestamp. Each lock has a bound, which
//     is at least the stable timestamp and below its commit timestamp.
package concurrency

import (
	"iter"
	"maps"
	"time"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Manager is the concurrency control of one shard for one term and one epoch. A
// proposal is lost only together with those, so the manager may count on changes that
// are not applied yet. It is not safe for concurrent use.
type Manager struct {
	locks         lockIndex
	recentCommits commitCache
	prefetched    prefetchCache
	// latches has an entry for each primary row with an operation in progress, by start
	// timestamp. The channel is nil until a second operation waits.
	latches     map[uint64]chan struct{}
	retryQueues map[cellHash]*retryQueue
	// waitingWrites has the conditional writes that wait for each cell. Younger read locks yield to them.
	waitingWrites map[cellHash][]*ConditionalWrite
	// earlyExpiries has, by start timestamp, the end of the TTL of each transaction that was
	// kept alive before its primary lock had arrived.
	earlyExpiries map[uint64]time.Time
	// A writer that started above maxReadLockTimestamp looks for no committed read lock.
	maxReadLockTimestamp uint64
	timestamps           Timestamps
}

// NewManager returns the manager of a shard whose applied state and locks are given.
// It knows no earlier commit, so transactions that began before the last one are
// checked against the engine.
func NewManager(state *pb.ShardState, locks mvcc.LockTable, now time.Time) *Manager {
	m := &Manager{
		locks:                newLockIndex(),
		recentCommits:        commitCache{lowWaterMark: state.MaxTimestamp},
		prefetched:           prefetchCache{plans: map[string]*prefetchPlan{}, rows: map[string]prefetchedRow{}},
		latches:              map[uint64]chan struct{}{},
		earlyExpiries:        map[uint64]time.Time{},
		retryQueues:          map[cellHash]*retryQueue{},
		waitingWrites:        map[cellHash][]*ConditionalWrite{},
		maxReadLockTimestamp: state.MaxReadLockTimestamp,
	}
	for _, records := range locks {
		for _, record := range records {
			m.addAppliedLock(newLock(record), now)
		}
	}
	return m
}

func (m *Manager) addAppliedLock(lock *Lock, now time.Time) {
	if invariants.Enabled {
		if holder := m.locks.findHolder(lock.RowSpan, lock.lockedCells); holder != nil {
			invariants.Check(holder.StartTimestamp == lock.StartTimestamp, "transactions %d and %d hold conflicting locks", holder.StartTimestamp, lock.StartTimestamp)
		}
	}
	m.locks.add(lock)
	m.ApplyLock(lock, now)
}

// ApplyLock reports that the log has applied the lock of a Change. Its TTL starts now.
func (m *Manager) ApplyLock(lock *Lock, now time.Time) {
	lock.isApplied, lock.expiry, lock.nextCheck = true, now.Add(timing.LockTTL), now.Add(firstLockCheckDelay)
	lock.signalSettled()
}

// ApplyRelease reports that the log has applied command, with the effects releases.
// Their versions must be readable already, since readers stop waiting for them.
func (m *Manager) ApplyRelease(command *pb.ReleaseCommand, releases []mvcc.Release, now time.Time) {
	for _, release := range releases {
		lock := m.locks.find(command.StartTimestamp, func(lock *Lock) bool { return lock.Lock == release.Original })
		releasedCells := lock.lockedCells
		if release.Remaining != nil {
			releasedCells, lock.remainder = hashLockedCells(release.Released), newLock(release.Remaining)
		}
		if m.locks.remove(lock); lock.remainder != nil {
			m.addAppliedLock(lock.remainder, now)
		}
		if command.CommitTimestamp != 0 {
			m.recordCommit(command.CommitTimestamp, releasedCells)
		}
	}
	if command.IsDecision {
		m.recentCommits.recordCells(max(command.StartTimestamp, command.CommitTimestamp), hashOutcome(command.StartTimestamp))
	}
}

func (m *Manager) recordCommit(timestamp uint64, cells lockedCells) {
	// A late duplicate of a prewrite that writes no cell is admitted. Its release writes
	// the same keys again, possibly below the stable timestamp.
	if invariants.Enabled && len(cells.writtenCells) > 0 {
		invariants.Check(timestamp > m.timestamps.Stable, "commit timestamp %d is not above the stable timestamp %d", timestamp, m.timestamps.Stable)
	}
	m.recentCommits.recordCells(timestamp, cells.writtenCells...)
	m.timestamps.Confirmed = max(m.timestamps.Confirmed, timestamp)
	if len(cells.readCells) > 0 {
		m.recentCommits.recordReadLocks(timestamp, cells.readCells)
		m.maxReadLockTimestamp = max(m.maxReadLockTimestamp, timestamp)
	}
}

// ListLocks yields all locks, applied or not, in no particular order.
func (m *Manager) ListLocks() iter.Seq[*Lock] { return m.locks.listAll() }

// CountLockedRows returns the number of rows of all locks.
func (m *Manager) CountLockedRows() (rowCount int) {
	for lock := range m.locks.listAll() {
		rowCount += lock.RowCount
	}
	return rowCount
}

// GetCacheBytes returns the memory of the commit cache.
func (m *Manager) GetCacheBytes() int64 {
	return m.recentCommits.current.getBytes() + m.recentCommits.previous.getBytes()
}

// EvictOldestCommits drops the older of the commit cache's two generations, and returns its memory.
func (m *Manager) EvictOldestCommits() (byteCount int64) {
	byteCount = m.recentCommits.previous.getBytes()
	m.recentCommits.rotateGenerations(time.Time{})
	return byteCount
}

// ExpireOldCommits bounds the age of the commit cache, of prefetched cells and of the keep-alives
// without a lock, and shrinks a sparse lock table. It is meant to be called about once a second.
func (m *Manager) ExpireOldCommits(now time.Time) {
	if m.recentCommits.rotateIfOld(now) {
		m.locks.byCell.shrinkIfSparse()
	}
	m.prefetched.removeExpired(now, m.recentCommits.lowWaterMark)
	maps.DeleteFunc(m.earlyExpiries, func(_ uint64, expiry time.Time) bool { return now.After(expiry) })
}
