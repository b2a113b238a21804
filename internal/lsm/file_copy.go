package lsm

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
)

// recordDirectorySuffix and Options.Path form the directory with a record for each fileCopy:
//
//	record: block of (tree ID, node ID, sender's file number, bitmap length: uvarints | bitmap | file index)
//
// A record only says what its file may be. The digest is always computed from the file's bytes,
// so a stale or damaged record costs a repeated file, and nothing else.
const recordDirectorySuffix = "-received"

// Origin identifies the sender of a Receiver's files.
type Origin struct{ TreeID, NodeID uint64 }

// fileCopy is a run file that has some sections of a sender's file, or a prefix of those.
type fileCopy struct {
	origin Origin
	header FileHeader
	// layout has the local file number, and the sections of header.FileIndex.
	layout *file
	writer *FileWriter
	// digest covers the index and the first sectionCount sections. It is nil after a restart, until
	// readStoredSections. sectionHash covers the bytes from the end of those sections to endOffset.
	digest, sectionHash hash.Hash
	sectionCount        int
	endOffset           int64
	// runs is nil until the file is whole and durable. From then on it is never written.
	runs Runs
	// isProved is set once the present sender has shown the digest of the whole file.
	isProved bool
}

// newCopyDigest starts the digest of a copy, which continues with the SHA-256 of each section.
func newCopyDigest(fileIndex []byte) hash.Hash {
	digest, indexDigest := sha256.New(), sha256.Sum256(fileIndex)
	digest.Write(indexDigest[:])
	return digest
}

func (d *Directory) newCopy(writer *FileWriter, origin Origin, header FileHeader) *fileCopy {
	c := &fileCopy{origin: origin, header: header, layout: &file{directory: d, number: writer.number}, writer: writer, sectionHash: sha256.New()}
	c.layout.decodeFileIndex(header.FileIndex)
	return c
}

func (d *Directory) getRecordDirectory() string { return d.options.Path + recordDirectorySuffix }

func (d *Directory) getRecordPath(number uint64) string {
	return d.options.FS.PathJoin(d.getRecordDirectory(), strconv.FormatUint(number, 10))
}

// createCopy returns an empty copy with a durable record.
func (d *Directory) createCopy(ctx context.Context, origin Origin, header FileHeader) (*fileCopy, error) {
	c := d.newCopy(d.CreateFile(ctx, 0), origin, header)
	c.digest = newCopyDigest(header.FileIndex)
	var record []byte
	for _, field := range []uint64{origin.TreeID, origin.NodeID, header.Number, uint64(len(header.Sections))} {
		record = binary.AppendUvarint(record, field)
	}
	record = sealBlock(slices.Concat(record, header.Sections, header.FileIndex), 0, encodingPlain)
	if err := c.writer.requestSpace(int64(len(record))); err != nil {
		return nil, err
	}
	output, err := d.options.FS.Create(d.getRecordPath(c.layout.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = output.Write(record)
	if err = errors.Join(err, output.SyncData(), output.Close(), d.recordHandle.Sync()); err != nil {
		return nil, err
	}
	if c.writer.write(nil); c.writer.err == nil {
		c.writer.err = d.handle.Sync()
	}
	return c, c.writer.err
}

// openCopy returns nil unless the file with number has a valid record, and no run uses it.
func (d *Directory) openCopy(ctx context.Context, number uint64) *fileCopy {
	info, err := d.options.FS.Stat(d.getPath(number))
	if err != nil || d.files[number] != nil {
		return nil
	}
	input, err := d.options.FS.Open(d.getRecordPath(number))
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
		fields[index], record = cutUvarint(record)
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
func (c *fileCopy) getSectionOffset(sectionCount int) int64 {
	if sectionCount == 0 {
		return 0
	}
	last := &c.layout.sections[sectionCount-1]
	return last.offset + int64(last.dataLength+last.indexLength)
}

// readStoredSections computes the digest of the sections before the first missing or damaged one.
func (c *fileCopy) readStoredSections() {
	d := c.layout.directory
	c.digest = newCopyDigest(c.header.FileIndex)
	handle, err := d.options.FS.Open(d.getPath(c.layout.number))
	if err != nil {
		return
	}
	defer func() { _ = handle.Close() }()
	c.layout.handle = handle
	for buffer := []byte(nil); c.sectionCount < len(c.layout.sections) && c.writer.ctx.Err() == nil; c.sectionCount++ {
		if buffer, err = c.layout.readVerifiedSection(&c.layout.sections[c.sectionCount], buffer); err != nil {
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

// resumeWriting continues an unfinished copy after its last whole section.
func (c *fileCopy) resumeWriting() error {
	d := c.layout.directory
	output, err := d.options.FS.OpenReadWrite(d.getPath(c.layout.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	c.endOffset = c.getSectionOffset(c.sectionCount)
	c.sectionHash.Reset()
	c.writer.output = offsetFile{output, io.NewOffsetWriter(output, c.endOffset)}
	c.writer.setCountedBytes(c.endOffset)
	return nil
}

// suspendWriting syncs and closes an unfinished copy. It reports whether that can be resumed.
func (c *fileCopy) suspendWriting() bool {
	output := c.writer.output
	c.writer.output = nil
	return output != nil && errors.Join(output.SyncData(), output.Close()) == nil && (c.writer.err == nil || errors.Is(c.writer.err, context.Canceled))
}

func (c *fileCopy) appendSections(data []byte) error {
	if c.endOffset+int64(len(data)) > c.getSectionOffset(len(c.layout.sections)) {
		return fmt.Errorf("%w: file %d is longer than its index", ErrIncompleteTransfer, c.header.Number)
	}
	// The digest precedes the write, which may modify data.
	sectionCount, sectionDigests := c.sectionCount, []byte(nil)
	for rest := data; len(rest) > 0; {
		sectionEnd := c.getSectionOffset(sectionCount + 1)
		length := min(int64(len(rest)), sectionEnd-c.endOffset)
		c.sectionHash.Write(rest[:length])
		if rest, c.endOffset = rest[length:], c.endOffset+length; c.endOffset == sectionEnd {
			sectionCount, sectionDigests = sectionCount+1, c.sectionHash.Sum(sectionDigests)
			c.sectionHash.Reset()
		}
	}
	if c.writer.write(data); c.writer.err == nil {
		c.sectionCount = sectionCount
		c.digest.Write(sectionDigests)
	}
	return c.writer.err
}

// finishFile writes the index and the footer, and makes the file durable.
func (c *fileCopy) finishFile() (err error) {
	// A failure of Finish deletes the file.
	if err := c.writer.ctx.Err(); err != nil {
		return err
	}
	c.writer.fileIndex = slices.Clone(c.header.FileIndex)
	c.runs, err = c.writer.Finish(nil, nil)
	c.writer.fileIndex = nil
	return err
}

func (c *fileCopy) getDiskBytes() int64 {
	if c.runs != nil {
		return c.runs[0].file.diskBytes
	}
	return c.writer.countedBytes
}

// remove deletes the record, and the file unless a tree uses it.
func (c *fileCopy) remove() {
	d := c.layout.directory
	// OpenReceivers deletes a record that remains.
	_ = d.options.FS.Remove(d.getRecordPath(c.layout.number))
	if c.runs != nil {
		c.runs.Release()
	} else {
		c.writer.Abort()
	}
}
