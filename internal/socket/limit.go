package socket

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"
)

// minReplacedAge lets a connection complete its TLS handshake and send its first request.
const minReplacedAge = 2 * time.Second

// NewLimitListener returns a listener with at most maxCount open connections. At that limit
// a new connection replaces the oldest one for which ProtectConnection was not called, so
// clients without credentials cannot exclude the others. If all are protected, it waits.
func NewLimitListener(listener net.Listener, maxCount int) net.Listener {
	l := &limitListener{Listener: listener, slots: make(chan struct{}, maxCount), closed: make(chan struct{})}
	l.markClosed = sync.OnceFunc(func() { close(l.closed) })
	return l
}

type limitListener struct {
	net.Listener
	slots      chan struct{}
	closed     chan struct{}
	markClosed func()

	mutex sync.Mutex
	// unprotected has each *limitedConnection that may be replaced, oldest first.
	unprotected list.List
}

func (l *limitListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if !l.acquireSlot() {
		_ = accepted.Close()
		return nil, net.ErrClosed
	}
	connection := &limitedConnection{Conn: accepted, listener: l, acceptTime: time.Now()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	connection.element = l.unprotected.PushBack(connection)
	return connection, nil
}

// acquireSlot returns false if the listener is closed first.
func (l *limitListener) acquireSlot() bool {
	for {
		var retry <-chan time.Time
		if len(l.slots) == cap(l.slots) {
			retry = time.After(l.closeOldestUnprotected())
		}
		select {
		case l.slots <- struct{}{}:
			return true
		case <-l.closed:
			return false
		case <-retry:
		}
	}
}

// closeOldestUnprotected spares a connection that is younger than minReplacedAge. It returns
// the time after which another call may close one.
func (l *limitListener) closeOldestUnprotected() time.Duration {
	l.mutex.Lock()
	element := l.unprotected.Front()
	l.mutex.Unlock()
	if element != nil {
		oldest := element.Value.(*limitedConnection)
		if age := time.Since(oldest.acceptTime); age < minReplacedAge {
			return minReplacedAge - age
		}
		_ = oldest.Close()
	}
	return minReplacedAge
}

func (l *limitListener) Close() error {
	l.markClosed()
	return l.Listener.Close()
}

type limitedConnection struct {
	net.Conn
	listener    *limitListener
	element     *list.Element
	acceptTime  time.Time
	releaseOnce sync.Once
}

// protect is idempotent, as list.List.Remove is.
func (c *limitedConnection) protect() {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.listener.unprotected.Remove(c.element)
}

func (c *limitedConnection) Close() error {
	err := c.Conn.Close()
	c.releaseOnce.Do(func() {
		c.protect()
		<-c.listener.slots
	})
	return err
}

type connectionKey struct{}

// WithConnection is an http.Server's ConnContext, which ProtectConnection needs.
func WithConnection(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// ProtectConnection keeps the connection of a request's context from being replaced.
func ProtectConnection(ctx context.Context) {
	if connection, isLimited := ctx.Value(connectionKey{}).(*limitedConnection); isLimited {
		connection.protect()
	}
}
