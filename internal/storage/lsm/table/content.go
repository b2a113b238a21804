package table

import (
	"encoding/binary"
	"encoding/hex"
	"math/big"
	"slices"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// FileID names a file on all nodes. It is the XXH3-128 of the bytes that its builder wrote, unless
// IsAssigned holds.
type FileID [16]byte

// NewAssignedFileID returns a random ID, for a file of a release that computed none.
func NewAssignedFileID() (id FileID) {
	binary.BigEndian.PutUint64(id[8:], nonce.New())
	return id
}

// IsAssigned reports whether id is from NewAssignedFileID.
func (id FileID) IsAssigned() bool { return binary.BigEndian.Uint64(id[:8]) == 0 }

func (id FileID) String() string { return hex.EncodeToString(id[:]) }

// Content is some sections of the file that a builder wrote. A copy omits the sections that no run
// uses, such as those of another shard.
type Content struct {
	ID FileID
	// Sections is a big-endian bitmap of the builder's section numbers, or empty for all of them.
	Sections []byte
}

// IsWhole reports whether c has all sections.
func (c Content) IsWhole() bool { return len(c.Sections) == 0 }

// Covers reports whether c has all sections of other.
func (c Content) Covers(other Content) bool {
	if c.ID != other.ID || c.IsWhole() {
		return c.ID == other.ID
	}
	missing := new(big.Int).SetBytes(other.Sections)
	return !other.IsWhole() && missing.AndNot(missing, new(big.Int).SetBytes(c.Sections)).Sign() == 0
}

// GetContent returns the argument of SetContent.
func (f *File) GetContent() Content { return f.content }

// SetContent lets FindFile find f. It must be called once, before f is shared.
func (f *File) SetContent(content Content) {
	d := f.directory
	d.mutex.Lock()
	defer d.mutex.Unlock()
	f.content, d.filesByID[content.ID] = content, append(d.filesByID[content.ID], f)
}

// FindFile returns an open file that covers content, or nil. The caller must release it.
func (d *Directory) FindFile(content Content) *File {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, f := range slices.Backward(d.filesByID[content.ID]) {
		if f.content.Covers(content) && f.retainIfReferenced() {
			return f
		}
	}
	return nil
}

// unindexFile reverses SetContent. The mutex must be held.
func (d *Directory) unindexFile(f *File) {
	id := f.content.ID
	if d.filesByID[id] = slices.DeleteFunc(d.filesByID[id], func(other *File) bool { return other == f }); len(d.filesByID[id]) == 0 {
		delete(d.filesByID, id)
	}
}

// listSectionNumbers returns the builder's number of each section of f.
func (f *File) listSectionNumbers() []int { return f.content.listSectionNumbers(len(f.sections)) }

// listSectionNumbers returns the builder's numbers. wholeSectionCount applies if c is whole.
func (c Content) listSectionNumbers(wholeSectionCount int) (numbers []int) {
	bitmap := new(big.Int).SetBytes(c.Sections)
	for number := range max(bitmap.BitLen(), wholeSectionCount) {
		if c.IsWhole() || bitmap.Bit(number) != 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// SelectSection returns the content of the section at index in a file that has c. The result has no ID
// if there is no such section.
func (c Content) SelectSection(index int) Content {
	number := index
	if !c.IsWhole() {
		numbers := c.listSectionNumbers(0)
		if index >= len(numbers) {
			return Content{}
		}
		number = numbers[index]
	}
	return Content{ID: c.ID, Sections: new(big.Int).SetBit(new(big.Int), number, 1).Bytes()}
}

// SelectSections returns the sections of content, which f must cover, and the sealed index block of
// a file that consists of them.
func (f *File) SelectSections(content Content) (sections []*Section, indexBlock []byte) {
	bitmap := new(big.Int).SetBytes(content.Sections)
	for index, number := range f.listSectionNumbers() {
		if content.IsWhole() || bitmap.Bit(number) != 0 {
			sections, indexBlock = append(sections, &f.sections[index]), f.sections[index].appendIndexEntry(indexBlock)
		}
	}
	return sections, sealBlock(indexBlock, 0, encodingPlain)
}

// GetSectionShare returns the share of the sections that may have keys in span.
func (f *File) GetSectionShare(span kv.Span) float64 {
	return float64(f.findSection(span.Upper)-f.findSection(span.Lower)+1) / float64(len(f.sections))
}

// FileDescriptor tells what the file with a local number holds.
type FileDescriptor struct {
	Number uint64
	Content
	// DiskBytes is the size of the sections.
	DiskBytes int64
}

// DescribeFiles returns the files of r, in the order of their first runs.
func (r Runs) DescribeFiles() (descriptors []FileDescriptor) {
	for _, runs := range r.groupByFile() {
		f := runs[0].File
		descriptors = append(descriptors, FileDescriptor{f.Number, f.content, f.DiskBytes})
	}
	return descriptors
}

// DescribeUsedSections is DescribeFiles for only the sections that a read of r can reach.
func (r Runs) DescribeUsedSections() (descriptors []FileDescriptor) {
	for _, runs := range r.groupByFile() {
		f, bitmap, usedCount := runs[0].File, new(big.Int), 0
		descriptor, numbers := FileDescriptor{Number: f.Number, Content: f.content}, f.listSectionNumbers()
		for _, run := range runs {
			for index, last := run.FindSectionNumbers(); index <= last; index++ {
				if bitmap.Bit(numbers[index]) == 0 {
					bitmap.SetBit(bitmap, numbers[index], 1)
					usedCount, descriptor.DiskBytes = usedCount+1, descriptor.DiskBytes+int64(f.sections[index].getLength())
				}
			}
		}
		if usedCount < len(f.sections) {
			descriptor.Sections = bitmap.Bytes()
		}
		descriptors = append(descriptors, descriptor)
	}
	return descriptors
}

func (r Runs) groupByFile() (groups []Runs) {
	indexes := map[*File]int{}
	for _, run := range r {
		index, exists := indexes[run.File]
		if !exists {
			index = len(groups)
			indexes[run.File], groups = index, append(groups, nil)
		}
		groups[index] = append(groups[index], run)
	}
	return groups
}

func (s *Section) getLength() int { return s.dataLength + s.indexLength }
