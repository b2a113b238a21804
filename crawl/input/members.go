package input

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// compressedBufferBytes is small because each rewind discards the buffer.
	compressedBufferBytes = 32 << 10
	// The search for an intact member rewinds after each false start, until the bytes
	// read exceed maxReadAmplification times the offset by rewindAllowanceBytes. That
	// keeps the time linear for input that consists of false starts.
	maxReadAmplification = 8
	rewindAllowanceBytes = 64 << 20
	// maxContentStartCount covers the lookahead of a warc.Reader, at 256 bytes for a member.
	maxContentStartCount = 132 << 10
)

// errChecksumMismatch says that a member has an intact structure and a wrong content.
var errChecksumMismatch = errors.New("checksum mismatch")

// codec is a compression format whose files are sequences of independent members. A
// zstd frame is a member.
type codec struct {
	// name is also the command that decompresses the format.
	name string
	// magic starts every member that has content.
	magic string
	// openMember returns the content of the next member of compressed, and reads nothing
	// past that member. The content ends with io.EOF only if it is verified. It is valid
	// until the next call.
	openMember func(compressed *bufio.Reader) (io.Reader, error)
	// lacksChecksum reports whether any member so far was written without a checksum.
	lacksChecksum func() bool
}

// memberReader decompresses a sequence of members, and returns no byte of a member
// before all of it is verified. A member of more than maxBufferedBytes is therefore
// decompressed twice.
//
// Read returns io.EOF at the end of each run of intact members, so that no record is
// joined across damage. skipDamage starts the next run.
type memberReader struct {
	codec      codec
	cursor     cursor
	compressed *bufio.Reader
	// content is the unread part of the current member if it is small, and largeContent
	// otherwise. Of a damaged member, content has the unverified start.
	content      bytes.Buffer
	largeContent io.Reader
	// memberOffset is the start of the current member, and memberErr says why it is not
	// intact. memberErr is io.EOF at the end of the input.
	memberOffset int64
	memberErr    error
	// returnedBytes counts the content so far. contentStarts has its values at the start of
	// the latest members, in ascending order.
	returnedBytes int64
	contentStarts []int64
}

// cursor reads a source sequentially, and releases what precedes retainedOffset.
type cursor struct {
	source                 source
	offset, retainedOffset int64
	// readBytes counts a byte each time that it is read.
	readBytes int64
	// err is the readError at offset, which a decoder may have replaced with its own.
	err error
}

func (c *cursor) Read(buffer []byte) (byteCount int, err error) {
	if err = cmp.Or(c.err, c.source.release(min(c.offset, c.retainedOffset))); err == nil {
		byteCount, err = c.source.readAt(buffer, c.offset)
	}
	c.offset += int64(byteCount)
	c.readBytes += int64(byteCount)
	if isReadError(err) {
		c.err = err
	} else if byteCount > 0 {
		// The next call reports the end, and releases these bytes.
		err = nil
	}
	return byteCount, err
}

func newMemberReader(input source, format codec) *memberReader {
	reader := &memberReader{codec: format, cursor: cursor{source: input}}
	reader.compressed = bufio.NewReaderSize(&reader.cursor, compressedBufferBytes)
	return reader
}

// Read fails only with io.EOF or a readError.
func (r *memberReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.readContent(buffer)
	r.returnedBytes += int64(byteCount)
	return byteCount, err
}

// isPreviousMember reports whether a range of the content is that of one member before the current
// one. It discards the members before startOffset.
func (r *memberReader) isPreviousMember(startOffset, endOffset int64) bool {
	index, isStart := slices.BinarySearch(r.contentStarts, startOffset)
	r.contentStarts = r.contentStarts[index:]
	return isStart && len(r.contentStarts) > 1 && r.contentStarts[1] == endOffset
}

func (r *memberReader) readContent(buffer []byte) (int, error) {
	for r.memberErr == nil {
		switch {
		case r.largeContent != nil:
			byteCount, err := r.largeContent.Read(buffer)
			if errors.Is(err, io.EOF) {
				r.largeContent = nil
			} else if err != nil {
				r.memberErr = cmp.Or(r.cursor.err, markReadError(fmt.Errorf("input changed after its checksum was verified: %w", err)))
			}
			if byteCount > 0 {
				return byteCount, nil
			}
		case r.content.Len() > 0:
			return r.content.Read(buffer)
		default:
			r.memberErr = r.verifyMember()
		}
	}
	if isReadError(r.memberErr) {
		return 0, r.memberErr
	}
	return 0, io.EOF
}

// verifyMember makes the member at the present offset the current one.
func (r *memberReader) verifyMember() error {
	r.memberOffset = r.getOffset()
	if count := len(r.contentStarts); count == 0 || r.returnedBytes > r.contentStarts[count-1] {
		r.contentStarts = append(r.contentStarts[max(0, count+1-maxContentStartCount):], r.returnedBytes)
	}
	r.cursor.retainedOffset = r.memberOffset
	r.content.Reset()
	if _, err := r.compressed.Peek(1); err != nil {
		return err
	}
	member, err := r.codec.openMember(r.compressed)
	if err == nil {
		_, err = r.content.ReadFrom(io.LimitReader(member, maxBufferedBytes))
	}
	if err == nil && r.content.Len() == maxBufferedBytes {
		if _, err = io.Copy(io.Discard, member); err == nil {
			r.content.Reset()
			r.cursor.retainedOffset = r.getOffset()
			r.rewindTo(r.memberOffset)
			r.largeContent, err = r.codec.openMember(r.compressed)
		}
	}
	if err != nil {
		return cmp.Or(r.cursor.err, convertEOF(err))
	}
	return nil
}

// skipDamage is called after Read has returned io.EOF. It advances to the next member that
// may be intact, and describes the bytes before it. It returns nil at the end of the input,
// and beside a readError.
func (r *memberReader) skipDamage() (*memberDamage, error) {
	if errors.Is(r.memberErr, io.EOF) {
		return nil, nil
	}
	damage := &memberDamage{codecName: r.codec.name, startOffset: r.memberOffset, cause: r.memberErr, content: bytes.Clone(r.content.Bytes())}
	// Padding before more data is a hole, where a member may have been.
	isPadding := r.getOffset() == damage.startOffset
	if isPadding && errors.Is(r.skipPadding(), io.EOF) {
		r.memberErr = io.EOF
		return nil, nil
	}
	isPadding = isPadding && r.getOffset() > damage.startOffset
	if (isPadding || errors.Is(damage.cause, errChecksumMismatch)) && hasPrefix(r.compressed, r.codec.magic) {
		r.content.Reset()
		r.memberErr, damage.endOffset, damage.hasKnownExtent, damage.isPadding = nil, r.getOffset(), true, isPadding
		return damage, nil
	}
	memberStart := r.readMemberStart()
	for r.memberErr != nil && !errors.Is(r.memberErr, io.EOF) {
		if r.memberErr = r.findNextMagic(); r.memberErr == nil {
			r.memberErr = r.verifyMember()
		}
		if isReadError(r.memberErr) {
			return nil, r.memberErr
		}
	}
	damage.endOffset, damage.isAtEnd = r.memberOffset, r.memberErr != nil
	damage.endsInHeader = !damage.isAtEnd && isTruncatedInHeader(memberStart, damage.endOffset-damage.startOffset)
	return damage, nil
}

// skipPadding skips the zeros that fill a block, and the line breaks that a text
// transfer appends.
func (r *memberReader) skipPadding() error {
	for {
		if next, err := r.compressed.Peek(1); err != nil || next[0] != 0 && next[0] != '\r' && next[0] != '\n' {
			return err
		}
		_, _ = r.compressed.Discard(1)
	}
}

// findNextMagic advances to the next possible start of a member after a damaged one.
func (r *memberReader) findNextMagic() error {
	if errors.Is(r.memberErr, errChecksumMismatch) {
		// The extent of the member is known. A search inside it could find a compressed
		// file that it stores verbatim.
		if _, err := r.compressed.Peek(1); err != nil || hasPrefix(r.compressed, r.codec.magic) {
			return err
		}
	}
	// The decoder of a member that was cut short reads on into the next ones.
	if r.getOffset() == r.memberOffset {
		_, _ = r.compressed.Discard(1)
	} else if r.cursor.readBytes < maxReadAmplification*r.cursor.offset+rewindAllowanceBytes {
		r.rewindTo(r.memberOffset + 1)
	}
	for !hasPrefix(r.compressed, r.codec.magic) {
		if _, err := r.compressed.Discard(1); err != nil {
			return err
		}
		buffered, _ := r.compressed.Peek(r.compressed.Buffered())
		skipped, _, _ := bytes.Cut(buffered, []byte(r.codec.magic[:1]))
		_, _ = r.compressed.Discard(len(skipped))
		r.cursor.retainedOffset = r.getOffset()
	}
	return nil
}

func (r *memberReader) getOffset() int64 { return r.cursor.offset - int64(r.compressed.Buffered()) }

func (r *memberReader) rewindTo(offset int64) {
	r.cursor.offset, r.cursor.err = offset, nil
	r.compressed.Reset(&r.cursor)
}

// convertEOF is for a read after which more data must follow.
func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
