package rpc

import (
	"net"
	"sync"
)

// recordBatcher lies below TLS, which writes each record of 16 KiB with a system
// call of its own. It collects the records of one write of gRPC.
type recordBatcher struct {
	net.Conn
	mutex sync.Mutex
	// batch is nil between the writes of gRPC. TLS then sends its own messages directly.
	batch *[]byte
}

func (b *recordBatcher) Write(record []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.batch == nil {
		return b.Conn.Write(record)
	}
	*b.batch = append(*b.batch, record...)
	return len(record), nil
}

// batchedConnection is a TLS connection on a recordBatcher.
type batchedConnection struct {
	net.Conn
	batcher *recordBatcher
}

// batchPool is shared, since most connections of a large cluster are idle.
var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// Write is for one goroutine at a time, as gRPC calls it.
func (c batchedConnection) Write(data []byte) (int, error) {
	batch := batchPool.Get().(*[]byte)
	defer batchPool.Put(batch)
	*batch = (*batch)[:0]
	c.batcher.mutex.Lock()
	c.batcher.batch = batch
	c.batcher.mutex.Unlock()

	count, err := c.Conn.Write(data)

	c.batcher.mutex.Lock()
	defer c.batcher.mutex.Unlock()
	c.batcher.batch = nil
	if err == nil {
		_, err = c.batcher.Conn.Write(*batch)
	}
	return count, err
}

// Close omits the alert of TLS, which would wait for a write to a stalled peer.
// HTTP/2 marks the ends of its streams itself.
func (c batchedConnection) Close() error { return c.batcher.Close() }
