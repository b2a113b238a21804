package raftlog

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
)

// A chunk is a run of consecutive entries with one term. It is the unit of
// reading and of relocation, so it has a checksum of its own:
//
//	chunk: checksum uint32 | term uvarint | first index uvarint | entry...
//	entry: type+1 byte | len(Data)+1 uvarint | Data
//
// A zero type or length stands for a nil field.
const checksumBytes = 4

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// countChunkEntries returns how many of entries, at least one, form the next
// chunk of about chunkBytes at most.
func countChunkEntries(entries []*raftpb.Entry, chunkBytes int) int {
	sizeBytes := 0
	for i, entry := range entries {
		sizeBytes += 2 + len(entry.Data)
		if i > 0 && (sizeBytes > chunkBytes || entry.GetTerm() != entries[0].GetTerm()) {
			return i
		}
	}
	return len(entries)
}

// appendChunk appends entries to buffer as one chunk.
func appendChunk(buffer []byte, entries []*raftpb.Entry) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	buffer = appendUvarints(buffer, entries[0].GetTerm(), entries[0].GetIndex())
	for _, entry := range entries {
		var entryType byte
		if entry.Type != nil {
			entryType = byte(*entry.Type) + 1
		}
		var length uint64
		if entry.Data != nil {
			length = uint64(len(entry.Data)) + 1
		}
		buffer = append(binary.AppendUvarint(append(buffer, entryType), length), entry.Data...)
	}
	binary.LittleEndian.PutUint32(buffer[start:], computeChecksum(buffer[start+checksumBytes:]))
	return buffer
}

// decodeChunkHeader returns the position of the first entry of chunk and a
// decoder of its entries.
func decodeChunkHeader(chunk []byte) (Position, decoder) {
	d := decoder{data: chunk}
	d.readBytes(checksumBytes)
	first := Position{Term: d.readUvarint(), Index: d.readUvarint()}
	return first, d
}

// isValidChunk reports whether chunk is intact and starts at firstIndex.
func isValidChunk(chunk []byte, firstIndex uint64) bool {
	first, d := decodeChunkHeader(chunk)
	return !d.failed && first.Index == firstIndex &&
		binary.LittleEndian.Uint32(chunk) == computeChecksum(chunk[checksumBytes:])
}

// decodedEntry puts an entry and the targets of its pointers in one allocation.
type decodedEntry struct {
	entry     raftpb.Entry
	position  Position
	entryType raftpb.EntryType
}

// collectChunk adds the entries [low, high) of a valid chunk to collector and
// reports whether they all fitted. Their Data refers to chunk.
func collectChunk(chunk []byte, low, high uint64, collector *entryCollector) bool {
	position, d := decodeChunkHeader(chunk)
	for ; position.Index < high; position.Index++ {
		entryType := d.readByte()
		var data []byte
		if length := d.readUvarint(); length > 0 {
			data = d.readBytes(length - 1)
		}
		if position.Index < low {
			continue
		}
		decoded := &decodedEntry{position: position, entryType: raftpb.EntryType(entryType) - 1}
		entry := &decoded.entry
		entry.Term, entry.Index, entry.Data = &decoded.position.Term, &decoded.position.Index, data
		if entryType > 0 {
			entry.Type = &decoded.entryType
		}
		if !collector.add(entry) {
			return false
		}
	}
	return true
}
