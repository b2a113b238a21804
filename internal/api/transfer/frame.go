package transfer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"time"
)

// framedMediaType is a response that has another response as its body, in frames:
//
//	type byte | payload length: u32 | checksum: u32 | payload
//
// Integers are big-endian. The checksum is the CRC-32C of the types and payloads of this
// frame and all earlier ones, so it also detects a missing frame.
const framedMediaType = "application/vnd.cutwater.frames"

type frameType byte

// A response is one head, any number of data frames, and one end.
const (
	// frameHead has a responseHead as JSON.
	frameHead frameType = 'H'
	frameData frameType = 'D'
	// frameEnd has the trailers as JSON.
	frameEnd frameType = 'E'
	// frameKeepAlive is empty, and may precede any frame.
	frameKeepAlive frameType = 'K'
)

const (
	frameHeaderBytes = 9
	// maxPayloadBytes bounds what a reader buffers before it can verify a checksum.
	maxPayloadBytes = 256 << 10
	// keepAliveInterval is well below the read timeouts of nginx, 60 s, and of Debian's
	// configuration of HAProxy, 50 s.
	keepAliveInterval = 10 * time.Second
	// silenceTimeout is how long either side waits for the other to transfer a frame.
	silenceTimeout = 6 * keepAliveInterval
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type responseHead struct {
	StatusCode int         `json:"status"`
	Header     http.Header `json:"header"`
}

func updateChecksum(checksum uint32, kind frameType, payload []byte) uint32 {
	return crc32.Update(crc32.Update(checksum, castagnoliTable, []byte{byte(kind)}), castagnoliTable, payload)
}

type frameEncoder struct {
	output   io.Writer
	checksum uint32
}

func (e *frameEncoder) writeFrame(kind frameType, payload []byte) error {
	e.checksum = updateChecksum(e.checksum, kind, payload)
	header := binary.BigEndian.AppendUint32([]byte{byte(kind)}, uint32(len(payload)))
	_, err := e.output.Write(binary.BigEndian.AppendUint32(header, e.checksum))
	if err == nil {
		_, err = e.output.Write(payload)
	}
	return err
}

type frameDecoder struct {
	input    io.Reader
	checksum uint32
	buffer   []byte
}

// readFrame skips keep-alive frames. The payload is valid until the next call. The end
// of the input is io.ErrUnexpectedEOF, since no caller reads past frameEnd.
func (d *frameDecoder) readFrame() (kind frameType, payload []byte, err error) {
	for kind = frameKeepAlive; kind == frameKeepAlive; {
		header, err := d.readBytes(frameHeaderBytes)
		if err != nil {
			return 0, nil, err
		}
		kind = frameType(header[0])
		length, expectedChecksum := binary.BigEndian.Uint32(header[1:]), binary.BigEndian.Uint32(header[5:])
		if length > maxPayloadBytes {
			return 0, nil, fmt.Errorf("response frame has %d bytes; the limit is %d", length, maxPayloadBytes)
		}
		if payload, err = d.readBytes(int(length)); err != nil {
			return 0, nil, err
		}
		if d.checksum = updateChecksum(d.checksum, kind, payload); d.checksum != expectedChecksum {
			return 0, nil, fmt.Errorf("response frame has checksum %08x, expected %08x", d.checksum, expectedChecksum)
		}
	}
	return kind, payload, nil
}

func (d *frameDecoder) readBytes(byteCount int) ([]byte, error) {
	d.buffer = slices.Grow(d.buffer[:0], byteCount)[:byteCount]
	_, err := io.ReadFull(d.input, d.buffer)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return d.buffer, err
}
