package concurrency

import (
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// firstLockCheckDelay is how long a lock is held before the leader asks its primary
	// about it. On a busy cluster a live transaction holds its locks for most of a second,
	// and checks from each of its shards would add to the load that delays it.
	firstLockCheckDelay = timing.LockTTL - lockCheckInterval
	// lockCheckInterval separates the later checks.
	lockCheckInterval = 500 * time.Millisecond
)

// resolve releases secondary locks.
type resolve struct{ command *pb.ReleaseCommand }

// NewResolve returns the operation that applies a final outcome to a transaction's
// secondary locks in the rows [start, end).
func NewResolve(start, end []byte, request *pb.ResolveRequest) Operation {
	return resolve{&pb.ReleaseCommand{StartTimestamp: request.StartTimestamp, CommitTimestamp: request.CommitTimestamp, Start: start, End: end}}
}

func (r resolve) Advance(m *Manager, inputs Inputs) Step {
	if !m.markDecided(r.command, inputs.Now) {
		return Step{Action: ActionReply}
	}
	return Step{Action: ActionPropose, Change: Change{Release: r.command}}
}

func (resolve) Abort(*Manager) {}

// markDecided marks the locks that command releases, and reports whether there are any.
func (m *Manager) markDecided(command *pb.ReleaseCommand, now time.Time) (hasLocks bool) {
	for _, lock := range m.locks.byTransaction[command.StartTimestamp] {
		if lock.IsPrimary() == command.IsDecision && lock.Overlaps(command.Start, command.End) {
			m.admitRetries(lock, now)
			lock.isDecided, hasLocks = true, true
		}
	}
	return hasLocks
}

// TakeOldLocks returns a lock of each transaction whose primary row is to be asked about
// it. Nobody else may meet the locks of a dead client, yet they hide notifications and
// hold back the stable timestamp. A lock is not returned again before FinishCheck.
func (m *Manager) TakeOldLocks(now time.Time) (oldLocks []*Lock) {
	for _, locks := range m.locks.byTransaction {
		for _, lock := range locks {
			if lock.isApplied && lock.hasNewlyDisconnected() {
				lock.markDisconnected(now)
			}
			if !lock.isApplied || now.Before(lock.nextCheck) {
				continue
			}
			if lock.nextCheck = now.Add(lockCheckInterval); !lock.isBeingChecked {
				lock.isBeingChecked, oldLocks = true, append(oldLocks, lock)
			}
			break
		}
	}
	return oldLocks
}

// PostponeCheck takes the response to a check of lock, and omits the checks before its primary can
// expire. While one store stalls all transactions, each other one asks about all of them.
func (m *Manager) PostponeCheck(lock *Lock, response *pb.DecideResponse, now time.Time) {
	nextCheck := now.Add(time.Duration(response.GetRemainingTtlMs()) * time.Millisecond)
	for _, lock := range m.locks.byTransaction[lock.StartTimestamp] {
		if nextCheck.After(lock.nextCheck) {
			lock.nextCheck = nextCheck
		}
	}
}

// FinishCheck ends the check of a lock from TakeOldLocks, whatever its result.
func (m *Manager) FinishCheck(lock *Lock) { lock.isBeingChecked = false }

// BuildCheck returns the question for the primary row of lock. A primary lock that has
// not arrived may still be on its way, so it is given up only once lock has expired.
func (m *Manager) BuildCheck(lock *Lock, now time.Time) *pb.DecideRequest {
	request := &pb.DecideRequest{Action: pb.DecideRequest_CHECK, StartTimestamp: lock.StartTimestamp, IsDisconnected: lock.isDisconnected}
	if lock.isApplied && now.After(adjustExpiry(lock.expiry, lock.isDisconnected)) {
		request.Action = pb.DecideRequest_CHECK_OVERDUE
	}
	return request
}
