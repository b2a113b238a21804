package commit

import (
	"sync"
	"time"
)

// pacedChanges holds a store's paced changes until the next tick of the schedule.
type pacedChanges struct {
	mutex   sync.Mutex
	changes changeSet
}

func (p *Pipeline) proposeAtNextTick(target *Target, change *Change) {
	p.paced.mutex.Lock()
	defer p.paced.mutex.Unlock()
	if p.paced.changes == nil {
		time.AfterFunc(p.GetSchedule().GetTickDelay(time.Now()), p.proposePacedChanges)
	}
	p.paced.changes.addChange(target, change)
}

// proposePacedChanges replicates the changes of one tick. It reports their results
// together, so that a client gets one message for all shards, unless a shard takes more
// than a quarter of a tick longer than the first.
func (p *Pipeline) proposePacedChanges() {
	p.paced.mutex.Lock()
	changes := p.paced.changes
	p.paced.changes = nil
	p.paced.mutex.Unlock()

	var reports chan func()
	proposals := p.background.moveTo(changes).buildProposals(func(report func()) { reports <- report })
	reports = make(chan func(), len(proposals))
	for index := range proposals {
		proposals[index].IsPaced = true
	}
	p.ProposeAll(proposals)
	var held []func()
	var timeout <-chan time.Time
	for pendingCount := len(proposals); pendingCount > 0; {
		select {
		case report := <-reports:
			if held, pendingCount = append(held, report), pendingCount-1; pendingCount > 0 {
				if timeout == nil {
					timeout = time.After(p.GetSchedule().GetTick() / 4)
				}
				continue
			}
		case <-timeout:
		case <-p.ctx.Done():
			return
		}
		for _, report := range held {
			report()
		}
		held, timeout = nil, nil
	}
}
