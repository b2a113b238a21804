package table

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// checkReferenced panics if the file has been released for deletion.
func (f *File) checkReferenced() {
	invariants.Check(f.referenceCount.Load() > 0, "file %d is used after its last reference was released", f.Number)
}

// addedEntries describes the calls of Writer.Add.
type addedEntries struct {
	digest kv.Digest
	// firstRunKey is the first key since RunWriter.EndRun, or nil.
	firstRunKey []byte
}

func (a *addedEntries) recordEntry(key, value []byte) {
	if a.digest.AddEntry(key, value); a.firstRunKey == nil {
		a.firstRunKey = bytes.Clone(key)
	}
}

// checkRunBounds panics if the run that is being ended has a key that its bounds would hide.
func (w *RunWriter) checkRunBounds(lower, upper []byte) {
	invariants.Check(bytes.Compare(lower, w.added.firstRunKey) <= 0 && bytes.Compare(w.lastKey, upper) < 0,
		"a run has the keys from %q to %q, outside its bounds [%q, %q)", w.added.firstRunKey, w.lastKey, lower, upper)
	w.added.firstRunKey = nil
}

// checkFile panics unless f decodes to the added entries. It skips a Copy, which adds none, and
// a file that cannot be read, which is a fault of the disk.
func (a *addedEntries) checkFile(f *File) {
	if a.digest == 0 {
		return
	}
	var digest kv.Digest
	for number := range f.sections {
		if f.checkSection(number, &digest) != nil {
			return
		}
	}
	invariants.Check(digest == a.digest, "file %d has entries with digest %x, but those with digest %x were added", f.Number, digest, a.digest)
}

// checkSection adds a section's entries to digest, and panics if its indexes would hide one of
// them. It bypasses the caches.
func (f *File) checkSection(number int, digest *kv.Digest) error {
	s, schema := &f.sections[number], &f.directory.Options.Schema
	data, err := f.ReadSection(s, nil)
	if err != nil {
		return err
	}
	var reader blockReader
	decodeBlock := func(start, end int) *decodedBlock {
		decoded, err := reader.decodeBlock(f, s.offset+int64(start), data[start:end], nil, nil)
		invariants.Check(err == nil, "a block in section %d of file %d has a valid checksum, but: %v", number, f.Number, err)
		return decoded
	}
	index := newSectionIndex(data[s.dataLength : len(data)-blockTrailerBytes])
	var key []byte
	var usage kv.Usage
	for block := range index.countBlocks() {
		decoded := decodeBlock(index.getBlockExtent(block))
		for _, entry := range decoded.entries {
			key = append(key[:entry.sharedLength], decoded.getBytes(entry.suffix)...)
			digest.AddEntry(key, decoded.getBytes(entry.value))
			usage.Record(key, decoded.getBytes(entry.value))
			timestamp, _ := schema.Describe(key)
			if f.findSection(key) != number || index.findBlock(key) != block || timestamp > s.maxTimestamp || !index.filter.mayContain(kv.HashGroup(key[:schema.GetGroupLength(key)])) {
				invariants.Fail("the separators, greatest timestamp or Bloom filter of section %d in file %d hide key %q", number, f.Number, key)
			}
		}
	}
	invariants.Check(usage == s.usage, "section %d of file %d has usage %+v, but its index says %+v", number, f.Number, usage, s.usage)
	return nil
}
