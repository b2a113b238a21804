package table

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// Cursor is a position in a run on disk.
type Cursor struct {
	kv.Entry
	Run *Run
	// err receives the error of a failed read, which ends the cursor.
	err *error
	// Sections with no key above afterTimestamp are skipped.
	afterTimestamp uint64
	localIndexes   *LocalIndexes
	// LargeBuffers, if set before the first seek, lets the entries have a DeferredValue.
	LargeBuffers      *LargeBuffers
	chargedIndexBytes int
	// IsDeferred is for an iterator to set while its last seek has not reached the cursor.
	IsDeferred bool
	// group is that of the last seek, if any. The cursor decodes no other.
	group []byte

	// No block is read that starts at or above upper. That is the run's bound if
	// endsWithRun is set, and otherwise the target's.
	upper                      []byte
	endsWithRun                bool
	sectionNumber, blockNumber int
	index                      *sectionIndex
	// sequentialCount is the number of blocks entered since the last seek.
	sequentialCount int

	reader *blockReader
	// decoded is from the block at address, and rest is its entries after the current one and
	// within the run's bounds.
	address blockAddress
	decoded *decodedBlock
	rest    []decodedEntry
}

// NewCursor returns a cursor that has no entry until its first seek. It skips the sections with no
// key above afterTimestamp. The error of a failed read is stored in *err, unless that has one.
func NewCursor(run *Run, afterTimestamp uint64, localIndexes *LocalIndexes, err *error) Cursor {
	return Cursor{Run: run, afterTimestamp: afterTimestamp, localIndexes: localIndexes, err: err}
}

// Close releases the cursor's buffers.
func (c *Cursor) Close() {
	if c.reader != nil {
		c.reader.release()
	}
	*c = Cursor{}
}

// Seek implements kv.Cursor.
func (c *Cursor) Seek(target *kv.SeekTarget) bool {
	key, isBelowRun := target.Key, bytes.Compare(target.Key, c.Run.Lower) < 0
	if isBelowRun {
		key = c.Run.Lower
	}
	c.upper, c.endsWithRun = target.Upper, target.Upper == nil || bytes.Compare(c.Run.Upper, target.Upper) < 0
	if c.endsWithRun {
		c.upper = c.Run.Upper
	}
	if c.sequentialCount, c.group = 0, nil; len(target.Group) > 0 {
		c.group = target.Group
	}
	number := c.Run.File.findSection(key)
	if !c.enterSection(number) {
		return false
	}
	// A section in which a group begins has a separator no longer than the group, so the
	// group cannot begin after this section.
	if target.Group != nil && !c.index.filter.mayContain(target.GroupHash) {
		return false
	}
	if !c.enterBlock(c.index.findBlock(key)) {
		return false
	}
	index := c.decoded.findTarget(key, target)
	if c.rest = c.rest[min(index, len(c.rest)):]; !c.Advance() {
		return false
	}
	if isBelowRun && c.SharedLength > 0 {
		c.SharedLength, c.Suffix = 0, slices.Concat(key[:c.SharedLength], c.Suffix)
	}
	return true
}

// enterSection moves to the first section from number on that is not skipped.
func (c *Cursor) enterSection(number int) bool {
	f := c.Run.File
	for ; number < len(f.sections) && bytes.Compare(f.sections[number].separator, c.upper) < 0; number++ {
		if s := &f.sections[number]; c.afterTimestamp == 0 || s.maxTimestamp > c.afterTimestamp {
			if s.indexLength >= minLargeBytes && c.index != nil && c.sectionNumber == number {
				// The cache may have evicted so large an index since the last seek.
				return true
			}
			c.chargeIndex(s)
			index, err := f.getSectionIndex(s, c.localIndexes)
			c.sectionNumber, c.index = number, index
			return c.recordError(err)
		}
	}
	return false
}

func (c *Cursor) recordError(err error) bool {
	if err != nil && *c.err == nil {
		*c.err = err
	}
	return err == nil
}

// enterBlock moves to just before the first entry of a block of the section.
func (c *Cursor) enterBlock(number int) bool {
	if bytes.Compare(c.index.getSeparator(number), c.upper) >= 0 {
		return false
	}
	if !c.recordError(c.loadEntries(&c.Run.File.sections[c.sectionNumber], number)) {
		return false
	}
	c.blockNumber, c.rest = number, c.decoded.entries
	c.sequentialCount++
	if c.endsWithRun && c.mayReachUpper() {
		c.rest = c.rest[:c.decoded.findEntry(c.upper)]
	}
	return len(c.rest) > 0
}

// mayReachUpper reports whether the current block is the last that has keys below upper.
func (c *Cursor) mayReachUpper() bool {
	switch sections := c.Run.File.sections; {
	case c.blockNumber+1 < c.index.countBlocks():
		return bytes.Compare(c.index.getSeparator(c.blockNumber+1), c.upper) > 0
	case c.sectionNumber+1 < len(sections):
		return bytes.Compare(sections[c.sectionNumber+1].separator, c.upper) > 0
	default:
		return true
	}
}

func (c *Cursor) loadEntries(s *Section, number int) (err error) {
	start, end := c.index.getBlockExtent(number)
	f := c.Run.File
	address := blockAddress{f.Number, s.offset + int64(start)}
	isSameBlock := address == c.address
	if isSameBlock && c.decoded.includesGroup(c.group) {
		return nil
	}
	// A seek finds its key in one of the first two blocks.
	isPointRead := c.group != nil && c.sequentialCount < 2
	if c.decoded, c.DeferredValue = nil, nil; isPointRead {
		c.decoded = f.directory.findCachedEntries(address, c.group)
	}
	switch {
	case c.decoded != nil:
	case isPointRead && !isSameBlock:
		c.decoded, err = f.readGroup(address, end-start, c.group, c.LargeBuffers)
	default:
		if c.reader == nil {
			c.reader = acquireBlockReader()
		}
		// The longer a scan has run, the further it reads ahead.
		_, windowEnd := c.index.getBlockExtent(min(number+c.sequentialCount/2, c.index.countBlocks()-1))
		if windowEnd-start >= minLargeBytes {
			windowEnd = end
		}
		c.decoded, err = c.reader.readBlock(f, address.offset, s.offset+int64(end), s.offset+int64(windowEnd), c.LargeBuffers)
	}
	if c.address = address; err != nil {
		c.address = blockAddress{}
	} else {
		c.deferLargeValue()
	}
	return err
}

// Advance implements kv.Cursor.
func (c *Cursor) Advance() bool {
	if len(c.rest) == 0 && !c.enterNextBlock() {
		return false
	}
	entry := &c.rest[0]
	c.SharedLength, c.Suffix, c.Value, c.rest = int(entry.sharedLength), c.decoded.getBytes(entry.suffix), c.decoded.getBytes(entry.value), c.rest[1:]
	return true
}

func (c *Cursor) enterNextBlock() bool {
	if c.blockNumber+1 < c.index.countBlocks() {
		return c.enterBlock(c.blockNumber + 1)
	}
	return c.enterSection(c.sectionNumber+1) && c.enterBlock(0)
}
