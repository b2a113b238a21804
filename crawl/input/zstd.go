package input

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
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

var errZstdWindowTooLarge = fmt.Errorf("zstd window exceeds the limit of %d bytes (128 MiB); pipe the input through zstd -dc --long=31", maxZstdWindowBytes)

// zstdDecoder opens the frames of one input.
type zstdDecoder struct {
	// options has the dictionary of the frames that follow.
	options []zstd.DOption
	// decoder is nil until a frame needs it.
	decoder *zstd.Decoder
	// hasUncheckedFrame reports that a frame so far had no checksum.
	hasUncheckedFrame bool
}

func newZstdCodec() codec {
	decoder := new(zstdDecoder)
	return codec{name: "zstd", magic: zstdMagic, openMember: decoder.openFrame, lacksChecksum: func() bool { return decoder.hasUncheckedFrame }}
}

func (d *zstdDecoder) openFrame(compressed *bufio.Reader) (io.Reader, error) {
	header, err := peekZstdHeader(compressed)
	switch {
	case err != nil:
		return nil, err
	case hasPrefix(compressed, zstdDictionaryMagic):
		dictionary, err := readZstdDictionary(compressed)
		if err == nil {
			d.options, d.decoder = []zstd.DOption{zstd.WithDecoderDicts(dictionary)}, nil
		}
		return bytes.NewReader(nil), err
	case header.Skippable:
		_, err := compressed.Discard(header.HeaderSize + int(header.SkippableSize))
		return bytes.NewReader(nil), err
	case header.WindowSize > maxZstdWindowBytes, header.SingleSegment && header.FrameContentSize > maxZstdWindowBytes:
		return nil, errZstdWindowTooLarge
	case d.decoder == nil:
		// With a concurrency of 1 the decoder starts no goroutine, so it needs no Close.
		d.decoder, err = zstd.NewReader(nil, append(d.options, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))...)
		if err != nil {
			return nil, err
		}
	}
	d.hasUncheckedFrame = d.hasUncheckedFrame || !header.HasCheckSum
	return d, d.decoder.Reset(&zstdFrame{compressed: compressed, unreadBytes: header.HeaderSize, hasChecksum: header.HasCheckSum})
}

// Read returns the content of the current frame.
func (d *zstdDecoder) Read(buffer []byte) (int, error) {
	byteCount, err := d.decoder.Read(buffer)
	if errors.Is(err, zstd.ErrCRCMismatch) {
		err = errChecksumMismatch
	}
	return byteCount, err
}

// peekZstdHeader waits for no more bytes than the header has.
func peekZstdHeader(compressed *bufio.Reader) (header zstd.Header, err error) {
	for length := len(zstdMagic); ; length++ {
		head, err := compressed.Peek(length)
		if err != nil {
			return header, err
		}
		if err := header.Decode(head); !errors.Is(err, io.ErrUnexpectedEOF) {
			return header, err
		}
	}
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

// zstdFrame reads the compressed bytes of one frame. zstd.Decoder concatenates frames,
// and would not say where one ends.
type zstdFrame struct {
	compressed *bufio.Reader
	// unreadBytes is the rest of the header, or of the current block with what follows
	// it in the frame if isLastBlock is set.
	unreadBytes              int
	hasChecksum, isLastBlock bool
}

func (f *zstdFrame) Read(buffer []byte) (int, error) {
	// See RFC 8878, section 3.1.1.
	const blockHeaderBytes, checksumBytes, runLengthBlockType = 3, 4, 1
	if f.unreadBytes == 0 {
		if f.isLastBlock {
			return 0, io.EOF
		}
		head, err := f.compressed.Peek(blockHeaderBytes)
		if err != nil {
			return 0, convertEOF(err)
		}
		header := int(head[0]) | int(head[1])<<8 | int(head[2])<<16
		f.isLastBlock, f.unreadBytes = header&1 != 0, blockHeaderBytes+header>>3
		if header>>1&3 == runLengthBlockType {
			f.unreadBytes = blockHeaderBytes + 1
		}
		if f.isLastBlock && f.hasChecksum {
			f.unreadBytes += checksumBytes
		}
	}
	byteCount, err := f.compressed.Read(buffer[:min(len(buffer), f.unreadBytes)])
	f.unreadBytes -= byteCount
	return byteCount, convertEOF(err)
}
