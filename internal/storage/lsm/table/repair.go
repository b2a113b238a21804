package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CorruptionError reports a damaged or missing file. It wraps ErrCorrupted.
type CorruptionError struct {
	error
	FileNumber uint64
}

func (e *CorruptionError) Unwrap() error { return e.error }

// UnrepairedError lists the damaged sections that RepairFile has not obtained. The rest of the file is intact.
type UnrepairedError struct {
	// SectionIndexes are positions in the local file.
	SectionIndexes []int
}

func (e *UnrepairedError) Error() string {
	return fmt.Sprintf("sections %v remain damaged", e.SectionIndexes)
}

func (e *UnrepairedError) Unwrap() error { return ErrIncompleteTransfer }

// UsesAnySection reports whether a read of r can reach a section of f whose index is in indexes.
func (r Runs) UsesAnySection(f *File, indexes []int) bool {
	return slices.ContainsFunc(r, func(run *Run) bool {
		if run.File != f {
			return false
		}
		first, last := run.FindSectionNumbers()
		return slices.ContainsFunc(indexes, func(index int) bool { return first <= index && index <= last })
	})
}

// AssembleIndexBlock returns the index block of file, from those of its single sections. It needs no
// copy that has all of them. file must be from Runs.DescribeFiles, whose DiskBytes includes the index.
func AssembleIndexBlock(file FileDescriptor, fetchIndexBlock func(Content) ([]byte, error)) ([]byte, error) {
	var fileIndex []byte
	byteCount := int64(blockTrailerBytes + footerBytes)
	for index := 0; byteCount < file.DiskBytes; index++ {
		block, err := fetchIndexBlock(file.SelectSection(index))
		if err != nil {
			return nil, err
		}
		entry, err := openIndexBlock(block)
		if err != nil {
			return nil, err
		}
		var layout File
		layout.decodeFileIndex(entry)
		fileIndex, byteCount = append(fileIndex, entry...), byteCount+int64(len(entry))+layout.getSectionOffset(len(layout.sections))
	}
	if byteCount != file.DiskBytes {
		return nil, fmt.Errorf("%w: the sections of the copies make a file of %d bytes, expected %d", ErrIncompleteTransfer, byteCount, file.DiskBytes)
	}
	return sealBlock(fileIndex, 0, encodingPlain), nil
}

// RetainFile returns the open file with number, or nil. The caller must release it.
func (d *Directory) RetainFile(number uint64) *File {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if f := d.files[number]; f != nil && f.retainIfReferenced() {
		return f
	}
	return nil
}

// ReserveFile keeps a stored file that is damaged or missing, and its number, until CancelReservation.
// It must precede OpenCopies.
func (d *Directory) ReserveFile(number uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isReserved[number] = true
	d.lastNumber.Store(max(d.lastNumber.Load(), number))
}

// CancelReservation deletes the reserved file with number, unless it is open.
func (d *Directory) CancelReservation(number uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if delete(d.isReserved, number); d.files != nil && d.files[number] == nil {
		d.removals.Go(func() { d.removeFile(number) })
	}
}

// ListFileNumbers returns the numbers of the open files.
func (d *Directory) ListFileNumbers() []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.files))
}

// CheckSections verifies the checksums of about maxBytes, from the section at index on. It returns
// the index of the next section, or zero once it has verified the last one and the file index.
func (f *File) CheckSections(index, maxBytes int) (nextIndex int, err error) {
	for buffer := []byte(nil); index < len(f.sections); index++ {
		if maxBytes <= 0 {
			return index, nil
		}
		if buffer, err = f.ReadSection(&f.sections[index], buffer); err != nil {
			return 0, err
		}
		maxBytes -= len(buffer)
	}
	return 0, (&File{Number: f.Number, directory: f.directory, handle: f.handle}).readFileIndex()
}

// CheckSections verifies the checksums of all sections that a read of r can reach.
func (r Runs) CheckSections() (err error) {
	isChecked := map[*Section]bool{}
	var buffer []byte
	for _, run := range r {
		first, last := run.FindSectionNumbers()
		for index := first; index <= last && err == nil; index++ {
			if s := &run.File.sections[index]; !isChecked[s] {
				isChecked[s] = true
				buffer, err = run.File.ReadSection(s, buffer)
			}
		}
	}
	return err
}

// RepairFile restores the file with number, which may be open or missing, from a copy that has indexBlock.
// It overwrites only damaged sections and the index, so an interrupted repair adds no damage. It skips
// a section for which fetchSection returns ErrIncompleteTransfer, and then returns an UnrepairedError.
func (d *Directory) RepairFile(number uint64, indexBlock []byte, fetchSection func(index int) ([]byte, error)) (err error) {
	fileIndex, err := openIndexBlock(indexBlock)
	if err != nil {
		return err
	}
	layout, fs, path := &File{directory: d, Number: number}, d.Options.FS, d.GetPath(number)
	layout.decodeFileIndex(fileIndex)
	indexOffset, tail := layout.getSectionOffset(len(layout.sections)), binary.LittleEndian.AppendUint32(indexBlock, uint32(len(indexBlock)))
	// A file cannot be truncated, and its footer must be at its end.
	if info, err := fs.Stat(path); err == nil && info.Size() > indexOffset+int64(len(tail)) {
		if f := d.RetainFile(number); f != nil {
			defer f.Release()
			return f.newCorruptionError(f.DiskBytes, errors.New("the open file has grown"))
		}
		if err := fs.Remove(path); err != nil {
			return err
		}
	}
	if layout.handle, err = fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, layout.handle.Close()) }()
	var buffer []byte
	var unrepairedIndexes []int
	for index := range layout.sections {
		s := &layout.sections[index]
		if buffer, err = layout.ReadSection(s, buffer); errors.Is(err, ErrCorrupted) {
			if buffer, err = fetchSection(index); err == nil {
				err = layout.checkReceivedSection(index, buffer)
			}
			if err == nil {
				_, err = layout.handle.WriteAt(buffer, s.offset)
			}
		}
		if errors.Is(err, ErrIncompleteTransfer) {
			unrepairedIndexes = append(unrepairedIndexes, index)
		} else if err != nil {
			return err
		}
	}
	_, err = layout.handle.WriteAt(tail, indexOffset)
	if err = errors.Join(err, layout.handle.Sync(), d.handle.Sync()); err == nil && len(unrepairedIndexes) > 0 {
		return &UnrepairedError{unrepairedIndexes}
	}
	return err
}
