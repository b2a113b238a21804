package rpc

import (
	"context"
	"net"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
)

// observedConnection reports the arrival of bytes. gRPC shows only whole messages, and on a
// slow link one of those takes longer than any timeout for a silent peer.
type observedConnection struct {
	net.Conn
	onReceive atomic.Pointer[func()]
}

// Read implements net.Conn.
func (c *observedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.reportBytes(byteCount)
	return byteCount, err
}

func (c *observedConnection) reportBytes(byteCount int) {
	if onReceive := c.onReceive.Load(); onReceive != nil && byteCount > 0 {
		(*onReceive)()
	}
}

// readyReader is a connection from which gRPC reads without holding a buffer while it is idle.
type readyReader interface {
	ReadOnReady(bufferBytes int, pool mem.BufferPool) (buffer *[]byte, byteCount int, err error)
}

// observedReadyReader is an observedConnection whose Conn is a readyReader.
type observedReadyReader struct{ *observedConnection }

// ReadOnReady implements readyReader.
func (c observedReadyReader) ReadOnReady(bufferBytes int, pool mem.BufferPool) (*[]byte, int, error) {
	buffer, byteCount, err := c.Conn.(readyReader).ReadOnReady(bufferBytes, pool)
	c.reportBytes(byteCount)
	return buffer, byteCount, err
}

// observedAuthInfo is the only value that gRPC passes from a handshake to its streams.
type observedAuthInfo struct {
	credentials.AuthInfo
	connection *observedConnection
}

func observeConnection(connection net.Conn, info credentials.AuthInfo) (net.Conn, credentials.AuthInfo) {
	observed := &observedConnection{Conn: connection}
	if _, isReadyReader := connection.(readyReader); isReadyReader {
		return observedReadyReader{observed}, observedAuthInfo{info, observed}
	}
	return observed, observedAuthInfo{info, observed}
}

// ObserveReceivedBytes calls onReceive, which must not block, whenever bytes arrive on the
// connection of the stream whose context is streamContext, until that ends. A connection has
// one observer, the latest.
func ObserveReceivedBytes(streamContext context.Context, onReceive func()) {
	remote, hasPeer := peer.FromContext(streamContext)
	if !hasPeer {
		return
	}
	if info, isObserved := remote.AuthInfo.(observedAuthInfo); isObserved {
		info.connection.onReceive.Store(&onReceive)
		context.AfterFunc(streamContext, func() { info.connection.onReceive.CompareAndSwap(&onReceive, nil) })
	}
}
