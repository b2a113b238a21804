package table

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/lsm/kv"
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
	// decoded is from the block at address, and rest is its part after the current entry and
	// within the run's bounds.
	address blockAddress
	decoded groupEntries
	rest    []byte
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
	offset, matchedLength := c.decoded.index.findOffset(key)
	for c.rest = c.rest[min(offset, len(c.rest)):]; c.Advance(); {
		var isBelow bool
		if matchedLength, isBelow = c.CompareWithTarget(key, matchedLength); isBelow {
			continue
		}
		if isBelowRun && c.SharedLength > 0 {
			c.SharedLength, c.Suffix = 0, slices.Concat(key[:c.SharedLength], c.Suffix)
		}
		return true
	}
	return false
}

// truncatePayload returns the entries of a data block that are below upper.
func truncatePayload(payload, upper []byte) []byte {
	var e kv.Entry
	var isBelow bool
	for offset, matchedLength := 0, 0; offset < len(payload); {
		length := e.Decode(payload[offset:])
		if matchedLength, isBelow = e.CompareWithTarget(upper, matchedLength); !isBelow {
			return payload[:offset]
		}
		offset += length
	}
	return payload
}

// enterSection moves to the first section from number on that is not skipped.
func (c *Cursor) enterSection(number int) bool {
	f := c.Run.File
	for ; number < len(f.sections) && bytes.Compare(f.sections[number].separator, c.upper) < 0; number++ {
		if s := &f.sections[number]; c.afterTimestamp == 0 || s.maxTimestamp > c.afterTimestamp {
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
		c.rest = truncatePayload(c.rest, c.upper)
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
	if address == c.address && c.decoded.includesGroup(c.group) {
		return nil
	}
	// A seek finds its key in one of the first two blocks.
	var cache *entryCache
	group, d := c.group, f.directory
	if c.address = address; group != nil && c.sequentialCount < 2 {
		var isCached bool
		if c.decoded, isCached = d.blocks.findEntries(address, nil); isCached {
			return nil
		}
		if c.decoded, isCached = d.groups.findEntries(address, group); isCached {
			return nil
		}
		if cache = d.groups; d.blocks.admitBlock(address) {
			cache, group = d.blocks, nil
		}
	}
	if c.reader == nil {
		c.reader = acquireBlockReader()
	}
	// The longer a scan has run, the further it reads ahead.
	_, windowEnd := c.index.getBlockExtent(min(number+c.sequentialCount/2, c.index.countBlocks()-1))
	if c.decoded, err = c.reader.readEntries(f, address.offset, s.offset+int64(end), s.offset+int64(windowEnd), group); err != nil {
		c.address = blockAddress{}
	} else if cache != nil && bytes.Equal(c.decoded.group, group) {
		cache.addEntries(address, c.decoded)
	}
	return err
}

// Advance implements kv.Cursor.
func (c *Cursor) Advance() bool {
	if len(c.rest) == 0 && !c.enterNextBlock() {
		return false
	}
	c.rest = c.rest[c.Decode(c.rest):]
	return true
}

func (c *Cursor) enterNextBlock() bool {
	if c.blockNumber+1 < c.index.countBlocks() {
		return c.enterBlock(c.blockNumber + 1)
	}
	return c.enterSection(c.sectionNumber+1) && c.enterBlock(0)
}
