package lsm

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/cutwater/cutwater/internal/diskspace"
)

// ErrIncompleteTransfer is wrapped by the error for a run whose file has not been received,
// or not been proved equal to the sender's.
var ErrIncompleteTransfer = errors.New("transfer is incomplete")

// Receiver stores the files of a Sender, and then builds the partitions of a view from
// them. It outlives a failed sender and its own process, so that the next sender resumes. It
// needs one caller at a time.
type Receiver struct {
	ctx       context.Context
	directory *Directory
	origin    Origin
	// copies is by the sender's file number.
	copies map[uint64]*fileCopy
	// open is nil between two files, and entries is nil until OpenPartitions.
	open    *fileCopy
	entries *flushWriter
}

// NewReceiver returns a receiver without files. Cancelling ctx makes its writes fail.
func (d *Directory) NewReceiver(ctx context.Context) *Receiver {
	return &Receiver{ctx: ctx, directory: d, copies: map[uint64]*fileCopy{}}
}

// OpenReceivers returns the receivers that earlier processes did not close, at most one for each tree.
func (d *Directory) OpenReceivers(ctx context.Context) ([]*Receiver, error) {
	names, err := d.options.FS.List(d.getRecordDirectory())
	receiversByTree := map[uint64]*Receiver{}
	for _, name := range names {
		number, parseError := strconv.ParseUint(name, 10, 64)
		if parseError != nil || name != strconv.FormatUint(number, 10) {
			continue
		}
		c := d.openCopy(ctx, number)
		if c == nil {
			err = errors.Join(err, d.options.FS.Remove(d.getRecordPath(number)))
			continue
		}
		r := cmp.Or(receiversByTree[c.origin.TreeID], d.NewReceiver(ctx))
		receiversByTree[c.origin.TreeID] = r
		r.addStoredCopy(c)
	}
	return slices.Collect(maps.Values(receiversByTree)), err
}

// addStoredCopy prefers the later of two conflicting copies, since a crash can undo a deletion.
func (r *Receiver) addStoredCopy(c *fileCopy) {
	for _, other := range r.copies {
		if other.origin == c.origin && other.header.Number != c.header.Number {
			continue
		}
		if other.layout.number > c.layout.number {
			c.remove()
			return
		}
		r.removeCopy(other)
	}
	r.origin, r.copies[c.header.Number] = c.origin, c
}

func (r *Receiver) removeCopy(c *fileCopy) {
	c.remove()
	delete(r.copies, c.header.Number)
}

// GetOrigin returns the sender of the files.
func (r *Receiver) GetOrigin() Origin { return r.origin }

// BeginTransfer prepares for a sender, and returns the argument of its NewSender. It deletes the
// files of another origin. After a restart it reads the others.
func (r *Receiver) BeginTransfer(origin Origin) Inventory {
	if r.Suspend(); origin != r.origin {
		r.Close()
	}
	r.origin = origin
	inventory := Inventory{}
	for number, c := range r.copies {
		if c.digest == nil {
			c.readStoredSections()
		}
		inventory[number] = HeldFile{Sections: c.header.Sections, SectionCount: c.sectionCount, Digest: c.digest.Sum(nil), IsFinished: c.runs != nil}
	}
	return inventory
}

// GetDiskBytes returns the size of the files.
func (r *Receiver) GetDiskBytes() (byteCount int64) {
	for _, c := range r.copies {
		byteCount += c.getDiskBytes()
	}
	return byteCount
}

// SelectFiles implements FileSink.
func (r *Receiver) SelectFiles(needed SectionSet) error {
	if r.open != nil {
		return fmt.Errorf("%w: file %d has no end", ErrIncompleteTransfer, r.open.header.Number)
	}
	for number, c := range r.copies {
		if !coversSections(c.header.Sections, needed[number]) {
			r.removeCopy(c)
		}
	}
	return nil
}

// ReportProgress implements FileSink.
func (r *Receiver) ReportProgress() error { return nil }

// StartFile implements FileSink.
func (r *Receiver) StartFile(header FileHeader) (err error) {
	if r.open != nil || len(header.FileIndex) == 0 {
		return fmt.Errorf("%w: file %d is empty, or precedes the end of another", ErrIncompleteTransfer, header.Number)
	}
	if c := r.copies[header.Number]; c != nil {
		r.removeCopy(c)
	}
	header.Sections, header.FileIndex = slices.Clone(header.Sections), slices.Clone(header.FileIndex)
	if r.open, err = r.directory.createCopy(r.ctx, r.origin, header); r.open != nil {
		r.copies[header.Number] = r.open
	}
	return err
}

// ResumeFile implements FileSink.
func (r *Receiver) ResumeFile(number uint64, digest []byte) error {
	c := r.copies[number]
	if r.open != nil || c == nil || c.digest == nil || !bytes.Equal(digest, c.digest.Sum(nil)) {
		return fmt.Errorf("%w: no copy of file %d has the digest %x", ErrIncompleteTransfer, number, digest)
	}
	if c.isProved = c.runs != nil; c.isProved {
		return nil
	}
	r.open = c
	return c.resumeWriting()
}

var errNoOpenFile = fmt.Errorf("%w: the start of a file is missing", ErrIncompleteTransfer)

// WriteSections implements FileSink.
func (r *Receiver) WriteSections(data []byte) error {
	if r.open == nil {
		return errNoOpenFile
	}
	return r.open.appendSections(data)
}

// FinishFile implements FileSink.
func (r *Receiver) FinishFile(digest []byte) error {
	c := r.open
	if c == nil {
		return errNoOpenFile
	}
	if c.sectionCount < len(c.layout.sections) || !bytes.Equal(digest, c.digest.Sum(nil)) {
		r.open = nil
		r.removeCopy(c)
		return fmt.Errorf("%w: the copy of file %d does not have the digest %x", ErrIncompleteTransfer, c.header.Number, digest)
	}
	if err := c.finishFile(); err != nil {
		return err
	}
	r.open, c.isProved = nil, true
	return nil
}

// OpenPartitions takes the partitions of the view of Sender.SendView, with the sender's file
// numbers, which it replaces. The keys of the view are at or above lower.
func (r *Receiver) OpenPartitions(descriptors []PartitionDescriptor, lower []byte) error {
	r.discardEntries()
	for _, descriptor := range descriptors {
		for index := range descriptor.Runs {
			run := &descriptor.Runs[index]
			c := r.copies[run.FileNumber]
			if c == nil || !c.isProved {
				return fmt.Errorf("%w: file %d is missing", ErrIncompleteTransfer, run.FileNumber)
			}
			run.FileNumber = c.layout.number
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

// Suspend ends the transfer of one sender. The copies of its files remain, for the next to prove.
func (r *Receiver) Suspend() {
	if r.open != nil && !r.open.suspendWriting() {
		r.removeCopy(r.open)
	}
	r.open = nil
	r.discardEntries()
	for _, c := range r.copies {
		c.isProved = false
	}
}

func (r *Receiver) discardEntries() {
	if r.entries != nil {
		r.entries.Abort()
		r.entries.partitions.Release()
	}
	r.entries = nil
}

// Close deletes the files that the result of Finish does not use.
func (r *Receiver) Close() {
	r.open = nil
	r.discardEntries()
	_ = r.SelectFiles(nil)
}

// VisitUnflushed passes the entries that are not in v.Partitions to visit.
func (v *View) VisitUnflushed(visit Visitor) error {
	return keepAll(&View{schema: v.schema, memtables: v.memtables}, visit)
}
