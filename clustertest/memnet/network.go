// Package memnet is an in-memory network of named hosts, whose links a test can block
// and delay. Its connections are reliable, ordered byte streams, like those of TCP. They
// block only on channels and timers, so they work in the virtual time of testing/synctest.
package memnet

import (
	"sync"
	"time"
)

// DefaultLatency is that of a local network. Without a latency, a loop of requests and
// responses would take no virtual time, and keep every timer from firing.
const DefaultLatency = 250 * time.Microsecond

// Network connects hosts. The zero value is ready. It and all that it returns are safe
// for concurrent use.
type Network struct {
	// GetLatency, if not nil, replaces DefaultLatency for one write. Its calls do not
	// overlap. Set it before the first use of the network.
	GetLatency func() time.Duration

	// mutex guards every host, link and connection. Nothing blocks while holding it.
	mutex     sync.Mutex
	listeners map[string]*listener
	links     map[direction]*link
}

// direction has the names of two hosts.
type direction struct{ from, to string }

// link is the state of one direction between two hosts.
type link struct {
	blockCount int
	// unblocked is closed when blockCount returns to zero.
	unblocked chan struct{}
	delay     time.Duration
}

// Block holds back what the hosts named in from send to those named in to, until
// unblock is called, which must happen at most once. That includes the bytes in transit
// and the end of a connection. A dial in either direction waits too.
func (n *Network) Block(from, to []string) (unblock func()) {
	n.updateLinks(from, to, func(l *link) {
		if l.blockCount++; l.blockCount == 1 {
			l.unblocked = make(chan struct{})
		}
	})
	return func() {
		n.updateLinks(from, to, func(l *link) {
			if l.blockCount--; l.blockCount == 0 {
				close(l.unblocked)
			}
		})
	}
}

// AddDelay adds delay to the latency of later writes from the hosts named in from to those
// named in to. A negative delay removes an earlier one.
func (n *Network) AddDelay(from, to []string, delay time.Duration) {
	n.updateLinks(from, to, func(l *link) { l.delay += delay })
}

// updateLinks omits the link of a host to itself, which never fails.
func (n *Network) updateLinks(from, to []string, update func(*link)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, sender := range from {
		for _, receiver := range to {
			if sender != receiver {
				update(n.getLink(sender, receiver))
			}
		}
	}
}

// getLink requires n.mutex.
func (n *Network) getLink(from, to string) *link {
	key := direction{from, to}
	if n.links == nil {
		n.links = map[direction]*link{}
	}
	if n.links[key] == nil {
		n.links[key] = &link{}
	}
	return n.links[key]
}
