// Package commit is the one path by which a store's commands enter the Raft logs of its shards.
package commit

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// MaxChangesPerEntry bounds the changes of a shared entry.
	MaxChangesPerEntry = 1024
	// A batch of proposals delays the next by at most twice the usual time of a batch's
	// fastest entry, within these bounds. That is the most that a slow shard costs the others.
	minBatchTimeout = 5 * time.Millisecond
	maxBatchTimeout = 25 * time.Millisecond
	// maxSharedLockBytes is the size above which a lock has an entry of its own.
	maxSharedLockBytes = 16 << 10
	// MaxSharedEntryBytes bounds the lock records of a shared entry.
	MaxSharedEntryBytes = 1 << 20
)

// Priority says when a change is proposed.
type Priority int

const (
	// Immediate proposes the change now, or after the batch that is in flight.
	Immediate Priority = iota
	// Deferred queues the change until the caller's Flush.
	Deferred
	// Paced holds the change until the next tick of the cluster's schedule.
	Paced
	// Background holds the change until the next batch of other changes, or for one round.
	Background
)

// Config has the dependencies of a Pipeline.
type Config struct {
	// ProposeAll is the method of multiraft.Host.
	ProposeAll  func([]multiraft.Proposal)
	GetSchedule func() pacing.Schedule
	Tasks       *sync.WaitGroup
}

// Pipeline packs the changes of concurrent requests into shared log entries. It proposes in
// batches, so that the entries of all the store's shards share messages and fsyncs, and grow
// with the load. Changes in flight together are applied in any order.
type Pipeline struct {
	Config
	ctx        context.Context
	paced      pacedChanges
	background backgroundChanges

	mutex sync.Mutex
	// queued waits for the next batch.
	queued    changeSet
	isRunning bool
	// usualLatency is a moving average, and belongs to runProposer.
	usualLatency time.Duration
}

// NewPipeline returns a pipeline whose waits end with ctx.
func NewPipeline(ctx context.Context, config Config) *Pipeline {
	return &Pipeline{Config: config, ctx: ctx}
}

// Submit replicates change in the log of target, and reports the result to change.OnDone.
// A change with a Command is proposed immediately at any priority.
func (p *Pipeline) Submit(target *Target, change *Change, priority Priority) {
	switch {
	case change.Command != nil:
		p.ProposeAll([]multiraft.Proposal{target.buildCommandProposal(change)})
	case priority == Paced:
		p.proposeAtNextTick(target, change)
	case priority == Background:
		p.proposeWithNextBatch(target, change)
	case priority == Deferred:
		p.enqueueChange(target, change)
	case change.countBytes() > maxSharedLockBytes:
		p.ProposeAll(changeSet{target: {change}}.buildProposals(func(report func()) { report() }))
	default:
		p.enqueueChange(target, change)
		p.Flush()
	}
}

// SubmitAndWait is Submit for a change without OnDone, and returns its result.
func (p *Pipeline) SubmitAndWait(target *Target, change *Change, priority Priority) error {
	result := make(chan error, 1)
	change.OnDone = func(err error) { result <- err }
	p.Submit(target, change, priority)
	select {
	case err := <-result:
		return err
	case <-p.ctx.Done():
		return pb.ErrWrongStore
	}
}

func (p *Pipeline) enqueueChange(target *Target, change *Change) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queued.addChange(target, change)
}

// JoinEntry calls onDone once the next entry of target is applied. If none is queued, it
// returns false instead.
func (p *Pipeline) JoinEntry(target *Target, onDone func(error)) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	changes, isQueued := p.queued[target]
	if isQueued {
		p.queued[target] = append(changes, &Change{OnDone: onDone})
	}
	return isQueued
}

// takeQueued returns the changes of the next batch. If there are none, the caller must stop.
func (p *Pipeline) takeQueued() (batch changeSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batch, p.queued, p.isRunning = p.queued, nil, p.queued != nil
	return batch
}

// Flush proposes the queued changes, now or after the current batch.
func (p *Pipeline) Flush() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queued != nil && !p.isRunning {
		p.isRunning = true
		p.Tasks.Go(p.runProposer)
	}
}

func (p *Pipeline) runProposer() {
	const averagedBatchCount = 8
	for batch := p.takeQueued(); batch != nil; batch = p.takeQueued() {
		latency := p.proposeAndWait(p.background.moveTo(batch), min(max(2*p.usualLatency, minBatchTimeout), maxBatchTimeout))
		p.usualLatency += (latency - p.usualLatency) / averagedBatchCount
	}
}

// proposeAndWait waits until all entries are done or timeout has passed. It returns
// the latency of the first that was done, or timeout.
func (p *Pipeline) proposeAndWait(batch changeSet, timeout time.Duration) time.Duration {
	startTime, firstLatency := time.Now(), new(atomic.Int64)
	pendingCount, done := new(atomic.Int64), make(chan struct{})
	proposals := batch.buildProposals(func(report func()) {
		report()
		firstLatency.CompareAndSwap(0, int64(time.Since(startTime)))
		if pendingCount.Add(-1) == 0 {
			close(done)
		}
	})
	pendingCount.Store(int64(len(proposals)))
	p.ProposeAll(proposals)
	select {
	case <-done:
	case <-time.After(timeout):
	}
	return min(cmp.Or(time.Duration(firstLatency.Load()), timeout), timeout)
}
