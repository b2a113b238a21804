package lsm

import (
	"bytes"
	"slices"
	"sort"
	"sync"
)

// maxPooledBytes keeps the buffers of unusually large values out of the pool.
const maxPooledBytes = 1 << 20

// readBuffers are a cursor's memory. A cursor takes them at its first read, which
// a Bloom filter spares most cursors.
type readBuffers struct {
	// window is a copy of the file from windowOffset on.
	window       []byte
	windowOffset int64
	decompressed []byte
	key          []byte
}

var readBuffersPool = sync.Pool{New: func() any { return new(readBuffers) }}

// fileCursor is a position in a run on disk.
type fileCursor struct {
	entry
	run *Run
	// err receives the error of a failed read, which ends the cursor.
	err *error
	// Sections with no key above afterTimestamp are skipped.
	afterTimestamp uint64

	upper                      []byte
	sectionNumber, blockNumber int
	index                      *sectionIndex
	// sequentialCount is the number of blocks entered since the last seek.
	sequentialCount int

	buffers *readBuffers
	// payload is that of the block at payloadOffset, and rest is its part after the
	// current entry.
	payload, rest []byte
	payloadOffset int64
	// mayReachUpper is set in the last block that has keys below upper.
	mayReachUpper bool
}

func (c *fileCursor) close() {
	if b := c.buffers; b != nil && cap(b.window)+cap(b.decompressed) <= maxPooledBytes {
		b.window = b.window[:0]
		readBuffersPool.Put(b)
	}
	*c = fileCursor{}
}

func (c *fileCursor) seek(target *seekTarget) bool {
	key := target.key
	if bytes.Compare(key, c.run.Lower) < 0 {
		key = c.run.Lower
	}
	if c.upper = target.upper; c.upper == nil || bytes.Compare(c.run.Upper, c.upper) < 0 {
		c.upper = c.run.Upper
	}
	c.sequentialCount = 0
	number := c.run.file.findSection(key)
	if !c.enterSection(number) {
		return false
	}
	// A section in which a group begins has a separator no longer than the group, so the
	// group cannot begin after this section.
	if target.group != nil && !c.index.filter.mayContain(target.groupHash) {
		return false
	}
	block := sort.Search(c.index.countBlocks()-1, func(block int) bool { return bytes.Compare(c.index.getSeparator(block+1), key) > 0 })
	hasEntry := c.enterBlock(block) && c.advance()
	for hasEntry && bytes.Compare(c.key, key) < 0 {
		hasEntry = c.advance()
	}
	return hasEntry
}

// enterSection moves to the first section from number on that is not skipped.
func (c *fileCursor) enterSection(number int) bool {
	f := c.run.file
	for ; number < len(f.sections) && bytes.Compare(f.sections[number].separator, c.upper) < 0; number++ {
		if s := &f.sections[number]; c.afterTimestamp == 0 || s.maxTimestamp > c.afterTimestamp {
			index, err := f.getSectionIndex(s)
			c.sectionNumber, c.index = number, index
			return c.check(err)
		}
	}
	return false
}

func (c *fileCursor) check(err error) bool {
	if err != nil && *c.err == nil {
		*c.err = err
	}
	return err == nil
}

// enterBlock moves to just before the first entry of a block of the section.
func (c *fileCursor) enterBlock(number int) bool {
	if bytes.Compare(c.index.getSeparator(number), c.upper) >= 0 {
		return false
	}
	sections := c.run.file.sections
	switch {
	case number+1 < c.index.countBlocks():
		c.mayReachUpper = bytes.Compare(c.index.getSeparator(number+1), c.upper) > 0
	case c.sectionNumber+1 < len(sections):
		c.mayReachUpper = bytes.Compare(sections[c.sectionNumber+1].separator, c.upper) > 0
	default:
		c.mayReachUpper = true
	}
	if !c.check(c.loadPayload(&sections[c.sectionNumber], number)) {
		return false
	}
	c.blockNumber, c.rest = number, c.payload
	c.sequentialCount++
	return true
}

func (c *fileCursor) loadPayload(s *section, number int) (err error) {
	start, end := c.index.getBlockExtent(number)
	offset := s.offset + int64(start)
	if c.payload != nil && offset == c.payloadOffset {
		return nil
	}
	if c.buffers == nil {
		c.buffers = readBuffersPool.Get().(*readBuffers)
		c.key = c.buffers.key
	}
	b, f := c.buffers, c.run.file
	c.payload, c.payloadOffset = nil, offset
	if offset < b.windowOffset || offset+int64(end-start) > b.windowOffset+int64(len(b.window)) {
		// The longer a scan has run, the further it reads ahead.
		_, windowEnd := c.index.getBlockExtent(min(number+c.sequentialCount/2, c.index.countBlocks()-1))
		b.window, b.windowOffset = slices.Grow(b.window[:0], windowEnd-start)[:windowEnd-start], offset
		if err := f.readAt(b.window, offset); err != nil {
			b.window = b.window[:0]
			return err
		}
	}
	if c.payload, err = openBlock(b.window[offset-b.windowOffset:][:end-start], &b.decompressed); err != nil {
		c.payload = nil
		return f.newCorruptionError(offset, err)
	}
	return nil
}

func (c *fileCursor) advance() bool {
	if len(c.rest) == 0 && !c.enterNextBlock() {
		return false
	}
	sharedLength, rest := cutUvarint(c.rest)
	unsharedLength, rest := cutUvarint(rest)
	valueLength, rest := cutUvarint(rest)
	if cap(c.key) < sharedLength+unsharedLength {
		c.key = slices.Grow(c.key[:sharedLength], 2*unsharedLength)
		c.buffers.key = c.key
	}
	c.key = c.key[:sharedLength+unsharedLength]
	rest = rest[copy(c.key[sharedLength:], rest):]
	c.value, c.rest = rest[:valueLength:valueLength], rest[valueLength:]
	return !c.mayReachUpper || bytes.Compare(c.key, c.upper) < 0
}

func (c *fileCursor) enterNextBlock() bool {
	if c.blockNumber+1 < c.index.countBlocks() {
		return c.enterBlock(c.blockNumber + 1)
	}
	return c.enterSection(c.sectionNumber+1) && c.enterBlock(0)
}
