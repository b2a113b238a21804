package store

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	maxChangesPerEntry = 1024
	// A round of proposals delays the next by at most twice the usual time of a round's
	// fastest entry, within these bounds. That is the most that a slow shard costs the others.
	minRoundTimeout = 5 * time.Millisecond
	maxRoundTimeout = 25 * time.Millisecond
	// maxSharedLockBytes is the size above which a lock has an entry of its own.
	maxSharedLockBytes = 16 << 10
	// maxSharedEntryBytes bounds the lock records of a shared entry.
	maxSharedEntryBytes = 1 << 20
)

// lockChange is a change on its way into the log. If Change is zero, it
// only waits for its entry.
type lockChange struct {
	concurrency.Change
	// refusal is set by apply if the lock had no effect.
	refusal error
	// onDone is called once the change is applied or has failed, and must not block.
	onDone func(error)
}

func (c *lockChange) countBytes() int {
	switch {
	case c.Lock != nil:
		return len(c.Lock.Rows)
	case c.Write != nil:
		return len(c.Write.Command.Rows)
	default:
		return 0
	}
}

// proposer packs the lock changes of concurrent requests into shared log entries. It
// proposes in rounds, so that the entries of all the store's shards share messages and
// fsyncs, and grow with the load. Changes in flight together are applied in any order.
type proposer struct {
	mutex     sync.Mutex
	queued    map[*leader][]*lockChange
	isRunning bool
	// usualLatency is a moving average, and belongs to the running goroutine.
	usualLatency time.Duration
}

func (p *proposer) enqueue(l *leader, change *lockChange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queued == nil {
		p.queued = map[*leader][]*lockChange{}
	}
	p.queued[l] = append(p.queued[l], change)
}

// joinEntry calls onDone once the next entry of l is applied. If none is queued, it
// returns false instead.
func (p *proposer) joinEntry(l *leader, onDone func(error)) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	changes, isQueued := p.queued[l]
	if isQueued {
		p.queued[l] = append(changes, &lockChange{onDone: onDone})
	}
	return isQueued
}

// takeRound returns the changes of the next round. If there are none, the caller must stop.
func (p *proposer) takeRound() (round map[*leader][]*lockChange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	round, p.queued, p.isRunning = p.queued, nil, p.queued != nil
	return round
}

// startProposals proposes the queued changes, now or after the current round.
func (s *store) startProposals() {
	p := &s.proposer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queued != nil && !p.isRunning {
		p.isRunning = true
		s.tasks.Go(s.runProposalRounds)
	}
}

func (s *store) runProposalRounds() {
	const averagedRoundCount = 8
	p := &s.proposer
	for round := p.takeRound(); round != nil; round = p.takeRound() {
		latency := s.runProposalRound(round, min(max(2*p.usualLatency, minRoundTimeout), maxRoundTimeout))
		p.usualLatency += (latency - p.usualLatency) / averagedRoundCount
	}
}

// runProposalRound waits until all entries are done or timeout has passed. It returns
// the latency of the first that was done, or timeout.
func (s *store) runProposalRound(round map[*leader][]*lockChange, timeout time.Duration) time.Duration {
	startTime, firstLatency := time.Now(), new(atomic.Int64)
	// This goroutine counts as one, until every entry has been started.
	pendingCount, done := new(atomic.Int64), make(chan struct{})
	pendingCount.Store(1)
	finishOne := func() {
		if pendingCount.Add(-1) == 0 {
			close(done)
		}
	}
	for l, changes := range round {
		for len(changes) > 0 {
			count := queue.CountPrefix(changes[:min(len(changes), maxChangesPerEntry)], maxSharedEntryBytes, (*lockChange).countBytes)
			entry := changes[:count]
			changes = changes[count:]
			pendingCount.Add(1)
			s.tasks.Go(func() {
				defer finishOne()
				l.proposeChanges(entry)
				firstLatency.CompareAndSwap(0, int64(time.Since(startTime)))
			})
		}
	}
	finishOne()
	select {
	case <-done:
	case <-time.After(timeout):
	}
	return min(cmp.Or(time.Duration(firstLatency.Load()), timeout), timeout)
}

// confirmWithWrites is confirm, but sends no message of its own if writes are queued:
// an entry that is proposed after the call commits only if the term has lasted.
func (l *leader) confirmWithWrites() error {
	result := make(chan error, 1)
	if !l.store.proposer.joinEntry(l, func(err error) { result <- err }) {
		return l.confirm()
	}
	if <-result != nil || l.ctx.Err() != nil {
		return errWrongStore
	}
	return nil
}

// submitChange replicates the change of a call. The changes of inline calls wait for the
// startProposals that follows their batch.
func (l *leader) submitChange(c call, change *lockChange) {
	if !c.isInline && change.countBytes() > maxSharedLockBytes {
		l.proposeChanges([]*lockChange{change})
		return
	}
	l.store.proposer.enqueue(l, change)
	if !c.isInline {
		l.store.startProposals()
	}
}

// proposeChanges replicates one entry, and calls onDone of each change.
func (l *leader) proposeChanges(changes []*lockChange) {
	command := &pb.LockCommand{}
	var lockChanges, writeChanges []*lockChange
	for _, change := range changes {
		switch {
		case change.Lock != nil:
			lockChanges, command.Locks = append(lockChanges, change), append(command.Locks, change.Lock.GetRecord())
		case change.Release != nil:
			command.Releases = append(command.Releases, change.Release)
		case change.Write != nil:
			writeChanges, command.Writes = append(writeChanges, change), append(command.Writes, change.Write.Command)
		}
	}
	err := l.propose(&pb.Command{Effect: &pb.Command_Locking{Locking: command}}, append(lockChanges, writeChanges...))
	l.mutex.Lock()
	for _, change := range changes {
		l.concurrency.FinishChange(change.Change, cmp.Or(err, change.refusal))
	}
	l.mutex.Unlock()
	for _, change := range changes {
		change.onDone(cmp.Or(err, change.refusal))
	}
}
