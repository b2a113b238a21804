// Package framing multiplexes message streams and one byte stream over a connection.
//
// A sender writes each message to the socket itself, and the receiver reads it into a buffer of its
// own. gRPC's HTTP/2, which runs in the byte stream, would add a goroutine and two copies.
package framing

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"
)

const (
	// MaxMessageBytes leaves room for the largest row of a transaction.
	MaxMessageBytes = 128 << 20
	// A header is a frameKind, a stream ID and the length of the payload, in big-endian order.
	headerBytes = 1 + 8 + 4
	// Larger payloads bypass the read buffer, which an idle connection keeps.
	readBufferBytes = 8 << 10
)

type frameKind byte

const (
	// kindBytes has a part of the byte stream. An empty one is a keep-alive.
	kindBytes frameKind = iota
	kindMessage
	// kindCredit has the number of bytes, in 32 bits, that the receiver has consumed since the last.
	kindCredit
	// Only a client sends the remaining kinds. kindEnd follows its last message.
	kindOpen
	kindEnd
	kindClose
)

var errInvalidFrame = errors.New("invalid frame")

// Connection is a net.Conn for the byte stream. Messages arrive only while a call of Read is pending.
type Connection struct {
	net.Conn
	pool mem.BufferPool
	// reader and unreadBytes, the rest of a kindBytes frame, belong to the caller of Read.
	reader      *bufio.Reader
	unreadBytes int
	// writeSlot is a semaphore that is held while a frame is written.
	writeSlot chan struct{}
	onReceive atomic.Pointer[func()]
	// lastRead, lastWrite and bulkReadEnd are durations since startTime.
	startTime                        time.Time
	lastRead, lastWrite, bulkReadEnd atomic.Int64
	writtenBytes                     atomic.Int64

	mutex          sync.Mutex
	streams        map[uint64]*Stream
	keepAliveTimer *time.Timer
	isClosed       bool
}

// NewConnection takes ownership of transport. pool has the buffers of outgoing frames.
func NewConnection(transport net.Conn, pool mem.BufferPool) *Connection {
	c := &Connection{Conn: transport, pool: pool, writeSlot: make(chan struct{}, 1), startTime: time.Now(), streams: map[uint64]*Stream{}}
	c.reader = bufio.NewReaderSize(activityReader{c}, readBufferBytes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keepAliveTimer = time.AfterFunc(keepAliveInterval, c.checkActivity)
	return c
}

// Close implements net.Conn.
func (c *Connection) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.keepAliveTimer.Stop()
	c.mutex.Unlock()
	return c.Conn.Close()
}

// Read implements net.Conn. It needs one caller at a time.
func (c *Connection) Read(buffer []byte) (int, error) {
	for c.unreadBytes == 0 {
		if err := c.readFrame(); err != nil {
			return 0, err
		}
	}
	byteCount, err := c.reader.Read(buffer[:min(len(buffer), c.unreadBytes)])
	c.unreadBytes -= byteCount
	return byteCount, err
}

// readFrame neither writes nor waits for a stream's consumer, so a slow stream delays no other.
func (c *Connection) readFrame() error {
	header, err := c.reader.Peek(headerBytes)
	if err != nil {
		return err
	}
	kind, streamID, length := frameKind(header[0]), binary.BigEndian.Uint64(header[1:]), binary.BigEndian.Uint32(header[9:])
	_, _ = c.reader.Discard(headerBytes) // Those bytes are buffered.
	if kind > kindClose || length > MaxMessageBytes || (kind == kindCredit && length != 4) || (kind >= kindOpen && length != 0) {
		return fmt.Errorf("%w: kind=%d length=%d", errInvalidFrame, kind, length)
	}
	if kind == kindBytes {
		c.unreadBytes = int(length)
		return nil
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(c.reader, payload); err != nil {
		return err
	}
	if stream := c.findStream(streamID, kind == kindOpen); stream != nil {
		return stream.handleFrame(kind, payload)
	}
	return nil
}

// Write implements net.Conn, for at most MaxMessageBytes.
func (c *Connection) Write(content []byte) (int, error) {
	if err := c.writeFrame(kindBytes, 0, content); err != nil {
		return 0, err
	}
	return len(content), nil
}

// newFrame returns a buffer of the pool with a header, and room for the payload.
func (c *Connection) newFrame(kind frameKind, streamID uint64, payloadBytes int) *[]byte {
	frame := c.pool.Get(headerBytes + payloadBytes)
	(*frame)[0] = byte(kind)
	binary.BigEndian.PutUint64((*frame)[1:], streamID)
	binary.BigEndian.PutUint32((*frame)[9:], uint32(payloadBytes))
	return frame
}

func (c *Connection) writeFrame(kind frameKind, streamID uint64, payload []byte) error {
	frame := c.newFrame(kind, streamID, len(payload))
	defer c.pool.Put(frame)
	copy((*frame)[headerBytes:], payload)
	c.writeSlot <- struct{}{}
	return c.writeAndReleaseSlot(*frame)
}

// startWrite does not wait for the write. Its failure closes the connection.
func (c *Connection) startWrite(kind frameKind, streamID uint64, payload []byte) {
	go func() { _ = c.writeFrame(kind, streamID, payload) }()
}

func (c *Connection) writeAndReleaseSlot(frame []byte) error {
	_, err := c.Conn.Write(frame)
	if err != nil {
		// No frame may follow a partial one.
		_ = c.Close()
	}
	c.writtenBytes.Add(int64(len(frame)))
	c.lastWrite.Store(int64(time.Since(c.startTime)))
	<-c.writeSlot
	return err
}
