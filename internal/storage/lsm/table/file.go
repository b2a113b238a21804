package table

import (
	"bytes"
	"container/list"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// ErrCorrupted is wrapped by the errors that report a damaged or missing file.
var ErrCorrupted = errors.New("run file is corrupted")

// File is an open run file. Several runs may refer to disjoint parts of it.
type File struct {
	Number       uint64
	DiskBytes    int64
	Usage        kv.Usage
	MaxTimestamp uint64
	// LiveBytes is the part of Usage that is in the current runs of any tree.
	LiveBytes atomic.Int64
	// PrecedingSafePoint is the greatest timestamp of a collection that may ignore the file. It is zero
	// unless this process has installed the file as a flush.
	PrecedingSafePoint atomic.Uint64

	directory *Directory
	handle    vfs.File
	// The file is deleted when referenceCount reaches zero.
	referenceCount atomic.Int64
	hasPointRead   atomic.Bool
	sections       []Section
	content        Content
}

// Section is an entry of the file index.
type Section struct {
	separator               []byte
	offset                  int64
	dataLength, indexLength int
	usage                   kv.Usage
	maxTimestamp            uint64

	// The remaining fields belong to the indexCache.
	index        atomic.Pointer[sectionIndex]
	isRecent     atomic.Bool
	cacheElement *list.Element
}

func (s *Section) appendIndexEntry(fileIndex []byte) []byte {
	fileIndex = append(binary.AppendUvarint(fileIndex, uint64(len(s.separator))), s.separator...)
	for _, field := range []uint64{uint64(s.dataLength), uint64(s.indexLength), uint64(s.usage.KeyCount), uint64(s.usage.ByteCount), s.maxTimestamp} {
		fileIndex = binary.AppendUvarint(fileIndex, field)
	}
	return fileIndex
}

func (f *File) readFileIndex() error {
	info, err := f.handle.Stat()
	if err != nil {
		return err
	}
	f.DiskBytes = info.Size()
	footer, end := make([]byte, footerBytes), info.Size()-footerBytes
	if err := f.readAt(footer, max(end, 0)); err != nil {
		return err
	}
	length := int64(binary.LittleEndian.Uint32(footer))
	if length > end {
		return f.newCorruptionError(end, errors.New("invalid footer"))
	}
	payload, err := f.readPlainBlock(end-length, int(length))
	if err != nil {
		return err
	}
	f.decodeFileIndex(payload)
	return nil
}

func (f *File) decodeFileIndex(payload []byte) {
	var offset int64
	for len(payload) > 0 {
		var fields [5]int
		separatorLength, rest := kv.CutUvarint(payload)
		payload = rest[separatorLength:]
		for index := range fields {
			fields[index], payload = kv.CutUvarint(payload)
		}
		usage, maxTimestamp := kv.Usage{KeyCount: int64(fields[2]), ByteCount: int64(fields[3])}, uint64(fields[4])
		f.sections = append(f.sections, Section{
			separator: rest[:separatorLength], offset: offset, dataLength: fields[0], indexLength: fields[1], usage: usage, maxTimestamp: maxTimestamp,
		})
		offset, f.Usage, f.MaxTimestamp = offset+int64(fields[0]+fields[1]), f.Usage.Add(usage), max(f.MaxTimestamp, maxTimestamp)
	}
}

func (f *File) readPlainBlock(offset int64, length int) ([]byte, error) {
	block := make([]byte, length)
	if err := f.readAt(block, offset); err != nil {
		return nil, err
	}
	payload, err := openBlock(block)
	if err != nil {
		return nil, f.newCorruptionError(offset, err)
	}
	return payload, nil
}

func (f *File) readAt(buffer []byte, offset int64) error {
	switch count, err := f.handle.ReadAt(buffer, offset); {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return f.newCorruptionError(offset, io.ErrUnexpectedEOF)
	default:
		return fmt.Errorf("read %s at offset %d: %w", f.directory.GetPath(f.Number), offset, err)
	}
}

func (f *File) newCorruptionError(offset int64, cause error) error {
	return &CorruptionError{fmt.Errorf("%w: %s at offset %d: %w", ErrCorrupted, f.directory.GetPath(f.Number), offset, cause), f.Number}
}

// findSection returns the last section that starts at or below key, or the first.
func (f *File) findSection(key []byte) int {
	return sort.Search(len(f.sections)-1, func(index int) bool { return bytes.Compare(f.sections[index+1].separator, key) > 0 })
}

func (f *File) getSectionIndex(s *Section, local *LocalIndexes) (*sectionIndex, error) {
	if local != nil {
		return local.getIndex(f, s)
	}
	if index := f.directory.cache.findIndex(s); index != nil {
		return index, nil
	}
	index, err := f.readSectionIndex(s)
	if err == nil {
		f.directory.cache.addIndex(s, index)
		f.directory.blocks.evictExcess()
	}
	return index, err
}

func (f *File) readSectionIndex(s *Section) (*sectionIndex, error) {
	payload, err := f.readPlainBlock(s.offset+int64(s.dataLength), s.indexLength)
	if err != nil {
		return nil, err
	}
	return newSectionIndex(payload), nil
}

// measureBelow returns the usage of the keys below key. It reads one section.
func (f *File) measureBelow(key []byte) (usage kv.Usage, err error) {
	last := f.findSection(key)
	for index := range last {
		usage = usage.Add(f.sections[index].usage)
	}
	c := Cursor{Run: &Run{File: f, RunDescriptor: RunDescriptor{Upper: key}}, localIndexes: NewLocalIndexes(), err: &err}
	for hasEntry := c.Seek(&kv.SeekTarget{Key: f.sections[last].separator}); hasEntry; hasEntry = c.Advance() {
		usage = usage.Add(kv.Usage{KeyCount: 1, ByteCount: int64(c.SharedLength + len(c.Suffix) + len(c.Value))})
	}
	c.Close()
	return usage, err
}

// Release drops a reference. The last one deletes the file.
func (f *File) Release() { f.directory.releaseFile(f) }

// retainIfReferenced adds a reference, unless the last one has been released.
func (f *File) retainIfReferenced() bool {
	for {
		if count := f.referenceCount.Load(); count == 0 || f.referenceCount.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

// ReadSection returns the stored bytes of a section, in buffer if they fit. It checks every
// block, so that damage does not spread to another replica.
func (f *File) ReadSection(s *Section, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], s.dataLength+s.indexLength)[:s.dataLength+s.indexLength]
	if err := f.readAt(buffer, s.offset); err != nil {
		return nil, err
	}
	return buffer, f.verifySection(s, buffer)
}

func (f *File) verifySection(s *Section, buffer []byte) error {
	payload, err := openBlock(buffer[s.dataLength:])
	if err != nil {
		return f.newCorruptionError(s.offset+int64(s.dataLength), err)
	}
	index := newSectionIndex(payload)
	for block := range index.countBlocks() {
		start, end := index.getBlockExtent(block)
		if err := verifyBlock(buffer[start:end]); err != nil {
			return f.newCorruptionError(s.offset+int64(start), err)
		}
	}
	return nil
}
