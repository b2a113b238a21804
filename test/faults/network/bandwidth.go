package network

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// packetBytes is the most that a connection transfers before others have their turn.
const packetBytes = 1500

// bandwidthLimit is one direction of a node's link, which all its connections share.
type bandwidthLimit struct {
	// bytesPerSecond is zero if there is no limit.
	bytesPerSecond atomic.Int64
	mutex          sync.Mutex
	// idleTime is when the packets reserved so far have been transferred.
	idleTime time.Time
}

// SetBandwidth limits what the node sends, and what it receives, to bytesPerSecond
// each. Zero removes the limit.
func (i *Injector) SetBandwidth(bytesPerSecond int64) {
	i.inbound.bytesPerSecond.Store(bytesPerSecond)
	i.outbound.bytesPerSecond.Store(bytesPerSecond)
}

// cutPacket returns the prefix of buffer that may be transferred at once.
func (l *bandwidthLimit) cutPacket(buffer []byte) []byte {
	if l.bytesPerSecond.Load() == 0 {
		return buffer
	}
	return buffer[:min(len(buffer), packetBytes)]
}

func (l *bandwidthLimit) waitForTransfer(byteCount int) {
	bytesPerSecond := l.bytesPerSecond.Load()
	if bytesPerSecond == 0 {
		return
	}
	l.mutex.Lock()
	delay := max(time.Until(l.idleTime), 0) + time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)
	l.idleTime = time.Now().Add(delay)
	l.mutex.Unlock()
	time.Sleep(delay)
}

// limitedConnection is a connection that the injector's node has dialed or accepted.
type limitedConnection struct {
	net.Conn
	injector *Injector
}

// Read implements net.Conn.
func (c limitedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(c.injector.inbound.cutPacket(buffer))
	c.injector.inbound.waitForTransfer(count)
	return count, err
}

// Write implements net.Conn.
func (c limitedConnection) Write(buffer []byte) (writtenCount int, err error) {
	for count := 0; writtenCount < len(buffer) && err == nil; writtenCount += count {
		packet := c.injector.outbound.cutPacket(buffer[writtenCount:])
		c.injector.outbound.waitForTransfer(len(packet))
		count, err = c.Conn.Write(packet)
	}
	return writtenCount, err
}
