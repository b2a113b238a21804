package table

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/process/timeslice"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// maxUnsyncedBytes makes a writer wait for the disk. An fsync of the Raft log can
// queue behind everything that has been written and not synced.
const maxUnsyncedBytes = 4 << 20

// WritePolicy says how a Writer shares the space and the time of the disk.
type WritePolicy struct {
	Priority                   diskspace.Priority
	WaitsForSpace, IsThrottled bool
	// MayPause, unless nil, reports whether the writer may now pause for a saturated CPU. If not, it does not yield.
	MayPause func() bool
}

// The policies of flushes and of received snapshots.
var (
	FlushPolicy    = WritePolicy{Priority: diskspace.Reclamation, WaitsForSpace: true}
	SnapshotPolicy = WritePolicy{Priority: diskspace.Reclamation}
)

// Writer writes one run. Call Finish or Abort.
type Writer struct {
	ctx           context.Context
	directory     *Directory
	number        uint64
	output        vfs.File
	unsyncedBytes int
	err           error
	// countedBytes is the writer's part of Directory.fileBytes.
	countedBytes int64

	policy     WritePolicy
	task       timeslice.Task
	blockBytes int
	// Keys at or below collectedTimestamp do not count as uncollected.
	collectedTimestamp uint64
	summary            kv.Summary

	block   blockEncoder
	lastKey []byte
	// groupLength is that of lastKey, or zero at the start of a section.
	groupLength int

	// The open section.
	data, ends, separators []byte
	groupHashes            []uint64
	usage                  kv.Usage
	maxTimestamp           uint64

	fileIndex []byte
	// hash covers the written bytes. copied is nil unless they are those of a Copy.
	hash   xxh3.Hasher
	copied *Content
	// added is kept only if invariants are enabled.
	added addedEntries
}

// CreateFile starts a run whose keys have been collected up to collectedTimestamp,
// which may be zero. Cancelling ctx makes the writer fail. It has SnapshotPolicy.
func (d *Directory) CreateFile(ctx context.Context, collectedTimestamp uint64) *Writer {
	w := &Writer{ctx: ctx, directory: d, policy: SnapshotPolicy, number: d.lastNumber.Add(1), collectedTimestamp: collectedTimestamp, blockBytes: d.Options.BlockBytes}
	if collectedTimestamp != 0 {
		w.blockBytes = d.Options.getCollectedBlockBytes()
	}
	return w
}

// Add appends an entry. It fails unless key is above all earlier keys.
func (w *Writer) Add(key, value []byte) error {
	sharedLength := crbytes.CommonPrefix(w.lastKey, key)
	if !kv.IsAscending(w.lastKey, key, sharedLength) {
		return fmt.Errorf("key %q is not above key %q", key, w.lastKey)
	}
	if invariants.Enabled {
		w.added.recordEntry(key, value)
	}
	options := &w.directory.Options
	isNewGroup := sharedLength < w.groupLength || w.groupLength == 0
	if w.block.isFull(w.blockBytes, isNewGroup, value) {
		w.endBlock()
	}
	if isNewGroup || w.groupLength == 0 {
		w.groupLength = options.Schema.GetGroupLength(key)
		w.groupHashes = append(w.groupHashes, kv.HashGroup(key[:w.groupLength]))
	}
	w.lastKey = append(w.lastKey[:sharedLength], key[sharedLength:]...)
	if w.block.isEmpty() {
		w.separators = append(w.separators, key[:sharedLength+1]...)
	}
	w.block.addEntry(key, value, w.groupLength, options.Schema.VersionLength, isNewGroup)

	timestamp, isDeletion := options.Schema.Describe(key)
	w.usage.Record(key, value)
	if w.maxTimestamp = max(w.maxTimestamp, timestamp); timestamp > w.collectedTimestamp {
		w.summary.RecordUncollected(key, value, isDeletion)
	}
	return w.err
}

// yieldCPU lets other goroutines run, as far as the policy allows.
func (w *Writer) yieldCPU() {
	isPaced := w.policy.MayPause != nil
	if isPaced && !w.policy.MayPause() {
		// At the end of a long run queue, a writer would get too little time to catch up.
		return
	}
	w.task.Scheduler, w.task.IsBackground = w.directory.Options.Scheduler, w.policy.IsThrottled || isPaced
	w.task.Yield()
}

func (w *Writer) endBlock() {
	w.yieldCPU()
	w.data = w.block.appendBlock(w.data)
	w.ends = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(w.ends, uint32(len(w.data))), uint32(len(w.separators)))
	// Keys with a long common prefix have small blocks and long separators. A cursor holds a whole index.
	if max(len(w.data), len(w.separators)) >= w.directory.Options.SectionBytes {
		w.endSection()
	}
}

func (w *Writer) endSection() {
	dataLength := len(w.data)
	w.data = append(append(binary.LittleEndian.AppendUint32(w.data, uint32(len(w.ends)/8)), w.ends...), w.separators...)
	w.data = sealBlock(appendFilter(w.data, w.groupHashes, dataLength), dataLength, encodingPlain)

	separator := w.separators[:binary.LittleEndian.Uint32(w.ends[4:])]
	ended := Section{separator: separator, dataLength: dataLength, indexLength: len(w.data) - dataLength, usage: w.usage, maxTimestamp: w.maxTimestamp}
	w.fileIndex = ended.appendIndexEntry(w.fileIndex)
	w.summary.Total = w.summary.Total.Add(w.usage)
	w.writeBytes(w.data)
	w.data, w.ends, w.separators, w.groupHashes = w.data[:0], w.ends[:0], w.separators[:0], w.groupHashes[:0]
	w.groupLength, w.usage, w.maxTimestamp = 0, kv.Usage{}, 0
}

func (w *Writer) writeBytes(data []byte) {
	if w.err == nil {
		w.err = cmp.Or(w.ctx.Err(), w.requestSpace(int64(len(data))))
	}
	if w.err == nil && w.output == nil {
		w.output, w.err = w.createOutput()
	}
	if w.err == nil {
		w.setCountedBytes(w.countedBytes + int64(len(data)))
		_, _ = w.hash.Write(data) // It never fails. The write may modify data.
		_, w.err = w.output.Write(data)
	}
	if w.unsyncedBytes += len(data); w.err == nil && w.unsyncedBytes >= maxUnsyncedBytes {
		w.unsyncedBytes, w.err = 0, w.syncOutput()
	}
}

func (w *Writer) createOutput() (vfs.File, error) {
	options := &w.directory.Options
	err := options.Disk.CheckInode()
	if err != nil && w.policy.WaitsForSpace {
		err = options.Disk.WaitForInode(w.ctx)
	}
	if err != nil {
		return nil, err
	}
	return options.FS.Create(w.directory.GetPath(w.number), vfs.WriteCategoryUnspecified)
}

func (w *Writer) setCountedBytes(byteCount int64) {
	w.directory.fileBytes.Add(byteCount - w.countedBytes)
	w.countedBytes = byteCount
}

func (w *Writer) requestSpace(byteCount int64) error {
	if w.policy.WaitsForSpace {
		return w.directory.Options.Disk.WaitForSpace(w.ctx, w.policy.Priority, byteCount)
	}
	return w.directory.Options.Disk.CheckSpace(w.policy.Priority, byteCount)
}

func (w *Writer) syncOutput() error {
	if !w.policy.IsThrottled {
		return w.output.SyncData()
	}
	return w.directory.Options.IOBudget.RunWrite(w.ctx, w.output.SyncData)
}

// Finish makes the file durable. It returns no run if nothing was added, and
// otherwise one for the keys [lower, upper), which the caller must release.
func (w *Writer) Finish(lower, upper []byte) (Runs, error) {
	if !w.block.isEmpty() {
		w.endBlock()
	}
	if len(w.ends) > 0 {
		w.endSection()
	}
	if len(w.fileIndex) == 0 {
		return nil, nil
	}
	block := sealBlock(w.fileIndex, 0, encodingPlain)
	w.writeBytes(binary.LittleEndian.AppendUint32(block, uint32(len(block))))
	content := w.identifyContent()
	if w.err == nil {
		w.err = errors.Join(w.output.SyncData(), w.output.Close(), w.directory.handle.Sync())
		w.output = nil
	}
	if w.err != nil {
		w.Abort()
		return nil, fmt.Errorf("write %s: %w", w.directory.GetPath(w.number), w.err)
	}
	defer w.setCountedBytes(0)
	runs, err := w.directory.OpenRuns([]RunDescriptor{{FileNumber: w.number, Lower: lower, Upper: upper, Summary: w.summary}})
	if err != nil {
		return nil, err
	}
	if runs[0].File.SetContent(content); invariants.Enabled {
		w.added.checkFile(runs[0].File)
	}
	return runs, nil
}

// Abort discards the file.
func (w *Writer) Abort() {
	if w.output != nil {
		_ = w.output.Close()
		w.output = nil
	}
	w.directory.removeFile(w.number)
	w.setCountedBytes(0)
}
