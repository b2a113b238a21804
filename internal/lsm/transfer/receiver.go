package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/table"
)

// Receiver stores the files of a Sender, and then builds the partitions of a view from
// them. It outlives a failed sender and its own process, so that the next sender resumes. It
// needs one caller at a time.
type Receiver struct {
	ctx       context.Context
	directory *lsm.Directory
	origin    table.Origin
	// copies is by the sender's file number.
	copies map[uint64]*receivedFile
	// open is nil between two files, and entries is nil until OpenPartitions.
	open    *receivedFile
	entries *lsm.FlushWriter
}

type receivedFile struct {
	*table.Copy
	// isVerified is set once the current sender has shown the digest of the whole file.
	isVerified bool
}

// NewReceiver returns a receiver without files. Cancelling ctx makes its writes fail.
func NewReceiver(ctx context.Context, d *lsm.Directory) *Receiver {
	return &Receiver{ctx: ctx, directory: d, copies: map[uint64]*receivedFile{}}
}

// OpenReceivers returns the receivers that earlier processes did not close, at most one for each tree.
// It must follow the opening of all stored runs, since it deletes all other files.
func OpenReceivers(ctx context.Context, d *lsm.Directory) ([]*Receiver, error) {
	copies, err := d.OpenCopies(ctx)
	receiversByTree := map[uint64]*Receiver{}
	for _, c := range copies {
		r := cmp.Or(receiversByTree[c.Origin.TreeID], NewReceiver(ctx, d))
		receiversByTree[c.Origin.TreeID] = r
		r.addStoredCopy(&receivedFile{Copy: c})
	}
	return slices.Collect(maps.Values(receiversByTree)), errors.Join(err, d.RemoveUnusedFiles(copies...))
}

// addStoredCopy prefers the later of two conflicting copies, since a crash can undo a deletion.
func (r *Receiver) addStoredCopy(c *receivedFile) {
	for _, other := range r.copies {
		if other.Origin == c.Origin && other.Header.Number != c.Header.Number {
			continue
		}
		if other.GetNumber() > c.GetNumber() {
			c.Remove()
			return
		}
		r.removeCopy(other)
	}
	r.origin, r.copies[c.Header.Number] = c.Origin, c
}

func (r *Receiver) removeCopy(c *receivedFile) {
	c.Remove()
	delete(r.copies, c.Header.Number)
}

// GetOrigin returns the sender of the files.
func (r *Receiver) GetOrigin() table.Origin { return r.origin }

// BeginTransfer prepares for a sender, and returns the argument of its NewSender. It deletes the
// files of another origin. After a restart it reads the others.
func (r *Receiver) BeginTransfer(origin table.Origin) Inventory {
	if r.Suspend(); origin != r.origin {
		r.Close()
	}
	r.origin = origin
	inventory := Inventory{}
	for number, c := range r.copies {
		digest := c.LoadDigest()
		inventory[number] = HeldFile{Sections: c.Header.Sections, SectionCount: c.SectionCount, Digest: digest, IsFinished: c.IsFinished()}
	}
	return inventory
}

// GetDiskBytes returns the size of the files.
func (r *Receiver) GetDiskBytes() (byteCount int64) {
	for _, c := range r.copies {
		byteCount += c.GetDiskBytes()
	}
	return byteCount
}

// SelectFiles implements FileSink.
func (r *Receiver) SelectFiles(needed SectionSet) error {
	if r.open != nil {
		return fmt.Errorf("%w: file %d has no end", table.ErrIncompleteTransfer, r.open.Header.Number)
	}
	for number, c := range r.copies {
		if !coversSections(c.Header.Sections, needed[number]) {
			r.removeCopy(c)
		}
	}
	return nil
}

// ReportProgress implements FileSink.
func (r *Receiver) ReportProgress() error { return nil }

// StartFile implements FileSink.
func (r *Receiver) StartFile(header table.FileHeader) (err error) {
	if r.open != nil || len(header.FileIndex) == 0 {
		return fmt.Errorf("%w: file %d is empty, or precedes the end of another", table.ErrIncompleteTransfer, header.Number)
	}
	if c := r.copies[header.Number]; c != nil {
		r.removeCopy(c)
	}
	header.Sections, header.FileIndex = slices.Clone(header.Sections), slices.Clone(header.FileIndex)
	created, err := r.directory.CreateCopy(r.ctx, r.origin, header)
	if created != nil {
		r.open = &receivedFile{Copy: created}
		r.copies[header.Number] = r.open
	}
	return err
}

// ResumeFile implements FileSink.
func (r *Receiver) ResumeFile(number uint64, digest []byte) error {
	c := r.copies[number]
	if r.open != nil || c == nil || !bytes.Equal(digest, c.LoadDigest()) {
		return fmt.Errorf("%w: no copy of file %d has the digest %x", table.ErrIncompleteTransfer, number, digest)
	}
	if c.isVerified = c.IsFinished(); c.isVerified {
		return nil
	}
	r.open = c
	return c.ResumeWriting()
}

var errNoOpenFile = fmt.Errorf("%w: the start of a file is missing", table.ErrIncompleteTransfer)

// WriteSections implements FileSink.
func (r *Receiver) WriteSections(data []byte) error {
	if r.open == nil {
		return errNoOpenFile
	}
	return r.open.AppendSections(data)
}

// FinishFile implements FileSink.
func (r *Receiver) FinishFile(digest []byte) error {
	c := r.open
	if c == nil {
		return errNoOpenFile
	}
	if !c.HasAllSections() || !bytes.Equal(digest, c.LoadDigest()) {
		r.open = nil
		r.removeCopy(c)
		return fmt.Errorf("%w: the copy of file %d does not have the digest %x", table.ErrIncompleteTransfer, c.Header.Number, digest)
	}
	if err := c.Finish(); err != nil {
		return err
	}
	r.open, c.isVerified = nil, true
	return nil
}

// OpenPartitions takes the partitions whose runs Sender.SendRuns has sent, with the sender's file
// numbers, which it replaces. The keys of the view are at or above lower.
func (r *Receiver) OpenPartitions(descriptors []lsm.PartitionDescriptor, lower []byte) error {
	r.discardEntries()
	for _, descriptor := range descriptors {
		for index := range descriptor.Runs {
			run := &descriptor.Runs[index]
			c := r.copies[run.FileNumber]
			if c == nil || !c.isVerified {
				return fmt.Errorf("%w: file %d is missing", table.ErrIncompleteTransfer, run.FileNumber)
			}
			run.FileNumber = c.GetNumber()
		}
	}
	partitions, err := r.directory.OpenPartitions(descriptors)
	r.entries = r.directory.NewFlushWriter(r.ctx, table.SnapshotPolicy, partitions, lower)
	return err
}

var errNoPartitions = fmt.Errorf("%w: the partitions are missing", table.ErrIncompleteTransfer)

// AddEntry takes the entries of lsm.View.VisitUnflushed, after OpenPartitions.
func (r *Receiver) AddEntry(key, value []byte) error {
	if r.entries == nil {
		return errNoPartitions
	}
	return r.entries.AddEntry(key, value)
}

// Finish returns durable partitions with all keys of the view, which are below upper.
// The caller must release them.
func (r *Receiver) Finish(upper []byte) (lsm.Partitions, error) {
	if r.entries == nil {
		return nil, errNoPartitions
	}
	flushed, err := r.entries.FinishFlush(upper)
	if err != nil {
		return nil, err
	}
	partitions := r.entries.Partitions.AddRuns(flushed)
	r.entries = nil
	return partitions, nil
}

// Suspend ends the transfer of one sender. The copies of its files remain, for the next to verify.
func (r *Receiver) Suspend() {
	if r.open != nil && !r.open.SuspendWriting() {
		r.removeCopy(r.open)
	}
	r.open = nil
	r.discardEntries()
	for _, c := range r.copies {
		c.isVerified = false
	}
}

func (r *Receiver) discardEntries() {
	if r.entries != nil {
		r.entries.Abort()
		r.entries.Partitions.Release()
	}
	r.entries = nil
}

// Close deletes the files that the result of Finish does not use.
func (r *Receiver) Close() {
	r.open = nil
	r.discardEntries()
	_ = r.SelectFiles(nil)
}
