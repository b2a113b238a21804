package blocklist

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
)

// MaintainBlocks refreshes the cache and resumes abandoned sweeps until ctx ends.
func (s *Sweeper) MaintainBlocks(ctx context.Context, logger *slog.Logger) {
	var group sync.WaitGroup
	for _, task := range []func(context.Context) error{s.cache.RefreshBlockList, (&sweepMonitor{sweeper: s}).resumeAbandonedSweeps} {
		group.Go(func() {
			_ = indexwait.PollUntil(ctx, blockRefreshInterval, func() (bool, error) {
				if err := task(ctx); err != nil && ctx.Err() == nil && !client.IsTransient(err) {
					logger.Warn("block maintenance failed and will be retried", "error", err)
				}
				return false, nil
			})
		})
	}
	group.Wait()
}

// sweepMonitor finds the sweeps that commit nothing. It measures that on the local monotonic
// clock, since the time in the oracle's timestamps can stand still.
type sweepMonitor struct {
	sweeper *Sweeper
	// progressByBlock has the blocks that needed a sweep at the last call.
	progressByBlock map[Block]sweepProgress
}

// sweepProgress is a version of a block's cell, and when it was first read.
type sweepProgress struct {
	cellTimestamp client.Timestamp
	readTime      time.Time
}

func (m *sweepMonitor) resumeAbandonedSweeps(ctx context.Context) (err error) {
	list := m.sweeper.cache.list.Load()
	if list == nil {
		return nil
	}
	previous := m.progressByBlock
	m.progressByBlock = map[Block]sweepProgress{}
	for _, status := range list.blocks {
		if status.State != BlockActive {
			m.progressByBlock[status.Block] = previous[status.Block]
			// A sweep that keeps failing must not hold up the others.
			err = errors.Join(err, m.resumeIfAbandoned(ctx, status.Block))
		}
	}
	return err
}

func (m *sweepMonitor) resumeIfAbandoned(ctx context.Context, block Block) error {
	var stored StoredBlock
	isAbandoned := false
	_, err := m.sweeper.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) (err error) {
		if stored, err = m.sweeper.readSweptBlock(ctx, transaction, block); err != nil {
			return err
		}
		if stored.Timestamp != m.progressByBlock[block].cellTimestamp {
			m.progressByBlock[block] = sweepProgress{stored.Timestamp, time.Now()}
		}
		if isAbandoned = stored.needsSweep() && time.Since(m.progressByBlock[block].readTime) > abandonedSweepTimeout; isAbandoned {
			// The write keeps the other processes from also taking over.
			stored.WriteCell(transaction)
		}
		return nil
	})
	if err == nil && isAbandoned {
		err = m.sweeper.sweepBlock(ctx, stored.BlockStatus)
	}
	if errors.Is(err, ErrBlockSuperseded) {
		return nil
	}
	return err
}
