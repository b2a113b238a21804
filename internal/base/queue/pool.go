package queue

import (
	"context"
	"sync/atomic"
)

// GoroutinePool reuses goroutines, and with them the stacks that their earlier tasks
// have grown. It does not limit concurrency, so no task waits for another.
type GoroutinePool struct {
	done         <-chan struct{}
	tasks        chan func()
	maxIdleCount int64
	idleCount    atomic.Int64
}

// NewGoroutinePool returns a pool that keeps up to maxIdleCount goroutines until ctx ends.
func NewGoroutinePool(ctx context.Context, maxIdleCount int64) *GoroutinePool {
	return &GoroutinePool{done: ctx.Done(), tasks: make(chan func()), maxIdleCount: maxIdleCount}
}

// StartTask runs task on an idle goroutine or on a new one, even after the pool's context has ended.
func (p *GoroutinePool) StartTask(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runTasks(task)
	}
}

func (p *GoroutinePool) runTasks(task func()) {
	for ; task != nil; task = p.awaitTask() {
		task()
	}
}

// awaitTask returns nil if the calling goroutine is to exit.
func (p *GoroutinePool) awaitTask() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > p.maxIdleCount {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-p.done:
		return nil
	}
}
