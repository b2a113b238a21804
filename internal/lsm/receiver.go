package lsm

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/diskspace"
)

// ErrIncompleteTransfer is wrapped by the error for a run whose file has not been received.
var ErrIncompleteTransfer = errors.New("transfer is incomplete")

// Receiver stores the files of a Sender, and then builds the partitions of a view from
// them. It outlives a failed sender, so that the next one resumes. It needs one caller at
// a time, and must be closed. After a crash, its files are unused ones.
type Receiver struct {
	ctx          context.Context
	directory    *Directory
	held, needed Inventory
	// copies has a run of the copy of each held file, by the sender's file number.
	copies map[uint64]Runs
	// file is nil between two files, and entries is nil until OpenPartitions.
	file    *FileWriter
	entries *flushWriter
}

// NewReceiver returns a receiver without files. Cancelling ctx makes its writes fail.
func (d *Directory) NewReceiver(ctx context.Context) *Receiver {
	return &Receiver{ctx: ctx, directory: d, copies: map[uint64]Runs{}}
}

// GetInventory returns the files that are complete. It is valid until the next call.
func (r *Receiver) GetInventory() Inventory { return r.held }

// GetDiskBytes returns the size of the files that are complete.
func (r *Receiver) GetDiskBytes() (byteCount int64) {
	for _, runs := range r.copies {
		byteCount += runs[0].file.diskBytes
	}
	return byteCount
}

// SelectFiles implements FileSink.
func (r *Receiver) SelectFiles(needed Inventory) error {
	r.held, r.needed = r.held.selectCovering(needed), needed
	for number, runs := range r.copies {
		if r.held.Sections[number] == nil {
			runs.Release()
			delete(r.copies, number)
		}
	}
	return nil
}

// WriteSections implements FileSink.
func (r *Receiver) WriteSections(data []byte) error {
	if r.file == nil {
		r.file = r.directory.CreateFile(r.ctx, 0)
	}
	r.file.write(data)
	return r.file.err
}

// FinishFile implements FileSink.
func (r *Receiver) FinishFile(number uint64, fileIndex []byte) error {
	if r.file == nil || len(fileIndex) == 0 || r.needed.Sections[number] == nil || r.copies[number] != nil {
		return fmt.Errorf("%w: file %d is empty, repeated or not selected", ErrIncompleteTransfer, number)
	}
	r.file.fileIndex = slices.Clone(fileIndex)
	runs, err := r.file.Finish(nil, nil)
	if r.file = nil; err == nil {
		r.copies[number], r.held.Sections[number] = runs, r.needed.Sections[number]
	}
	return err
}

// OpenPartitions takes the partitions of the view of Sender.SendView, with the sender's file
// numbers, which it replaces. The keys of the view are at or above lower.
func (r *Receiver) OpenPartitions(descriptors []PartitionDescriptor, lower []byte) error {
	r.DiscardUnfinished()
	for _, descriptor := range descriptors {
		for index := range descriptor.Runs {
			run := &descriptor.Runs[index]
			if r.copies[run.FileNumber] == nil {
				return fmt.Errorf("%w: file %d is missing", ErrIncompleteTransfer, run.FileNumber)
			}
			run.FileNumber = r.copies[run.FileNumber][0].FileNumber
		}
	}
	partitions, err := r.directory.OpenPartitions(descriptors)
	r.entries = r.directory.newFlushWriter(r.ctx, diskspace.Snapshot, partitions, lower)
	return err
}

var errNoPartitions = fmt.Errorf("%w: the partitions are missing", ErrIncompleteTransfer)

// AddEntry takes the entries of View.VisitUnflushed, after OpenPartitions.
func (r *Receiver) AddEntry(key, value []byte) error {
	if r.entries == nil {
		return errNoPartitions
	}
	return r.entries.addEntry(key, value)
}

// Finish returns durable partitions with all keys of the view, which are below upper.
// The caller must release them.
func (r *Receiver) Finish(upper []byte) (Partitions, error) {
	if r.entries == nil {
		return nil, errNoPartitions
	}
	flushed, err := r.entries.finishFlush(upper)
	if err != nil {
		return nil, err
	}
	partitions := r.entries.partitions.addRuns(flushed)
	r.entries = nil
	return partitions, nil
}

// DiscardUnfinished prepares for another sender. Only the files of GetInventory remain.
func (r *Receiver) DiscardUnfinished() {
	if r.file != nil {
		r.file.Abort()
	}
	if r.entries != nil {
		r.entries.Abort()
		r.entries.partitions.Release()
	}
	r.file, r.entries = nil, nil
}

// Close deletes the files that the result of Finish does not use.
func (r *Receiver) Close() {
	r.DiscardUnfinished()
	_ = r.SelectFiles(Inventory{})
}

// VisitUnflushed passes the entries that are not in v.Partitions to visit.
func (v *View) VisitUnflushed(visit Visitor) error {
	return keepAll(&View{schema: v.schema, memtables: v.memtables}, visit)
}
