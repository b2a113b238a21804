package warc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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
)

var errBodyTooLarge = errors.New("body exceeds the byte limit")

// withDecodedBody calls use with the body of response, without its transfer and
// content codings. An incomplete body is an error unless isTruncated is set,
// which says that the crawler stored only a prefix on purpose.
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
		return crawl.NewRejection(crawl.ReasonInvalidBody, "decode HTTP body: %w", err)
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
	declared := slices.Concat(response.header.listValues("Content-Encoding"), response.header.listValues("Transfer-Encoding"))
	codings := strings.FieldsFunc(strings.ToLower(strings.Join(declared, ",")),
		func(character rune) bool { return character == ',' || character == ' ' })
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

// decodeChunks returns body unchanged if it does not start with a chunk size:
// many crawlers store the decoded body under the original header.
func decodeChunks(body []byte) ([]byte, error) {
	var decoded []byte
	for rest := bytes.TrimLeft(body, "\r\n"); len(rest) > 0; {
		line, afterLine, _ := bytes.Cut(rest, []byte("\n"))
		sizeText, _, _ := bytes.Cut(line[:min(len(line), 32)], []byte(";"))
		size, err := strconv.ParseUint(string(bytes.TrimSpace(sizeText)), 16, 63)
		switch {
		case err != nil && decoded == nil:
			return body, nil
		case err != nil:
			return decoded, fmt.Errorf("invalid chunk size %q", sizeText)
		case size == 0:
			return decoded, nil
		case size > uint64(len(afterLine)):
			return append(decoded, afterLine...), io.ErrUnexpectedEOF
		case decoded == nil:
			decoded = make([]byte, 0, len(afterLine))
		}
		decoded = append(decoded, afterLine[:size]...)
		rest = bytes.TrimLeft(afterLine[size:], "\r\n")
	}
	return decoded, nil
}

// decompressBody returns body unchanged if it is evidently not compressed.
func decompressBody(body []byte, coding string, byteLimit int) ([]byte, error) {
	if len(body) == 0 || coding == "identity" || isPlainText(body, coding) {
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
	return decoded, err
}

func isPlainText(body []byte, coding string) bool {
	if !strings.HasPrefix(http.DetectContentType(body), "text/") {
		return false
	}
	// These two have no magic number, and a short stream can lack control bytes.
	if coding == "br" || coding == "deflate" {
		return bytes.HasPrefix(bytes.TrimLeft(body, "\uFEFF \t\r\n"), []byte("<"))
	}
	return !bytes.HasPrefix(body, []byte("\x28\xB5\x2F\xFD"))
}

func openBodyDecompressor(body []byte, coding string) (io.ReadCloser, error) {
	switch coding {
	case "gzip", "x-gzip":
		reader, err := gzip.NewReader(bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		// Like browsers, ignore what follows the first member: servers append junk.
		reader.Multistream(false)
		return reader, nil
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
