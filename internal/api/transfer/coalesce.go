package transfer

import (
	"net"
	"net/http"
	"sync"
)

const maxCoalescedBytes = 48 << 10

var coalescingBufferPool = sync.Pool{New: func() any { return new([maxCoalescedBytes]byte) }}

// CoalesceWrites sends what writeResponse writes, a whole response with a Content-Length, in one
// system call. Above 4 KiB net/http makes two, each of which wakes the client.
func CoalesceWrites(writer http.ResponseWriter, request *http.Request, writeResponse func()) {
	address, isTCP := request.Context().Value(http.LocalAddrContextKey).(socketAddress)
	if !isTCP || request.ProtoMajor != 1 || request.ContentLength != 0 {
		writeResponse()
		return
	}
	buffer, _ := coalescingBufferPool.Get().(*[maxCoalescedBytes]byte)
	defer coalescingBufferPool.Put(buffer)
	address.connection.replaceBuffer(buffer[:0])
	defer address.connection.replaceBuffer(nil)
	writeResponse()
	// net/http closes the connection after a failed write.
	_ = http.NewResponseController(writer).Flush()
}

// coalescingConnection holds the writes that fit in the capacity of its buffer.
type coalescingConnection struct {
	net.Conn
	mutex  sync.Mutex
	buffer []byte
}

func (c *coalescingConnection) Write(content []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(content) < cap(c.buffer)-len(c.buffer) {
		c.buffer = append(c.buffer, content...)
		return len(content), nil
	}
	c.flushBuffer()
	return c.Conn.Write(content)
}

func (c *coalescingConnection) replaceBuffer(buffer []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.flushBuffer()
	c.buffer = buffer
}

// flushBuffer requires c.mutex. If it fails, so does every later read or write.
func (c *coalescingConnection) flushBuffer() {
	if len(c.buffer) == 0 {
		return
	}
	if _, err := c.Conn.Write(c.buffer); err != nil {
		_ = c.Close()
	}
	c.buffer = c.buffer[:0]
}
