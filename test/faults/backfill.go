package main

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/faults/workload"
)

// backfillMarkerName is the file in a run's directory that makes its workers run the
// backfilled observers.
const backfillMarkerName = "backfill_started"

// startOperatorTasks starts a backfill in the second quarter of the faults, and a backup
// in the third or, for one seed in two, together with the backfill.
func (r *run) startOperatorTasks(loadContext context.Context) {
	// The schedule and the topology changes use the streams below 3.
	random, quarter := rand.New(rand.NewPCG(r.seed, 3)), r.duration/4
	backfillDelay := quarter + time.Duration(random.Int64N(int64(quarter)))
	backupDelay := backfillDelay + time.Duration(random.IntN(2))*quarter
	r.startOperatorTask(backfillDelay, func() error { return r.runBackfill(loadContext) })
	r.startOperatorTask(backupDelay, r.checkBackup)
}

func (r *run) startOperatorTask(delay time.Duration, task func() error) {
	r.operatorTasks.Go(func() {
		if rpc.Sleep(r.ctx, delay) == nil {
			r.failOnError(task())
		}
	})
}

// runBackfill registers the observers at the same time as the workers do.
func (r *run) runBackfill(loadContext context.Context) error {
	if err := writeBackfillMarker(r.directory); err != nil {
		return err
	}
	err := r.waitForProgress("register the backfilled observers", func(ctx context.Context) error {
		return observer.Register(ctx, r.client, r.storage.ListBackfilledObservers()...)
	})
	if err == nil {
		r.storage.CheckQueueUnderLoad(loadContext)
	}
	return err
}

func writeBackfillMarker(runDirectory string) error {
	return os.WriteFile(filepath.Join(runDirectory, backfillMarkerName), nil, 0o644)
}

func (c *child) runBackfilledObservers(ctx context.Context, storage *workload.Storage) error {
	for {
		if _, err := os.Stat(filepath.Join(c.RunDirectory, backfillMarkerName)); err == nil {
			return observer.Run(ctx, storage.Client, observer.Options{Logger: c.logger}, storage.ListBackfilledObservers()...)
		}
		if rpc.Sleep(ctx, pollInterval) != nil {
			return nil
		}
	}
}
