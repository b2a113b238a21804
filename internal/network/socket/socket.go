// Package socket exchanges small messages over TCP without waking the Go runtime's
// monitor thread.
//
// An ordinary system call might block, so the runtime wakes that thread, which then polls
// every 20 µs until the process is idle again. A node is idle between most messages, and
// would pay this for each (journal/decisions/wake-ups.md). Go's sockets never block, so the runtime
// need not know of their calls. Waits, deadlines and Close remain those of package net.
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// bulkBytes is the size from which a transfer uses ordinary system calls. Bulk data
// causes long computations, which only the monitor thread preempts.
const bulkBytes = 64 << 10

// connection replaces the Read and Write of a *net.TCPConn.
type connection struct {
	net.Conn
	raw syscall.RawConn

	// The arguments and results of the callbacks of raw are fields, so that no call allocates.
	read, write operation
}

// operation is the current or last transfer in one direction.
type operation struct {
	mutex sync.Mutex
	// attempt returns false if it must be repeated once the socket is ready.
	attempt   func(descriptor uintptr) bool
	buffer    []byte
	byteCount int
	err       error
}

// WrapConnection returns a connection that behaves as original does. It returns original
// itself unless that is a *net.TCPConn.
func WrapConnection(original net.Conn) net.Conn {
	tcp, isTCP := original.(*net.TCPConn)
	if !isTCP {
		return original
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return original
	}
	c := &connection{Conn: original, raw: raw}
	c.read.attempt, c.write.attempt = c.attemptRead, c.attemptWrite
	return c
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return c.Conn.Read(buffer)
	}
	c.read.mutex.Lock()
	defer c.read.mutex.Unlock()
	c.read.buffer = buffer
	err := c.raw.Read(c.read.attempt)
	c.read.buffer = nil
	switch {
	case err != nil:
		return 0, c.newError("read", errors.Unwrap(err))
	case c.read.err != nil:
		return 0, c.newError("read", os.NewSyscallError("read", c.read.err))
	case c.read.byteCount == 0:
		return 0, io.EOF
	}
	return c.read.byteCount, nil
}

func (c *connection) attemptRead(descriptor uintptr) bool {
	read := readNonblocking
	if c.read.byteCount >= bulkBytes {
		read = syscall.Read
	}
	return c.read.runSystemCall(read, descriptor)
}

// Write implements net.Conn.
func (c *connection) Write(content []byte) (int, error) {
	c.write.mutex.Lock()
	defer c.write.mutex.Unlock()
	if len(content) >= bulkBytes {
		return c.Conn.Write(content)
	}
	c.write.buffer = content
	err := c.raw.Write(c.write.attempt)
	c.write.buffer = nil
	switch {
	case err != nil:
		return 0, c.newError("write", errors.Unwrap(err))
	case c.write.err != nil:
		return 0, c.newError("write", os.NewSyscallError("write", c.write.err))
	case c.write.byteCount < len(content):
		restBytes, err := c.Conn.Write(content[c.write.byteCount:])
		return c.write.byteCount + restBytes, err
	}
	return len(content), nil
}

func (c *connection) attemptWrite(descriptor uintptr) bool {
	return c.write.runSystemCall(writeNonblocking, descriptor)
}

// runSystemCall returns false if the socket is not ready.
func (o *operation) runSystemCall(call func(int, []byte) (int, error), descriptor uintptr) bool {
	for {
		if o.byteCount, o.err = call(int(descriptor), o.buffer); o.err != nil {
			o.byteCount = 0
		}
		if !errors.Is(o.err, syscall.EINTR) {
			return !errors.Is(o.err, syscall.EAGAIN)
		}
	}
}

// newError returns the error that package net would. net/http tests its Op.
func (c *connection) newError(operationName string, cause error) error {
	return &net.OpError{Op: operationName, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}
