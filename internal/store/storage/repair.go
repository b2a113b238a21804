package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/proto/pb"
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

// MissingCopyError reports that no other store has provided a damaged part of a file.
type MissingCopyError struct {
	// FailedNodeIDs are the stores that did not respond, or whose own copy is damaged.
	FailedNodeIDs []uint64
	Cause         error
}

func (e *MissingCopyError) Error() string {
	return "no other store has provided a copy of the file: " + e.Cause.Error()
}

func (e *MissingCopyError) Unwrap() error { return e.Cause }

func isCopyMissing(err error) bool {
	_, isMissing := errors.AsType[*MissingCopyError](err)
	return isMissing
}

// discardReplicas follows a repairFile that returned repairError. The peers may have the same rows in other
// files, and then send snapshots. It returns an error that wraps repairError, unless the replicas are deleted.
func (e *Engine) discardReplicas(fileNumber uint64, repairError error, listShardIDs func() []uint64) error {
	failure, isMissing := errors.AsType[*MissingCopyError](repairError)
	if !isMissing {
		return repairError
	}
	if err := e.DiscardReplicas(fileNumber, listShardIDs, failure); err != nil {
		return fmt.Errorf("%w; its replicas cannot be replaced: %w", repairError, err)
	}
	e.Logger.Warn("the replicas that used a damaged run file are deleted, and will be received from other stores", "error", repairError)
	return nil
}

// DamagedFile is a stored file that Open has found damaged or missing.
type DamagedFile struct {
	table.FileDescriptor
	// ShardIDs are the shards and staged imports that used the file at Open.
	ShardIDs []uint64

	damage error
	// repairError is the result of the repair in Open, until the first ResolveDamage.
	repairError error
}

// GetDamage returns the error with which the file failed to open.
func (f *DamagedFile) GetDamage() error { return f.damage }

// ResolveDamage repairs file, or else deletes the replicas that are quarantined for it. It may be repeated after a failure.
func (e *Engine) ResolveDamage(file *DamagedFile) (err error) {
	if slices.ContainsFunc(file.ShardIDs, e.Catalog.HasDeferredRuns) {
		if err, file.repairError = file.repairError, nil; err == nil {
			err = e.repairDeferredFile(file)
		}
		if err != nil {
			if err = e.discardReplicas(file.Number, err, func() []uint64 { return nil }); err == nil {
				// No record may name the file once its number is free.
				err = e.Catalog.removeStagedImports(file.ShardIDs)
			}
		}
	}
	if err == nil {
		e.Directory.CancelReservation(file.Number)
	}
	return err
}

func (e *Engine) repairDeferredFile(file *DamagedFile) error {
	if err := e.repairFile(file.FileDescriptor, file.damage); err != nil {
		return err
	}
	f, err := openStoredFile(e.Directory, file.FileDescriptor)
	if err == nil {
		e.Catalog.retainDeferredFile(e.Directory, f.Number, file.ShardIDs)
		f.Release()
	}
	return err
}

// maxRepairCount ends the repairs of a file whose disk loses them, or whose damage has valid checksums.
const maxRepairCount, repairInterval = 8, time.Second

// repairTable has the files that this process has found damaged, by number.
type repairTable struct {
	mutex     sync.Mutex
	counts    map[uint64]int
	isRunning map[uint64]bool
}

func (t *repairTable) hasRunningRepair(fileNumber uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isRunning[fileNumber]
}

// startRepair reports whether the damaged file is being repaired. If that fails, and the file's replicas
// cannot be discarded, the node stops.
func (e *Engine) startRepair(damage *table.CorruptionError) bool {
	t, number := &e.repairs, damage.FileNumber
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isRunning[number] || t.counts[number] == maxRepairCount {
		return t.isRunning[number]
	}
	f := e.Directory.RetainFile(number)
	if f == nil {
		return false
	}
	t.isRunning[number], t.counts[number] = true, t.counts[number]+1
	e.Tasks.Go(func() {
		defer f.Release()
		err := e.repairFile(table.FileDescriptor{Number: f.Number, Content: f.GetContent()}, damage)
		// A compaction may have replaced the file on all stores meanwhile.
		hasFailed := err != nil && e.ctx.Err() == nil && f.LiveBytes.Load() > 0
		isUnused := hasFailed && e.isDamageUnused(f, err)
		if hasFailed && !isUnused {
			if err := e.discardUsers(f, err); err != nil && e.ctx.Err() == nil {
				e.Fail(fmt.Errorf("data engine: %w", err))
			}
		}
		// Reads that began before the repair may still report the damage.
		_ = rpc.Sleep(e.ctx, repairInterval)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if delete(t.isRunning, number); isUnused {
			t.counts[number]--
		}
	})
	return true
}

// discardUsers is discardReplicas for an open file. Replicas that use only its intact sections remain.
func (e *Engine) discardUsers(f *table.File, repairError error) error {
	unrepaired, isPartial := errors.AsType[*table.UnrepairedError](repairError)
	if !isPartial {
		return repairError
	}
	return e.discardReplicas(f.Number, repairError, func() []uint64 { return e.Catalog.listShardsUsingSections(f, unrepaired.SectionIndexes) })
}

// isDamageUnused reports whether the repair that returned err has left damage only in sections of f
// that no stored run uses. Transfers omit such sections, so no other store may have them.
func (e *Engine) isDamageUnused(f *table.File, err error) bool {
	unrepaired, isPartial := errors.AsType[*table.UnrepairedError](err)
	if !isPartial || e.Catalog.mayUseSections(f, unrepaired.SectionIndexes) {
		return false
	}
	e.Logger.Warn("a run file remains damaged in sections that no shard uses", "error", err)
	return true
}

// SplitRuns is runs.Split for a caller that cannot fail. It waits for the repair of damaged files,
// or until stopping is closed.
func (e *Engine) SplitRuns(runs lsm.Partitions, boundary []byte, stopping <-chan struct{}) (left, right lsm.Partitions, err error) {
	for {
		left, right, err = runs.Split(boundary)
		if damage, isDamage := errors.AsType[*table.CorruptionError](err); !isDamage || !e.startRepair(damage) {
			return left, right, err
		}
		select {
		case <-time.After(repairInterval / 10):
		case <-stopping:
			return nil, nil, multiraft.ErrStopped
		case <-e.ctx.Done():
			return nil, nil, multiraft.ErrStopped
		}
	}
}

// ReadWithRepairs calls read again after the repair of each damaged file that it reports. It
// returns a failure that names the file if that is still damaged, and otherwise the result of CheckError.
func (e *Engine) ReadWithRepairs(read func() error) error {
	for isAwaited := map[uint64]bool{}; ; {
		err := read()
		damage, isDamage := errors.AsType[*table.CorruptionError](err)
		if isDamage && isAwaited[damage.FileNumber] {
			return pb.NewFailure(pb.Failure_INVALID, "a damaged run file was not repaired: %v", err)
		}
		if !isDamage || !e.startRepair(damage) {
			return e.CheckError(err)
		}
		isAwaited[damage.FileNumber] = true
		for e.repairs.hasRunningRepair(damage.FileNumber) {
			if err := rpc.Sleep(e.ctx, repairInterval/10); err != nil {
				return e.CheckError(multiraft.ErrStopped)
			}
		}
	}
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
