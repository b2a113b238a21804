package network

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"
	"syscall"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/tunnel"
)

// preambleMarker starts a preamble. HTTP/2 starts with another byte.
const preambleMarker = '@'

// WithName returns the option that makes a gRPC client identify itself as name.
// Such a client can only connect to a listener from WrapListener.
func WithName(name string) grpc.DialOption { return NewInjector(name).GetDialOption() }

// GetDialOption is WithName for the injector's node, within its bandwidth.
func (i *Injector) GetDialOption() grpc.DialOption {
	return tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		if _, err := connection.Write([]byte(string(preambleMarker) + i.name + "\n")); err != nil {
			_ = connection.Close()
			return nil, err
		}
		return limitedConnection{connection, i}, nil
	})
}

// WrapListener subjects the connections of listener to the rules. A peer that does
// not use WithName is called defaultPeerName.
func (i *Injector) WrapListener(listener net.Listener, defaultPeerName string) net.Listener {
	return &faultyListener{Listener: listener, injector: i, defaultPeerName: defaultPeerName}
}

type faultyListener struct {
	net.Listener
	injector        *Injector
	defaultPeerName string
}

// Accept implements net.Listener.
func (l *faultyListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted = limitedConnection{accepted, l.injector}
	c := &faultyConnection{Conn: accepted, injector: l.injector, reader: bufio.NewReader(accepted)}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	// The name is read on first use, so that a paused peer does not block Accept.
	c.getPeerName = sync.OnceValue(func() string {
		if prefix, err := c.reader.Peek(1); err == nil && prefix[0] == preambleMarker {
			if line, err := c.reader.ReadString('\n'); err == nil {
				return line[1 : len(line)-1]
			}
		}
		return l.defaultPeerName
	})
	return c, nil
}

type faultyConnection struct {
	net.Conn
	injector    *Injector
	reader      *bufio.Reader
	getPeerName func() string
	// ctx ends when the connection is closed.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// peerAddress carries the peer's name to the interceptors.
type peerAddress struct {
	net.Addr
	getPeerName func() string
}

func isFrozen(rule Rule) bool { return rule.FreezesConnections }

// Read implements net.Conn.
func (c *faultyConnection) Read(buffer []byte) (int, error) {
	peerName := c.getPeerName()
	count, err := c.reader.Read(buffer)
	if rule, err := c.injector.waitWhile(c.ctx, peerName, c.injector.name, isFrozen); err != nil {
		return 0, err
	} else if rule.ResetsConnections {
		return 0, errors.Join(syscall.ECONNRESET, c.Close())
	}
	return count, err
}

// Write implements net.Conn.
func (c *faultyConnection) Write(buffer []byte) (int, error) {
	if _, err := c.injector.waitWhile(c.ctx, c.injector.name, c.getPeerName(), isFrozen); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

// Close implements net.Conn.
func (c *faultyConnection) Close() error {
	c.cancel(net.ErrClosed)
	return c.Conn.Close()
}

// RemoteAddr implements net.Conn.
func (c *faultyConnection) RemoteAddr() net.Addr {
	return &peerAddress{Addr: c.Conn.RemoteAddr(), getPeerName: c.getPeerName}
}
