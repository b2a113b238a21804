package framing

import (
	"context"
	"time"
)

const (
	// keepAliveInterval is the longest time in which an end writes nothing.
	keepAliveInterval = 10 * time.Second
	// KeepAliveTimeout is how late a keep-alive may be before the connection is closed.
	KeepAliveTimeout = 3 * time.Second
	// minBulkReadBytes is below the payload of a full packet, and above that of a small response.
	minBulkReadBytes = 1 << 10
	// bulkReadWindow is the longest interval between the reads of a message that is still arriving.
	bulkReadWindow = time.Second
)

// activityReader records the arrival of bytes. On a slow link, a whole message takes longer
// than any timeout for a silent peer.
type activityReader struct{ connection *Connection }

func (r activityReader) Read(buffer []byte) (int, error) {
	c := r.connection
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		now := time.Since(c.startTime)
		c.lastRead.Store(int64(now))
		if byteCount >= minBulkReadBytes {
			c.bulkReadEnd.Store(int64(now + bulkReadWindow))
		}
		if onReceive := c.onReceive.Load(); onReceive != nil {
			(*onReceive)()
		}
	}
	return byteCount, err
}

// IsBusy reports whether a write is in progress or full packets are arriving. A small message then
// waits for the link's bandwidth, as it would on another connection with the same load.
func (c *Connection) IsBusy() bool {
	return len(c.writeSlot) > 0 || time.Since(c.startTime) < time.Duration(c.bulkReadEnd.Load())
}

// CountWrittenBytes returns the size of all frames whose writes have returned.
func (c *Connection) CountWrittenBytes() int64 { return c.writtenBytes.Load() }

// ObserveReceivedBytes calls onReceive, which must not block, whenever bytes arrive, until ctx
// ends. A connection has one observer, the latest.
func (c *Connection) ObserveReceivedBytes(ctx context.Context, onReceive func()) {
	c.onReceive.Store(&onReceive)
	context.AfterFunc(ctx, func() { c.onReceive.CompareAndSwap(&onReceive, nil) })
}

// checkActivity sends a keep-alive if one is due, and closes the connection of a silent peer.
// Otherwise it schedules the next check.
func (c *Connection) checkActivity() {
	now := time.Since(c.startTime)
	readDelay := time.Duration(c.lastRead.Load()) + keepAliveInterval + KeepAliveTimeout - now
	if readDelay <= 0 {
		_ = c.Close()
		return
	}
	writeDelay := time.Duration(c.lastWrite.Load()) + keepAliveInterval - now
	if writeDelay <= 0 {
		c.startWrite(kindBytes, 0, nil)
		writeDelay = keepAliveInterval
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.keepAliveTimer = time.AfterFunc(min(readDelay, writeDelay), c.checkActivity)
	}
}
