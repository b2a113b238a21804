package store

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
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

// lockChange is a change on its way into the log. One without any effect
// only waits for its entry.
type lockChange struct {
	concurrency.Change
	maintenance *pb.MaintenanceCommand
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
		return c.maintenance.SizeVT()
	}
}

// changeSet has the changes that are proposed together. Its zero value is empty.
type changeSet map[*leader][]*lockChange

func (s *changeSet) add(l *leader, change *lockChange) {
	if *s == nil {
		*s = changeSet{}
	}
	(*s)[l] = append((*s)[l], change)
}

// proposer packs the lock changes of concurrent requests into shared log entries. It
// proposes in rounds, so that the entries of all the store's shards share messages and
// fsyncs, and grow with the load. Changes in flight together are applied in any order.
type proposer struct {
	paced pacedChanges

	mutex sync.Mutex
	// queued waits for the next round.
	queued    changeSet
	isRunning bool
	// usualLatency is a moving average, and belongs to the running goroutine.
	usualLatency time.Duration
}

func (p *proposer) enqueue(l *leader, change *lockChange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queued.add(l, change)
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
func (p *proposer) takeRound() (round changeSet) {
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
func (s *store) runProposalRound(round changeSet, timeout time.Duration) time.Duration {
	startTime, firstLatency := time.Now(), new(atomic.Int64)
	pendingCount, done := new(atomic.Int64), make(chan struct{})
	proposals := round.buildProposals(func(report func()) {
		report()
		firstLatency.CompareAndSwap(0, int64(time.Since(startTime)))
		if pendingCount.Add(-1) == 0 {
			close(done)
		}
	})
	pendingCount.Store(int64(len(proposals)))
	s.host.ProposeAll(proposals)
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
	switch s := l.store; {
	// A decision involves one shard, and all the others wait for it.
	case c.GetIsPaced() && !change.Release.GetIsDecision():
		s.proposeAtNextTick(l, change)
	case c.isInline:
		s.proposer.enqueue(l, change)
	case change.countBytes() > maxSharedLockBytes:
		s.host.ProposeAll(changeSet{l: {change}}.buildProposals(func(report func()) { report() }))
	default:
		s.proposer.enqueue(l, change)
		s.startProposals()
	}
}

// submitMaintenance replicates command in a shared entry, and waits for that.
func (l *leader) submitMaintenance(command *pb.MaintenanceCommand, isPaced bool) error {
	result := make(chan error, 1)
	l.submitChange(call{Request: &pb.Request{IsPaced: isPaced}}, &lockChange{maintenance: command, onDone: func(err error) { result <- err }})
	select {
	case err := <-result:
		return err
	case <-l.store.ctx.Done():
		return errWrongStore
	}
}

// buildProposals packs the changes into entries. Once an entry is applied or has failed,
// onEntryDone gets the function that calls onDone of its changes.
func (s changeSet) buildProposals(onEntryDone func(report func())) (proposals []multiraft.Proposal) {
	for l, changes := range s {
		for len(changes) > 0 {
			count := queue.CountPrefix(changes[:min(len(changes), maxChangesPerEntry)], maxSharedEntryBytes, (*lockChange).countBytes)
			proposals, changes = append(proposals, l.buildProposal(changes[:count], onEntryDone)), changes[count:]
		}
	}
	return proposals
}

func (l *leader) buildProposal(changes []*lockChange, onEntryDone func(report func())) multiraft.Proposal {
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
		case change.maintenance != nil:
			command.Maintenance = append(command.Maintenance, change.maintenance)
		}
	}
	finish := func(err error) {
		err = convertRaftError(err)
		l.finishChanges(changes, err)
		onEntryDone(func() {
			for _, change := range changes {
				change.onDone(cmp.Or(err, change.refusal))
			}
		})
	}
	return multiraft.Proposal{
		Group: l.replica.group, Term: l.term, Attachment: append(lockChanges, writeChanges...),
		Command: pb.MustMarshal(&pb.Command{Epoch: l.shard.Epoch, Effect: &pb.Command_Locking{Locking: command}}),
		Done: func(err error) {
			if err == nil {
				finish(nil)
			} else {
				go finish(err)
			}
		},
	}
}

func (l *leader) finishChanges(changes []*lockChange, err error) {
	// This runs on the apply goroutine, and may wait for the mutex while a large spill is planned.
	defer l.replica.group.SuspendStallTimer()()
	l.mutex.Lock()
	for _, change := range changes {
		l.concurrency.FinishChange(change.Change, cmp.Or(err, change.refusal))
	}
	l.mutex.Unlock()
}
