package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// logIndex is the in-memory state of all logs. applyRecord changes it
// both when writing and when replaying, so the two cannot disagree.
type logIndex struct {
	groups map[ID]*group
	usage  segmentUsage
	cache  entryCache
}

// recordCursor decodes the payload of a record that ends at endOffset in segment.
type recordCursor struct {
	decoder
	segment, endOffset uint32
}

// readExtent consumes a count and a chunk, and returns the chunk's extent and term.
func (c *recordCursor) readExtent() (extent, uint64) {
	e := extent{segment: c.segment, count: uint32(c.readUvarint()), length: c.readUint32()}
	e.offset = c.endOffset - uint32(len(c.data))
	first, _ := decodeChunkHeader(c.readBytes(uint64(e.length)))
	e.firstIndex = first.Index
	return e, first.Term
}

// applyRecord applies the operations at cursor. If they were encoded from
// updates, it also caches the entries of updates.
func (x *logIndex) applyRecord(cursor *recordCursor, updates []Update) error {
	var id ID
	var g *group
	var uncached []*raftpb.Entry
	for len(cursor.data) > 0 {
		opcode := cursor.readByte()
		if g == nil && (opcode == opReset || opcode == opAppend || opcode == opHardState) {
			g = &group{usage: &x.usage}
			x.groups[id] = g
		}
		switch {
		case opcode == opSelect:
			id = ID{Group: cursor.readUvarint(), Replica: cursor.readUvarint()}
			g = x.groups[id]
			if len(updates) > 0 {
				uncached, updates = updates[0].Entries, updates[1:]
			}
		case opcode == opSegmentIndex:
			cursor.readBytes(cursor.readUvarint())
		case opcode == opRemove:
			if g != nil {
				g.reset(Position{})
				delete(x.groups, id)
				g = nil
			}
		case opcode == opTruncate:
			if index := cursor.readUvarint(); g != nil {
				g.discardThrough(index)
			}
		case opcode == opBaseChecksum:
			if index, checksum := cursor.readUvarint(), cursor.readUvarint(); g != nil && g.Base.Index == index {
				g.BaseChecksum = checksum
			}
		case g == nil:
			return fmt.Errorf("opcode %d for the missing log %v", opcode, id)
		case opcode == opAppend:
			count, err := applyAppend(g, cursor)
			if err != nil {
				return fmt.Errorf("log %v: %w", id, err)
			}
			if len(uncached) > 0 {
				x.cache.insert(g, uncached[:count])
				uncached = uncached[count:]
			}
		default:
			if err := applyMetadata(g, opcode, cursor); err != nil {
				return fmt.Errorf("log %v: %w", id, err)
			}
		}
	}
	if cursor.failed {
		return fmt.Errorf("log %v: truncated operation", id)
	}
	return nil
}

// applyAppend applies an opAppend and returns its entry count.
func applyAppend(g *group, cursor *recordCursor) (uint32, error) {
	e, term := cursor.readExtent()
	if e.firstIndex <= g.Base.Index || e.firstIndex > g.Last.Index+1 {
		return 0, fmt.Errorf("chunk index %d is outside [%d, %d]", e.firstIndex, g.Base.Index+1, g.Last.Index+1)
	}
	g.discardAfter(e.firstIndex - 1)
	g.extend(Position{Term: term, Index: e.firstIndex}, uint64(e.count))
	g.extents = append(g.extents, e)
	g.usage.addExtents(g.extents[len(g.extents)-1:], 1)
	return e.count, nil
}

// applyMetadata applies an operation that adds no cacheable entry to g.
func applyMetadata(g *group, opcode byte, cursor *recordCursor) error {
	switch opcode {
	case opReset:
		g.reset(Position{Term: cursor.readUvarint(), Index: cursor.readUvarint()})
	case opHardState:
		g.HardState = HardState{Term: cursor.readUvarint(), Vote: cursor.readUvarint(), Commit: cursor.readUvarint()}
	case opDeclare:
		g.extend(Position{Term: cursor.readUvarint(), Index: cursor.readUvarint()}, cursor.readUvarint())
	case opRelocate:
		var moved []extent
		for count := cursor.readUvarint(); count > 0 && !cursor.failed; count-- {
			e, _ := cursor.readExtent()
			moved = append(moved, e)
		}
		if len(moved) > 0 {
			g.replaceExtents(moved)
		}
	default:
		return fmt.Errorf("unknown opcode %d", opcode)
	}
	return nil
}
