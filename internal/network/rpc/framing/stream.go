package framing

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
)

const (
	// A sender starts a message only while less than windowBytes of its frames lack a credit.
	windowBytes = 16 << 20
	// cancelledWriteTimeout is how long a frame may still be written after its stream's context has
	// ended. Only closing the connection ends that write.
	cancelledWriteTimeout = 100 * time.Millisecond
)

// Stream is one end of a message stream. Each direction needs one caller at a time.
type Stream struct {
	connection *Connection
	id         uint64
	ctx        context.Context

	// sendWindow is positive while a message may be sent. creditSignal follows each increase.
	sendWindow   atomic.Int64
	creditSignal chan struct{}
	isWriting    atomic.Bool

	// messages has nil for kindEnd.
	messages *queue.Queue[[]byte]
	// uncreditedBytes have arrived, and consumedBytes of them were returned by Receive.
	uncreditedBytes atomic.Int64
	consumedBytes   int
	takenMessages   [][]byte
}

// findStream returns nil if there is no stream with id, unless createsStream is set.
func (c *Connection) findStream(id uint64, createsStream bool) *Stream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.streams[id] == nil && createsStream {
		c.streams[id] = &Stream{connection: c, id: id, creditSignal: make(chan struct{}, 1), messages: queue.New[[]byte]()}
	}
	return c.streams[id]
}

// OpenStream returns the client's end of a stream, whose id must be new. ctx must end
// when the server's end or the connection does.
func (c *Connection) OpenStream(ctx context.Context, id uint64) *Stream {
	s := c.AcceptStream(ctx, id)
	s.sendWindow.Store(windowBytes)
	// After an error, ctx ends.
	if s.sendFrame(c.newFrame(kindOpen, id, 0)) == nil {
		// The server frees the messages of a stream that it has never accepted.
		context.AfterFunc(ctx, func() { _ = c.writeFrame(kindClose, id, nil) })
	}
	return s
}

// AcceptStream returns the server's end of a stream, whose frames may arrive before or after the
// call. ctx must end when the client's end or the connection does.
func (c *Connection) AcceptStream(ctx context.Context, id uint64) *Stream {
	s := c.findStream(id, true)
	s.ctx = ctx
	context.AfterFunc(ctx, func() {
		if s.unregister(); s.isWriting.Load() {
			time.AfterFunc(cancelledWriteTimeout, func() {
				if s.isWriting.Load() {
					_ = c.Close()
				}
			})
		}
	})
	return s
}

func (s *Stream) unregister() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	delete(s.connection.streams, s.id)
}

func (s *Stream) handleFrame(kind frameKind, payload []byte) error {
	switch kind {
	case kindMessage:
		if byteCount := s.uncreditedBytes.Load(); byteCount >= windowBytes {
			return fmt.Errorf("%w: a message of stream %d follows %d bytes without a credit", errInvalidFrame, s.id, byteCount)
		}
		s.uncreditedBytes.Add(int64(headerBytes + len(payload)))
		s.messages.Push(payload)
	case kindCredit:
		s.addCredit(binary.BigEndian.Uint32(payload))
	case kindOpen:
		// An earlier message could have reached the client before it had the stream.
		s.addCredit(windowBytes)
	case kindEnd:
		s.messages.Push(nil)
	default:
		s.unregister()
	}
	return nil
}

func (s *Stream) addCredit(byteCount uint32) {
	s.sendWindow.Add(int64(byteCount))
	queue.Signal(s.creditSignal)
}

// Message is implemented by every type of package pb.
type Message interface {
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// Send writes message, whose encoding has byteCount bytes, and at most MaxMessageBytes.
func (s *Stream) Send(message Message, byteCount int) error {
	for s.sendWindow.Load() <= 0 {
		select {
		case <-s.creditSignal:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
	frame := s.connection.newFrame(kindMessage, s.id, byteCount)
	if _, err := message.MarshalToSizedBufferVT((*frame)[headerBytes:]); err != nil {
		return err
	}
	s.sendWindow.Add(-int64(len(*frame)))
	return s.sendFrame(frame)
}

// CloseSend makes the server's Receive return io.EOF after the last message.
func (s *Stream) CloseSend() error { return s.sendFrame(s.connection.newFrame(kindEnd, s.id, 0)) }

func (s *Stream) sendFrame(frame *[]byte) error {
	c := s.connection
	defer c.pool.Put(frame)
	if !queue.AcquireSlot(c.writeSlot, s.ctx.Done()) {
		return s.ctx.Err()
	}
	s.isWriting.Store(true)
	defer s.isWriting.Store(false)
	if err := s.ctx.Err(); err != nil {
		<-c.writeSlot
		return err
	}
	return c.writeAndReleaseSlot(*frame)
}

// Receive returns the next message, which the caller owns. It returns all that arrived before
// the stream's context ended, and then that context's error.
func (s *Stream) Receive() ([]byte, error) {
	for len(s.takenMessages) == 0 {
		err := s.ctx.Err()
		if s.takenMessages = s.messages.Take(); len(s.takenMessages) > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		select {
		case <-s.messages.Ready():
		case <-s.ctx.Done():
		}
	}
	message := s.takenMessages[0]
	if message == nil {
		return nil, io.EOF
	}
	s.takenMessages[0], s.takenMessages = nil, s.takenMessages[1:]
	if s.consumedBytes += headerBytes + len(message); s.consumedBytes >= windowBytes/4 {
		s.uncreditedBytes.Add(-int64(s.consumedBytes))
		s.connection.startWrite(kindCredit, s.id, binary.BigEndian.AppendUint32(nil, uint32(s.consumedBytes)))
		s.consumedBytes = 0
	}
	return message, nil
}
