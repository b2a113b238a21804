package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/cutwater/cutwater/observer"
)

// smallBacklog is a backlog limit that the load reaches within a second.
const smallBacklog = 8

// checkBackpressure pauses all workers until ingest is refused and the notifications of
// another observer are spilled. It kills the stores in that state.
func (r *run) checkBackpressure() error {
	restartWithBacklog := func(maxBacklog int) error {
		stores := r.cluster.listProcesses(roleStore)
		for _, store := range stores {
			store.updateConditions(func(next *conditions) { next.MaxBacklog = maxBacklog })
		}
		return r.restartStores(stores...)
	}
	signalWorkers := func(signal syscall.Signal) {
		for _, worker := range r.cluster.listProcesses(roleWorker) {
			worker.sendSignal(signal)
		}
	}
	signalWorkers(syscall.SIGSTOP)
	err := runSteps(
		func() error { return restartWithBacklog(smallBacklog) },
		func() error { return r.waitForRefusal("backlog limit") },
		func() error { return r.waitForProgress("spill notifications", r.checkSpilled) },
		func() error { return r.waitForProgress("commit without workers", r.storage.TryCommitToAllTables) },
		func() error { return r.waitForStatus(`index +lag ([2-9]|\d\d)[.\d]* ?s, backlog [1-9]`) },
		func() error { return restartWithBacklog(0) },
	)
	signalWorkers(syscall.SIGCONT)
	if err != nil {
		return err
	}
	return r.checkProgress()
}

// restartStores kills stores, and returns once every shard serves.
func (r *run) restartStores(stores ...*process) error {
	for _, store := range stores {
		store.kill()
	}
	if err := forEachProcess(stores, (*process).start); err != nil {
		return err
	}
	return r.waitForProgress("restart the stores", func(ctx context.Context) error {
		_, err := r.client.GetStableTimestamp(ctx)
		return err
	})
}

// waitForRefusal waits until the gateway refuses a request of the load for cause.
func (r *run) waitForRefusal(cause string) error {
	r.crawl.LastRefusal.Store("")
	return r.waitForProgress("refuse ingest", func(context.Context) error {
		if message, _ := r.crawl.LastRefusal.Load().(string); !strings.Contains(message, cause) {
			return fmt.Errorf("expected status 429 with %q, the last one had %q", cause, message)
		}
		return nil
	})
}

func (r *run) checkSpilled(ctx context.Context) error {
	for _, o := range r.storage.ListObservers() {
		if progress, err := observer.GetProgress(ctx, r.client, o); err != nil || progress.IsSpilled {
			return err
		}
	}
	return errors.New("no observer has spilled notifications")
}
