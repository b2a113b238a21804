package table

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/lsm/kv"
)

// ErrIncompleteTransfer is wrapped by the error for a run whose file has not been received,
// or not been verified against the sender's.
var ErrIncompleteTransfer = errors.New("transfer is incomplete")

// recordDirectorySuffix and Options.Path form the directory with a record for each Copy:
//
//	record: block of (tree ID, node ID, sender's file number, bitmap length: uvarints | bitmap | file index)
//
// A record only says what its file may be. The digest is always computed from the file's bytes,
// so a stale or damaged record costs a repeated file, and nothing else.
const recordDirectorySuffix = "-received"

// Origin identifies the sender of a Receiver's files.
type Origin struct{ TreeID, NodeID uint64 }

// FileHeader begins the copy of the sections in a bitmap, of the sender's file with Number.
type FileHeader struct {
	Number              uint64
	Sections, FileIndex []byte
}

// Copy is a run file that has some sections of a sender's file, or a prefix of those.
type Copy struct {
	Origin Origin
	Header FileHeader
	// SectionCount is the number of whole sections. It is valid after LoadDigest.
	SectionCount int

	// layout has the local file number, and the sections of header.FileIndex.
	layout *File
	writer *Writer
	// digest covers the index and the first SectionCount sections. It is nil after a restart, until
	// readStoredSections. sectionHash covers the bytes from the end of those sections to endOffset.
	digest, sectionHash hash.Hash
	endOffset           int64
	// runs is nil until the file is whole and durable. From then on it is never written.
	runs Runs
}

// NewCopyDigest starts the digest of a copy, which continues with the SHA-256 of each section.
func NewCopyDigest(fileIndex []byte) hash.Hash {
	digest, indexDigest := sha256.New(), sha256.Sum256(fileIndex)
	digest.Write(indexDigest[:])
	return digest
}

func (d *Directory) newCopy(writer *Writer, origin Origin, header FileHeader) *Copy {
	c := &Copy{Origin: origin, Header: header, layout: &File{directory: d, Number: writer.number}, writer: writer, sectionHash: sha256.New()}
	c.layout.decodeFileIndex(header.FileIndex)
	return c
}

// GetRecordDirectory returns the directory with the record of each Copy.
func (d *Directory) GetRecordDirectory() string { return d.Options.Path + recordDirectorySuffix }

func (d *Directory) getRecordPath(number uint64) string {
	return d.Options.FS.PathJoin(d.GetRecordDirectory(), strconv.FormatUint(number, 10))
}

// CreateCopy returns an empty copy with a durable record.
func (d *Directory) CreateCopy(ctx context.Context, origin Origin, header FileHeader) (*Copy, error) {
	c := d.newCopy(d.CreateFile(ctx, 0), origin, header)
	c.digest = NewCopyDigest(header.FileIndex)
	var record []byte
	for _, field := range []uint64{origin.TreeID, origin.NodeID, header.Number, uint64(len(header.Sections))} {
		record = binary.AppendUvarint(record, field)
	}
	record = sealBlock(slices.Concat(record, header.Sections, header.FileIndex), 0, encodingPlain)
	if err := c.writer.requestSpace(int64(len(record))); err != nil {
		return nil, err
	}
	output, err := d.Options.FS.Create(d.getRecordPath(c.layout.Number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = output.Write(record)
	if err = errors.Join(err, output.SyncData(), output.Close(), d.recordHandle.Sync()); err != nil {
		return nil, err
	}
	if c.writer.writeBytes(nil); c.writer.err == nil {
		c.writer.err = d.handle.Sync()
	}
	return c, c.writer.err
}

// OpenCopies returns the copies that earlier processes did not remove, and deletes the invalid records.
func (d *Directory) OpenCopies(ctx context.Context) (copies []*Copy, err error) {
	names, err := d.Options.FS.List(d.GetRecordDirectory())
	for _, name := range names {
		number, parseError := strconv.ParseUint(name, 10, 64)
		if parseError != nil || name != strconv.FormatUint(number, 10) {
			continue
		}
		if c := d.openCopy(ctx, number); c != nil {
			copies = append(copies, c)
		} else {
			err = errors.Join(err, d.Options.FS.Remove(d.getRecordPath(number)))
		}
	}
	return copies, err
}

// openCopy returns nil unless the file with number has a valid record, and no run uses it.
func (d *Directory) openCopy(ctx context.Context, number uint64) *Copy {
	info, err := d.Options.FS.Stat(d.GetPath(number))
	if err != nil || d.files[number] != nil {
		return nil
	}
	input, err := d.Options.FS.Open(d.getRecordPath(number))
	if err != nil {
		return nil
	}
	record, err := io.ReadAll(input)
	if errors.Join(err, input.Close()) != nil || verifyBlock(record) != nil {
		return nil
	}
	record = record[:len(record)-blockTrailerBytes]
	var fields [4]int
	for index := range fields {
		fields[index], record = kv.CutUvarint(record)
	}
	writer := d.CreateFile(ctx, 0)
	writer.number = number
	header := FileHeader{Number: uint64(fields[2]), Sections: record[:fields[3]], FileIndex: record[fields[3]:]}
	c := d.newCopy(writer, Origin{uint64(fields[0]), uint64(fields[1])}, header)
	// A file cannot be truncated, and its footer must be at its end.
	if info.Size() > c.getSectionOffset(len(c.layout.sections))+int64(len(header.FileIndex))+blockTrailerBytes+footerBytes {
		return nil
	}
	writer.setCountedBytes(info.Size())
	return c
}

// getSectionOffset returns the size of the first sectionCount sections.
func (c *Copy) getSectionOffset(sectionCount int) int64 {
	if sectionCount == 0 {
		return 0
	}
	last := &c.layout.sections[sectionCount-1]
	return last.offset + int64(last.dataLength+last.indexLength)
}

// GetNumber returns the number of the local file.
func (c *Copy) GetNumber() uint64 { return c.layout.Number }

// HasAllSections reports whether only Finish remains.
func (c *Copy) HasAllSections() bool { return c.SectionCount == len(c.layout.sections) }

// IsFinished reports whether Finish has succeeded in this process.
func (c *Copy) IsFinished() bool { return c.runs != nil }

// LoadDigest returns the digest of the file index and the whole sections. After a restart, the
// first call reads them.
func (c *Copy) LoadDigest() []byte {
	if c.digest == nil {
		c.readStoredSections()
	}
	return c.digest.Sum(nil)
}

// readStoredSections computes the digest of the sections before the first missing or damaged one.
func (c *Copy) readStoredSections() {
	d := c.layout.directory
	c.digest = NewCopyDigest(c.Header.FileIndex)
	handle, err := d.Options.FS.Open(d.GetPath(c.layout.Number))
	if err != nil {
		return
	}
	defer func() { _ = handle.Close() }()
	c.layout.handle = handle
	for buffer := []byte(nil); c.SectionCount < len(c.layout.sections) && c.writer.ctx.Err() == nil; c.SectionCount++ {
		if buffer, err = c.layout.readVerifiedSection(&c.layout.sections[c.SectionCount], buffer); err != nil {
			return
		}
		sectionDigest := sha256.Sum256(buffer)
		c.digest.Write(sectionDigest[:])
	}
}

// offsetFile writes from an offset on, whatever the length of the file.
type offsetFile struct {
	vfs.File
	writer *io.OffsetWriter
}

func (f offsetFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

// ResumeWriting continues an unfinished copy after its last whole section.
func (c *Copy) ResumeWriting() error {
	d := c.layout.directory
	output, err := d.Options.FS.OpenReadWrite(d.GetPath(c.layout.Number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	c.endOffset = c.getSectionOffset(c.SectionCount)
	c.sectionHash.Reset()
	c.writer.output = offsetFile{output, io.NewOffsetWriter(output, c.endOffset)}
	c.writer.setCountedBytes(c.endOffset)
	return nil
}

// SuspendWriting syncs and closes an unfinished copy. It reports whether that can be resumed.
func (c *Copy) SuspendWriting() bool {
	output := c.writer.output
	c.writer.output = nil
	return output != nil && errors.Join(output.SyncData(), output.Close()) == nil && (c.writer.err == nil || errors.Is(c.writer.err, context.Canceled))
}

// AppendSections writes the next bytes of the sender's sections, and may modify data.
func (c *Copy) AppendSections(data []byte) error {
	if c.endOffset+int64(len(data)) > c.getSectionOffset(len(c.layout.sections)) {
		return fmt.Errorf("%w: file %d is longer than its index", ErrIncompleteTransfer, c.Header.Number)
	}
	// The digest precedes the write, which may modify data.
	sectionCount, sectionDigests := c.SectionCount, []byte(nil)
	for rest := data; len(rest) > 0; {
		sectionEnd := c.getSectionOffset(sectionCount + 1)
		length := min(int64(len(rest)), sectionEnd-c.endOffset)
		c.sectionHash.Write(rest[:length])
		if rest, c.endOffset = rest[length:], c.endOffset+length; c.endOffset == sectionEnd {
			sectionCount, sectionDigests = sectionCount+1, c.sectionHash.Sum(sectionDigests)
			c.sectionHash.Reset()
		}
	}
	if c.writer.writeBytes(data); c.writer.err == nil {
		c.SectionCount = sectionCount
		c.digest.Write(sectionDigests)
	}
	return c.writer.err
}

// Finish writes the index and the footer, and makes the file durable.
func (c *Copy) Finish() (err error) {
	// A failure of Finish deletes the file.
	if err := c.writer.ctx.Err(); err != nil {
		return err
	}
	c.writer.fileIndex = slices.Clone(c.Header.FileIndex)
	c.runs, err = c.writer.Finish(nil, nil)
	c.writer.fileIndex = nil
	return err
}

// GetDiskBytes returns the size of the file.
func (c *Copy) GetDiskBytes() int64 {
	if c.runs != nil {
		return c.runs[0].File.DiskBytes
	}
	return c.writer.countedBytes
}

// Remove deletes the record, and the file unless a tree uses it.
func (c *Copy) Remove() {
	d := c.layout.directory
	// OpenCopies deletes a record that remains.
	_ = d.Options.FS.Remove(d.getRecordPath(c.layout.Number))
	if c.runs != nil {
		c.runs.Release()
	} else {
		c.writer.Abort()
	}
}
