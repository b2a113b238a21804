package memnet

import (
	"net"
	"sync"
)

type listener struct {
	host    *Host
	address string
	// changed signals a change of backlog or isClosed.
	changed  sync.Cond
	backlog  []*connection
	isClosed bool
}

func (l *listener) Accept() (net.Conn, error) {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, newError("accept", l.address, net.ErrClosed)
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.host.network.mutex.Lock()
	defer l.host.network.mutex.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	for _, pending := range l.backlog {
		pending.closeLocked()
	}
	l.isClosed, l.backlog = true, nil
	delete(l.host.network.listeners, l.address)
	l.changed.Broadcast()
}

func (l *listener) Addr() net.Addr { return memoryAddress(l.address) }
