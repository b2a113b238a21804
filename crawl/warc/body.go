package warc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"

	"github.com/cutwater/cutwater/crawl"
)

const (
	// largeBodyBytes is the decompressed size past which a body needs one of
	// maxLargeBodyCount slots. Without slots, a file of compression bombs would
	// take crawl.MaxRecordBytes on every parsing goroutine.
	largeBodyBytes    = 2 << 20
	maxLargeBodyCount = 2
	maxCodingCount    = 4

	gzipMagic        = "\x1F\x8B"
	gzipTrailerBytes = 8
	zstdMagic        = "\x28\xB5\x2F\xFD"
)

var (
	errBodyTooLarge   = errors.New("body exceeds the byte limit")
	errIncompleteBody = errors.New("compressed body is shorter than its Content-Length")
)

// withDecodedBody calls use with the body of response, without its transfer and
// content codings. An incomplete body is an error unless isTruncated is set,
// which says that the crawler stored only a prefix on purpose. The error is
// errIncompleteBody or a *crawl.RejectionError.
func (c *Converter) withDecodedBody(response *response, isTruncated bool, use func(body []byte)) error {
	body, err := decodeBody(response, max(largeBodyBytes, min(len(response.body), crawl.MaxRecordBytes)))
	releaseSlot := func() {}
	if errors.Is(err, errBodyTooLarge) {
		c.largeBodySlots <- struct{}{}
		releaseSlot = sync.OnceFunc(func() { <-c.largeBodySlots })
		defer releaseSlot()
		body, err = decodeBody(response, crawl.MaxRecordBytes)
	}
	if errors.Is(err, errBodyTooLarge) {
		return newBodyLengthRejection()
	}
	isUsablePrefix := isTruncated && errors.Is(err, io.ErrUnexpectedEOF) && len(body) > 0
	if err != nil && !isUsablePrefix {
		if errors.Is(err, io.ErrUnexpectedEOF) && (isTruncated || response.countMissingBytes() > 0) {
			return errIncompleteBody
		}
		return crawl.NewRejection(crawl.ReasonInvalidBody, "decode HTTP body: %w", err)
	}
	if !isTruncated && response.lacksLaterMembers() {
		return errIncompleteBody
	}
	// Acquire cannot fail with this context, and waits only for other calls of use.
	_ = c.bodyBytesInUse.Acquire(context.Background(), int64(len(body)))
	defer c.bodyBytesInUse.Release(int64(len(body)))
	releaseSlot()
	use(body)
	return nil
}

func newBodyLengthRejection() error {
	return crawl.NewRejection(crawl.ReasonRecordTooLarge, "decoded body is longer than the limit of %d bytes (32 MiB)", crawl.MaxRecordBytes)
}

// decodeBody returns the decoded body. With an error it returns the prefix that
// it could decode.
func decodeBody(response *response, byteLimit int) ([]byte, error) {
	codings := response.listCodings()
	if len(codings) > maxCodingCount {
		return nil, fmt.Errorf("response declares %d codings, the limit is %d", len(codings), maxCodingCount)
	}
	body := response.body
	var truncationError error
	for _, coding := range slices.Backward(codings) {
		var err error
		if coding == "chunked" {
			body, err = decodeChunks(body)
		} else {
			body, err = decompressBody(body, coding, byteLimit)
		}
		if errors.Is(err, io.ErrUnexpectedEOF) {
			truncationError = fmt.Errorf("coding %q: %w", coding, err)
		} else if err != nil {
			return body, fmt.Errorf("coding %.40q: %w", coding, err)
		}
	}
	if len(body) > byteLimit {
		return body, errBodyTooLarge
	}
	return body, truncationError
}

func decodeChunks(body []byte) ([]byte, error) {
	decoded := make([]byte, 0, len(body))
	err := visitChunks(body, func(data []byte) { decoded = append(decoded, data...) })
	return decoded, err
}

// visitChunks returns io.ErrUnexpectedEOF if body ends before its last chunk, which has
// size 0. A body that does not start with a chunk size is visited whole: many crawlers
// store the decoded body under the original header.
func visitChunks(body []byte, visit func(data []byte)) error {
	_, err := splitChunks(body, visit)
	return err
}

// splitChunks is visitChunks that also returns the bytes after the last chunk.
func splitChunks(body []byte, visit func(data []byte)) (trailer []byte, err error) {
	rest := bytes.TrimLeft(body, "\r\n")
	for isFirst := true; len(rest) > 0; isFirst = false {
		line, afterLine, _ := bytes.Cut(rest, []byte("\n"))
		size, sizeText, err := parseChunkSize(line)
		switch {
		case err != nil && isFirst:
			visit(body)
			return nil, nil
		case err != nil:
			return nil, fmt.Errorf("invalid chunk size %q", sizeText)
		case size == 0:
			return afterLine, nil
		}
		size = min(size, uint64(len(afterLine)))
		visit(afterLine[:size])
		rest = bytes.TrimLeft(afterLine[size:], "\r\n")
	}
	return nil, io.ErrUnexpectedEOF
}

// parseChunkSize also returns the part of line that it has parsed.
func parseChunkSize(line []byte) (size uint64, sizeText []byte, err error) {
	sizeText, _, _ = bytes.Cut(line[:min(len(line), 32)], []byte(";"))
	size, err = strconv.ParseUint(string(bytes.TrimSpace(sizeText)), 16, 63)
	return size, sizeText, err
}

// hasEmptyPayload reports whether the stored body is empty, apart from its chunk framing.
func (r *response) hasEmptyPayload() bool {
	if r.bodyLength == 0 || !slices.Contains(r.listCodings(), "chunked") {
		return r.bodyLength == 0
	}
	byteCount := 0
	err := visitChunks(r.body, func(data []byte) { byteCount += len(data) })
	return err == nil && byteCount == 0
}

// decompressBody returns body unchanged if it is evidently not compressed.
func decompressBody(body []byte, coding string, byteLimit int) ([]byte, error) {
	if len(body) == 0 || isPlainText(body, coding) {
		return body, nil
	}
	decompressor, err := openBodyDecompressor(body, coding)
	if err != nil {
		return nil, err
	}
	defer func() { _ = decompressor.Close() }()
	decoded, err := io.ReadAll(io.LimitReader(decompressor, int64(byteLimit)+1))
	if len(decoded) > byteLimit {
		return decoded, errBodyTooLarge
	}
	members, isGzip := decompressor.(*gzipBodyReader)
	if isGzip && errors.Is(err, io.ErrUnexpectedEOF) && lacksOnlyGzipTrailer(body[members.memberOffset:], decoded[members.earlierDecodedBytes:]) {
		return decoded, nil
	}
	return decoded, err
}

// lacksOnlyGzipTrailer reports whether body, which ends early, is gzip data with a
// complete DEFLATE stream and at most a correct prefix of its trailer. Some servers omit
// the trailer, and browsers accept that.
func lacksOnlyGzipTrailer(body, decoded []byte) bool {
	// gzip.NewReader consumes exactly the header of an io.ByteReader.
	stream := bytes.NewReader(body)
	if _, err := gzip.NewReader(stream); err != nil {
		return false
	}
	_, err := io.CopyN(io.Discard, flate.NewReader(stream), crawl.MaxRecordBytes+1)
	trailer := binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(decoded))
	trailer = binary.LittleEndian.AppendUint32(trailer, uint32(len(decoded)))
	return errors.Is(err, io.EOF) && bytes.HasPrefix(trailer, body[len(body)-stream.Len():])
}

func isPlainText(body []byte, coding string) bool {
	if !strings.HasPrefix(http.DetectContentType(body), "text/") {
		return false
	}
	// These two have no magic number, and a short stream can lack control bytes.
	if coding == "br" || coding == "deflate" {
		return bytes.HasPrefix(bytes.TrimLeft(body, "\uFEFF \t\r\n"), []byte("<"))
	}
	return !bytes.HasPrefix(body, []byte(zstdMagic))
}

func openBodyDecompressor(body []byte, coding string) (io.ReadCloser, error) {
	switch coding {
	case "gzip", "x-gzip":
		return newGzipBodyReader(body)
	case "deflate":
		// The coding means zlib, but many servers send a raw DEFLATE stream.
		if reader, err := zlib.NewReader(bytes.NewReader(body)); err == nil {
			return reader, nil
		}
		return flate.NewReader(bytes.NewReader(body)), nil
	case "br":
		return io.NopCloser(brotli.NewReader(bytes.NewReader(body))), nil
	case "zstd":
		// RFC 9659 limits the window of the zstd content coding to 8 MiB.
		decoder, err := zstd.NewReader(bytes.NewReader(body), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(8<<20))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return nil, errors.New("coding is not supported")
}

// lacksLaterMembers reports whether a body that decodes is shorter than its Content-Length
// all the same. A gzip or zstd stream that is cut between two members looks complete.
func (r *response) lacksLaterMembers() bool {
	return r.countMissingBytes() > gzipTrailerBytes && !slices.Contains(r.listCodings(), "chunked") &&
		(bytes.HasPrefix(r.body, []byte(gzipMagic)) || bytes.HasPrefix(r.body, []byte(zstdMagic)))
}

// gzipBodyReader reads every member of a body. Unlike gzip.Reader, it ignores other bytes
// after the last, which some servers append.
type gzipBodyReader struct {
	*gzip.Reader
	body   []byte
	unread *bytes.Reader
	// The current member starts at memberOffset of body, and earlierDecodedBytes of the content.
	memberOffset, earlierDecodedBytes, decodedBytes int
}

func newGzipBodyReader(body []byte) (io.ReadCloser, error) {
	unread := bytes.NewReader(body)
	member, err := gzip.NewReader(unread)
	if err != nil {
		return nil, err
	}
	member.Multistream(false)
	return &gzipBodyReader{Reader: member, body: body, unread: unread}, nil
}

func (r *gzipBodyReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	r.decodedBytes += byteCount
	rest := r.body[len(r.body)-r.unread.Len():]
	if !errors.Is(err, io.EOF) || !isGzipMemberStart(rest) {
		return byteCount, err
	}
	r.memberOffset, r.earlierDecodedBytes = len(r.body)-len(rest), r.decodedBytes
	err = r.Reset(r.unread)
	r.Multistream(false)
	return byteCount, convertEOF(err)
}

// isGzipMemberStart reports whether data starts with a member, even one that is cut or has one
// wrong magic byte. The third byte of a member is its compression method.
func isGzipMemberStart(data []byte) bool {
	const deflateMethod = 8
	if len(data) > len(gzipMagic) && data[len(gzipMagic)] == deflateMethod {
		return data[0] == gzipMagic[0] || data[1] == gzipMagic[1]
	}
	return len(data) > 0 && strings.HasPrefix(gzipMagic, string(data[:min(len(data), len(gzipMagic))]))
}
