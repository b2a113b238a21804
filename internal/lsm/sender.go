package lsm

import (
	"math"
	"math/big"
	"slices"
)

// A transfer copies the files of a changing tree to another directory. Files are immutable,
// so each pass sends those that the tree uses and the receiver lacks. The last pass is that
// of a view, and the receiver then has exactly the runs of that view. It never combines runs
// of two moments or two trees, so a collection during the transfer costs only time.

// Inventory names sections of the files of one directory.
type Inventory struct {
	// DirectoryID must be new each time that a directory is opened, since a crash frees file numbers.
	DirectoryID uint64
	// Sections has a big-endian bitmap of section numbers for each file number.
	Sections map[uint64][]byte
}

// selectCovering returns the files of held that have all the sections that needed has of them.
func (held Inventory) selectCovering(needed Inventory) Inventory {
	covering := Inventory{needed.DirectoryID, map[uint64][]byte{}}
	for number, bitmap := range held.Sections {
		missing := new(big.Int).SetBytes(needed.Sections[number])
		if held.DirectoryID == needed.DirectoryID && missing.Sign() != 0 && missing.AndNot(missing, new(big.Int).SetBytes(bitmap)).Sign() == 0 {
			covering.Sections[number] = bitmap
		}
	}
	return covering
}

// FileSink is a Receiver, or a connection to one. It does not retain byte slices.
type FileSink interface {
	// SelectFiles begins a pass. The receiver deletes the files that do not cover needed.
	SelectFiles(needed Inventory) error
	// WriteSections appends to the next file.
	WriteSections(data []byte) error
	// FinishFile ends the copy of the needed sections of the sender's file with a number.
	FinishFile(number uint64, fileIndex []byte) error
}

// Sender sends the files of a tree, with their blocks as they are stored.
type Sender struct {
	tree        *Tree
	directoryID uint64
	held        Inventory
	sink        FileSink
	buffer      []byte
}

// NewSender returns a sender to a receiver whose GetInventory has returned held.
func (t *Tree) NewSender(directoryID uint64, held Inventory, sink FileSink) *Sender {
	return &Sender{tree: t, directoryID: directoryID, held: held, sink: sink}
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
	needed := Inventory{s.directoryID, map[uint64][]byte{}}
	for f, bitmap := range bitmaps {
		needed.Sections[f.number] = bitmap.Bytes()
	}
	s.held, err = s.held.selectCovering(needed), s.sink.SelectFiles(needed)
	for _, f := range files {
		if err == nil && s.held.Sections[f.number] == nil && f.retainIfReferenced() {
			var fileBytes int64
			fileBytes, err = s.sendFile(f, bitmaps[f])
			s.held.Sections[f.number], sentBytes = needed.Sections[f.number], sentBytes+fileBytes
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

func (s *Sender) sendFile(f *file, bitmap *big.Int) (sentBytes int64, err error) {
	var fileIndex []byte
	for number := range f.sections {
		if bitmap.Bit(number) == 0 {
			continue
		}
		if s.buffer, err = f.readVerifiedSection(&f.sections[number], s.buffer); err == nil {
			err = s.sink.WriteSections(s.buffer)
		}
		if err != nil {
			return 0, err
		}
		fileIndex, sentBytes = f.sections[number].appendIndexEntry(fileIndex), sentBytes+int64(len(s.buffer))
	}
	return sentBytes, s.sink.FinishFile(f.number, fileIndex)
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
