package store

import (
	"bytes"
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

func newOutcome(commitTimestamp uint64) *pb.DecideResponse {
	if commitTimestamp == 0 {
		return &pb.DecideResponse{Outcome: pb.DecideResponse_ROLLED_BACK}
	}
	return &pb.DecideResponse{Outcome: pb.DecideResponse_COMMITTED, CommitTimestamp: commitTimestamp}
}

// findOutcome returns the outcome record of a transaction, or nil. The caller
// holds the transaction's latch. A record below the safe point counts as collected,
// so that the answer does not depend on which replica leads.
func (l *leader) findOutcome(c call, primaryRow []byte, startTimestamp uint64) (outcome *pb.DecideResponse, err error) {
	l.mutex.Lock()
	isAbsent := l.history.isComplete(startTimestamp) && l.history.findSince(hashOutcome(startTimestamp), startTimestamp) == 0
	l.mutex.Unlock()
	if isAbsent || startTimestamp < l.replica.state.Load().SafePoint {
		return nil, nil
	}
	if c.isShared {
		return nil, errMustWait
	}
	err = l.readEngine(primaryRow, mvcc.GetSuccessor(primaryRow), 0, func(reader *mvcc.Reader) {
		if commitTimestamp, found := reader.GetOutcome(primaryRow, startTimestamp); found {
			outcome = newOutcome(commitTimestamp)
		}
	})
	return outcome, err
}

// decide is the one operation that settles a transaction. Only a final outcome
// is ever acted on, and each comes from the log, so a deposed leader can at worst
// answer that the transaction is undecided.
func (l *leader) decide(c call, request *pb.DecideRequest) (_ *pb.DecideResponse, err error) {
	primaryRow, startTimestamp, action := c.Start, request.StartTimestamp, request.Action
	if err := l.latches.acquire(c, startTimestamp); err != nil {
		return nil, err
	}
	defer func() { l.latches.releaseUnlessSubmitted(startTimestamp, err) }()

	now := time.Now()
	l.mutex.Lock()
	foreign := l.locks.find(startTimestamp, func(held *heldLock) bool { return !bytes.Equal(held.PrimaryRow, primaryRow) })
	primary := l.locks.find(startTimestamp, func(held *heldLock) bool { return held.IsPrimary() })
	if primary != nil && action == pb.DecideRequest_KEEP_ALIVE {
		primary.expiry = now.Add(pb.LockTTL)
	}
	isLive := primary != nil && now.Before(primary.expiry)
	l.mutex.Unlock()
	if foreign != nil {
		return nil, pb.NewFailure(pb.Failure_INVALID, "the primary row of transaction %d is %q, not %q", startTimestamp, foreign.PrimaryRow, primaryRow)
	}

	if primary == nil {
		if outcome, err := l.findOutcome(c, primaryRow, startTimestamp); outcome != nil || err != nil {
			return outcome, err
		}
		if startTimestamp < l.replica.state.Load().SafePoint {
			return &pb.DecideResponse{Outcome: pb.DecideResponse_UNKNOWN}, nil
		}
	}
	commitTimestamp := uint64(0)
	switch action {
	case pb.DecideRequest_COMMIT:
		if primary != nil {
			if commitTimestamp = request.CommitTimestamp; commitTimestamp <= primary.Bound {
				return nil, pb.NewFailure(pb.Failure_INVALID, "commit timestamp %d was allocated before the lock, whose bound is %d", commitTimestamp, primary.Bound)
			}
		}
	case pb.DecideRequest_ROLL_BACK:
	default:
		if isLive || (primary == nil && action != pb.DecideRequest_CHECK_OVERDUE) {
			return &pb.DecideResponse{}, nil
		}
	}
	// A rollback is recorded even without a lock, to refuse one that is on its way.
	command := &pb.ReleaseCommand{StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp, Start: primaryRow, End: mvcc.GetSuccessor(primaryRow), IsDecision: true}
	l.markDecided(command)
	return nil, l.submitChange(c, lockChange{release: command, onDone: func(err error) {
		l.latches.release(startTimestamp)
		switch {
		case err != nil:
		case command.CommitTimestamp != 0:
			l.store.events.record(eventCommit, 1)
		case action == pb.DecideRequest_CHECK || action == pb.DecideRequest_CHECK_OVERDUE:
			l.store.events.record(eventRollBack, 1)
		}
		c.respond(&pb.Response{Decide: newOutcome(command.CommitTimestamp)}, err)
	}})
}

// releaseSecondaries applies a final outcome to the secondary locks in the call's range.
func (l *leader) releaseSecondaries(c call, request *pb.ResolveRequest) error {
	command := &pb.ReleaseCommand{StartTimestamp: request.StartTimestamp, CommitTimestamp: request.CommitTimestamp, Start: c.Start, End: c.End}
	if !l.markDecided(command) {
		return nil
	}
	return l.submitChange(c, lockChange{release: command, onDone: func(err error) { c.respond(&pb.Response{}, err) }})
}

// markDecided marks the locks that command releases, and reports whether there are any.
func (l *leader) markDecided(command *pb.ReleaseCommand) (hasLocks bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, held := range l.locks.byTransaction[command.StartTimestamp] {
		if held.IsPrimary() == command.IsDecision && held.Overlaps(command.Start, command.End) {
			l.admitRetries(held)
			held.isDecided, hasLocks = true, true
		}
	}
	return hasLocks
}

// resolveLock asks a lock's primary for its outcome and, if that is final, applies
// it to all the transaction's locks in this shard. It reports whether it did.
func (l *leader) resolveLock(ctx context.Context, held *heldLock) bool {
	request := &pb.DecideRequest{Action: pb.DecideRequest_CHECK, StartTimestamp: held.StartTimestamp}
	l.mutex.Lock()
	if held.isApplied && time.Now().After(held.expiry) {
		request.Action = pb.DecideRequest_CHECK_OVERDUE
	}
	l.mutex.Unlock()
	response, _ := l.store.router.Decide(ctx, held.PrimaryRow, request)
	switch response.GetOutcome() {
	case pb.DecideResponse_COMMITTED:
		l.store.events.record(eventRollForward, 1)
	case pb.DecideResponse_ROLLED_BACK:
	default:
		return false
	}
	command := &pb.ReleaseCommand{StartTimestamp: held.StartTimestamp, CommitTimestamp: response.CommitTimestamp, Start: l.shard.Start, End: l.shard.End}
	if !l.markDecided(command) {
		return true
	}
	result := make(chan error, 1)
	l.store.proposer.enqueue(l, lockChange{release: command, onDone: func(err error) { result <- err }})
	l.store.startProposals()
	return <-result == nil
}

// sweepLocks resolves the locks that have been held for long. Nobody else may
// meet them, yet they hide notifications and hold back the stable timestamp.
// The caller holds the mutex.
func (l *leader) sweepLocks(now time.Time) {
	for _, locks := range l.locks.byTransaction {
		for _, held := range locks {
			if !held.isApplied || now.Before(held.nextCheck) {
				continue
			}
			held.nextCheck = now.Add(lockCheckInterval)
			l.startJob(&held.isResolving, func() {
				if acquireSlot(l.store.sweepSlots, l.ctx.Done()) {
					defer func() { <-l.store.sweepSlots }()
					l.resolveIfHeld(held)
				}
			})
			break
		}
	}
}

// resolveIfHeld skips a lock that was released while its check waited for a slot.
func (l *leader) resolveIfHeld(held *heldLock) {
	select {
	case <-held.released:
	default:
		l.resolveLock(l.ctx, held)
	}
}
