package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// Receiver collects the files of a manifest. It keeps them across failed attempts and changes of
// that manifest. It needs one caller at a time.
type Receiver struct {
	// TreeID is zero if the files are not to outlive the process.
	TreeID uint64

	ctx       context.Context
	directory *lsm.Directory
	files     []*selectedFile
}

// selectedFile has neither a copy nor a file until its first bytes arrive.
type selectedFile struct {
	table.FileDescriptor
	received *table.Copy
	// file is retained. It is the finished copy, or a file that the directory already had.
	file *table.File
}

func (f *selectedFile) releaseFile() {
	switch {
	case f.file != nil && f.received != nil:
		f.received.RemoveRecord()
		f.file.Release()
	case f.file != nil:
		f.file.Release()
	case f.received != nil:
		f.received.Remove()
	}
	f.file, f.received = nil, nil
}

// NewReceiver returns a receiver without files. Cancelling ctx makes its writes fail.
func NewReceiver(ctx context.Context, d *lsm.Directory, treeID uint64) *Receiver {
	return &Receiver{TreeID: treeID, ctx: ctx, directory: d}
}

// OpenReceivers returns the receivers that earlier processes did not close, one for each tree.
// It must follow the opening of all stored runs, since it deletes all other files.
func OpenReceivers(ctx context.Context, d *lsm.Directory) (receivers []*Receiver, err error) {
	copies, err := d.OpenCopies(ctx)
	for _, c := range copies {
		index := slices.IndexFunc(receivers, func(r *Receiver) bool { return r.TreeID == c.TreeID })
		if index < 0 {
			index = len(receivers)
			receivers = append(receivers, NewReceiver(ctx, d, c.TreeID))
		}
		receivers[index].files = append(receivers[index].files, &selectedFile{FileDescriptor: table.FileDescriptor{Content: c.Content}, received: c})
	}
	return receivers, errors.Join(err, d.RemoveUnusedFiles(copies...))
}

// SelectFiles sets the files that FetchFiles is to provide, and releases all others. It retains
// those that the directory already has.
func (r *Receiver) SelectFiles(needed []table.FileDescriptor) {
	previous := map[table.FileID][]*selectedFile{}
	for _, f := range r.files {
		previous[f.ID] = append(previous[f.ID], f)
	}
	selected := make([]*selectedFile, len(needed))
	for index, descriptor := range needed {
		f, candidates := &selectedFile{FileDescriptor: descriptor}, previous[descriptor.ID]
		if found := slices.IndexFunc(candidates, func(old *selectedFile) bool { return old.received != nil && old.received.Content.Covers(f.Content) }); found >= 0 {
			f.received, f.file = candidates[found].received, candidates[found].file
			*candidates[found] = selectedFile{}
		} else {
			f.file = r.directory.FindFile(f.Content)
		}
		selected[index] = f
	}
	r.Close()
	r.files = selected
}

// HasAllFiles reports whether FetchFiles has nothing to do.
func (r *Receiver) HasAllFiles() bool {
	return !slices.ContainsFunc(r.files, func(f *selectedFile) bool { return f.file == nil })
}

// MeasureFiles returns the size of the selected sections that have yet to arrive, and of those that
// the directory already had.
func (r *Receiver) MeasureFiles() (missingBytes, reusedBytes int64) {
	for _, f := range r.files {
		switch {
		case f.file == nil && f.received == nil:
			missingBytes += f.DiskBytes
		case f.file == nil:
			missingBytes += max(f.DiskBytes-f.received.GetDiskBytes(), 0)
		case f.received == nil:
			reusedBytes += f.DiskBytes
		}
	}
	return missingBytes, reusedBytes
}

// OpenPartitions opens descriptors, which have the file numbers of SelectFiles. The caller must
// release the result.
func (r *Receiver) OpenPartitions(descriptors []lsm.PartitionDescriptor) (lsm.Partitions, error) {
	filesByNumber := map[uint64]*table.File{}
	for _, f := range r.files {
		filesByNumber[f.Number] = f.file
	}
	descriptors = slices.Clone(descriptors)
	for partitionIndex := range descriptors {
		runs := slices.Clone(descriptors[partitionIndex].Runs)
		for index := range runs {
			f := filesByNumber[runs[index].FileNumber]
			if f == nil {
				return nil, fmt.Errorf("%w: file %d is missing", table.ErrIncompleteTransfer, runs[index].FileNumber)
			}
			runs[index].FileNumber = f.Number
		}
		descriptors[partitionIndex].Runs = runs
	}
	return r.directory.OpenPartitions(descriptors)
}

// Close deletes the received files that no run uses. The receiver may be used again.
func (r *Receiver) Close() {
	for _, f := range r.files {
		f.releaseFile()
	}
	r.files = nil
}
