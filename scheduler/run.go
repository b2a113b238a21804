package scheduler

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/scheduler/internal/policy"
)

// Options configures Run.
type Options struct {
	// Parallelism is the greatest number of tasks that run at once. Zero means 1.
	Parallelism int
	// MinStallTimeout is the least time for which an attempt may report no progress before its task is
	// repeated. Zero repeats no task, for work that must not be interrupted.
	MinStallTimeout time.Duration
}

// TaskFunc runs one attempt of task, and returns promptly once ctx ends. If it can tell that it is
// advancing, it calls reportProgress, which is cheap and safe for concurrent use.
type TaskFunc[Task any] func(ctx context.Context, task Task, reportProgress func()) error

var errStalled = errors.New("the attempt has reported no progress")

// Run returns once runTask has succeeded for every task, or with the first error. It takes the next task
// from tasks only when it can start it, so the sequence may claim tasks that other processes could run.
//
// An attempt that reports nothing for twice the mean duration of a task is canceled. The next attempt
// starts after it has returned, so a task never has two in this process.
func Run[Task any](ctx context.Context, options Options, tasks iter.Seq2[Task, error], runTask TaskFunc[Task]) error {
	nextTask, stop := iter.Pull2(tasks)
	defer stop()
	taskMutex := make(chan struct{}, 1) // It is held across requests, for which sync.Mutex stops virtual time.
	runner := &attemptRunner{policy: policy.StallPolicy{MinTimeout: options.MinStallTimeout}}
	group, ctx := errgroup.WithContext(ctx)
	for range max(options.Parallelism, 1) {
		group.Go(func() error {
			for ctx.Err() == nil {
				taskMutex <- struct{}{}
				task, err, exists := nextTask()
				<-taskMutex
				if err == nil && exists {
					err = runner.runAttempts(ctx, func(ctx context.Context, reportProgress func()) error {
						return runTask(ctx, task, reportProgress)
					})
				}
				if err != nil || !exists {
					return err
				}
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

// attemptRunner applies one StallPolicy to concurrent tasks.
type attemptRunner struct {
	mutex  sync.Mutex
	policy policy.StallPolicy
}

func (r *attemptRunner) runAttempts(ctx context.Context, runAttempt func(context.Context, func()) error) error {
	if r.policy.MinTimeout == 0 {
		return runAttempt(ctx, func() {})
	}
	for repeatCount := 0; ; repeatCount++ {
		r.mutex.Lock()
		timeout := r.policy.GetTimeout(repeatCount)
		r.mutex.Unlock()
		attemptContext, cancel := context.WithCancelCause(ctx)
		startTime, timer := time.Now(), time.AfterFunc(timeout, func() { cancel(errStalled) })
		err := runAttempt(attemptContext, func() { timer.Reset(timeout) })
		timer.Stop()
		cancel(nil)
		if err == nil {
			r.mutex.Lock()
			r.policy.RecordCompletion(time.Since(startTime))
			r.mutex.Unlock()
		}
		if err == nil || ctx.Err() != nil || !errors.Is(context.Cause(attemptContext), errStalled) {
			return err
		}
	}
}
