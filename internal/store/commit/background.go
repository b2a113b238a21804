package commit

import (
	"sync"
	"time"
)

// backgroundChanges holds the changes of priority Background until a batch takes them.
type backgroundChanges struct {
	mutex   sync.Mutex
	changes changeSet
	// timer is armed while changes is not nil.
	timer *time.Timer
}

func (p *Pipeline) proposeWithNextBatch(target *Target, change *Change) {
	p.background.mutex.Lock()
	defer p.background.mutex.Unlock()
	if p.background.changes == nil {
		p.background.timer = time.AfterFunc(p.GetSchedule().GetPeriod(), func() {
			p.ProposeAll(p.background.moveTo(nil).buildProposals(func(report func()) { report() }))
		})
	}
	p.background.changes.addChange(target, change)
}

// moveTo returns batch with the held changes added.
func (b *backgroundChanges) moveTo(batch changeSet) changeSet {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changes != nil {
		b.timer.Stop()
	}
	for target, changes := range b.changes {
		for _, change := range changes {
			batch.addChange(target, change)
		}
	}
	b.changes = nil
	return batch
}
