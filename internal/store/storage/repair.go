package storage

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cutwater/cutwater/internal/lsm/table"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/store/events"
)

// Scrubbing reads at most 1 MiB a second, so a pass over 320 GB takes four days.
const (
	scrubStepBytes, scrubStepInterval = 8 << 20, 8 * time.Second
	firstScrubDelay, scrubPassDelay   = 10 * time.Minute, 6 * time.Hour
)

// repairFile returns an error that wraps damage, unless it has repaired the file.
func (e *Engine) repairFile(file table.FileDescriptor, damage error) error {
	e.Logger.Warn("a run file is damaged; repairing it from another store", "error", damage)
	if err := e.RepairFromPeer(file); err != nil {
		return fmt.Errorf("%w; its repair failed: %w", damage, err)
	}
	e.Events.Record(events.RepairedFile, 1)
	return nil
}

// startRepair reports whether the damaged file is open. If so, it repairs that in the
// background, or else stops the node.
func (e *Engine) startRepair(damage *table.CorruptionError) bool {
	f := e.Directory.RetainFile(damage.FileNumber)
	if f == nil {
		return false
	}
	if _, isRunning := e.repairs.LoadOrStore(f, nil); isRunning {
		f.Release()
		return true
	}
	e.Tasks.Go(func() {
		defer f.Release()
		defer e.repairs.Delete(f)
		err := e.repairFile(table.FileDescriptor{Number: f.Number, Content: f.GetContent()}, damage)
		// A compaction may have replaced the file on all stores meanwhile.
		if err != nil && e.ctx.Err() == nil && f.LiveBytes.Load() > 0 {
			e.Fail(fmt.Errorf("data engine: %w", err))
		}
	})
	return true
}

// RunScrubber verifies the checksums of all run files in turn, until the store stops. The order is
// random, so that frequent restarts exempt no file.
func (e *Engine) RunScrubber() {
	for delay := firstScrubDelay; rpc.Sleep(e.ctx, delay) == nil; delay = scrubPassDelay {
		numbers := e.Directory.ListFileNumbers()
		for _, index := range rand.Perm(len(numbers)) {
			e.scrubFile(numbers[index])
		}
	}
}

// scrubFile retains the file only during each step.
func (e *Engine) scrubFile(number uint64) {
	for sectionIndex := 0; rpc.Sleep(e.ctx, scrubStepInterval) == nil; {
		f := e.Directory.RetainFile(number)
		if f == nil {
			return
		}
		var err error
		sectionIndex, err = f.CheckSections(sectionIndex, scrubStepBytes)
		_ = e.CheckError(err)
		if f.Release(); sectionIndex == 0 {
			return
		}
	}
}
