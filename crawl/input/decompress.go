package input

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

const (
	gzipMagic = "\x1F\x8B"
	zstdMagic = "\x28\xB5\x2F\xFD"
	// zstdSkippableMagic starts the output of pzstd.
	zstdSkippableMagic = "\x50\x2A\x4D\x18"
	// zstdDictionaryMagic starts a .warc.zst file that embeds its dictionary.
	zstdDictionaryMagic = "\x5D\x2A\x4D\x18"
	// maxZstdWindowBytes is the default limit of the zstd command.
	maxZstdWindowBytes = 128 << 20
	// maxZstdDictionaryBytes bounds an embedded dictionary.
	maxZstdDictionaryBytes = 8 << 20
)

// hasPrefix reports whether reader starts with prefix. It waits for no more
// bytes than it needs to decide.
func hasPrefix(reader *bufio.Reader, prefix string) bool {
	for length := 1; length <= len(prefix); length++ {
		if head, _ := reader.Peek(length); string(head) != prefix[:length] {
			return false
		}
	}
	return true
}

// openDecompressor returns the decompressed form of source, or nil if source is
// not compressed.
func openDecompressor(source *bufio.Reader) (io.ReadCloser, error) {
	switch {
	case hasPrefix(source, gzipMagic):
		return &gzipMemberReader{source: source}, nil
	case hasPrefix(source, zstdMagic), hasPrefix(source, zstdSkippableMagic):
		return openZstd(source)
	case hasPrefix(source, zstdDictionaryMagic):
		dictionary, err := readZstdDictionary(source)
		if err != nil {
			return nil, err
		}
		return openZstd(source, zstd.WithDecoderDicts(dictionary))
	}
	return nil, nil //nolint:nilnil // Plain input needs no decompressor.
}

func openZstd(source io.Reader, options ...zstd.DOption) (io.ReadCloser, error) {
	// With a concurrency of 1 the decoder starts no goroutine and reads no block ahead.
	decoder, err := zstd.NewReader(source,
		append(options, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))...)
	if err != nil {
		return nil, err
	}
	return decoder.IOReadCloser(), nil
}

// readZstdDictionary reads the skippable frame that holds the dictionary, which
// may itself be compressed.
func readZstdDictionary(source io.Reader) ([]byte, error) {
	var header [8]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return nil, err
	}
	frame := &io.LimitedReader{R: source, N: int64(binary.LittleEndian.Uint32(header[4:]))}
	dictionary, err := io.ReadAll(io.LimitReader(frame, maxZstdDictionaryBytes))
	if err != nil {
		return nil, err
	}
	if frame.N > 0 {
		return nil, errors.New("zstd dictionary is incomplete or larger than 8 MiB")
	}
	if !bytes.HasPrefix(dictionary, []byte(zstdMagic)) {
		return dictionary, nil
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxZstdDictionaryBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(dictionary, nil)
}

// gzipMemberReader concatenates gzip members. Unlike a multistream gzip.Reader,
// it returns the end of one member without waiting for the header of the next.
type gzipMemberReader struct {
	source     *bufio.Reader
	member     gzip.Reader
	isInMember bool
}

func (r *gzipMemberReader) Read(buffer []byte) (int, error) {
	for {
		if !r.isInMember {
			if err := r.member.Reset(r.source); err != nil {
				return 0, err
			}
			r.member.Multistream(false)
			r.isInMember = true
		}
		byteCount, err := r.member.Read(buffer)
		if errors.Is(err, io.EOF) {
			r.isInMember, err = false, nil
		}
		if errors.Is(err, gzip.ErrChecksum) {
			// Withholding the end of the member leaves its last record incomplete.
			return 0, err
		}
		if byteCount > 0 || err != nil {
			return byteCount, err
		}
	}
}

func (*gzipMemberReader) Close() error { return nil }
