package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"time"
)

// segment is one write, or the end of the stream if data is nil.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

// connection is one end of a stream. Its receive buffer is unbounded, so Write never
// blocks. Calls of Read must not overlap.
type connection struct {
	host    *Host
	address string
	peer    *connection
	// inbound is the link over which segments arrive.
	inbound *link
	// segments are read in order, even if a later one has an earlier arrivalTime.
	segments     []segment
	readDeadline time.Time
	isClosed     bool
	// changed and timer wake a blocked Read.
	changed chan struct{}
	timer   *time.Timer
}

// newConnection requires the network's mutex.
func (h *Host) newConnection(address string, inbound *link) *connection {
	c := &connection{host: h, address: address, inbound: inbound, changed: make(chan struct{}, 1), timer: time.NewTimer(0)}
	h.connections = append(h.connections, c)
	return c
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	for {
		now, wakeTime := time.Now(), c.readDeadline
		var unblocked <-chan struct{}
		switch {
		case c.isClosed:
			return 0, newError("read", c.address, net.ErrClosed)
		case !c.readDeadline.IsZero() && !now.Before(c.readDeadline):
			return 0, newError("read", c.address, os.ErrDeadlineExceeded)
		case len(c.segments) == 0:
		case c.inbound.blockCount > 0:
			unblocked = c.inbound.unblocked
		case !now.Before(c.segments[0].arrivalTime):
			return c.readFirstSegment(buffer)
		case wakeTime.IsZero() || c.segments[0].arrivalTime.Before(wakeTime):
			wakeTime = c.segments[0].arrivalTime
		}
		c.waitForChange(wakeTime, unblocked)
	}
}

func (c *connection) readFirstSegment(buffer []byte) (int, error) {
	first := &c.segments[0]
	if first.data == nil {
		return 0, io.EOF
	}
	byteCount := copy(buffer, first.data)
	if first.data = first.data[byteCount:]; len(first.data) == 0 {
		c.segments = slices.Delete(c.segments, 0, 1)
	}
	return byteCount, nil
}

// waitForChange releases the network's mutex while it waits. A zero wakeTime is never.
func (c *connection) waitForChange(wakeTime time.Time, unblocked <-chan struct{}) {
	c.host.network.mutex.Unlock()
	defer c.host.network.mutex.Lock()
	var expired <-chan time.Time
	if !wakeTime.IsZero() {
		c.timer.Reset(time.Until(wakeTime))
		expired = c.timer.C
	}
	select {
	case <-c.changed:
	case <-unblocked:
	case <-expired:
	}
}

func (c *connection) wakeReader() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *connection) Write(data []byte) (int, error) {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	if c.isClosed {
		return 0, newError("write", c.address, net.ErrClosed)
	}
	if len(data) > 0 {
		c.sendSegment(bytes.Clone(data))
	}
	return len(data), nil
}

func (c *connection) sendSegment(data []byte) {
	if c.peer.isClosed {
		return
	}
	latency := DefaultLatency
	if getLatency := c.host.network.GetLatency; getLatency != nil {
		latency = getLatency()
	}
	c.peer.segments = append(c.peer.segments, segment{data, time.Now().Add(latency + c.peer.inbound.delay)})
	if len(c.peer.segments) == 1 {
		c.peer.wakeReader()
	}
}

func (c *connection) Close() error {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	if c.isClosed {
		return
	}
	c.isClosed, c.segments = true, nil
	c.host.connections = slices.DeleteFunc(c.host.connections, func(other *connection) bool { return other == c })
	c.wakeReader()
	c.sendSegment(nil)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	c.readDeadline = deadline
	c.wakeReader()
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *connection) SetWriteDeadline(time.Time) error     { return nil }
func (c *connection) LocalAddr() net.Addr                  { return memoryAddress(c.address) }
func (c *connection) RemoteAddr() net.Addr                 { return memoryAddress(c.peer.address) }
