package socket

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// minReplacedAge lets a connection complete its TLS handshake and send its first request.
const minReplacedAge = 2 * time.Second

// NewLimitListener returns a listener with at most maxCount open connections. At that limit
// a new connection replaces one for which ProtectConnection was not called: the oldest of the
// largest connectionGroup. So a flood without credentials neither excludes the other clients nor
// closes their connections. If all are protected, it waits.
func NewLimitListener(listener net.Listener, maxCount int) net.Listener {
	l := &limitListener{Listener: listener, slots: make(chan struct{}, maxCount), closed: make(chan struct{}), unprotected: map[connectionGroup]*list.List{}}
	l.markClosed = sync.OnceFunc(func() { close(l.closed) })
	return l
}

type limitListener struct {
	net.Listener
	slots      chan struct{}
	closed     chan struct{}
	markClosed func()

	mutex sync.Mutex
	// unprotected has each *limitedConnection that may be replaced, in the order in which it
	// joined its group. No list is empty.
	unprotected map[connectionGroup]*list.List
}

// connectionGroup is the connections of one source that have begun their first request, or the
// others: those that have sent nothing, or a request without credentials.
type connectionGroup struct {
	source           netip.Prefix
	isInFirstRequest bool
}

// getSource returns the IPv4 address of a peer, or its IPv6 network, all of which one host may use.
func getSource(address net.Addr) netip.Prefix {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	if !isTCP {
		return netip.Prefix{}
	}
	const networkBits = 64
	ip := tcpAddress.AddrPort().Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), networkBits)) // The length is valid for ip.
	return source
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
	connection.joinGroup(connectionGroup{source: getSource(accepted.RemoteAddr())})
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
	if oldest := l.findOldestOfLargestGroup(); oldest != nil {
		if age := time.Since(oldest.acceptTime); age < minReplacedAge {
			return minReplacedAge - age
		}
		_ = oldest.Close()
	}
	return minReplacedAge
}

// findOldestOfLargestGroup returns nil if all connections are protected.
func (l *limitListener) findOldestOfLargestGroup() (oldest *limitedConnection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	largestSize := 0
	for _, members := range l.unprotected {
		first := members.Front().Value.(*limitedConnection)
		if size := members.Len(); size > largestSize || (size == largestSize && first.acceptTime.Before(oldest.acceptTime)) {
			oldest, largestSize = first, size
		}
	}
	return oldest
}

func (l *limitListener) Close() error {
	l.markClosed()
	return l.Listener.Close()
}

type limitedConnection struct {
	net.Conn
	listener    *limitListener
	acceptTime  time.Time
	releaseOnce sync.Once
	hasData     atomic.Bool
	// listener.mutex guards the rest. element is nil once the connection is protected or closed.
	group   connectionGroup
	element *list.Element
}

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 && !c.hasData.Swap(true) {
		c.changeGroup(true)
	}
	return byteCount, err
}

func (c *limitedConnection) changeGroup(isInFirstRequest bool) {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.element != nil && c.group.isInFirstRequest != isInFirstRequest {
		c.leaveGroup()
		c.joinGroup(connectionGroup{c.group.source, isInFirstRequest})
	}
}

// joinGroup requires listener.mutex.
func (c *limitedConnection) joinGroup(group connectionGroup) {
	if c.listener.unprotected[group] == nil {
		c.listener.unprotected[group] = list.New()
	}
	c.group, c.element = group, c.listener.unprotected[group].PushBack(c)
}

// leaveGroup requires listener.mutex.
func (c *limitedConnection) leaveGroup() {
	members := c.listener.unprotected[c.group]
	if members.Remove(c.element); members.Len() == 0 {
		delete(c.listener.unprotected, c.group)
	}
	c.element = nil
}

// protect is idempotent.
func (c *limitedConnection) protect() {
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.element != nil {
		c.leaveGroup()
	}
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

// MarkConnectionAnonymous records that the connection of a request's context has shown no credentials.
func MarkConnectionAnonymous(ctx context.Context) {
	if connection, isLimited := ctx.Value(connectionKey{}).(*limitedConnection); isLimited {
		connection.changeGroup(false)
	}
}
