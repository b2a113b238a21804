package lsm

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"maps"
	"math"
	"math/big"
	"slices"
)

// A transfer copies the files of a changing tree to another directory. Files are immutable,
// so each pass sends those that the tree uses and the receiver lacks. The last pass is that
// of a view, and the receiver then has exactly the runs of that view. It never combines runs
// of two moments or two trees, so a collection during the transfer costs only time.
//
// A file number names nothing across restarts, since a crash or a restored disk frees numbers. So
// each sender proves each copy by the SHA-256 of its content, and the receiver uses no other.

// SectionSet has a big-endian bitmap of section numbers for each file number.
type SectionSet map[uint64][]byte

// coversSections reports whether the bitmap needed is not empty, and held has all its sections.
func coversSections(held, needed []byte) bool {
	missing := new(big.Int).SetBytes(needed)
	return missing.Sign() != 0 && missing.AndNot(missing, new(big.Int).SetBytes(held)).Sign() == 0
}

// Inventory describes the copies of a Receiver, by the sender's file number.
type Inventory map[uint64]HeldFile

// HeldFile is a copy that has the first SectionCount sections of the bitmap Sections.
type HeldFile struct {
	Sections     []byte
	SectionCount int
	// Digest covers those sections, and the file index of all of Sections.
	Digest     []byte
	IsFinished bool
}

// FileHeader begins the copy of the sections in a bitmap, of the sender's file with Number.
type FileHeader struct {
	Number              uint64
	Sections, FileIndex []byte
}

// FileSink is a Receiver, or a connection to one. It does not retain byte slices.
type FileSink interface {
	// SelectFiles begins a pass. The receiver deletes the files that do not cover needed.
	SelectFiles(needed SectionSet) error
	// ReportProgress is called while the sender reads a file without sending it.
	ReportProgress() error
	// StartFile opens an empty copy.
	StartFile(header FileHeader) error
	// ResumeFile keeps the copy that has digest. It opens that, unless it is finished.
	ResumeFile(number uint64, digest []byte) error
	// WriteSections appends to the open copy.
	WriteSections(data []byte) error
	// FinishFile ends the open copy, which must have digest.
	FinishFile(digest []byte) error
}

// Sender sends the files of a tree, with their blocks as they are stored.
type Sender struct {
	tree *Tree
	// held is what the receiver had at the start, and proved what this sender has sent or resumed.
	held   Inventory
	proved SectionSet
	sink   FileSink
	buffer []byte
}

// NewSender returns a sender to a receiver whose BeginTransfer has returned held.
func (t *Tree) NewSender(held Inventory, sink FileSink) *Sender {
	return &Sender{tree: t, held: maps.Clone(held), proved: SectionSet{}, sink: sink}
}

// SendBulk makes passes for as long as each halves what is missing. It keeps only the file
// that it is sending from being deleted.
func (s *Sender) SendBulk() error {
	for previousBytes := int64(math.MaxInt64); ; {
		view := s.tree.OpenView()
		view.Close()
		sentBytes, err := s.sendPass(view.Partitions)
		if err != nil || sentBytes == 0 || sentBytes > previousBytes/2 {
			return err
		}
		previousBytes = sentBytes
	}
}

// SendView makes the last pass, for an open view of the tree.
func (s *Sender) SendView(view *View) error {
	_, err := s.sendPass(view.Partitions)
	return err
}

// sendPass sends files in the order of their partitions, and skips those that have been deleted.
func (s *Sender) sendPass(partitions Partitions) (sentBytes int64, err error) {
	var files []*file
	bitmaps := map[*file]*big.Int{}
	for _, run := range partitions.ListRuns() {
		if bitmaps[run.file] == nil {
			files, bitmaps[run.file] = append(files, run.file), new(big.Int)
		}
		for number, last := run.file.findSection(run.Lower), run.file.findSection(run.Upper); number <= last; number++ {
			bitmaps[run.file].SetBit(bitmaps[run.file], number, 1)
		}
	}
	needed := SectionSet{}
	for f, bitmap := range bitmaps {
		needed[f.number] = bitmap.Bytes()
	}
	maps.DeleteFunc(s.held, func(number uint64, held HeldFile) bool { return !coversSections(held.Sections, needed[number]) })
	maps.DeleteFunc(s.proved, func(number uint64, bitmap []byte) bool { return !coversSections(bitmap, needed[number]) })
	err = s.sink.SelectFiles(needed)
	for _, f := range files {
		if err == nil && s.proved[f.number] == nil && f.retainIfReferenced() {
			var fileBytes int64
			fileBytes, err = s.sendFile(f, needed[f.number])
			sentBytes += fileBytes
			f.directory.releaseFile(f)
		}
	}
	return sentBytes, err
}

func (f *file) retainIfReferenced() bool {
	for {
		if count := f.referenceCount.Load(); count == 0 || f.referenceCount.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

// listSections returns the sections in bitmap, and the index of a file that consists of them.
func (f *file) listSections(bitmap []byte) (sections []*section, fileIndex []byte) {
	bits := new(big.Int).SetBytes(bitmap)
	for number := range f.sections {
		if bits.Bit(number) != 0 {
			sections, fileIndex = append(sections, &f.sections[number]), f.sections[number].appendIndexEntry(fileIndex)
		}
	}
	return sections, fileIndex
}

// sendFile completes the receiver's copy of f if that has the content of f, and otherwise replaces it.
func (s *Sender) sendFile(f *file, bitmap []byte) (sentBytes int64, err error) {
	held, isHeld := s.held[f.number]
	delete(s.held, f.number)
	if sections, fileIndex := f.listSections(held.Sections); isHeld && held.SectionCount <= len(sections) {
		digest := newCopyDigest(fileIndex)
		if err := s.hashSections(f, sections[:held.SectionCount], digest); err != nil {
			return 0, err
		}
		if sum := digest.Sum(nil); bytes.Equal(sum, held.Digest) {
			s.proved[f.number] = held.Sections
			if err := s.sink.ResumeFile(f.number, sum); err != nil || held.IsFinished {
				return 0, err
			}
			return s.sendSections(f, sections[held.SectionCount:], digest)
		}
	}
	s.proved[f.number] = bitmap
	sections, fileIndex := f.listSections(bitmap)
	if err := s.sink.StartFile(FileHeader{f.number, bitmap, fileIndex}); err != nil {
		return 0, err
	}
	return s.sendSections(f, sections, newCopyDigest(fileIndex))
}

// hashSections adds sections to digest. It reads only those that no sender of this process has read.
func (s *Sender) hashSections(f *file, sections []*section, digest hash.Hash) error {
	for _, held := range sections {
		if held.digest.Load() == nil {
			if err := s.readSection(f, held); err != nil {
				return err
			}
			if err := s.sink.ReportProgress(); err != nil {
				return err
			}
		}
		digest.Write(held.digest.Load()[:])
	}
	return nil
}

// sendSections sends the rest of the open copy. digest covers what precedes sections.
func (s *Sender) sendSections(f *file, sections []*section, digest hash.Hash) (sentBytes int64, err error) {
	for _, missing := range sections {
		if err = s.readSection(f, missing); err == nil {
			err = s.sink.WriteSections(s.buffer)
		}
		if err != nil {
			return 0, err
		}
		digest.Write(missing.digest.Load()[:])
		sentBytes += int64(len(s.buffer))
	}
	return sentBytes, s.sink.FinishFile(digest.Sum(nil))
}

// readSection fills s.buffer, and the digest of the section.
func (s *Sender) readSection(f *file, target *section) (err error) {
	if s.buffer, err = f.readVerifiedSection(target, s.buffer); err == nil && target.digest.Load() == nil {
		target.digest.Store(new(sha256.Sum256(s.buffer)))
	}
	return err
}

// readVerifiedSection checks every block, so that damage does not spread to another replica.
func (f *file) readVerifiedSection(s *section, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], s.dataLength+s.indexLength)[:s.dataLength+s.indexLength]
	if err := f.readAt(buffer, s.offset); err != nil {
		return nil, err
	}
	payload, err := openBlock(buffer[s.dataLength:], new([]byte))
	if err != nil {
		return nil, f.newCorruptionError(s.offset+int64(s.dataLength), err)
	}
	index := newSectionIndex(payload)
	for block := range index.countBlocks() {
		start, end := index.getBlockExtent(block)
		if err := verifyBlock(buffer[start:end]); err != nil {
			return nil, f.newCorruptionError(s.offset+int64(start), err)
		}
	}
	return buffer, nil
}
