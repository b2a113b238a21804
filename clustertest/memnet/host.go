package memnet

import (
	"context"
	"net"
	"syscall"
)

// Host is one run of a process. A process that restarts gets a new Host of the same
// name, and so keeps the faults of its links.
type Host struct {
	network     *Network
	name        string
	isClosed    bool
	connections []*connection
}

// NewHost returns a host that has no connection.
func (n *Network) NewHost(name string) *Host { return &Host{network: n, name: name} }

// Listen accepts the connections to address, which is any string. They have the name of
// the dialing host as their remote address.
func (h *Host) Listen(address string) (net.Listener, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case h.isClosed:
		return nil, newError("listen", address, net.ErrClosed)
	case n.listeners[address] != nil:
		return nil, newError("listen", address, syscall.EADDRINUSE)
	case n.listeners == nil:
		n.listeners = map[string]*listener{}
	}
	l := &listener{host: h, address: address}
	l.changed.L, n.listeners[address] = &n.mutex, l
	return l, nil
}

// Dial connects to the listener at address, and fails with ECONNREFUSED if there is none.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	for {
		established, unblocked, err := h.tryDial(address)
		if unblocked == nil {
			return established, err
		}
		select {
		case <-unblocked:
		case <-ctx.Done():
			return nil, newError("dial", address, ctx.Err())
		}
	}
}

// tryDial returns a channel to wait for if a link is blocked.
func (h *Host) tryDial(address string) (_ net.Conn, unblocked <-chan struct{}, _ error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[address]
	switch {
	case h.isClosed:
		return nil, nil, newError("dial", address, net.ErrClosed)
	case l == nil:
		return nil, nil, newError("dial", address, syscall.ECONNREFUSED)
	}
	outbound, inbound := n.getLink(h.name, l.host.name), n.getLink(l.host.name, h.name)
	for _, required := range []*link{outbound, inbound} {
		if required.blockCount > 0 {
			return nil, required.unblocked, nil
		}
	}
	dialed, accepted := h.newConnection(h.name, inbound), l.host.newConnection(address, outbound)
	dialed.peer, accepted.peer = accepted, dialed
	l.backlog = append(l.backlog, accepted)
	l.changed.Signal()
	return dialed, nil, nil
}

// Close closes all listeners and connections of h in one step, as the exit of a process
// does. Later calls of Dial and Listen fail.
func (h *Host) Close() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.isClosed = true
	for _, l := range h.network.listeners {
		if l.host == h {
			l.closeLocked()
		}
	}
	for len(h.connections) > 0 {
		h.connections[0].closeLocked()
	}
}

// networkName is the Network of every address.
const networkName = "memory"

type memoryAddress string

func (memoryAddress) Network() string  { return networkName }
func (a memoryAddress) String() string { return string(a) }

func newError(operation, address string, cause error) error {
	return &net.OpError{Op: operation, Net: networkName, Addr: memoryAddress(address), Err: cause}
}
