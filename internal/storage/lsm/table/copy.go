package table

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// ErrIncompleteTransfer is wrapped by the error for a file that no peer has sent intact.
var ErrIncompleteTransfer = errors.New("transfer is incomplete")

// recordDirectorySuffix and Options.Path form the directory with the records of copies:
//
//	record: block of (0 | file ID | tree ID, bitmap length: uvarints | bitmap | file index)
//
// A record of data directory version 6 starts with another byte, and is deleted.
const recordDirectorySuffix = "-received"

// Copy is a run file that is being received. It consists of whole sections with valid checksums.
type Copy struct {
	// TreeID is zero unless the copy has a record, and so outlives the process.
	TreeID  uint64
	Content Content

	fileIndex []byte
	// layout has the local file number, and the sections of fileIndex.
	layout *File
	writer *Writer
	// sectionCount is the number of written sections, or -1 from a restart until CountSections.
	sectionCount int
}

func (d *Directory) newCopy(writer *Writer, treeID uint64, content Content, fileIndex []byte) *Copy {
	c := &Copy{TreeID: treeID, Content: content, fileIndex: fileIndex, layout: &File{directory: d, Number: writer.number}, writer: writer}
	c.layout.decodeFileIndex(fileIndex)
	return c
}

// GetRecordDirectory returns the directory with the records of copies.
func (d *Directory) GetRecordDirectory() string { return d.Options.Path + recordDirectorySuffix }

func (d *Directory) getRecordPath(number uint64) string {
	return d.Options.FS.PathJoin(d.GetRecordDirectory(), strconv.FormatUint(number, 10))
}

// openIndexBlock returns a copy of the payload of a received block.
func openIndexBlock(block []byte) ([]byte, error) {
	if len(block) <= blockTrailerBytes || verifyBlock(block) != nil {
		return nil, fmt.Errorf("%w: the file index arrived empty or damaged", ErrIncompleteTransfer)
	}
	return slices.Clone(block[:len(block)-blockTrailerBytes]), nil
}

func (f *File) checkReceivedSection(index int, data []byte) error {
	if s := &f.sections[index]; len(data) != s.getLength() || f.verifySection(s, data) != nil {
		return fmt.Errorf("%w: section %d arrived damaged", ErrIncompleteTransfer, index)
	}
	return nil
}

// CreateCopy returns an empty copy, for the index block of File.SelectSections.
func (d *Directory) CreateCopy(ctx context.Context, treeID uint64, content Content, indexBlock []byte) (*Copy, error) {
	fileIndex, err := openIndexBlock(indexBlock)
	if err != nil {
		return nil, err
	}
	content.Sections = slices.Clone(content.Sections)
	c := d.newCopy(d.CreateFile(ctx, 0), treeID, content, fileIndex)
	if treeID == 0 {
		return c, nil
	}
	if err := c.writeRecord(); err != nil {
		c.Remove()
		return nil, err
	}
	return c, nil
}

// writeRecord makes the record and the name of the file durable.
func (c *Copy) writeRecord() error {
	d := c.layout.directory
	record := binary.AppendUvarint(binary.AppendUvarint(append([]byte{0}, c.Content.ID[:]...), c.TreeID), uint64(len(c.Content.Sections)))
	record = sealBlock(slices.Concat(record, c.Content.Sections, c.fileIndex), 0, encodingPlain)
	if err := c.writer.requestSpace(int64(len(record))); err != nil {
		return err
	}
	output, err := d.Options.FS.Create(d.getRecordPath(c.layout.Number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = output.Write(record)
	if err = errors.Join(err, output.SyncData(), output.Close(), d.recordHandle.Sync()); err != nil {
		return err
	}
	if c.writer.writeBytes(nil); c.writer.err != nil {
		return c.writer.err
	}
	return d.handle.Sync()
}

// OpenCopies returns the copies that earlier processes did not remove, and deletes the invalid records.
func (d *Directory) OpenCopies(ctx context.Context) (copies []*Copy, err error) {
	names, err := d.Options.FS.List(d.GetRecordDirectory())
	for _, name := range slices.Sorted(slices.Values(names)) {
		number, parseError := strconv.ParseUint(name, 10, 64)
		if parseError != nil || name != strconv.FormatUint(number, 10) {
			continue
		}
		if c := d.openCopy(ctx, number); c != nil {
			copies = append(copies, c)
		} else {
			// The record must not return once another file has its number.
			err = errors.Join(err, d.Options.FS.Remove(d.getRecordPath(number)), d.recordHandle.Sync())
		}
	}
	return copies, err
}

// openCopy returns nil unless the file with number has a valid record, and no run uses it.
func (d *Directory) openCopy(ctx context.Context, number uint64) *Copy {
	info, err := d.Options.FS.Stat(d.GetPath(number))
	if err != nil || d.files[number] != nil || d.isReserved[number] {
		return nil
	}
	input, err := d.Options.FS.Open(d.getRecordPath(number))
	if err != nil {
		return nil
	}
	record, err := io.ReadAll(input)
	if errors.Join(err, input.Close()) != nil || verifyBlock(record) != nil || record[0] != 0 {
		return nil
	}
	id := FileID(record[1:])
	treeID, rest := kv.CutUvarint(record[1+len(id) : len(record)-blockTrailerBytes])
	bitmapLength, rest := kv.CutUvarint(rest)
	writer := d.CreateFile(ctx, 0)
	writer.number = number
	c := d.newCopy(writer, uint64(treeID), Content{id, rest[:bitmapLength]}, rest[bitmapLength:])
	// A file cannot be truncated, and its footer must be at its end.
	if info.Size() > c.layout.getSectionOffset(len(c.layout.sections))+int64(len(c.fileIndex))+blockTrailerBytes+footerBytes {
		return nil
	}
	c.sectionCount = -1
	writer.setCountedBytes(info.Size())
	return c
}

// getSectionOffset returns the size of the first sectionCount sections.
func (f *File) getSectionOffset(sectionCount int) int64 {
	if sectionCount == 0 {
		return 0
	}
	last := &f.sections[sectionCount-1]
	return last.offset + int64(last.getLength())
}

// GetNumber returns the number of the local file.
func (c *Copy) GetNumber() uint64 { return c.layout.Number }

// HasAllSections reports whether only Finish remains.
func (c *Copy) HasAllSections() bool { return c.sectionCount == len(c.layout.sections) }

// CountSections returns the number of stored sections. After a restart the first call reads them,
// up to the first that is missing or damaged.
func (c *Copy) CountSections() int {
	if c.sectionCount >= 0 {
		return c.sectionCount
	}
	d := c.layout.directory
	c.sectionCount = 0
	handle, err := d.Options.FS.Open(d.GetPath(c.layout.Number))
	if err != nil {
		return 0
	}
	defer func() { _ = handle.Close() }()
	c.layout.handle = handle
	for buffer := []byte(nil); !c.HasAllSections() && c.writer.ctx.Err() == nil; c.sectionCount++ {
		if buffer, err = c.layout.ReadSection(&c.layout.sections[c.sectionCount], buffer); err != nil {
			break
		}
		_, _ = c.writer.hash.Write(buffer)
	}
	return c.sectionCount
}

// offsetFile writes from an offset on, whatever the length of the file.
type offsetFile struct {
	vfs.File
	writer *io.OffsetWriter
}

func (f offsetFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

// ResumeWriting prepares for the bytes after the last stored section.
func (c *Copy) ResumeWriting(policy WritePolicy) error {
	if c.writer.policy = policy; c.writer.output != nil {
		return nil
	}
	d, offset := c.layout.directory, c.layout.getSectionOffset(c.CountSections())
	output, err := d.Options.FS.OpenReadWrite(d.GetPath(c.layout.Number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	c.writer.output = offsetFile{output, io.NewOffsetWriter(output, offset)}
	c.writer.setCountedBytes(offset)
	return nil
}

// SuspendWriting syncs and closes an unfinished copy. It reports whether that can be resumed.
func (c *Copy) SuspendWriting() bool {
	output := c.writer.output
	c.writer.output = nil
	return (output == nil || errors.Join(output.SyncData(), output.Close()) == nil) && (c.writer.err == nil || errors.Is(c.writer.err, context.Canceled))
}

// AppendSection checks and writes the next section, and may modify data.
func (c *Copy) AppendSection(data []byte) error {
	if c.HasAllSections() {
		return fmt.Errorf("%w: file %s is longer than its index", ErrIncompleteTransfer, c.Content.ID)
	}
	if err := c.layout.checkReceivedSection(c.sectionCount, data); err != nil {
		return err
	}
	if c.writer.writeBytes(data); c.writer.err == nil {
		c.sectionCount++
	}
	return c.writer.err
}

// Finish writes the index and the footer, and returns the durable file, which the caller must release.
func (c *Copy) Finish() (*File, error) {
	// A failure of the writer deletes the file.
	if err := c.writer.ctx.Err(); err != nil {
		return nil, err
	}
	c.writer.fileIndex, c.writer.copied = slices.Clone(c.fileIndex), &c.Content
	runs, err := c.writer.Finish(nil, nil)
	if err != nil {
		return nil, err
	}
	return runs[0].File, nil
}

// CopySections returns a new file with content, which f must cover. The caller must release it.
func (f *File) CopySections(ctx context.Context, content Content, policy WritePolicy) (_ *File, err error) {
	sections, indexBlock := f.SelectSections(content)
	c, err := f.directory.CreateCopy(ctx, 0, content, indexBlock)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.Remove()
		}
	}()
	c.writer.policy = policy
	var buffer []byte
	for _, section := range sections {
		if buffer, err = f.ReadSection(section, buffer); err != nil {
			return nil, err
		}
		if err := c.AppendSection(buffer); err != nil {
			return nil, err
		}
	}
	return c.Finish()
}

// identifyContent names the bytes that w has written. It fails w if they are not the file that it copies.
func (w *Writer) identifyContent() Content {
	written := Content{ID: w.hash.Sum128().Bytes()}
	if w.copied == nil {
		return written
	}
	if w.err == nil && w.copied.IsWhole() && !w.copied.ID.IsAssigned() && w.copied.ID != written.ID {
		w.err = fmt.Errorf("%w: the copy of file %s has the hash %s", ErrIncompleteTransfer, w.copied.ID, written.ID)
	}
	return *w.copied
}

// GetDiskBytes returns the size of an unfinished copy.
func (c *Copy) GetDiskBytes() int64 { return c.writer.countedBytes }

// RemoveRecord is Remove after Finish has succeeded.
func (c *Copy) RemoveRecord() {
	if d := c.layout.directory; c.TreeID != 0 {
		// OpenCopies deletes a record that remains.
		_ = d.Options.FS.Remove(d.getRecordPath(c.layout.Number))
	}
}

// Remove deletes an unfinished copy.
func (c *Copy) Remove() {
	c.RemoveRecord()
	c.writer.Abort()
}
