package store

import (
	"cmp"
	"sync"

	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	maxChangesPerEntry = 1024
	// maxEntriesInFlight bounds the shared entries of one shard that are proposed and
	// not applied. Further changes wait, so entries grow with the load.
	maxEntriesInFlight = 2
	// maxSharedLockBytes is the size above which a lock has an entry of its own.
	maxSharedLockBytes = 16 << 10
	// maxSharedEntryBytes bounds the lock records of a shared entry.
	maxSharedEntryBytes = 1 << 20
)

// lockChange is a new lock or a release. Exactly one of held and release is set.
type lockChange struct {
	held    *heldLock
	release *pb.ReleaseCommand
	// onDone is called once the change is applied or has failed, and must not block.
	onDone func(error)
}

func (c lockChange) countBytes() int {
	if c.held == nil {
		return 0
	}
	return len(c.held.Rows)
}

// proposer packs the lock changes of concurrent requests into shared log entries.
// Changes that are in flight together may be applied in any order.
type proposer struct {
	mutex         sync.Mutex
	queued        []lockChange
	inFlightCount int
}

func (p *proposer) enqueue(change lockChange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queued = append(p.queued, change)
}

// takeEntry returns the changes of the next entry, or none if there is no change or
// no free slot. It first frees the caller's slot if hasSlot is set.
func (p *proposer) takeEntry(hasSlot bool) []lockChange {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if hasSlot {
		p.inFlightCount--
	}
	if len(p.queued) == 0 || p.inFlightCount == maxEntriesInFlight {
		return nil
	}
	p.inFlightCount++
	count := queue.CountPrefix(p.queued[:min(len(p.queued), maxChangesPerEntry)], maxSharedEntryBytes, lockChange.countBytes)
	changes := p.queued[:count]
	p.queued = append(make([]lockChange, 0, len(p.queued)), p.queued[count:]...)
	return changes
}

// submitChange replicates the change of a call, and returns errSubmitted. The changes
// of shared calls wait for the startProposals that follows their batch.
func (l *leader) submitChange(c call, change lockChange) error {
	if !c.isShared && change.countBytes() > maxSharedLockBytes {
		l.proposeChanges([]lockChange{change})
		return errSubmitted
	}
	l.proposer.enqueue(change)
	if !c.isShared {
		l.startProposals()
	}
	return errSubmitted
}

// startProposals proposes the queued changes, now or when an entry in flight is applied.
func (l *leader) startProposals() {
	changes := l.proposer.takeEntry(false)
	if changes == nil {
		return
	}
	l.store.tasks.Go(func() {
		for ; changes != nil; changes = l.proposer.takeEntry(true) {
			l.proposeChanges(changes)
		}
	})
}

// proposeChanges replicates one entry, and calls onDone of each change.
func (l *leader) proposeChanges(changes []lockChange) {
	command := &pb.LockCommand{}
	var locks []*heldLock
	for _, change := range changes {
		if change.held != nil {
			locks, command.Locks = append(locks, change.held), append(command.Locks, change.held.GetRecord())
		} else {
			command.Releases = append(command.Releases, change.release)
		}
	}
	err := l.propose(&pb.Command{Effect: &pb.Command_Locking{Locking: command}}, locks)
	for _, change := range changes {
		if change.held != nil {
			change.onDone(cmp.Or(err, change.held.refusal))
		} else {
			change.onDone(err)
		}
	}
}
