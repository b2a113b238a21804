package clustertest

import (
	"context"
	"net"
	"sync"
)

// reservedPort keeps a node's address while the node is stopped, so that no other
// test can take it. It closes the connections that arrive meanwhile.
type reservedPort struct {
	net.Listener
	mutex   sync.Mutex
	current *portListener
}

func (p *reservedPort) forwardConnections() {
	for {
		connection, err := p.Accept()
		if err != nil {
			return
		}
		p.mutex.Lock()
		listener := p.current
		p.mutex.Unlock()
		if listener == nil {
			_ = connection.Close()
			continue
		}
		select {
		case listener.connections <- connection:
		case <-listener.ctx.Done():
			_ = connection.Close()
		}
	}
}

func (p *reservedPort) newListener() net.Listener {
	listener := &portListener{address: p.Addr(), connections: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current = listener
	return listener
}

// portListener is the listener of one run of a node.
type portListener struct {
	address     net.Addr
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *portListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *portListener) Close() error {
	l.cancel()
	return nil
}

func (l *portListener) Addr() net.Addr { return l.address }
