// Package transfer copies the files of a changing tree to another directory. Files are immutable,
// so each pass sends those that the tree uses and the receiver lacks. The last pass is that
// of a view, and the receiver then has exactly the runs of that view. It never combines runs
// of two moments or two trees, so a collection during the transfer costs only time.
//
// A file number names nothing across restarts, since a crash or a restored disk frees numbers. So
// each sender verifies each copy by the SHA-256 of its content, and the receiver uses no other.
package transfer

import (
	"bytes"
	"hash"
	"maps"
	"math"
	"math/big"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/table"
)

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

// FileSink is a Receiver, or a connection to one. It does not retain byte slices.
type FileSink interface {
	// SelectFiles begins a pass. The receiver deletes the files that do not cover needed.
	SelectFiles(needed SectionSet) error
	// ReportProgress is called while the sender reads a file without sending it.
	ReportProgress() error
	// StartFile opens an empty copy.
	StartFile(header table.FileHeader) error
	// ResumeFile keeps the copy that has digest. It opens that, unless it is finished.
	ResumeFile(number uint64, digest []byte) error
	// WriteSections appends to the open copy.
	WriteSections(data []byte) error
	// FinishFile ends the open copy, which must have digest.
	FinishFile(digest []byte) error
}

// Sender sends the files of a tree, with their blocks as they are stored.
type Sender struct {
	// held is what the receiver had at the start, and verified what this sender has sent or resumed.
	held     Inventory
	verified SectionSet
	sink     FileSink
	buffer   []byte
}

// NewSender returns a sender to a receiver whose BeginTransfer has returned held.
func NewSender(held Inventory, sink FileSink) *Sender {
	return &Sender{held: maps.Clone(held), verified: SectionSet{}, sink: sink}
}

// SendBulk makes passes for as long as each halves what is missing. It keeps only the file
// that it is sending from being deleted.
func (s *Sender) SendBulk(tree *lsm.Tree) error {
	for previousBytes := int64(math.MaxInt64); ; {
		sentBytes, err := s.sendPass(tree.GetPartitions().ListRuns())
		if err != nil || sentBytes == 0 || sentBytes > previousBytes/2 {
			return err
		}
		previousBytes = sentBytes
	}
}

// SendRuns makes the last pass, for runs that the caller retains.
func (s *Sender) SendRuns(runs table.Runs) error {
	_, err := s.sendPass(runs)
	return err
}

// sendPass sends files in the order of their runs, and skips those that have been deleted.
func (s *Sender) sendPass(runs table.Runs) (sentBytes int64, err error) {
	var files []*table.File
	bitmaps := map[*table.File]*big.Int{}
	for _, run := range runs {
		if bitmaps[run.File] == nil {
			files, bitmaps[run.File] = append(files, run.File), new(big.Int)
		}
		for number, last := run.FindSectionNumbers(); number <= last; number++ {
			bitmaps[run.File].SetBit(bitmaps[run.File], number, 1)
		}
	}
	needed := SectionSet{}
	for f, bitmap := range bitmaps {
		needed[f.Number] = bitmap.Bytes()
	}
	maps.DeleteFunc(s.held, func(number uint64, held HeldFile) bool { return !coversSections(held.Sections, needed[number]) })
	maps.DeleteFunc(s.verified, func(number uint64, bitmap []byte) bool { return !coversSections(bitmap, needed[number]) })
	err = s.sink.SelectFiles(needed)
	for _, f := range files {
		if err == nil && s.verified[f.Number] == nil && f.RetainIfReferenced() {
			var fileBytes int64
			fileBytes, err = s.sendFile(f, needed[f.Number])
			sentBytes += fileBytes
			f.Release()
		}
	}
	return sentBytes, err
}

// sendFile completes the receiver's copy of f if that has the content of f, and otherwise replaces it.
func (s *Sender) sendFile(f *table.File, bitmap []byte) (sentBytes int64, err error) {
	held, isHeld := s.held[f.Number]
	delete(s.held, f.Number)
	if sections, fileIndex := f.SelectSections(held.Sections); isHeld && held.SectionCount <= len(sections) {
		digest := table.NewCopyDigest(fileIndex)
		if err := s.hashSections(f, sections[:held.SectionCount], digest); err != nil {
			return 0, err
		}
		if sum := digest.Sum(nil); bytes.Equal(sum, held.Digest) {
			s.verified[f.Number] = held.Sections
			if err := s.sink.ResumeFile(f.Number, sum); err != nil || held.IsFinished {
				return 0, err
			}
			return s.sendSections(f, sections[held.SectionCount:], digest)
		}
	}
	s.verified[f.Number] = bitmap
	sections, fileIndex := f.SelectSections(bitmap)
	if err := s.sink.StartFile(table.FileHeader{Number: f.Number, Sections: bitmap, FileIndex: fileIndex}); err != nil {
		return 0, err
	}
	return s.sendSections(f, sections, table.NewCopyDigest(fileIndex))
}

// hashSections adds sections to digest. It reads only those that no sender of this process has read.
func (s *Sender) hashSections(f *table.File, sections []*table.Section, digest hash.Hash) error {
	for _, held := range sections {
		if held.GetDigest() == nil {
			var err error
			if s.buffer, err = f.ReadSection(held, s.buffer); err != nil {
				return err
			}
			if err := s.sink.ReportProgress(); err != nil {
				return err
			}
		}
		digest.Write(held.GetDigest()[:])
	}
	return nil
}

// sendSections sends the rest of the open copy. digest covers what precedes sections.
func (s *Sender) sendSections(f *table.File, sections []*table.Section, digest hash.Hash) (sentBytes int64, err error) {
	for _, missing := range sections {
		if s.buffer, err = f.ReadSection(missing, s.buffer); err == nil {
			err = s.sink.WriteSections(s.buffer)
		}
		if err != nil {
			return 0, err
		}
		digest.Write(missing.GetDigest()[:])
		sentBytes += int64(len(s.buffer))
	}
	return sentBytes, s.sink.FinishFile(digest.Sum(nil))
}
