package store

import (
	"sync"
	"time"
)

// pacedChanges holds a store's paced changes until the next tick of the schedule.
type pacedChanges struct {
	mutex   sync.Mutex
	changes changeSet
}

func (s *store) proposeAtNextTick(l *leader, change *lockChange) {
	p := &s.proposer.paced
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.changes == nil {
		time.AfterFunc(s.router.GetSchedule().GetTickDelay(time.Now()), s.proposePacedChanges)
	}
	p.changes.add(l, change)
}

// proposePacedChanges replicates the changes of one tick. It reports their results
// together, so that a client gets one message for all shards, unless a shard takes more
// than a quarter of a tick longer than the first.
func (s *store) proposePacedChanges() {
	p := &s.proposer.paced
	p.mutex.Lock()
	changes := p.changes
	p.changes = nil
	p.mutex.Unlock()

	var reports chan func()
	proposals := changes.buildProposals(func(report func()) { reports <- report })
	reports = make(chan func(), len(proposals))
	s.host.ProposeAll(proposals)
	var held []func()
	var timeout <-chan time.Time
	for pendingCount := len(proposals); pendingCount > 0; {
		select {
		case report := <-reports:
			if held, pendingCount = append(held, report), pendingCount-1; pendingCount > 0 {
				if timeout == nil {
					timeout = time.After(s.router.GetSchedule().GetTick() / 4)
				}
				continue
			}
		case <-timeout:
		case <-s.ctx.Done():
			return
		}
		for _, report := range held {
			report()
		}
		held, timeout = nil, nil
	}
}
