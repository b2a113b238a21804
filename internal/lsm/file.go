package lsm

import (
	"bytes"
	"container/list"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open run file. Several runs may refer to disjoint parts of it.
type file struct {
	directory *Directory
	number    uint64
	handle    vfs.File
	// The file is deleted when referenceCount reaches zero.
	referenceCount atomic.Int64
	// liveBytes is the part of usage that is in the present runs of any tree.
	liveBytes atomic.Int64

	diskBytes    int64
	sections     []section
	usage        Usage
	maxTimestamp uint64
}

// section is an entry of the file index.
type section struct {
	separator               []byte
	offset                  int64
	dataLength, indexLength int
	usage                   Usage
	maxTimestamp            uint64

	// digest is nil until a Sender has read the section.
	digest atomic.Pointer[[sha256.Size]byte]

	// The remaining fields belong to the indexCache.
	index        atomic.Pointer[sectionIndex]
	isRecent     atomic.Bool
	cacheElement *list.Element
}

func (s *section) appendIndexEntry(fileIndex []byte) []byte {
	fileIndex = append(binary.AppendUvarint(fileIndex, uint64(len(s.separator))), s.separator...)
	for _, field := range []uint64{uint64(s.dataLength), uint64(s.indexLength), uint64(s.usage.KeyCount), uint64(s.usage.ByteCount), s.maxTimestamp} {
		fileIndex = binary.AppendUvarint(fileIndex, field)
	}
	return fileIndex
}

func (f *file) readFileIndex() error {
	info, err := f.handle.Stat()
	if err != nil {
		return err
	}
	f.diskBytes = info.Size()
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

func (f *file) decodeFileIndex(payload []byte) {
	var offset int64
	for len(payload) > 0 {
		var fields [5]int
		separatorLength, rest := cutUvarint(payload)
		payload = rest[separatorLength:]
		for index := range fields {
			fields[index], payload = cutUvarint(payload)
		}
		usage, maxTimestamp := Usage{int64(fields[2]), int64(fields[3])}, uint64(fields[4])
		f.sections = append(f.sections, section{
			separator: rest[:separatorLength], offset: offset, dataLength: fields[0], indexLength: fields[1], usage: usage, maxTimestamp: maxTimestamp,
		})
		offset, f.usage, f.maxTimestamp = offset+int64(fields[0]+fields[1]), f.usage.Add(usage), max(f.maxTimestamp, maxTimestamp)
	}
}

func (f *file) readPlainBlock(offset int64, length int) ([]byte, error) {
	block := make([]byte, length)
	if err := f.readAt(block, offset); err != nil {
		return nil, err
	}
	payload, err := openBlock(block, new([]byte))
	if err != nil {
		return nil, f.newCorruptionError(offset, err)
	}
	return payload, nil
}

func (f *file) readAt(buffer []byte, offset int64) error {
	switch count, err := f.handle.ReadAt(buffer, offset); {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return f.newCorruptionError(offset, io.ErrUnexpectedEOF)
	default:
		return fmt.Errorf("read %s at offset %d: %w", f.directory.getPath(f.number), offset, err)
	}
}

func (f *file) newCorruptionError(offset int64, cause error) error {
	return fmt.Errorf("%w: %s at offset %d: %w", ErrCorrupted, f.directory.getPath(f.number), offset, cause)
}

// findSection returns the last section that starts at or below key, or the first.
func (f *file) findSection(key []byte) int {
	return sort.Search(len(f.sections)-1, func(index int) bool { return bytes.Compare(f.sections[index+1].separator, key) > 0 })
}

func (f *file) getSectionIndex(s *section) (*sectionIndex, error) {
	if index := f.directory.cache.get(s); index != nil {
		return index, nil
	}
	payload, err := f.readPlainBlock(s.offset+int64(s.dataLength), s.indexLength)
	if err != nil {
		return nil, err
	}
	index := newSectionIndex(payload)
	f.directory.cache.add(s, index)
	return index, nil
}

// measureBelow returns the usage of the keys below key. It reads one section.
func (f *file) measureBelow(key []byte) (usage Usage, err error) {
	last := f.findSection(key)
	for index := range last {
		usage = usage.Add(f.sections[index].usage)
	}
	c := fileCursor{run: &Run{file: f, RunDescriptor: RunDescriptor{Upper: key}}, err: &err}
	for hasEntry := c.seek(&seekTarget{key: f.sections[last].separator}); hasEntry; hasEntry = c.advance() {
		usage = usage.Add(Usage{1, int64(c.sharedLength + len(c.suffix) + len(c.value))})
	}
	c.close()
	return usage, err
}
